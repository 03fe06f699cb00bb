package io.lodestar.testkit.transaction;

import static io.lodestar.core.runtime.FutureFailures.unwrapFailure;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.lodestar.client.ErrorCode;
import io.lodestar.client.Field;
import io.lodestar.client.Guard;
import io.lodestar.client.LodestarException;
import io.lodestar.client.NumericField;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.TableSpec;
import io.lodestar.client.Transaction;
import io.lodestar.client.TransactionResult;
import io.lodestar.client.Write;
import io.lodestar.client.WriteResult;
import io.lodestar.client.stream.Change;
import io.lodestar.testkit.transaction.TransactionEvent.StockChange;
import io.lodestar.testkit.transaction.TransactionOutcome.ChangePosition;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Converts between the checker's records and the Java client's objects. */
public final class StockTables {
  public static final NumericField<Long> ID = Field.ofLong("id");
  public static final NumericField<Long> STOCK = Field.ofLong("stock");
  public static final NumericField<Long> WRITER_TAG = Field.ofLong("writer_tag");
  public static final NumericField<Long> TAG_SUM = Field.ofLong("tag_sum");

  private StockTables() {}

  public static TableSpec createSpec(String name) {
    return TableSpec.of(name, ID, STOCK, WRITER_TAG, TAG_SUM).withPrimaryKey(ID);
  }

  public static Row toKeyRow(StockKey key) {
    return Row.of(ID, key.id());
  }

  public static Transaction toTransaction(
      List<Table> tables, long transactionId, List<StockOperation> operations) {
    var transaction = new Transaction();
    for (int index = 0; index < operations.size(); index++) {
      StockOperation operation = operations.get(index);
      transaction.addWrite(
          tables.get(operation.key().tableIndex()),
          toWrite(operation, StockOperation.computeTag(transactionId, index)));
    }
    return transaction;
  }

  public static Write toWrite(StockOperation operation, long tag) {
    Row key = toKeyRow(operation.key());
    long amount = operation.amount();
    Write write =
        switch (operation.kind()) {
          case ADD -> Write.update(key, STOCK.addValue(amount), TAG_SUM.addValue(tag));
          case SET -> Write.update(key, STOCK.setValue(amount), WRITER_TAG.setValue(tag));
          case UPSERT -> Write.upsert(key.withValue(STOCK, amount).withValue(WRITER_TAG, tag));
          case DELETE -> Write.delete(key);
        };
    return switch (operation.condition()) {
      case NONE -> write;
      case AT_LEAST -> write.withGuard(STOCK.isAtLeast(operation.bound()));
      case AT_MOST -> write.withGuard(STOCK.isAtMost(operation.bound()));
      case EXISTS -> write.withGuard(Guard.rowExists());
      case ABSENT -> write.withGuard(Guard.rowIsAbsent());
    };
  }

  public static TransactionOutcome toOutcome(TransactionResult result) {
    return switch (result) {
      case TransactionResult.Applied applied ->
          TransactionOutcome.ofApplied(
              applied.results().stream().map(StockTables::toPosition).toList());
      case TransactionResult.GuardFailed failed ->
          TransactionOutcome.ofFailedCondition(failed.operationIndex());
      case TransactionResult.NotFound missing ->
          throw new IllegalStateException("a delete after a write to its row got " + missing);
    };
  }

  /** Returns the outcome of a plain write of one operation. */
  public static TransactionOutcome toOutcome(WriteResult result) {
    return result instanceof WriteResult.Applied applied
        ? TransactionOutcome.ofApplied(List.of(toPosition(applied)))
        : TransactionOutcome.ofFailedCondition(0);
  }

  /** Throws {@link IllegalStateException} for a failure that no fault explains. */
  public static TransactionOutcome toOutcome(Throwable failure) {
    if (unwrapFailure(failure) instanceof LodestarException known) {
      if (known.getCode() == ErrorCode.UNAVAILABLE) {
        return TransactionOutcome.UNAVAILABLE;
      } else if (known.getCode() == ErrorCode.OUTCOME_UNKNOWN) {
        return TransactionOutcome.UNKNOWN;
      } else if (known.getMessage().contains("overflow")) {
        return TransactionOutcome.OVERFLOW;
      }
    }
    throw new IllegalStateException("a transaction failed with " + failure, failure);
  }

  public static StockChange toChange(int tableIndex, Change change) {
    Row image = requireNonNull(change.after() != null ? change.after() : change.before());
    return new StockChange(
        new StockKey(tableIndex, getLong(image, ID)),
        change.bucket(),
        change.offset(),
        toStockRow(change.before()),
        toStockRow(change.after()));
  }

  public static @Nullable StockRow toStockRow(@Nullable Row row) {
    return row == null
        ? null
        : new StockRow(getLong(row, STOCK), getLong(row, WRITER_TAG), getLong(row, TAG_SUM));
  }

  private static long getLong(Row row, Field<Long> field) {
    return requireNonNullElse(row.getValue(field), 0L);
  }

  private static ChangePosition toPosition(WriteResult.Applied applied) {
    return new ChangePosition(applied.bucket(), applied.offset());
  }
}
