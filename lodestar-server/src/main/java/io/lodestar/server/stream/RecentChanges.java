package io.lodestar.server.stream;

import io.lodestar.core.change.ChangeBatch;
import io.lodestar.core.memory.MemoryAccount;
import io.lodestar.server.bucket.Changelog;
import io.lodestar.server.bucket.epoch.Epoch;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * The batches that one shard committed last, as a leader or as a follower. They close the gap
 * between a reader's offset and the next publication, which every change of leader leaves, without
 * a read of the log. The shard's loop adds batches, and the endpoint's loop reads the {@link
 * Tail}s.
 */
final class RecentChanges {
  private static final int BATCH_OVERHEAD_BYTES = 128;

  /** Contiguous batches of one bucket in one epoch. */
  final class Tail {
    private final Epoch epoch;
    private final ArrayDeque<ChangeBatch> batches = new ArrayDeque<>();
    private long endOffset;
    private long tailByteCount;

    private Tail(Epoch epoch, long endOffset) {
      this.epoch = epoch;
      this.endOffset = endOffset;
    }

    /** Returns about the size of the changes from {@code offset} on, or -1 if some are missing. */
    long estimateBytesFrom(long offset) {
      synchronized (RecentChanges.this) {
        if (!containsOffset(offset)) {
          return -1;
        }
        return tailByteCount * (endOffset - offset) / (endOffset - batches.getFirst().baseOffset());
      }
    }

    /**
     * Returns the changes from {@code fromOffset} to {@code toOffset}, or none without the first.
     */
    List<ChangeBatch> listBatches(long fromOffset, long toOffset) {
      List<ChangeBatch> found = new ArrayList<>();
      synchronized (RecentChanges.this) {
        if (containsOffset(fromOffset) && fromOffset < toOffset) {
          for (ChangeBatch batch : batches.reversed()) {
            if (batch.getEndOffset() <= fromOffset) {
              break;
            } else if (batch.baseOffset() < toOffset) {
              found.add(batch);
            }
          }
        }
      }
      found.replaceAll(batch -> batch.slice(fromOffset, toOffset));
      return found.reversed();
    }

    private boolean containsOffset(long offset) {
      return !batches.isEmpty() && offset >= batches.getFirst().baseOffset() && offset < endOffset;
    }
  }

  private final MemoryAccount memory;
  private final Long2ObjectOpenHashMap<Tail> tails = new Long2ObjectOpenHashMap<>();

  /** The tail of each batch, oldest first. */
  private final ArrayDeque<Tail> evictionOrder = new ArrayDeque<>();

  RecentChanges(MemoryAccount memory) {
    this.memory = memory;
  }

  /** Returns the tail that the changes from {@code nextOffset} on will continue. */
  Tail openTail(Changelog changelog, long nextOffset) {
    Tail tail = tails.get(changelog.getGroupId());
    if (tail == null || tail.endOffset != nextOffset || !tail.epoch.equals(changelog.getEpoch())) {
      tail = new Tail(changelog.getEpoch(), nextOffset);
      tails.put(changelog.getGroupId(), tail);
    }
    return tail;
  }

  void removeTail(Changelog changelog) {
    tails.remove(changelog.getGroupId());
  }

  synchronized void addBatch(Changelog changelog, ChangeBatch batch) {
    Tail tail = openTail(changelog, batch.baseOffset());
    tail.batches.add(batch);
    tail.endOffset = batch.getEndOffset();
    tail.tailByteCount += batch.byteCount();
    evictionOrder.add(tail);
    memory.acquire(batch.byteCount() + BATCH_OVERHEAD_BYTES);
    evictBatches(memory.getLimitBytes());
  }

  void clear() {
    if (!evictionOrder.isEmpty()) {
      evictBatches(0);
    }
  }

  private synchronized void evictBatches(long maxByteCount) {
    while (memory.getUsedBytes() > maxByteCount) {
      Tail oldest = evictionOrder.remove();
      int batchBytes = oldest.batches.remove().byteCount();
      oldest.tailByteCount -= batchBytes;
      memory.release(batchBytes + BATCH_OVERHEAD_BYTES);
    }
  }
}
