package io.lodestar.core.bytes;

/**
 * The capacity that the idle buffers of all columns may keep for reuse. Without it they would keep
 * the sum of their peaks, although a page or a row group is small. One instance serves one pass
 * over the columns.
 */
public final class RetentionLimit {
  private static final int MAX_PAGE_BUFFER_BYTES = 4 << 20;
  private static final int MAX_UNTRIMMED_BYTES = 256;

  private long remainingBytes;

  public RetentionLimit(long maxBytes) {
    remainingBytes = maxBytes;
  }

  /** Returns the limit for the buffers of one page of each column. */
  public static RetentionLimit forPages() {
    return new RetentionLimit(MAX_PAGE_BUFFER_BYTES);
  }

  /** Releases the array of {@code buffer}, which must be empty, unless it fits this limit. */
  public void trimBuffer(ByteWriter buffer) {
    if (!tryRetain(buffer.getArray().length)) {
      buffer.clearAndTrim(MAX_UNTRIMMED_BYTES);
    }
  }

  /** Returns false if buffers of {@code byteCount} must be released. */
  public boolean tryRetain(long byteCount) {
    if (byteCount > remainingBytes) {
      return false;
    }
    remainingBytes -= byteCount;
    return true;
  }
}
