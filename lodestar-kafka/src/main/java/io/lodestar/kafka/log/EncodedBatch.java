package io.lodestar.kafka.log;

import java.nio.ByteBuffer;

/**
 * Consecutive changes of one partition as a Kafka record batch.
 *
 * @param endOffset exclusive
 */
record EncodedBatch(int partition, long startOffset, long endOffset, int epoch, byte[] bytes) {
  /** The position of the field {@code baseTimestamp} in the header of a batch. */
  private static final int FIRST_TIMESTAMP_POSITION = 27;

  long getFirstTimestampMillis() {
    return ByteBuffer.wrap(bytes).getLong(FIRST_TIMESTAMP_POSITION);
  }
}
