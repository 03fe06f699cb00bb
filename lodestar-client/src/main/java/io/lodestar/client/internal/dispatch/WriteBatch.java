package io.lodestar.client.internal.dispatch;

import static com.google.common.base.Preconditions.checkState;

import io.lodestar.core.bytes.ByteWriter;
import java.util.Queue;

/**
 * A pooled buffer with the encoded writes of one submission. One thread fills it; after the
 * submission only the event loop uses it, and the last of its writes returns it to the pool.
 */
public final class WriteBatch {
  private static final int MAX_POOLED_CAPACITY = 512 << 10;

  private final Queue<WriteBatch> pool;
  private final ByteWriter bytes = new ByteWriter();
  private int referenceCount;

  WriteBatch(Queue<WriteBatch> pool) {
    this.pool = pool;
  }

  /** Returns the buffer to append operations to, until the batch is submitted. */
  public ByteWriter getWriter() {
    return bytes;
  }

  byte[] getArray() {
    checkState(referenceCount > 0, "a write batch is read after its release");
    return bytes.getArray();
  }

  void retain() {
    referenceCount++;
  }

  void release() {
    checkState(referenceCount > 0, "a write batch is released twice");
    if (--referenceCount == 0) {
      bytes.clearAndTrim(MAX_POOLED_CAPACITY);
      // A full pool leaves the batch to the garbage collector.
      pool.offer(this);
    }
  }
}
