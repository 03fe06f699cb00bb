package io.lodestar.kafka.log;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;

/** One partition of a fetch request, and its result so far. */
public final class PartitionFetch {
  final int index;
  final long offset;
  final int maxBytes;

  /** The epoch in the consumer's metadata, or -1. */
  final int consumerEpoch;

  final List<EncodedBatch> batches = new ArrayList<>();
  int byteCount;
  Errors error = Errors.NONE;
  long endOffset = -1;

  public PartitionFetch(int index, long offset, int maxBytes, int consumerEpoch) {
    this.index = index;
    this.offset = offset;
    this.maxBytes = maxBytes;
    this.consumerEpoch = consumerEpoch;
  }

  public int getIndex() {
    return index;
  }

  public int getByteCount() {
    return byteCount;
  }

  public Errors getError() {
    return error;
  }

  public void setError(Errors newError) {
    error = newError;
  }

  /** Returns -1 until the partition's leader has reported its end. */
  public long getEndOffset() {
    return endOffset;
  }

  public MemoryRecords getRecords() {
    if (batches.isEmpty() || error != Errors.NONE) {
      return MemoryRecords.EMPTY;
    }
    if (batches.size() == 1) {
      return MemoryRecords.readableRecords(ByteBuffer.wrap(batches.getFirst().bytes()));
    }
    ByteBuffer buffer = ByteBuffer.allocate(byteCount);
    batches.forEach(batch -> buffer.put(batch.bytes()));
    return MemoryRecords.readableRecords(buffer.flip());
  }

  long getNextOffset() {
    return batches.isEmpty() ? offset : batches.getLast().endOffset();
  }
}
