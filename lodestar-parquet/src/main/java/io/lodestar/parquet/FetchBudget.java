package io.lodestar.parquet;

/** Limits the requests that are ahead of one consumer. Its successive scanners share it. */
public final class FetchBudget {
  private static final int STREAM_BYTES = 16 << 20;
  private static final int STREAM_REQUEST_COUNT = 32;
  private static final int MAX_REQUEST_COUNT = 256;

  /** An open file costs its footer, and a request for one about 128 KiB. */
  private static final int BYTES_PER_REQUEST = 128 << 10;

  private final long maxBytes;
  private final int maxRequestCount;
  private long bufferedBytes;
  private int requestCount;

  private FetchBudget(long maxBytes, int maxRequestCount) {
    this.maxBytes = maxBytes;
    this.maxRequestCount = maxRequestCount;
  }

  /** Returns the budget of a reader of changes that does the work of {@code shareCount} readers. */
  public static FetchBudget forStream(int shareCount) {
    return new FetchBudget((long) shareCount * STREAM_BYTES, shareCount * STREAM_REQUEST_COUNT);
  }

  static FetchBudget forScan(ScanMemory memory) {
    long maxBytes = memory.getFetchBytes();
    return new FetchBudget(
        maxBytes, (int) Math.max(1, Math.min(MAX_REQUEST_COUNT, maxBytes / BYTES_PER_REQUEST)));
  }

  /** Also limits the requests for footers, which are counted apart. */
  int getMaxRequestCount() {
    return maxRequestCount;
  }

  /** Limits the encoded footers of the open files. Decoded, they take under half as much. */
  long getMaxFooterBytes() {
    return 2 * maxBytes;
  }

  boolean hasCapacity() {
    return bufferedBytes < maxBytes && requestCount < maxRequestCount;
  }

  void acquire(GroupBatch batch) {
    bufferedBytes += batch.getBuffer().length;
    requestCount += batch.getRequestCount();
  }

  void release(GroupBatch batch) {
    bufferedBytes -= batch.getBuffer().length;
    requestCount -= batch.getRequestCount();
  }
}
