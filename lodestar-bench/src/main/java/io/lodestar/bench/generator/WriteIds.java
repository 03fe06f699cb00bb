package io.lodestar.bench.generator;

import io.lodestar.bench.workload.WorkloadTable;

/**
 * The value of a row's write id column.
 *
 * <pre>
 * | scheduled send time in microseconds since the run's origin: 40 | random: 19 | operation: 4 |
 * </pre>
 *
 * From it a reader derives the delivery latency, and a checker what the write should have done.
 */
public final class WriteIds {
  /** The operation index of the upserts that preload a table. */
  public static final int PRELOAD_OPERATION = WorkloadTable.MAX_OPERATION_COUNT;

  private static final int TIME_SHIFT = 23;
  private static final long RANDOM_MASK = (1L << TIME_SHIFT) - 16;

  private WriteIds() {}

  public static long createWriteId(long scheduledMicros, long randomBits, int operationIndex) {
    return scheduledMicros << TIME_SHIFT | (randomBits & RANDOM_MASK) | operationIndex;
  }

  public static long getScheduledMicros(long writeId) {
    return writeId >>> TIME_SHIFT;
  }

  public static int getOperationIndex(long writeId) {
    return (int) writeId & 15;
  }
}
