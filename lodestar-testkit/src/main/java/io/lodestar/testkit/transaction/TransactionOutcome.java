package io.lodestar.testkit.transaction;

import java.util.List;

/**
 * The answer to one submission of a transaction.
 *
 * @param failedIndex of the operation whose condition failed, and otherwise -1
 * @param positions of each operation's change, if the transaction applied
 */
public record TransactionOutcome(Status status, int failedIndex, List<ChangePosition> positions) {
  public static final TransactionOutcome OVERFLOW = ofStatus(Status.OVERFLOW);
  public static final TransactionOutcome UNAVAILABLE = ofStatus(Status.UNAVAILABLE);
  public static final TransactionOutcome UNKNOWN = ofStatus(Status.UNKNOWN);

  /** The first three are final, and a repetition must get the same one. */
  public enum Status {
    APPLIED,
    CONDITION_FAILED,
    OVERFLOW,
    UNAVAILABLE,
    UNKNOWN
  }

  /** A change of the table that its operation names. */
  public record ChangePosition(int bucket, long offset) {}

  public static TransactionOutcome ofApplied(List<ChangePosition> positions) {
    return new TransactionOutcome(Status.APPLIED, -1, positions);
  }

  public static TransactionOutcome ofFailedCondition(int operationIndex) {
    return new TransactionOutcome(Status.CONDITION_FAILED, operationIndex, List.of());
  }

  public boolean hasFinalStatus() {
    return status != Status.UNAVAILABLE && status != Status.UNKNOWN;
  }

  private static TransactionOutcome ofStatus(Status status) {
    return new TransactionOutcome(status, -1, List.of());
  }
}
