package io.lodestar.history.metadata;

import com.fasterxml.jackson.annotation.JsonFormat;
import java.util.ArrayList;
import java.util.List;
import org.apache.iceberg.DataOperations;
import org.jspecify.annotations.Nullable;

/**
 * One of the Iceberg tables of a commit.
 *
 * @param metadataFile the name of its {@code metadata.json}, or null before the first commit
 * @param snapshots the most recent ones, oldest first
 */
public record IcebergState(@Nullable String metadataFile, List<Snapshot> snapshots) {
  public static final IcebergState EMPTY = new IcebergState(null, List.of());

  /**
   * An Iceberg snapshot.
   *
   * @param sequence the commit that created it
   * @param id absent before format version 4, where it equals {@code sequence}
   */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  public record Snapshot(
      long sequence,
      long timestampMillis,
      String operation,
      String manifestList,
      long fileCount,
      long rowCount,
      long id) {
    public Snapshot {
      id = id == 0 ? sequence : id;
    }

    public boolean addsChanges() {
      return operation.equals(DataOperations.APPEND);
    }

    /** Returns whether this is the result of {@link #withLostCommits}. */
    public boolean marksLostCommits() {
      return manifestList.isEmpty();
    }
  }

  /**
   * Returns the index of the newest append up to {@code index}, or 0. A stream skips other
   * snapshots, so one that has read everything up to {@code index} can be at any from there on.
   */
  public int findLastAppend(int index) {
    int appendIndex = index;
    while (appendIndex > 0 && !snapshots.get(appendIndex).addsChanges()) {
      appendIndex--;
    }
    return appendIndex;
  }

  /**
   * Returns whether {@code name} is a manifest or manifest list of a snapshot at which a caught-up
   * stream can be. It opens those at each trigger, but not their data files.
   */
  public boolean isNeededByStreams(String name) {
    if (snapshots.isEmpty() || !name.endsWith(".avro")) {
      return false;
    }
    long stamp = ObjectNames.parseStamp(name);
    return snapshots.subList(findLastAppend(snapshots.size() - 1), snapshots.size()).stream()
        .anyMatch(snapshot -> snapshot.sequence() == stamp);
  }

  /**
   * Adds a snapshot without a manifest list, for lost commits whose changes the next one appends
   * again. A stream from before them skips it. One that starts at a time up to {@code nowMillis}
   * opens it and fails, since the times of the lost commits are unknown.
   */
  public IcebergState withLostCommits(long sequence, long nowMillis, long id) {
    List<Snapshot> result = new ArrayList<>(snapshots);
    long timestampMillis =
        Math.max(nowMillis, snapshots.isEmpty() ? 0 : snapshots.getLast().timestampMillis() + 1);
    result.add(new Snapshot(sequence, timestampMillis, DataOperations.REPLACE, "", 0, 0, id));
    return new IcebergState(metadataFile, result);
  }
}
