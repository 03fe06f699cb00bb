package io.lodestar.server.stream;

import io.lodestar.core.change.ChangeBatch;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.core.schema.Schema;
import io.lodestar.server.network.TrafficClass;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntSupplier;

/**
 * Encodes newly committed changes once per channel, caches them, and offers them to its
 * subscribers. Readers that are slightly behind first get the changes that they lack, in the same
 * publication, so they need not follow an end that moves while they read.
 */
final class Publisher {
  /**
   * A publication costs a system call and a wake-up per subscriber, so each adds this delay before
   * the next. A change after a pause is published at once.
   */
  private static final long PAUSE_PER_SUBSCRIBER_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

  private static final long MIN_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
  private static final long MAX_SUBSCRIBER_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(40);

  /** A reader gets a frame from each of its nodes, so this limits it to 10,000 a second. */
  private static final long PAUSE_PER_SOURCE_NANOS = TimeUnit.MICROSECONDS.toNanos(100);

  /** After {@link #shortenPauses}, a pause grows by the elapsed time divided by this. */
  private static final int PAUSE_GROWTH_DIVISOR = 8;

  /** While the encoders have this much to do, changes stay in the inbox, which is bounded. */
  private static final int MAX_PENDING_BYTES = 8 << 20;

  private final EventLoop loop;
  private final CatchUpCache cache;
  private final EncoderPool encoders;
  private final IntSupplier subscriberCount;
  private final IntSupplier sourceCount;
  private final Inbox inbox;
  private Map<Channel, List<BucketReader>> joiningReaders = new LinkedHashMap<>();
  private EventLoop.Timer timer = () -> {};
  private long lastPublicationNanos;
  private long lastShorteningNanos;
  private boolean publicationScheduled;
  private boolean awaitingEncoders;

  /** {@code sourceCount} is the highest number of nodes from which a subscriber may be reading. */
  Publisher(
      EventLoop loop,
      CatchUpCache cache,
      EncoderPool encoders,
      IntSupplier subscriberCount,
      IntSupplier sourceCount) {
    this.loop = loop;
    this.cache = cache;
    this.encoders = encoders;
    this.subscriberCount = subscriberCount;
    this.sourceCount = sourceCount;
    inbox =
        new Inbox(
            () -> loop.execute(this::schedulePublication),
            () -> loop.execute(this::startPublication));
    lastPublicationNanos = loop.getNanoTime();
    lastShorteningNanos = lastPublicationNanos;
  }

  Inbox getInbox() {
    return inbox;
  }

  /** Has the next publication bring {@code reader} up to date from its feed's tail. */
  void addJoiningReader(BucketReader reader) {
    if (joiningReaders.isEmpty()) {
      schedulePublication();
    }
    joiningReaders
        .computeIfAbsent(reader.getSubscriber().getChannel(), _ -> new ArrayList<>())
        .add(reader);
  }

  /** Called when a feed opens, because the first changes of a new leader are already late. */
  void shortenPauses() {
    lastShorteningNanos = loop.getNanoTime();
    if (publicationScheduled) {
      schedulePublication();
    }
  }

  private void schedulePublication() {
    publicationScheduled = true;
    long growthNanos = Math.abs(loop.getNanoTime() - lastShorteningNanos) / PAUSE_GROWTH_DIVISOR;
    long steadyPauseNanos =
        Math.max(
            Math.min(
                subscriberCount.getAsInt() * PAUSE_PER_SUBSCRIBER_NANOS,
                MAX_SUBSCRIBER_PAUSE_NANOS),
            sourceCount.getAsInt() * PAUSE_PER_SOURCE_NANOS);
    long pauseNanos = Math.clamp(steadyPauseNanos, MIN_PAUSE_NANOS, MIN_PAUSE_NANOS + growthNanos);
    long delayNanos = lastPublicationNanos + pauseNanos - loop.getNanoTime();
    timer.cancel();
    timer = loop.schedule(Math.max(0, delayNanos), this::startPublication);
  }

  /**
   * A shard submits {@link BucketFeed#open} before it adds the feed's first batch, so deferring by
   * one task makes sure that every feed of the updates is open.
   */
  private void startPublication() {
    publicationScheduled = false;
    awaitingEncoders = encoders.getPendingByteCount() > MAX_PENDING_BYTES;
    if (!awaitingEncoders) {
      lastPublicationNanos = loop.getNanoTime();
      List<Inbox.Update> updates = inbox.takeUpdates();
      loop.execute(() -> publishUpdates(updates));
    }
  }

