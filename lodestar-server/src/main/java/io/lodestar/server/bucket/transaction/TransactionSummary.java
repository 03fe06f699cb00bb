package io.lodestar.server.bucket.transaction;

/**
 * The unfinished transactions of some leaders.
 *
 * @param preparedCount the parts that hold rows
 * @param unresolvedCount the parts that are in doubt or incomplete, which only an operator ends
 */
public record TransactionSummary(
    long coordinatedCount, long preparedCount, long maxPrepareAgeNanos, long unresolvedCount) {
  public static final TransactionSummary EMPTY = new TransactionSummary(0, 0, 0, 0);

  public TransactionSummary add(TransactionSummary other) {
    return new TransactionSummary(
        coordinatedCount + other.coordinatedCount,
        preparedCount + other.preparedCount,
        Math.max(maxPrepareAgeNanos, other.maxPrepareAgeNanos),
        unresolvedCount + other.unresolvedCount);
  }
}
