package io.lodestar.server.stream;

import static java.util.Objects.requireNonNull;

import io.lodestar.core.change.ChangeBatch;
import io.lodestar.core.history.OffsetRange;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.core.schema.Schema;
import io.lodestar.core.stream.BlockEncoder;
import io.lodestar.core.stream.ChangeBlock;
import io.lodestar.core.stream.Compression;
import io.lodestar.core.stream.StreamFrames.EventType;
import io.lodestar.server.bucket.Changelog;
import io.lodestar.server.network.TrafficClass;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * Serves the subscribers that are behind the cache from the log. Channels are served round-robin,
 * with one read each at a time. The reads are encoded on one other thread, which bounds their share
 * of the node and keeps them from delaying live readers. Channels that prefer history have a thread
 * of less weight.
 */
final class CatchUpScheduler {
  private static final int MAX_ACTIVE_READ_COUNT = 2;
  private static final int MAX_BUCKETS_PER_READ = 64;
  private static final int BYTES_PER_READ = 4 << 20;

  /**
   * A bucket's part of a read is one block. A longer one would wait in the cache until the other
   * buckets have reached its time.
   */
  private static final int MAX_BYTES_PER_BUCKET = 128 << 10;

  /** Subscribers are at different offsets in each bucket, so few need all of a mixed block. */
  private static final int MIN_OWN_BLOCK_BYTES = 16 << 10;

  /** The result of a bucket that waits for a later read. No offset or node has its value. */
  private static final ShardForwarder.ReadResult SKIPPED =
      new ShardForwarder.ReadResult(List.of(), EventType.NOT_LEADER, Long.MIN_VALUE);

  private final EventLoop loop;
  private final Executor catchUpExecutor;
  private final Executor backfillExecutor;
  private final CatchUpCache cache;
  private final Compression compression;
  private final LinkedHashSet<Channel> waitingChannels = new LinkedHashSet<>();
  private final List<Channel> activeChannels = new ArrayList<>();

  CatchUpScheduler(
      EventLoop loop,
      Executor catchUpExecutor,
      Executor backfillExecutor,
      CatchUpCache cache,
      Compression compression) {
    this.compression = compression;
    this.loop = loop;
    this.catchUpExecutor = catchUpExecutor;
    this.backfillExecutor = backfillExecutor;
    this.cache = cache;
  }

  void enqueue(Channel channel) {
    if (!activeChannels.contains(channel) && waitingChannels.add(channel)) {
      // Deferred, so that the subscribers that are about to wait as well join the cohort.
      loop.execute(this::startReads);
    }
  }

  private void startReads() {
    while (activeChannels.size() < MAX_ACTIVE_READ_COUNT && !waitingChannels.isEmpty()) {
      Channel channel = waitingChannels.removeFirst();
      List<Subscriber> cohort = channel.takeCohort();
      if (!cohort.isEmpty()) {
        activeChannels.add(channel);
        new Read(channel, cohort).start();
      }
    }
  }

  /** One turn of one cohort, from the offsets of its first member. */
  private final class Read {
    private final Channel channel;
    private final List<Subscriber> cohort;
    private final List<BucketFeed> feeds;
    private final Map<Integer, BucketFeed> feedsByBucket = new HashMap<>();
    private final List<OffsetRange> ranges;
    private final Schema schema;
    private final BitSet columns;
    private final ShardForwarder.ReadResult[] results;
    private final AtomicInteger pendingCount;

    /** A bucket yields at least one entry, so with large rows only a few buckets get a turn. */
    private final AtomicLong remainingEntryBytes = new AtomicLong(BYTES_PER_READ);

    Read(Channel channel, List<Subscriber> cohort) {
      this.channel = channel;
      this.cohort = cohort;
      feeds = cohort.getFirst().selectLaggingFeeds(MAX_BUCKETS_PER_READ);
      feeds.forEach(feed -> feedsByBucket.put(GroupIds.getBucket(feed.getGroupId()), feed));
      ranges = feeds.stream().map(this::findRange).toList();
      schema = BucketFeed.findNewestSchema(feeds);
      // The subscribers behind the cohort will need the same blocks, with their columns.
      columns = Channel.joinProjections(channel.getSubscribers());
      results = new ShardForwarder.ReadResult[feeds.size()];
      pendingCount = new AtomicInteger(feeds.size());
    }

