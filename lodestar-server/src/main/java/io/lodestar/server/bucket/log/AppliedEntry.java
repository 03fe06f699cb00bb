package io.lodestar.server.bucket.log;

/**
 * The entry whose records a {@link BucketStateModule} applies.
 *
 * @param position the log's position after the entry
 * @param baseOffset the offset of the entry's first change
 * @param nowNanos this process's monotonic clock, on which no replicated state may depend
 */
public record AppliedEntry(
    LogPosition position, int formatVersion, long baseOffset, long nowNanos) {
  public long getIndex() {
    return position.index();
  }
}
