package io.lodestar.client;

import static com.google.common.base.Preconditions.checkArgument;

import io.lodestar.core.row.Comparison;
import io.lodestar.core.row.ComparisonParser;
import io.lodestar.core.row.Condition;
import io.lodestar.core.schema.Schema;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A condition on the current row, which the leader evaluates atomically with the write. A
 * comparison fails on an absent row, and on a null column unless it tests for null.
 */
public final class Guard {
  private final Function<Schema, List<? extends Condition>> binder;

  private Guard(Function<Schema, List<? extends Condition>> binder) {
    this.binder = binder;
  }

  public static Guard rowExists() {
    return new Guard(schema -> List.of(Condition.ROW_EXISTS));
  }

  public static Guard rowIsAbsent() {
    return new Guard(schema -> List.of(Condition.ROW_ABSENT));
  }

  /** Holds while the row is still at the version that a lookup or a write returned. */
  public static Guard versionEquals(long version) {
    checkArgument(version >= 0, "version=%s is negative", version);
    return new Guard(schema -> List.of(new Condition.VersionEquals(version)));
  }

  /** Compares a column with {@code value}, which is null only for the two null tests. */
  public static Guard compare(String column, Comparison.Operator operator, @Nullable Object value) {
    return new Guard(schema -> List.of(Comparison.of(schema, column, operator, value)));
  }

  /** Parses a conjunction such as {@code stock >= 2 AND state = 'open'}. */
  public static Guard parse(String expression) {
    return new Guard(schema -> ComparisonParser.parse(schema, expression));
  }

  /** Returns a guard that holds when both hold. */
  public Guard and(Guard other) {
    return new Guard(
        schema -> {
          List<Condition> conditions = new ArrayList<>(bind(schema));
          conditions.addAll(other.bind(schema));
          return conditions;
        });
  }

  List<? extends Condition> bind(Schema schema) {
    return binder.apply(schema);
  }
}