  private void publishUpdates(List<Inbox.Update> updates) {
    Map<Channel, List<BucketReader>> joining = joiningReaders;
    joiningReaders = new LinkedHashMap<>();
    EncoderPool.Job job = encoders.startJob();
    joining.forEach((channel, readers) -> encodeGaps(job, channel, readers));
    Map<Channel, Map<BucketFeed, List<ChangeBatch>>> batchesByChannel = new LinkedHashMap<>();
    for (Inbox.Update update : updates) {
      if (update.feed.isOpen()) {
        update.feed.startPublication(update.schema, update.terms, update.endOffset);
        assignUpdate(update, batchesByChannel);
      }
    }
    batchesByChannel.forEach((channel, batches) -> encodeUpdates(job, channel, batches));
    job.finishSubmission(
        () -> {
          updates.forEach(update -> update.feed.finishPublication(update.endOffset));
          joining.values().forEach(readers -> readers.forEach(BucketReader::finishJoin));
          if (awaitingEncoders) {
            startPublication();
          }
        });
  }

  /** {@code readers} are of one channel. After a failover, its others soon need the same blocks. */
  private void encodeGaps(EncoderPool.Job job, Channel channel, List<BucketReader> readers) {
    Map<BucketFeed, Long> startOffsets = new LinkedHashMap<>();
    Set<Subscriber> subscribers = new LinkedHashSet<>();
    for (BucketReader reader : readers) {
      if (reader.isBehind()) {
        startOffsets.merge(reader.getFeed(), reader.getNextOffset(), Math::min);
        subscribers.add(reader.getSubscriber());
      }
    }
    Map<BucketFeed, List<ChangeBatch>> gaps = new LinkedHashMap<>();
    startOffsets.forEach((feed, offset) -> gaps.put(feed, feed.listRecentBatches(offset)));
    if (!gaps.isEmpty()) {
      encodeBlocks(
          job,
          gaps,
          channel.getSubscribers(),
          block -> {
            cache.getLogBlocks().addBlock(channel, block);
            subscribers.forEach(target -> target.offerBlock(block, 1, TrafficClass.LIVE_STREAM));
          });
    }
  }

  /**
   * Readers that are behind get blocks too, which they replay from the cache once they have reached
   * them.
   */
  private void assignUpdate(
      Inbox.Update update, Map<Channel, Map<BucketFeed, List<ChangeBatch>>> batchesByChannel) {
    if (update.batches.isEmpty()) {
      return;
    }
    Channel assignedChannel = null;
    for (BucketReader reader : update.feed.getReaders()) {
      Channel channel = reader.getSubscriber().getChannel();
      if (channel != assignedChannel && isExpectedToRead(reader, update.batches.getFirst())) {
        assignedChannel = channel;
        batchesByChannel
            .computeIfAbsent(channel, _ -> new LinkedHashMap<>())
            .put(update.feed, update.batches);
      }
    }
  }

  /** A backfill is typically so far behind that it will get the batch from history. */
  private boolean isExpectedToRead(BucketReader reader, ChangeBatch batch) {
    return reader.limitOffset(Long.MAX_VALUE) > batch.baseOffset()
        && (!reader.getSubscriber().getChannel().getKey().prefersHistory()
            || !reader.isLagging()
            || cache.getPublishedBlocks().findBlock(reader) != null);
  }

  private void encodeUpdates(
      EncoderPool.Job job, Channel channel, Map<BucketFeed, List<ChangeBatch>> batchesByFeed) {
    encodeBlocks(
        job,
        batchesByFeed,
        channel.getSubscribers(),
        block -> {
          channel.recordPublication(block, cache.getPublishedBlocks().addBlock(channel, block));
          for (Subscriber subscriber : channel.getSubscribers()) {
            subscriber.offerBlock(block, (block.changeCount + 1) / 2, TrafficClass.LIVE_STREAM);
          }
        });
  }

  private static void encodeBlocks(
      EncoderPool.Job job,
      Map<BucketFeed, List<ChangeBatch>> batchesByFeed,
      Collection<Subscriber> subscribers,
      Consumer<SharedBlock> consumer) {
    List<ChangeBatch> batches = new ArrayList<>();
    Map<Integer, BucketFeed> feeds = new HashMap<>();
    batchesByFeed.forEach(
        (feed, feedBatches) -> {
          batches.addAll(feedBatches);
          feeds.put(GroupIds.getBucket(feed.getGroupId()), feed);
        });
    Schema schema = BucketFeed.findNewestSchema(batchesByFeed.keySet());
    BitSet columns = Channel.joinProjections(subscribers);
    long timestampMicros = SharedBlock.findNewestTimestamp(batches);
    job.encodeBlocks(
        schema,
        batches,
        columns,
        block -> consumer.accept(new SharedBlock(block, schema, columns, feeds, timestampMicros)));
  }
}
