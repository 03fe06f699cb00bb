package io.lodestar.server.stream;

import io.lodestar.core.history.OffsetRange;
import io.lodestar.core.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The blocks of the last few seconds. A reader that stalls briefly is sent the same bytes as the
 * others got, so a pause of many readers costs no log read and no encoding.
 */
final class BlockCache {
  private static final long MAX_AGE_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** A cached block. Older ones have lower sequence numbers. */
  record Entry(Channel channel, SharedBlock block, long sequence, long creationNanos) {}

  private record Key(Channel channel, BucketFeed feed) {}

  private record IndexedRange(long startOffset, Entry entry) {}

  private final EventLoop loop;
  private final long capacityBytes;
  private final ArrayDeque<Entry> entries = new ArrayDeque<>();

  /** The cached ranges of each bucket, by end offset. */
  private final Map<Key, TreeMap<Long, IndexedRange>> indexes = new HashMap<>();

  private long byteCount;
  private long nextSequence;

  BlockCache(EventLoop loop, long capacityBytes) {
    this.loop = loop;
    this.capacityBytes = capacityBytes;
  }

  void addBlock(Channel channel, SharedBlock block) {
    var entry = new Entry(channel, block, nextSequence++, loop.getNanoTime());
    entries.add(entry);
    byteCount += block.byteCount;
    for (int i = 0; i < block.feeds.size(); i++) {
      OffsetRange range = block.block.getRanges().get(i);
      indexes
          .computeIfAbsent(new Key(channel, block.feeds.get(i)), _ -> new TreeMap<>())
          .put(range.endOffset(), new IndexedRange(range.startOffset(), entry));
    }
    evictBlocks();
  }

  /** Returns a block that holds the reader's next change, or null. */
  @Nullable Entry findBlock(BucketReader reader) {
    var index = indexes.get(new Key(reader.getSubscriber().getChannel(), reader.getFeed()));
    var candidate = index == null ? null : index.higherEntry(reader.getNextOffset());
    return candidate != null && candidate.getValue().startOffset() <= reader.getNextOffset()
        ? candidate.getValue().entry()
        : null;
  }

  boolean isEmpty() {
    return entries.isEmpty();
  }

  void evictBlocks() {
    long nowNanos = loop.getNanoTime();
    while (!entries.isEmpty()
        && (byteCount > capacityBytes
            || nowNanos - entries.getFirst().creationNanos() > MAX_AGE_NANOS)) {
      Entry entry = entries.remove();
      SharedBlock block = entry.block();
      byteCount -= block.byteCount;
      for (int i = 0; i < block.feeds.size(); i++) {
        long endOffset = block.block.getRanges().get(i).endOffset();
        indexes.computeIfPresent(
            new Key(entry.channel(), block.feeds.get(i)),
            (_, index) -> {
              // A newer block with the same end offset may have replaced this one.
              index.computeIfPresent(
                  endOffset,
                  (_, range) -> range.entry().sequence() == entry.sequence() ? null : range);
              return index.isEmpty() ? null : index;
            });
      }
    }
  }
}
