package io.lodestar.server.stream;

import io.lodestar.core.memory.MemoryAccount;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.server.network.TrafficClass;
import java.util.Collection;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Continues subscribers that are behind with blocks that are already encoded: those that were
 * published, and those that were read from the log for other subscribers. The latter get only the
 * memory that the former leave, so that a log read never evicts the blocks that its readers need
 * next.
 */
final class CatchUpCache {
  /**
   * Only the buckets that are within this of the one furthest behind in time advance. With equal
   * shares, a busy bucket would fall further behind while the subscriber as a whole gains.
   */
  private static final long MAX_BUCKET_LEAD_MICROS = 2_000_000;

  /**
   * How far the published blocks continue a subscriber.
   *
   * @param oldest the oldest block that continues a reader
   * @param lag that of the readers that have a block
   * @param minUncoveredTimestampMicros the oldest of the other readers; {@link Long#MAX_VALUE} if
   *     none
   */
  private record Coverage(BlockCache.Entry oldest, long lag, long minUncoveredTimestampMicros) {}

  private final BlockCache publishedBlocks;
  private final BlockCache logBlocks;

  CatchUpCache(EventLoop loop, MemoryAccount memory) {
    publishedBlocks = new BlockCache(loop, memory, () -> memory.getLimitBytes() / 4 * 3);
    logBlocks =
        new BlockCache(loop, memory, () -> memory.getLimitBytes() - publishedBlocks.getByteCount());
  }

  BlockCache getPublishedBlocks() {
    return publishedBlocks;
  }

  BlockCache getLogBlocks() {
    return logBlocks;
  }

  /**
   * Returns whether any block was sent. {@code readers} are the subscriber's lagging ones. A call
   * may visit all of them, so it sends as many blocks as {@code canContinue} allows.
   */
  boolean offerBlocks(
      Subscriber subscriber, Collection<BucketReader> readers, BooleanSupplier canContinue) {
    // A log block in the middle of a replay would make the next published ones partly useless.
    return continueReplay(subscriber, canContinue)
        || offerPublishedBlocks(subscriber, readers, canContinue)
        || offerLogBlocks(subscriber, readers, canContinue);
  }

  /** Returns the readers that no log block continues, or all if there are none. */
  Collection<BucketReader> selectForLogRead(Collection<BucketReader> readers) {
    List<BucketReader> uncached = readers.stream().filter(reader -> !hasLogBlock(reader)).toList();
    return uncached.isEmpty() ? readers : uncached;
  }

  private boolean offerLogBlocks(
      Subscriber subscriber, Collection<BucketReader> readers, BooleanSupplier canContinue) {
    if (logBlocks.isEmpty()) {
      return false;
    }
    long minTimestampMicros = Long.MAX_VALUE;
    for (BucketReader reader : readers) {
      minTimestampMicros = Math.min(minTimestampMicros, reader.getTimestampMicros());
    }
    boolean hasSent = false;
    for (BucketReader reader : List.copyOf(readers)) {
      if (reader.isLagging()
          && reader.getTimestampMicros() - minTimestampMicros <= MAX_BUCKET_LEAD_MICROS) {
        BlockCache.Entry entry = logBlocks.findBlock(reader);
        // Even if only a part is needed, it aligns the reader with the blocks that follow.
        if (entry != null && subscriber.offerBlock(entry.getBlock(), 1, TrafficClass.CATCH_UP)) {
          hasSent = true;
          if (!canContinue.getAsBoolean()) {
            break;
          }
        }
      }
    }
    return hasSent;
  }

  private boolean hasLogBlock(BucketReader reader) {
    BlockCache.Entry entry = logBlocks.findBlock(reader);
    return entry != null && entry.getBlock().hasColumns(reader.getSubscriber().getProjection());
  }

  /** Sends the blocks after the last replayed one while all their changes are needed. */
  private static boolean continueReplay(Subscriber subscriber, BooleanSupplier canContinue) {
    BlockCache.Entry first = subscriber.lastReplayed;
    BlockCache.Entry last = first;
    while (last != null && last.nextPublished != null && canContinue.getAsBoolean()) {
      SharedBlock block = last.nextPublished.getBlock();
      if (!subscriber.offerBlock(block, block.changeCount, TrafficClass.CATCH_UP)) {
        break;
      }
      last = last.nextPublished;
    }
    subscriber.lastReplayed = last == first ? null : last;
    return last != first;
  }

  private boolean offerPublishedBlocks(
      Subscriber subscriber, Collection<BucketReader> readers, BooleanSupplier canContinue) {
    Coverage coverage = findCoverage(readers);
    if (coverage == null) {
      return false;
    }
    // After a log read the buckets have reached different blocks, and the oldest continues only
    // one of them, so the replay is evaluated as a whole. Nearly all of it must be needed: each
    // subscriber is sent the excess, whereas they share the cost of a log read.
    boolean shouldReplay =
        8 * coverage.lag()
            >= 7 * subscriber.getChannel().countChangesFrom(coverage.oldest().getBlock());
    BlockCache.Entry entry = coverage.oldest();
    for (; entry != null && canContinue.getAsBoolean(); entry = entry.nextPublished) {
      SharedBlock block = entry.getBlock();
      if (block.timestampMicros - MAX_BUCKET_LEAD_MICROS > coverage.minUncoveredTimestampMicros()
          || !subscriber.offerBlock(
              block,
              shouldReplay ? 1 : block.changeCount - block.changeCount / 8,
              TrafficClass.CATCH_UP)) {
        break;
      }
      subscriber.lastReplayed =
          coverage.minUncoveredTimestampMicros() == Long.MAX_VALUE ? entry : null;
    }
    return entry != coverage.oldest();
  }

  boolean isEmpty() {
    return publishedBlocks.isEmpty() && logBlocks.isEmpty();
  }

  void evictBlocks() {
    publishedBlocks.evictBlocks();
    logBlocks.evictBlocks();
  }

  private @Nullable Coverage findCoverage(Collection<BucketReader> readers) {
    BlockCache.Entry oldest = null;
    long minUncoveredTimestampMicros = Long.MAX_VALUE;
    long lag = 0;
    for (BucketReader reader : readers) {
      BlockCache.Entry entry = publishedBlocks.findBlock(reader);
      if (entry == null) {
        minUncoveredTimestampMicros =
            Math.min(minUncoveredTimestampMicros, reader.getTimestampMicros());
      } else {
        lag += reader.countLag();
        oldest = oldest == null || entry.sequence < oldest.sequence ? entry : oldest;
      }
    }
    return oldest == null ? null : new Coverage(oldest, lag, minUncoveredTimestampMicros);
  }
}
