package io.lodestar.kafka.log;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecord;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.ByteBufferOutputStream;
import org.apache.kafka.common.utils.internals.ByteUtils;

/**
 * Collects the records of one batch in a reusable buffer. Kafka's own builder holds a compressor's
 * buffers for each open batch, and thousands of partitions have one at a time.
 */
final class BatchBuilder {
  /** A header's key and value, each after its length as a zigzag varint. */
  private static final byte[] EXPIRED_HEADER =
      "\016expired\010true".getBytes(StandardCharsets.US_ASCII);

  private static final int HEADER_BYTES = DefaultRecordBatch.RECORD_BATCH_OVERHEAD;

  /** Starting a compressor costs more than sending fewer bytes than this. */
  private static final int MIN_COMPRESSED_BYTES = 1 << 10;

  private final ByteBufferOutputStream records = new ByteBufferOutputStream(2 << 10);
  private int partition;
  private long startOffset;
  private int recordCount;
  private long firstTimestampMillis;
  private long maxTimestampMillis;

  void startBatch(int newPartition, long newStartOffset, long timestampMillis) {
    partition = newPartition;
    startOffset = newStartOffset;
    firstTimestampMillis = timestampMillis;
    maxTimestampMillis = timestampMillis;
    recordCount = 0;
    records.buffer().clear().position(HEADER_BYTES);
  }

  int getPartition() {
    return partition;
  }

  int getByteCount() {
    return records.position();
  }

  int getCapacity() {
    return records.buffer().capacity();
  }

  void appendRecord(long timestampMillis, RecordJson json) {
    int keyLength = json.getKeyLength();
    int valueLength = json.getValueLength();
    int valueLengthOrNull = valueLength == 0 ? -1 : valueLength;
    long timestampDelta = timestampMillis - firstTimestampMillis;
    int bodyBytes =
        DefaultRecord.sizeOfBodyInBytes(
                recordCount, timestampDelta, keyLength, valueLengthOrNull, Record.EMPTY_HEADERS)
            + (json.isExpired() ? EXPIRED_HEADER.length : 0);
    int recordBytes = ByteUtils.sizeOfVarint(bodyBytes) + bodyBytes;
    if (records.remaining() < recordBytes) {
      records.ensureRemaining(Math.max(recordBytes, records.position()));
    }
    ByteBuffer buffer = records.buffer();
    ByteUtils.writeVarint(bodyBytes, buffer);
    buffer.put((byte) 0); // Attributes.
    ByteUtils.writeVarlong(timestampDelta, buffer);
    ByteUtils.writeVarint(recordCount++, buffer);
    ByteUtils.writeVarint(keyLength, buffer);
    buffer.put(json.getArray(), 0, keyLength);
    ByteUtils.writeVarint(valueLengthOrNull, buffer);
    buffer.put(json.getArray(), keyLength, valueLength);
    ByteUtils.writeVarint(json.isExpired() ? 1 : 0, buffer); // Header count.
    if (json.isExpired()) {
      buffer.put(EXPIRED_HEADER);
    }
    maxTimestampMillis = Math.max(maxTimestampMillis, timestampMillis);
  }

  EncodedBatch finishBatch(Compression compression, int epoch) {
    CompressionType type =
        getByteCount() < MIN_COMPRESSED_BYTES ? CompressionType.NONE : compression.type();
    ByteBuffer content = type == CompressionType.NONE ? records.buffer() : compress(compression);
    var bytes = new byte[content.position()];
    content.get(0, bytes);
    DefaultRecordBatch.writeHeader(
        ByteBuffer.wrap(bytes),
        startOffset,
        recordCount - 1,
        bytes.length,
        RecordBatch.MAGIC_VALUE_V2,
        type,
        TimestampType.CREATE_TIME,
        firstTimestampMillis,
        maxTimestampMillis,
        RecordBatch.NO_PRODUCER_ID,
        RecordBatch.NO_PRODUCER_EPOCH,
        RecordBatch.NO_SEQUENCE,
        /* isTransactional= */ false,
        /* isControlBatch= */ false,
        /* isDeleteHorizonSet= */ false,
        epoch,
        recordCount);
    return new EncodedBatch(partition, startOffset, startOffset + recordCount, epoch, bytes);
  }

  private ByteBuffer compress(Compression compression) {
    var output = new ByteBufferOutputStream(getByteCount() / 2);
    output.position(HEADER_BYTES);
    try (OutputStream compressor = compression.wrapForOutput(output, RecordBatch.MAGIC_VALUE_V2)) {
      compressor.write(records.buffer().array(), HEADER_BYTES, getByteCount() - HEADER_BYTES);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return output.buffer();
  }
}
