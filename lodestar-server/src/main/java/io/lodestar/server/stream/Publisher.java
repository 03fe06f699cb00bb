package io.lodestar.server.stream;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.change.ChangeBatch;
import io.lodestar.core.history.OffsetRange;
import io.lodestar.core.schema.Schema;
import io.lodestar.core.stream.BlockEncoder;
import io.lodestar.core.stream.ChangeBlock;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Sends newly committed changes to the readers that are caught up. Subscribers that need the same
 * offset ranges share one encoding, whatever their projections.
 */
final class Publisher {
  private static final int MAX_IDLE_FRAME_BYTES = 2 << 20;
  private static final int MAX_ENCODER_COUNT = 8;

  /** Adjacent changes of one bucket. Its readers share one instance for each distinct range. */
  private record Slice(Inbox.Update update, OffsetRange range) {}

  /** What one subscriber gets from this publication. */
  private record Share(List<Slice> slices, List<BucketReader> readers) {}

  private final ByteWriter frame = new ByteWriter();

  /** The encoders of the recently published schemas, which keep their buffers. */
  private final LinkedHashMap<Schema, BlockEncoder> encoders = new LinkedHashMap<>();

  void publish(List<Inbox.Update> updates) {
    Map<Subscriber, Share> shares = new LinkedHashMap<>();
    for (Inbox.Update update : updates) {
      if (update.feed.isOpen()) {
        update.feed.advance(update.schema, update.endOffset);
        assignSlices(update, shares);
      }
    }
    Map<List<Slice>, List<Subscriber>> audiences = new LinkedHashMap<>();
    shares.forEach(
        (subscriber, share) ->
            audiences.computeIfAbsent(share.slices(), unused -> new ArrayList<>()).add(subscriber));
    audiences.forEach(this::sendSlices);
    for (Share share : shares.values()) {
      for (int i = 0; i < share.readers().size(); i++) {
        share.readers().get(i).advance(share.slices().get(i).range().endOffset());
      }
    }
  }

  private static void assignSlices(Inbox.Update update, Map<Subscriber, Share> shares) {
    List<ChangeBatch> batches = update.batches;
    long startOffset = batches.isEmpty() ? 0 : batches.getFirst().baseOffset();
    long endOffset = batches.isEmpty() ? 0 : batches.getLast().getEndOffset();
    Slice slice = null;
    for (BucketReader reader : update.feed.getReaders()) {
      Subscriber subscriber = reader.getSubscriber();
      long nextOffset = reader.getNextOffset();
      if (nextOffset < startOffset || nextOffset >= endOffset || !subscriber.canSend()) {
        subscriber.noteLag(reader);
        continue;
      }
      OffsetRange range = reader.getUnsentRange(endOffset);
      if (slice == null || !slice.range().equals(range)) {
        slice = new Slice(update, range);
      }
      Share share =
          shares.computeIfAbsent(
              subscriber, unused -> new Share(new ArrayList<>(), new ArrayList<>()));
      share.slices().add(slice);
      share.readers().add(reader);
    }
  }

  private void sendSlices(List<Slice> slices, List<Subscriber> subscribers) {
    List<ChangeBatch> batches = new ArrayList<>();
    Schema schema = slices.getFirst().update().schema;
    for (Slice slice : slices) {
      BucketReader.sliceBatches(slice.update().batches, slice.range(), batches);
      if (slice.update().schema.getColumnCount() > schema.getColumnCount()) {
        schema = slice.update().schema;
      }
    }
    var allColumns = new BitSet();
    Map<BitSet, List<Subscriber>> subscribersByProjection = new LinkedHashMap<>();
    for (Subscriber subscriber : subscribers) {
      BitSet projection = subscriber.getRequest().columns();
      allColumns.or(projection);
      subscribersByProjection
          .computeIfAbsent(projection, unused -> new ArrayList<>())
          .add(subscriber);
    }
    for (ChangeBlock block : getEncoder(schema).encodeBlocks(batches, allColumns)) {
      for (var audience : subscribersByProjection.entrySet()) {
        block.writeFrame(audience.getKey(), frame);
        for (Subscriber subscriber : audience.getValue()) {
          subscriber.sendChanges(schema, frame);
        }
        frame.clearAndTrim(MAX_IDLE_FRAME_BYTES);
      }
    }
  }

  private BlockEncoder getEncoder(Schema schema) {
    BlockEncoder encoder = encoders.computeIfAbsent(schema, BlockEncoder::new);
    encoders.putLast(schema, encoder);
    if (encoders.size() > MAX_ENCODER_COUNT) {
      encoders.pollFirstEntry();
    }
    return encoder;
  }
}
