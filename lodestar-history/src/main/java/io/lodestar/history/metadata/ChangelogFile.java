package io.lodestar.history.metadata;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.concurrent.TimeUnit;

/**
 * A Parquet file of changes. All of them are from one UTC day, which is the file's Iceberg
 * partition.
 *
 * @param sequence the commit that added the file, or 0 before that
 * @param ranges at most one for each bucket, in bucket order
 * @param logs by bucket, from tiering until the commit
 */
public record ChangelogFile(
    String name,
    long length,
    long sequence,
    List<FileRange> ranges,
    SortedMap<Integer, LogSummary> logs) {
  private static final long MICROS_PER_DAY = TimeUnit.DAYS.toMicros(1);

  public ChangelogFile {
    checkArgument(!ranges.isEmpty(), "file %s has no ranges", name);
    logs = Objects.requireNonNullElse(logs, Collections.emptySortedMap());
    int day = getDay(ranges.getFirst().minTimestamp());
    int previousBucket = -1;
    for (FileRange range : ranges) {
      checkArgument(range.bucket() > previousBucket, "%s is out of order in %s", range, name);
      checkArgument(
          getDay(range.minTimestamp()) == day && getDay(range.maxTimestamp()) == day,
          "%s of %s is outside the file's day",
          range,
          name);
      previousBucket = range.bucket();
    }
  }

  public ChangelogFile(String name, long length, long sequence, List<FileRange> ranges) {
    this(name, length, sequence, ranges, Collections.emptySortedMap());
  }

  /** Returns the days from 1970-01-01 to {@code timestampMicros}. */
  public static int getDay(long timestampMicros) {
    return (int) Math.floorDiv(timestampMicros, MICROS_PER_DAY);
  }

  public ChangelogFile withSequence(long newSequence) {
    return new ChangelogFile(name, length, newSequence, ranges);
  }

  /** Returns the description of a copy that is not committed yet. */
  public ChangelogFile withName(String newName) {
    return new ChangelogFile(newName, length, 0, ranges);
  }

  public ChangelogFile withLogs(SortedMap<Integer, LogSummary> newLogs) {
    return new ChangelogFile(name, length, sequence, ranges, newLogs);
  }

  public long countChanges() {
    return ranges.stream().mapToLong(FileRange::countChanges).sum();
  }
}
