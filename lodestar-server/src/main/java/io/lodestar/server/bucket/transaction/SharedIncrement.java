package io.lodestar.server.bucket.transaction;

import io.lodestar.core.protocol.OperationReader;
import io.lodestar.core.protocol.OperationWriter;
import io.lodestar.core.row.Cells;
import io.lodestar.core.row.Comparison;
import io.lodestar.core.row.Condition;
import io.lodestar.core.schema.DataType;
import io.lodestar.core.schema.Schema;
import it.unimi.dsi.fastutil.ints.Int2ObjectArrayMap;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a transaction's operations do to one row, if they only add to integer and decimal columns.
 * Such operations commute, so several can be pending at once.
 */
final class SharedIncrement {
  /**
   * A comparison of a column.
   *
   * @param threshold the constant if increments can change the result, and otherwise null
   * @param cell the encoded constant if {@code threshold} is null
   */
  record Guard(
      int column, Comparison.Operator operator, @Nullable BigDecimal threshold, ByteBuffer cell) {}

  private static final ByteBuffer NO_CELL = ByteBuffer.allocate(0);
  private static final BigDecimal MIN_INT = BigDecimal.valueOf(Integer.MIN_VALUE);
  private static final BigDecimal MAX_INT = BigDecimal.valueOf(Integer.MAX_VALUE);
  private static final BigDecimal MIN_LONG = BigDecimal.valueOf(Long.MIN_VALUE);
  private static final BigDecimal MAX_LONG = BigDecimal.valueOf(Long.MAX_VALUE);

  /** By column, the sum of the additions. */
  private final Map<Integer, BigDecimal> amounts = new Int2ObjectArrayMap<>(1);

  /** The conditions on the row before the first operation, which include the types' ranges. */
  private final List<Guard> guards = new ArrayList<>(2);

  /** Computed as operations are added, so that a release reads no guard from memory. */
  private int hash;

  List<Guard> getGuards() {
    return guards;
  }

  boolean addsTo(int column) {
    return amounts.containsKey(column);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof SharedIncrement increment
        && amounts.equals(increment.amounts)
        && guards.equals(increment.guards);
  }

  @Override
  public int hashCode() {
    return hash;
  }

  /** Returns the value of an integer or decimal cell. */
  static BigDecimal readNumber(DataType type, byte[] array, int offset) {
    Object value = Cells.read(type, array, offset);
    return value instanceof BigDecimal decimal
        ? decimal
        : BigDecimal.valueOf(((Number) value).longValue());
  }

  BigDecimal getAmount(int column) {
    return amounts.getOrDefault(column, BigDecimal.ZERO);
  }

  /** Appends the current operation, or returns false if it needs an exclusive lock. */
  boolean tryAddOperation(Schema schema, OperationReader operation) {
    if (operation.getKind() != OperationWriter.UPDATE) {
      return false;
    }
    for (Condition condition : operation.decodeConditions()) {
      if (condition instanceof Comparison comparison) {
        addGuard(schema.getType(comparison.column()), comparison);
      } else if (!(condition instanceof Condition.Existence existence && existence.exists())) {
        return false;
      }
    }
    for (int index = 0; index < operation.getAssignmentCount(); index++) {
      int column = operation.getAssignedColumn(index);
      DataType type = schema.getType(column);
      if (operation.getAction(column) != OperationWriter.ADD || !isExact(type)) {
        return false;
      }
      addAmount(
          column, type, readNumber(type, operation.getArray(), operation.getOperandOffset(column)));
    }
    return true;
  }

  private void addGuard(DataType type, Comparison comparison) {
    if (isExact(type) && comparison.operator().hasOperand()) {
      addBound(comparison.column(), comparison.operator(), readNumber(type, comparison.cell(), 0));
    } else {
      guards.add(
          new Guard(
              comparison.column(),
              comparison.operator(),
              null,
              ByteBuffer.wrap(comparison.cell())));
    }
  }

  private void addAmount(int column, DataType type, BigDecimal amount) {
    amounts.put(column, getAmount(column).add(amount));
    boolean isIncrease = amount.signum() > 0;
    addBound(
        column,
        isIncrease ? Comparison.Operator.LESS_OR_EQUAL : Comparison.Operator.GREATER_OR_EQUAL,
        computeLimit(type, isIncrease));
  }

  /** Adds a comparison of the value after the additions so far. */
  private void addBound(int column, Comparison.Operator operator, BigDecimal constant) {
    BigDecimal threshold = constant.subtract(getAmount(column));
    guards.add(new Guard(column, operator, threshold, NO_CELL));
    hash = 31 * hash + threshold.hashCode();
  }

  private static BigDecimal computeLimit(DataType type, boolean isUpper) {
    return switch (type.kind()) {
      case INT -> isUpper ? MAX_INT : MIN_INT;
      case BIGINT -> isUpper ? MAX_LONG : MIN_LONG;
      default -> {
        var limit =
            new BigDecimal(
                BigInteger.TEN.pow(type.precision()).subtract(BigInteger.ONE), type.scale());
        yield isUpper ? limit : limit.negate();
      }
    };
  }

  private static boolean isExact(DataType type) {
    return switch (type.kind()) {
      case INT, BIGINT, DECIMAL -> true;
      default -> false;
    };
  }
}
