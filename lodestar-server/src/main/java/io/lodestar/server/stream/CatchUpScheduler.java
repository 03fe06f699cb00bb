package io.lodestar.server.stream;

import io.lodestar.core.change.ChangeBatch;
import io.lodestar.core.history.OffsetRange;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.core.schema.Schema;
import io.lodestar.core.stream.BlockEncoder;
import io.lodestar.core.stream.Compression;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/**
 * Serves the subscribers that are behind the cache from the log. Channels take turns, with one read
 * each at a time. The reads are encoded on one other thread, which bounds their share of the node
 * and keeps them from delaying live readers.
 */
final class CatchUpScheduler {
  private static final int MAX_ACTIVE_READ_COUNT = 2;
  private static final int MAX_BUCKETS_PER_READ = 64;
  private static final int BYTES_PER_READ = 4 << 20;

  /** Pacing is by block, and a cohort is sent each block at the same moment. */
  private static final int BYTES_PER_BLOCK = 256 << 10;

  private final EventLoop loop;
  private final Executor encodingExecutor;
  private final BlockCache cache;
  private final Compression compression;
  private final LinkedHashSet<Channel> waitingChannels = new LinkedHashSet<>();
  private final List<Channel> activeChannels = new ArrayList<>();

  CatchUpScheduler(
      EventLoop loop, Executor encodingExecutor, BlockCache cache, Compression compression) {
    this.compression = compression;
    this.loop = loop;
    this.encodingExecutor = encodingExecutor;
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

  /** One turn of one cohort. */
  private final class Read {
    private final Channel channel;
    private final List<Subscriber> cohort;
    private final List<BucketFeed> feeds;
    private final List<OffsetRange> ranges;
    private final Schema schema;
    private final BitSet columns;
    private final ShardTap.ReadResult[] results;
    private final AtomicInteger pendingCount;

    Read(Channel channel, List<Subscriber> cohort) {
      this.channel = channel;
      this.cohort = cohort;
      feeds = cohort.getFirst().selectLaggingFeeds(MAX_BUCKETS_PER_READ);
      ranges = feeds.stream().map(this::findRange).toList();
      schema = BucketFeed.findNewestSchema(feeds);
      columns = Channel.joinProjections(cohort);
      results = new ShardTap.ReadResult[feeds.size()];
      pendingCount = new AtomicInteger(feeds.size());
    }

    void start() {
      int maxBytes = BYTES_PER_READ / feeds.size();
      boolean prefersHistory = channel.getKey().prefersHistory();
      for (int i = 0; i < feeds.size(); i++) {
        int index = i;
        long groupId = feeds.get(i).getGroupId();
        ShardTap tap = feeds.get(i).getTap();
        Consumer<ShardTap.ReadResult> callback = result -> addResult(index, result);
        tap.getLoop()
            .execute(
                () ->
                    tap.readRange(groupId, ranges.get(index), maxBytes, prefersHistory, callback));
      }
    }

    /** It ends at the published end at most, so that the cohort can share the next publication. */
    private OffsetRange findRange(BucketFeed feed) {
      long startOffset = Long.MAX_VALUE;
      long endOffset = 0;
      for (Subscriber subscriber : cohort) {
        BucketReader reader = subscriber.findReader(feed);
        if (reader != null && reader.isLagging()) {
          startOffset = Math.min(startOffset, reader.getNextOffset());
          endOffset = Math.max(endOffset, reader.getUnsentRange(feed.getEndOffset()).endOffset());
        }
      }
      return new OffsetRange(GroupIds.getBucket(feed.getGroupId()), startOffset, endOffset);
    }

    /** Runs on a shard's loop. */
    private void addResult(int index, ShardTap.ReadResult result) {
      results[index] = result;
      if (pendingCount.decrementAndGet() == 0) {
        encodingExecutor.execute(
            () -> {
              List<SharedBlock> blocks = encodeBlocks();
              loop.execute(() -> finish(blocks));
            });
      }
    }

    private List<SharedBlock> encodeBlocks() {
      List<ChangeBatch> batches = new ArrayList<>();
      Map<Integer, BucketFeed> feedsByBucket = new HashMap<>();
      for (int i = 0; i < results.length; i++) {
        OffsetRange range = ranges.get(i);
        feedsByBucket.put(range.bucket(), feeds.get(i));
        for (ChangeBatch batch : results[i].batches()) {
          if (batch.baseOffset() < range.endOffset()) {
            batches.add(batch.slice(range.startOffset(), range.endOffset()));
          }
        }
      }
      return new BlockEncoder(schema, compression)
          .encodeBlocks(batches, columns, BYTES_PER_BLOCK).stream()
              .map(block -> new SharedBlock(block, schema, columns, feedsByBucket))
              .toList();
    }

    private void finish(List<SharedBlock> blocks) {
      for (SharedBlock block : blocks) {
        cache.addBlock(channel, block);
        cohort.forEach(subscriber -> subscriber.offerBlock(block, 1));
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
            && reader != null
            && reader.getNextOffset() == ranges.get(i).startOffset()) {
          reader.release(results[i].eventType(), results[i].eventValue());
        }
      }
    }
  }
}
