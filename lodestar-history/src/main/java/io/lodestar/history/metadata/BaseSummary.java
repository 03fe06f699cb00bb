package io.lodestar.history.metadata;

import com.fasterxml.jackson.annotation.JsonFormat;
import io.lodestar.history.Retention;

/**
 * What scheduling and the current-rows view need to know of a bucket's bases, without reading a
 * page. The first four fields describe the newest base.
 *
 * @param createdMicros when it was committed
 * @param nextExpiryTimestamp the timestamp of the oldest base above the earliest offset, or {@link
 *     Long#MAX_VALUE}
 * @param nextExpiryAgeMicros the {@link Base#clusterAgeMicros} of that base
 * @param byteCount the length of the newest base's files, or 0 before format version 5
 * @param minDropVersion the least {@link Base#dropVersion} of all its bases
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record BaseSummary(
    long endOffset,
    long timestamp,
    long rowCount,
    long createdMicros,
    long nextExpiryTimestamp,
    long nextExpiryAgeMicros,
    long byteCount,
    int minDropVersion) {
  /** Returns the summary of a bucket without bases, whose state at offset 0 is known. */
  public static BaseSummary createEmpty(long createdMicros) {
    return new BaseSummary(0, 0, 0, createdMicros, Long.MAX_VALUE, 0, 0, 0);
  }

  public boolean hasExpiredBase(Retention.Cutoff cutoff) {
    return cutoff.isAfter(nextExpiryTimestamp, nextExpiryAgeMicros);
  }

  /** Returns whether a base may have a column that was dropped up to {@code dropVersion}. */
  public boolean hasDroppedColumn(int dropVersion) {
    return endOffset > 0 && minDropVersion < dropVersion;
  }
}
