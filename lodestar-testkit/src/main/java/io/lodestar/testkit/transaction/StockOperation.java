package io.lodestar.testkit.transaction;

import static java.util.Objects.requireNonNullElse;

import org.jspecify.annotations.Nullable;

/** One operation of a transaction. {@code bound} is the operand of its condition. */
public record StockOperation(
    StockKey key, Kind kind, long amount, Condition condition, long bound) {
  private static final int MAX_OPERATION_COUNT = 128;

  /** A delete leaves no tag, so the operation before it must be on the same row. */
  public enum Kind {
    ADD,
    SET,
    UPSERT,
    DELETE
  }

  /** What must hold for the row before the operation. */
  public enum Condition {
    NONE,
    AT_LEAST,
    AT_MOST,
    EXISTS,
    ABSENT
  }

  /** Returns a number that identifies an operation. {@code transactionId} is positive. */
  public static long computeTag(long transactionId, int operationIndex) {
    return transactionId * MAX_OPERATION_COUNT + operationIndex;
  }

  boolean isConditionMet(@Nullable StockRow row) {
    return switch (condition) {
      case NONE -> true;
      case AT_LEAST -> row != null && row.stock() >= bound;
      case AT_MOST -> row != null && row.stock() <= bound;
      case EXISTS -> row != null;
      case ABSENT -> row == null;
    };
  }

  /** Returns the next row, or null for none. An overflow throws {@link ArithmeticException}. */
  @Nullable StockRow computeRow(@Nullable StockRow before, long tag) {
    StockRow row = requireNonNullElse(before, StockRow.ZERO);
    return switch (kind) {
      case ADD ->
          new StockRow(Math.addExact(row.stock(), amount), row.writerTag(), row.tagSum() + tag);
      case SET -> new StockRow(amount, tag, row.tagSum());
      case UPSERT -> new StockRow(amount, tag, 0);
      case DELETE -> null;
    };
  }
}
