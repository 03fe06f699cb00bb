package io.lodestar.kafka.log;

import io.lodestar.client.stream.ChangeStream;
import io.lodestar.core.stream.ChangeCursor;
import io.lodestar.kafka.table.TableSource;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Turns the changes of one stream into record batches. It is unusable after a failure. */
final class StreamEncoder {
  private static final int MAX_BATCH_BYTES = 128 << 10;
  private static final int MAX_READ_BYTES = 2 << 20;

  /**
   * A read ends inside a cursor from this size, since nulls take far more as JSON than in a block.
   */
  private static final int MAX_EXPANDED_READ_BYTES = 8 << 20;

  private static final int MAX_SPARE_BYTES = 4 << 20;

  private final ChangeStream stream;
  private final TopicLog log;
  private final boolean isLive;
  private final RecordJson json;
  private final Int2ObjectMap<BatchBuilder> openBuilders = new Int2ObjectOpenHashMap<>();
  private final ArrayDeque<BatchBuilder> spareBuilders = new ArrayDeque<>();
  private int spareBytes;
  private int readBytes;
  private @Nullable ChangeCursor unfinishedCursor;

  StreamEncoder(ChangeStream stream, TopicLog log, boolean isLive) {
    this.stream = stream;
    this.log = log;
    this.isLive = isLive;
    json = new RecordJson(log.getName());
  }

  /**
   * Waits up to {@code timeout} for changes, and returns about 2 MiB of those that have arrived.
   */
  List<EncodedBatch> readBatches(Duration timeout) {
    List<EncodedBatch> batches = new ArrayList<>();
    readBytes = 0;
    boolean hasChanges =
        appendChanges(unfinishedCursor == null ? stream.poll(timeout) : unfinishedCursor, batches);
    while (hasChanges && !hasBacklog()) {
      hasChanges = appendChanges(stream.poll(Duration.ZERO), batches);
    }
    openBuilders.values().forEach(builder -> batches.add(finishBatch(builder)));
    openBuilders.clear();
    log.resources.metrics.recordEncodedChanges(
        log.getName().toString(),
        isLive,
        batches.stream().mapToLong(batch -> batch.endOffset() - batch.startOffset()).sum());
    return batches;
  }

  /** Returns whether the last read stopped at its size limit. */
  boolean hasBacklog() {
    return readBytes >= MAX_READ_BYTES;
  }

  private boolean appendChanges(ChangeCursor cursor, List<EncodedBatch> batches) {
    int initialBytes = readBytes;
    unfinishedCursor = null;
    while (cursor.next()) {
      long timestampMillis = cursor.getTimestampMicros() / 1000;
      BatchBuilder builder = openBuilders.get(cursor.getBucket());
      if (builder == null) {
        builder = takeBuilder();
        builder.startBatch(cursor.getBucket(), cursor.getOffset(), timestampMillis);
        openBuilders.put(cursor.getBucket(), builder);
      }
      json.writeChange(cursor);
      builder.appendRecord(timestampMillis, json);
      readBytes += json.getKeyLength() + json.getValueLength();
      if (builder.getByteCount() >= MAX_BATCH_BYTES) {
        openBuilders.remove(cursor.getBucket());
        batches.add(finishBatch(builder));
      }
      if (readBytes >= MAX_EXPANDED_READ_BYTES) {
        unfinishedCursor = cursor;
        break;
      }
    }
    return readBytes > initialBytes;
  }

  private BatchBuilder takeBuilder() {
    BatchBuilder builder = spareBuilders.poll();
    if (builder == null) {
      return new BatchBuilder();
    }
    spareBytes -= builder.getCapacity();
    return builder;
  }

  private EncodedBatch finishBatch(BatchBuilder builder) {
    if (spareBytes + builder.getCapacity() <= MAX_SPARE_BYTES) {
      spareBytes += builder.getCapacity();
      spareBuilders.push(builder);
    }
    int bucket = builder.getPartition();
    EncodedBatch batch =
        builder.finishBatch(log.resources.compression, TableSource.getStreamEpoch(stream, bucket));
    for (long offset : new long[] {batch.startOffset() + 1, batch.endOffset()}) {
      log.getSource().recordTerm(bucket, batch.epoch(), offset, stream.getTerm(bucket, offset));
    }
    return batch;
  }
}
