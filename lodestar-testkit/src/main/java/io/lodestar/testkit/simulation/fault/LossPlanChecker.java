package io.lodestar.testkit.simulation.fault;

import io.lodestar.core.admin.LossPlan;
import io.lodestar.testkit.simulation.cluster.TransactionLoad;
import io.lodestar.testkit.transaction.TransactionChecker;
import io.lodestar.testkit.transaction.TransactionEvent;
import io.lodestar.testkit.transaction.TransactionEvent.StockChange;
import io.lodestar.testkit.transaction.TransactionEvent.TransactionAttempt;
import io.lodestar.testkit.transaction.TransactionOutcome.Status;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Checks that the plans of a declared loss cover each acknowledged transaction that it splits. */
final class LossPlanChecker {
  private LossPlanChecker() {}

  /**
   * The other partial transactions were unfinished, and the operator has resolved them by id. The
   * ranges end at the declaration, so a transaction that begins after {@code destructionNanos} must
   * not be split.
   */
  static void checkRanges(
      List<TransactionEvent> events, List<LossPlan> plans, long destructionNanos) {
    Set<Long> earlierIds = new HashSet<>();
    for (TransactionEvent event : events) {
      if (event instanceof TransactionAttempt attempt && attempt.startNanos() <= destructionNanos) {
        earlierIds.add(attempt.transactionId());
      }
    }
    Map<Long, List<StockChange>> partialChanges =
        TransactionChecker.findPartialTransactions(events);
    for (TransactionEvent event : events) {
      if (event instanceof TransactionAttempt attempt
          && attempt.outcome().status() == Status.APPLIED) {
        for (StockChange change : partialChanges.getOrDefault(attempt.transactionId(), List.of())) {
          if (!earlierIds.contains(attempt.transactionId())) {
            throw new AssertionError(
                "%s has lost a part, but began after destructionNanos=%d"
                    .formatted(attempt, destructionNanos));
          }
          if (plans.stream().noneMatch(plan -> isListed(change, plan))) {
            throw new AssertionError(
                "%s has lost a part, but its %s is in no range of %s"
                    .formatted(
                        attempt, change, plans.stream().map(LossPlan::transactionRanges).toList()));
          }
        }
      }
    }
  }

  private static boolean isListed(StockChange change, LossPlan plan) {
    return plan.transactionRanges().stream()
        .anyMatch(
            range ->
                range.table().equals(TransactionLoad.TABLE_NAMES.get(change.key().tableIndex()))
                    && range.bucket() == change.bucket()
                    && range.startOffset() <= change.offset());
  }
}
