package io.lodestar.kafka.table;

/** An offset, and the epoch of its bucket in which it is valid. Kafka calls that a leader epoch. */
public record EpochOffset(long offset, int epoch) {
  public static final int UNKNOWN_EPOCH = -1;
}
