package io.lodestar.server.stream;

import io.lodestar.core.change.ChangeBatch;
import io.lodestar.core.schema.Schema;
import io.lodestar.core.stream.BlockEncoder;
import io.lodestar.core.stream.ChangeBlock;
import io.lodestar.core.stream.Compression;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Encodes newly committed changes once per channel, caches them, and offers them to its
 * subscribers.
 */
final class Publisher {
  private static final int MAX_ENCODER_COUNT = 8;

  private final BlockCache cache;
  private final Compression compression;

  /** The encoders of the recently published schemas, which keep their buffers. */
  private final LinkedHashMap<Schema, BlockEncoder> encoders = new LinkedHashMap<>();

  Publisher(BlockCache cache, Compression compression) {
    this.compression = compression;
    this.cache = cache;
  }

  void publish(List<Inbox.Update> updates) {
    Map<Channel, List<Inbox.Update>> updatesByChannel = new LinkedHashMap<>();
    for (Inbox.Update update : updates) {
      if (update.feed.isOpen()) {
        update.changeCount = update.endOffset - update.feed.getEndOffset();
        update.feed.advance(update.schema, update.endOffset);
        assignUpdate(update, updatesByChannel);
      }
    }
    updatesByChannel.forEach(this::publishToChannel);
    for (Inbox.Update update : updates) {
      for (BucketReader reader : update.feed.getReaders()) {
        reader.getSubscriber().recordPublication(reader, update.changeCount);
      }
    }
  }

  /**
   * Readers that are behind get blocks too. Without them, they would have to read the log until a
   * whole read fits between two publications, which under load may never happen.
   */
  private void assignUpdate(
      Inbox.Update update, Map<Channel, List<Inbox.Update>> updatesByChannel) {
    if (update.batches.isEmpty()) {
      return;
    }
    Channel assignedChannel = null;
    for (BucketReader reader : update.feed.getReaders()) {
      Channel channel = reader.getSubscriber().getChannel();
      if (channel != assignedChannel && isExpectedToRead(reader, update.batches.getFirst())) {
        assignedChannel = channel;
        List<Inbox.Update> assigned =
            updatesByChannel.computeIfAbsent(channel, _ -> new ArrayList<>());
        if (assigned.isEmpty() || assigned.getLast() != update) {
          assigned.add(update);
        }
      }
    }
  }

  /** A backfill is typically so far behind that it will get the batch from history. */
  private boolean isExpectedToRead(BucketReader reader, ChangeBatch batch) {
    if (reader.getNextOffset() >= batch.baseOffset()) {
      return true;
    }
    return reader.limitOffset(Long.MAX_VALUE) > batch.baseOffset()
        && (!reader.getSubscriber().getChannel().getKey().prefersHistory()
            || cache.findBlock(reader) != null);
  }

  private void publishToChannel(Channel channel, List<Inbox.Update> updates) {
    List<ChangeBatch> batches = new ArrayList<>();
    Map<Integer, BucketFeed> feeds = new HashMap<>();
    for (Inbox.Update update : updates) {
      batches.addAll(update.batches);
      feeds.put(update.batches.getFirst().bucket(), update.feed);
    }
    Schema schema = BucketFeed.findNewestSchema(feeds.values());
    List<Subscriber> subscribers = channel.listSubscribers();
    BitSet columns = Channel.joinProjections(subscribers);
    long timestampMicros = SharedBlock.findNewestTimestamp(batches);
    for (ChangeBlock encoded : getEncoder(schema).encodeBlocks(batches, columns)) {
      var block = new SharedBlock(encoded, schema, columns, feeds, timestampMicros);
      channel.recordPublication(block);
      cache.addBlock(channel, block);
      subscribers.forEach(
          subscriber -> subscriber.offerUnpacedBlock(block, (block.changeCount + 1) / 2));
    }
  }

  private BlockEncoder getEncoder(Schema schema) {
    BlockEncoder encoder =
        encoders.computeIfAbsent(schema, _ -> new BlockEncoder(schema, compression));
    encoders.putLast(schema, encoder);
    if (encoders.size() > MAX_ENCODER_COUNT) {
      encoders.pollFirstEntry();
    }
    return encoder;
  }
}
