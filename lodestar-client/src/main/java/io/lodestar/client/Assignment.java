package io.lodestar.client;

import org.jspecify.annotations.Nullable;

/** One column's part of a partial update: a new value, or an amount to add. */
public record Assignment(String column, @Nullable Object value, boolean increment) {
  public static Assignment setValue(String column, @Nullable Object value) {
    return new Assignment(column, value, false);
  }

  public static Assignment addValue(String column, Number amount) {
    return new Assignment(column, amount, true);
  }
}
