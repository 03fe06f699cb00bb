package io.lodestar.client.internal.history;

import io.lodestar.core.stream.DecodedBlock;
import java.util.ArrayDeque;

/**
 * Recycles the blocks of one cold read, so that it allocates only until its queues are full.
 * Thread-safe.
 */
public final class BlockPool {
  private static final long MAX_RETAINED_BYTES = 32 << 20;

  private final ArrayDeque<DecodedBlock> blocks = new ArrayDeque<>();
  private long retainedBytes;

  /** The caller must no longer use {@code block}. */
  public synchronized void releaseBlock(DecodedBlock block) {
    if (retainedBytes + block.getRetainedBytes() <= MAX_RETAINED_BYTES) {
      retainedBytes += block.getRetainedBytes();
      blocks.push(block);
    }
  }

  /** Returns the most recently released block, which is the likeliest to be in a CPU cache. */
  synchronized DecodedBlock acquireBlock() {
    DecodedBlock block = blocks.poll();
    if (block == null) {
      return new DecodedBlock();
    }
    retainedBytes -= block.getRetainedBytes();
    return block;
  }
}
