package io.lodestar.testkit.transaction;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What clients sent to the {@link StockTables} and received. All times are of one clock. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface TransactionEvent {
  /**
   * One submission of a transaction, or of a plain write as a transaction of one operation.
   * Attempts with the same {@code transactionId} share an idempotency key.
   */
  record TransactionAttempt(
      String client,
      long startNanos,
      long endNanos,
      long transactionId,
      List<StockOperation> operations,
      TransactionOutcome outcome)
      implements TransactionEvent {}

  /** An answered lookup. */
  record StockLookup(long startNanos, long endNanos, StockKey key, @Nullable StockRow row)
      implements TransactionEvent {}

  /** A cut, with the exclusive end offsets by table index and bucket. */
  record StockCut(long startNanos, Map<Integer, Map<Integer, Long>> endOffsets)
      implements TransactionEvent {}

  /**
   * A change of the final changelog, which is read once, in each bucket's order, after every
   * transaction has been resolved.
   */
  record StockChange(
      StockKey key, int bucket, long offset, @Nullable StockRow before, @Nullable StockRow after)
      implements TransactionEvent {}
}
