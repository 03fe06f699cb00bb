package io.lodestar.server.stream;

import io.lodestar.core.runtime.EventLoop;
import java.time.Duration;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/**
 * Continues subscribers that are behind with blocks that are already encoded: those that were
 * published, and those that were read from the log for other subscribers. The two have separate
 * budgets, so that a log read never evicts the blocks that its readers need next.
 */
final class CatchUpCache {

  /** Blocks of this age are so few that they are sent for even one bucket. */
  private static final long RECENT_AGE_NANOS = Duration.ofMillis(250).toNanos();

  /** The oldest block that continues a reader; the readers that have a block, and their lag. */
  private record Coverage(BlockCache.Entry oldest, int readerCount, long lag) {}

  private final EventLoop loop;
  private final BlockCache publishedBlocks;
  private final BlockCache logBlocks;

  CatchUpCache(EventLoop loop, long capacityBytes) {
    this.loop = loop;
    publishedBlocks = new BlockCache(loop, capacityBytes - capacityBytes / 4);
    logBlocks = new BlockCache(loop, capacityBytes / 4);
  }

  BlockCache getPublishedBlocks() {
    return publishedBlocks;
  }

  BlockCache getLogBlocks() {
    return logBlocks;
  }

  /** Returns whether a block was sent. {@code readers} are the subscriber's lagging ones. */
  boolean offerNextBlock(Subscriber subscriber, Collection<BucketReader> readers) {
    Coverage logCoverage = logBlocks.isEmpty() ? null : findCoverage(logBlocks, readers);
    if (logCoverage != null) {
      SharedBlock block = logCoverage.oldest().getBlock();
      if (subscriber.offerBlock(block, (block.changeCount + 1) / 2)) {
        return true;
      }
    }
    Coverage coverage = findCoverage(publishedBlocks, readers);
    if (coverage == null) {
      return false;
    }
    // After a log read the buckets have reached different blocks, and the oldest continues only
    // one of them, so the replay is judged as a whole. Nearly all of it must be needed: each
    // subscriber is sent the excess, whereas they share the cost of a log read.
    SharedBlock block = coverage.oldest().getBlock();
    boolean isWorthReplaying =
        8 * coverage.lag() >= 7 * subscriber.getChannel().countChangesFrom(block)
            || (coverage.readerCount() == readers.size()
                && loop.getNanoTime() - coverage.oldest().creationNanos < RECENT_AGE_NANOS);
    return isWorthReplaying
        ? subscriber.offerBlock(block, 1)
        : subscriber.offerBlock(block, block.changeCount - block.changeCount / 8);
  }

  boolean isEmpty() {
    return publishedBlocks.isEmpty() && logBlocks.isEmpty();
  }

  void evictBlocks() {
    publishedBlocks.evictBlocks();
    logBlocks.evictBlocks();
  }

  private static @Nullable Coverage findCoverage(
      BlockCache cache, Collection<BucketReader> readers) {
    BlockCache.Entry oldest = null;
    int readerCount = 0;
    long lag = 0;
    for (BucketReader reader : readers) {
      BlockCache.Entry entry = cache.findBlock(reader);
      if (entry != null) {
        readerCount++;
        lag += reader.countLag();
        oldest = oldest == null || entry.sequence < oldest.sequence ? entry : oldest;
      }
    }
    return oldest == null ? null : new Coverage(oldest, readerCount, lag);
  }
}
