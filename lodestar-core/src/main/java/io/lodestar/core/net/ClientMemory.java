package io.lodestar.core.net;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the buffers of all of a node's client connections together. Limits per connection are not
 * enough: a hundred clients that each send one 4 MiB batch would fill a small heap. Thread-safe.
 */
final class ClientMemory {
  private final long inputLimit;
  private final long outputSoftLimit;
  private final long outputHardLimit;
  private final AtomicLong inputBytes = new AtomicLong();
  private final AtomicLong outputBytes = new AtomicLong();

  /**
   * The JVM's limit on direct memory, which holds the output, equals {@code heapBytes} by default.
   */
  ClientMemory(long heapBytes) {
    inputLimit = heapBytes / 16;
    outputSoftLimit = heapBytes / 8;
    outputHardLimit = heapBytes / 2;
  }

  /** Reserves a partly received frame unless the limit is reached, so that any one frame fits. */
  boolean tryReserveInput(int byteCount) {
    if (isInputFull()) {
      return false;
    }
    inputBytes.addAndGet(byteCount);
    return true;
  }

  void releaseInput(int byteCount) {
    inputBytes.addAndGet(-byteCount);
  }

  boolean isInputFull() {
    return inputBytes.get() >= inputLimit;
  }

  /** Counts bytes that enter a send queue or, if negative, leave it. */
  void addOutput(long byteCount) {
    outputBytes.addAndGet(byteCount);
  }

  /** Returns whether connections with a backlog should stop producing. */
  boolean isOutputScarce() {
    return outputBytes.get() > outputSoftLimit;
  }

  /** Returns whether connections with a backlog must be closed. */
  boolean isOutputFull() {
    return outputBytes.get() > outputHardLimit;
  }
}
