package io.lodestar.testkit.simulation.check;

import java.util.List;

/**
 * A write and its outcome. Only the first operation of a batch may have a condition, and a batch
 * has no delete.
 *
 * @param endTime {@link Long#MAX_VALUE} if the outcome is unknown
 * @param offset that of the first change, if the outcome is {@link Outcome#APPLIED}
 */
public record WriteRecord(
    long id,
    String client,
    List<Operation> operations,
    long startTime,
    long endTime,
    Outcome outcome,
    int bucket,
    long offset) {
  public enum Outcome {
    APPLIED,
    /** A condition did not hold, or a delete found no row. */
    NOT_APPLICABLE,
    /** The client was told that the write had no effect. */
    REFUSED,
    UNKNOWN
  }

  Operation getFirstOperation() {
    return operations.getFirst();
  }
}
