package io.lodestar.server.stream;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.core.memory.MemoryAccount;
import io.lodestar.core.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Recently encoded blocks, which spare a reader that is behind a log read and an encoding. */
final class BlockCache {
  private static final long MAX_AGE_NANOS = TimeUnit.MINUTES.toNanos(1);
  private static final long PURGE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** A cached block. Older ones have lower sequence numbers. */
  static final class Entry {
    final long sequence;
    final long creationNanos;

    /** The block that the same channel published after this one. */
    @Nullable Entry nextPublished;

    /** Null once evicted, which spares eviction a visit to the index of each bucket. */
    private @Nullable SharedBlock block;

    private Entry(SharedBlock block, long sequence, long creationNanos) {
      this.block = block;
      this.sequence = sequence;
      this.creationNanos = creationNanos;
    }

    SharedBlock getBlock() {
      return requireNonNull(block);
    }

    boolean isEvicted() {
      return block == null;
    }
  }

  private record Key(Channel channel, BucketFeed feed) {}

  private final EventLoop loop;
  private final MemoryAccount memory;
  private final LongSupplier capacityBytes;
  private final ArrayDeque<Entry> entries = new ArrayDeque<>();
  private final Map<Key, CachedRanges> indexes = new HashMap<>();
  private long byteCount;
  private long nextSequence;
  private long lastPurgeNanos;

  BlockCache(EventLoop loop, MemoryAccount memory, LongSupplier capacityBytes) {
    this.memory = memory;
    this.loop = loop;
    this.capacityBytes = capacityBytes;
    lastPurgeNanos = loop.getNanoTime();
  }

  @CanIgnoreReturnValue
  Entry addBlock(Channel channel, SharedBlock block) {
    var entry = new Entry(block, nextSequence++, loop.getNanoTime());
    entries.add(entry);
    byteCount += block.byteCount;
    memory.acquire(block.byteCount);
    for (int i = 0; i < block.feeds.size(); i++) {
      indexes
          .computeIfAbsent(new Key(channel, block.feeds.get(i)), _ -> new CachedRanges())
          .addRange(block.block.getRanges().get(i), entry);
    }
    evictBlocks();
    return entry;
  }

  /** Returns a block that holds the reader's next change, or null. */
  @Nullable Entry findBlock(BucketReader reader) {
    CachedRanges index =
        indexes.get(new Key(reader.getSubscriber().getChannel(), reader.getFeed()));
    return index == null ? null : index.findEntry(reader.getNextOffset());
  }

  long getByteCount() {
    return byteCount;
  }

  boolean isEmpty() {
    return entries.isEmpty();
  }

  void evictBlocks() {
    long nowNanos = loop.getNanoTime();
    while (!entries.isEmpty()
        && (byteCount > capacityBytes.getAsLong()
            || nowNanos - entries.getFirst().creationNanos > MAX_AGE_NANOS)) {
      Entry entry = entries.remove();
      byteCount -= entry.getBlock().byteCount;
      memory.release(entry.getBlock().byteCount);
      entry.block = null;
      entry.nextPublished = null;
    }
    if (entries.isEmpty() || nowNanos - lastPurgeNanos > PURGE_INTERVAL_NANOS) {
      lastPurgeNanos = nowNanos;
      indexes.values().removeIf(CachedRanges::isEmpty);
    }
  }
}
