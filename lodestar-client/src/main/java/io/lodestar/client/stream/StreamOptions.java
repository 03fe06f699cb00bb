package io.lodestar.client.stream;

import io.lodestar.core.schema.Schema;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a stream reads.
 *
 * @param buckets null for all buckets, or for those that {@link StreamStart.AtOffsets} names
 * @param columns null for all columns, those added later included; key columns are not implied. The
 *     stream fails once one of those named is dropped.
 * @param prefersHistory reads every tiered change from cold history even while it is still in the
 *     hot log, which spares the storage nodes but needs the blob store
 * @param outageTimeout how long a bucket may have no leader before the stream fails; null for the
 *     client's request timeout or, if the stream never ends, for no limit
 * @param includesExpired accepts start offsets that have expired but are still in the hot log,
 *     which is their only source after the loss of the blob store
 * @param fixedSchema null to follow renames and widenings. Otherwise it is a version of the table's
 *     schema, whose names and types the stream keeps. A value that does not fit then fails the
 *     read.
 */
public record StreamOptions(
    StreamStart start,
    StreamEnd end,
    @Nullable List<Integer> buckets,
    @Nullable List<String> columns,
    boolean prefersHistory,
    @Nullable Duration outageTimeout,
    boolean includesExpired,
    @Nullable Schema fixedSchema) {
  /** Follows all buckets and columns from the earliest change. */
  public static final StreamOptions DEFAULT =
      new StreamOptions(
          StreamStart.EARLIEST, StreamEnd.NEVER, null, null, false, null, false, null);

  public StreamOptions {
    buckets = buckets == null ? null : buckets.stream().distinct().sorted().toList();
    columns = columns == null ? null : List.copyOf(columns);
  }

  public StreamOptions withStart(StreamStart newStart) {
    return new StreamOptions(
        newStart,
        end,
        buckets,
        columns,
        prefersHistory,
        outageTimeout,
        includesExpired,
        fixedSchema);
  }

  public StreamOptions withEnd(StreamEnd newEnd) {
    return new StreamOptions(
        start,
        newEnd,
        buckets,
        columns,
        prefersHistory,
        outageTimeout,
        includesExpired,
        fixedSchema);
  }

  public StreamOptions withBuckets(@Nullable List<Integer> newBuckets) {
    return new StreamOptions(
        start,
        end,
        newBuckets,
        columns,
        prefersHistory,
        outageTimeout,
        includesExpired,
        fixedSchema);
  }

  public StreamOptions withColumns(@Nullable List<String> newColumns) {
    return new StreamOptions(
        start,
        end,
        buckets,
        newColumns,
        prefersHistory,
        outageTimeout,
        includesExpired,
        fixedSchema);
  }

  public StreamOptions withPreferHistory(boolean newValue) {
    return new StreamOptions(
        start, end, buckets, columns, newValue, outageTimeout, includesExpired, fixedSchema);
  }

  public StreamOptions withOutageTimeout(@Nullable Duration timeout) {
    return new StreamOptions(
        start, end, buckets, columns, prefersHistory, timeout, includesExpired, fixedSchema);
  }

  public StreamOptions withIncludeExpired(boolean newValue) {
    return new StreamOptions(
        start, end, buckets, columns, prefersHistory, outageTimeout, newValue, fixedSchema);
  }

  public StreamOptions withFixedSchema(@Nullable Schema schema) {
    return new StreamOptions(
        start, end, buckets, columns, prefersHistory, outageTimeout, includesExpired, schema);
  }
}
