package io.lodestar.spark;

import static scala.jdk.javaapi.CollectionConverters.asJava;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.apache.iceberg.spark.source.SparkTable;
import org.apache.spark.sql.catalyst.expressions.AttributeReference;
import org.apache.spark.sql.catalyst.expressions.BinaryComparison;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.In;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.catalyst.plans.logical.Filter;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;

/**
 * Refuses a comparison of a changelog's timestamps with a time at which clocks were wrong or
 * unverified. It runs in the optimizer, which folds constants and moves filters to their tables.
 */
final class CheckTimestampConditions extends Rule<LogicalPlan> {
  /** Lists ranges as {@code START..END,...}, in microseconds and with both ends included. */
  private static final String RANGES_PROPERTY = "lodestar.unreliable-times";

  @Override
  public LogicalPlan apply(LogicalPlan plan) {
    if (plan instanceof Filter filter
        && filter.child() instanceof DataSourceV2Relation relation
        && relation.table() instanceof SparkTable table) {
      String ranges = table.table().properties().get(RANGES_PROPERTY);
      if (ranges != null) {
        checkComparisons(filter.condition(), List.of(ranges.split(",")));
      }
    }
    asJava(plan.children()).forEach(this::apply);
    return plan;
  }

  private static void checkComparisons(Expression expression, List<String> ranges) {
    List<Expression> operands = asJava(expression.children());
    boolean comparesTimestamp =
        (expression instanceof BinaryComparison || expression instanceof In)
            && operands.stream()
                .anyMatch(
                    operand ->
                        operand instanceof AttributeReference column
                            && column.name().equalsIgnoreCase("_timestamp"));
    for (Expression operand : operands) {
      if (comparesTimestamp
          && operand instanceof Literal literal
          && literal.value() instanceof Long micros) {
        ranges.forEach(range -> checkTime(micros, range.split("\\.\\.", 2)));
      }
      checkComparisons(operand, ranges);
    }
  }

  private static void checkTime(long micros, String[] range) {
    long start = Long.parseLong(range[0]);
    long end = Long.parseLong(range[1]);
    if (start <= micros && micros <= end) {
      throw new IllegalArgumentException(
          "cannot compare _timestamp with %s: clocks were wrong or unverified, so the timestamps are unreliable from %s until %s; use offsets or a time outside that range"
              .formatted(
                  toInstant(micros),
                  start <= 0 ? "the start" : toInstant(start),
                  end == Long.MAX_VALUE ? "now" : toInstant(end)));
    }
  }

  private static Instant toInstant(long micros) {
    return Instant.EPOCH.plus(micros, ChronoUnit.MICROS);
  }
}
