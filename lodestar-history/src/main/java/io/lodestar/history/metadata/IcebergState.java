package io.lodestar.history.metadata;

import com.fasterxml.jackson.annotation.JsonFormat;
import java.util.List;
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
  }
}