    void start() {
      int maxBytes = Math.min(MAX_BYTES_PER_BUCKET, BYTES_PER_READ / feeds.size());
      boolean prefersHistory = channel.getKey().prefersHistory();
      for (int i = 0; i < feeds.size(); i++) {
        int index = i;
        long groupId = feeds.get(i).getGroupId();
        ShardForwarder forwarder = feeds.get(i).getForwarder();
        Consumer<ShardForwarder.ReadResult> callback = result -> addResult(index, result);
        forwarder
            .getLoop()
            .execute(
                () -> {
                  Changelog changelog = forwarder.findChangelog(groupId);
                  int entryBytes = changelog == null ? 0 : changelog.getMaxEntryBytes();
                  if (entryBytes > maxBytes && remainingEntryBytes.getAndAdd(-entryBytes) <= 0) {
                    callback.accept(SKIPPED);
                  } else {
                    forwarder.readRange(
                        groupId, ranges.get(index), maxBytes, prefersHistory, callback);
                  }
                });
      }
    }

    /** It ends at the published end at most, so that the cohort can share the next publication. */
    private OffsetRange findRange(BucketFeed feed) {
      return requireNonNull(cohort.getFirst().findReader(feed)).getUnsentRange(feed.getEndOffset());
    }

    /** Runs on a shard's loop. */
    private void addResult(int index, ShardForwarder.ReadResult result) {
      results[index] = result;
      if (pendingCount.decrementAndGet() == 0) {
        Executor executor = channel.getKey().prefersHistory() ? backfillExecutor : catchUpExecutor;
        executor.execute(
            () -> {
              List<SharedBlock> blocks = encodeBlocks();
              loop.execute(() -> finish(blocks));
            });
      }
    }

    private List<SharedBlock> encodeBlocks() {
      var encoder = new BlockEncoder(schema, compression);
      List<SharedBlock> blocks = new ArrayList<>();
      List<ChangeBatch> smallBatches = new ArrayList<>();
      for (int i = 0; i < results.length; i++) {
        OffsetRange range = ranges.get(i);
        List<ChangeBatch> batches =
            results[i].batches().stream()
                .filter(batch -> batch.baseOffset() < range.endOffset())
                .map(batch -> batch.slice(range.startOffset(), range.endOffset()))
                .toList();
        if (batches.stream().mapToLong(ChangeBatch::byteCount).sum() < MIN_OWN_BLOCK_BYTES) {
          smallBatches.addAll(batches);
        } else {
          addBlocks(encoder, batches, blocks);
        }
      }
      addBlocks(encoder, smallBatches, blocks);
      return blocks;
    }

    private void addBlocks(
        BlockEncoder encoder, List<ChangeBatch> batches, List<SharedBlock> blocks) {
      long timestampMicros = SharedBlock.findNewestTimestamp(batches);
      for (ChangeBlock block : encoder.encodeBlocks(batches, columns)) {
        blocks.add(new SharedBlock(block, schema, columns, feedsByBucket, timestampMicros));
      }
    }

    /** The first block guarantees progress. The others are sent from the cache, if they fit. */
    private void finish(List<SharedBlock> blocks) {
      List<BlockCache.Entry> entries =
          blocks.stream().map(block -> cache.getLogBlocks().addBlock(channel, block)).toList();
      if (!blocks.isEmpty()) {
        cohort.getFirst().offerBlock(blocks.getFirst(), 1, TrafficClass.CATCH_UP);
        if (entries.getFirst().isEvicted()) {
          blocks.forEach(
              block ->
                  cohort.forEach(
                      subscriber -> subscriber.offerBlock(block, 1, TrafficClass.CATCH_UP)));
        }
      }
      for (Subscriber subscriber : cohort) {
        releaseUnreadableBuckets(subscriber);
        subscriber.requestCatchUp();
      }
      // After the cohort's members have rejoined the queue.
      loop.execute(
          () -> {
            activeChannels.remove(channel);
            if (channel.hasWaitingSubscriber()) {
              waitingChannels.add(channel);
            }
            startReads();
          });
    }

    private void releaseUnreadableBuckets(Subscriber subscriber) {
      for (int i = 0; i < results.length; i++) {
        BucketReader reader = subscriber.findReader(feeds.get(i));
        if (results[i].batches().isEmpty()
            && results[i].eventValue() != SKIPPED.eventValue()
            && reader != null
            && reader.getNextOffset() == ranges.get(i).startOffset()) {
          reader.release(results[i].eventType(), results[i].eventValue());
        }
      }
    }
  }
}
