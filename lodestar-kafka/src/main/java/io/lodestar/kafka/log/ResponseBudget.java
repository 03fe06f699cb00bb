package io.lodestar.kafka.log;

/** The size of one fetch response. As in Kafka, its first batch may exceed every limit. */
public final class ResponseBudget {
  private final int maxBytes;
  private int byteCount;
  private boolean isLimited;

  public ResponseBudget(int maxBytes) {
    this.maxBytes = maxBytes;
  }

  public int getByteCount() {
    return byteCount;
  }

  /** Returns whether a batch did not fit, so that waiting for more is pointless. */
  public boolean isLimited() {
    return isLimited;
  }

  boolean tryAddBatch(PartitionFetch fetch, EncodedBatch batch) {
    int length = batch.bytes().length;
    if (byteCount > 0
        && (byteCount + length > maxBytes || fetch.byteCount + length > fetch.maxBytes)) {
      isLimited = true;
      return false;
    }
    byteCount += length;
    fetch.byteCount += length;
    fetch.batches.add(batch);
    return true;
  }
}
