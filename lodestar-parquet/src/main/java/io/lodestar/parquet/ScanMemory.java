package io.lodestar.parquet;

import static com.google.common.base.Preconditions.checkArgument;

/**
 * The heap that one {@link AsOfReader} may fill. With less it makes fewer requests at a time, and
 * repeats its first pass for each part of a large bucket.
 */
public record ScanMemory(long byteCount) {
  public static final ScanMemory MIN = new ScanMemory(32L << 20);
  public static final ScanMemory DEFAULT = new ScanMemory(64L << 20);
  public static final ScanMemory MAX = new ScanMemory(256L << 20);

  /**
   * What a reader holds besides {@code byteCount}: the row group that it decodes, a spare buffer,
   * and the last request, which may cross the limit.
   */
  public static final long OVERHEAD_BYTES = 28L << 20;

  public ScanMemory {
    checkArgument(byteCount > 0, "byteCount=%s is not positive", byteCount);
  }

  /** Returns the share of each of {@code readerCount} concurrent readers in a third of the heap. */
  public static ScanMemory divideHeap(int readerCount) {
    return clampBytes(Runtime.getRuntime().maxMemory() / 3 / readerCount);
  }

  public static ScanMemory clampBytes(long byteCount) {
    return new ScanMemory(Math.max(MIN.byteCount, Math.min(MAX.byteCount, byteCount)));
  }

  /** Returns what is free while the reader has no file open, for the changes after its plan. */
  public long getHotLogBytes() {
    return getFetchBytes() + OVERHEAD_BYTES;
  }

  long getFetchBytes() {
    return byteCount / 8 * 3;
  }

  long getSupersededBytes() {
    return byteCount / 2;
  }

  long getFooterBytes() {
    return byteCount / 8;
  }
}
