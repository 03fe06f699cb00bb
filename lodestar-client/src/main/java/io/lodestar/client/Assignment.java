package io.lodestar.client;

import org.jspecify.annotations.Nullable;

/** One column's part of a partial update. */
public record Assignment(String column, @Nullable Object value, Kind kind) {
  /** How {@code value} is combined with the column's current value. */
  public enum Kind {
    SET,
    ADD,
    MAX,
    MIN
  }

  public static Assignment setValue(String column, @Nullable Object value) {
    return new Assignment(column, value, Kind.SET);
  }

  /** Adds {@code amount}. Null counts as zero, and an overflow rejects the write. */
  public static Assignment addValue(String column, Number amount) {
    return new Assignment(column, amount, Kind.ADD);
  }

  /** Sets the column to {@code value} if it is null or lower. */
  public static Assignment keepMaximum(String column, Object value) {
    return new Assignment(column, value, Kind.MAX);
  }

  /** Sets the column to {@code value} if it is null or higher. */
  public static Assignment keepMinimum(String column, Object value) {
    return new Assignment(column, value, Kind.MIN);
  }
}
