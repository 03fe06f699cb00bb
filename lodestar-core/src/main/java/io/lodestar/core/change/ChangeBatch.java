package io.lodestar.core.change;

import io.lodestar.core.row.Projection;

/**
 * Consecutive changes of one bucket with one timestamp, normally those of one log entry. They are
 * encoded in {@code array[arrayOffset, arrayOffset + byteCount)}, which is never modified.
 *
 * @param logChecksum the running checksum of that entry, or 0 if they were not read from a log
 */
public record ChangeBatch(
    int bucket,
    long baseOffset,
    long timestampMicros,
    int changeCount,
    byte[] array,
    int arrayOffset,
    int byteCount,
    Projection projection,
    long logChecksum) {
  /** Creates a batch that was not read from a log. */
  public ChangeBatch(
      int bucket,
      long baseOffset,
      long timestampMicros,
      int changeCount,
      byte[] array,
      int arrayOffset,
      int byteCount,
      Projection projection) {
    this(
        bucket,
        baseOffset,
        timestampMicros,
        changeCount,
        array,
        arrayOffset,
        byteCount,
        projection,
        0);
  }

  /** Creates a batch that has all columns. */
  public ChangeBatch(
      int bucket,
      long baseOffset,
      long timestampMicros,
      int changeCount,
      byte[] array,
      int arrayOffset,
      int byteCount) {
    this(
        bucket,
        baseOffset,
        timestampMicros,
        changeCount,
        array,
        arrayOffset,
        byteCount,
        Projection.ALL);
  }

  /** Returns the exclusive end offset. */
  public long getEndOffset() {
    return baseOffset + changeCount;
  }

  /** Returns the changes with offsets in {@code [fromOffset, toOffset)}, without copying them. */
  public ChangeBatch slice(long fromOffset, long toOffset) {
    long from = Math.min(Math.max(fromOffset, baseOffset), getEndOffset());
    long to = Math.max(Math.min(toOffset, getEndOffset()), from);
    if (from == baseOffset && to == getEndOffset()) {
      return this;
    }
    ChangeReader reader = new ChangeReader().wrap(this);
    int start = reader.skipTo(from);
    int end = reader.skipTo(to);
    return new ChangeBatch(
        bucket,
        from,
        timestampMicros,
        (int) (to - from),
        array,
        start,
        end - start,
        projection,
        logChecksum);
  }
}
