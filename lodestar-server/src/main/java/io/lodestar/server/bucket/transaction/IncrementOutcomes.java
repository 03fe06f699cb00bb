package io.lodestar.server.bucket.transaction;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Multiset;
import io.lodestar.core.row.Comparison;
import io.lodestar.core.row.RowReader;
import it.unimi.dsi.fastutil.ints.Int2ObjectArrayMap;
import java.math.BigDecimal;
import java.util.Map;

/** The values that a row can reach if any of its pending increments apply, in any order. */
final class IncrementOutcomes {
  private record Range(BigDecimal min, BigDecimal max) {}

  private final RowReader row;
  private final Multiset<SharedIncrement> increments;
  private final Map<Integer, Range> ranges = new Int2ObjectArrayMap<>(1);

  IncrementOutcomes(RowReader row, Multiset<SharedIncrement> increments) {
    this.row = row;
    this.increments = increments;
  }

  /** Returns whether every increment's guards hold under all outcomes of the others. */
  boolean areAllGuardsSafe() {
    for (SharedIncrement increment : increments.elementSet()) {
      for (SharedIncrement.Guard guard : increment.getGuards()) {
        // A write erases the cell of a dropped column, and a commit evaluates no guard again.
        if (!row.getSchema().isDropped(guard.column())
            && canYield(guard, increment.getAmount(guard.column()), false)) {
          return false;
        }
      }
    }
    return true;
  }

  /** Returns whether a guard of {@code increment}, which is not pending, holds under no outcome. */
  boolean isCertainToFail(SharedIncrement increment) {
    return increment.getGuards().stream()
        .anyMatch(guard -> !canYield(guard, BigDecimal.ZERO, true));
  }

  /** {@code ownAmount} is the part of the pending additions that never precedes {@code guard}. */
  private boolean canYield(SharedIncrement.Guard guard, BigDecimal ownAmount, boolean result) {
    int column = guard.column();
    if (row.isNull(column)) {
      // An addition turns null into a number, after which any result is possible.
      return guard.threshold() != null
          || increments.elementSet().stream().anyMatch(other -> other.addsTo(column))
          || (guard.operator() == Comparison.Operator.IS_NULL) == result;
    }
    BigDecimal threshold = guard.threshold();
    if (threshold == null) {
      return guard.operator().test(row, column, guard.cell().array(), 0) == result;
    }
    Range range = ranges.computeIfAbsent(column, this::computeRange);
    int minOrder = range.min().subtract(ownAmount.min(BigDecimal.ZERO)).compareTo(threshold);
    int maxOrder = range.max().subtract(ownAmount.max(BigDecimal.ZERO)).compareTo(threshold);
    for (int order = minOrder; order <= maxOrder; order++) {
      if (guard.operator().accepts(order) == result) {
        return true;
      }
    }
    return false;
  }

  private Range computeRange(int column) {
    BigDecimal min =
        SharedIncrement.readNumber(
            row.getSchema().getType(column), row.getArray(column), row.getCellOffset(column));
    BigDecimal max = min;
    for (Multiset.Entry<SharedIncrement> entry : increments.entrySet()) {
      BigDecimal sum =
          requireNonNull(entry.getElement())
              .getAmount(column)
              .multiply(BigDecimal.valueOf(entry.getCount()));
      min = min.add(sum.min(BigDecimal.ZERO));
      max = max.add(sum.max(BigDecimal.ZERO));
    }
    return new Range(min, max);
  }
}
