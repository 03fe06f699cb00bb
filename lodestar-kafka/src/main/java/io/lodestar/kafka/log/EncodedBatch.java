package io.lodestar.kafka.log;

/**
 * Consecutive changes of one partition as a Kafka record batch.
 *
 * @param endOffset exclusive
 */
record EncodedBatch(int partition, long startOffset, long endOffset, int epoch, byte[] bytes) {}
