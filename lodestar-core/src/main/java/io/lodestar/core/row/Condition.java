package io.lodestar.core.row;

/** A requirement on the current row, without which a write is not applied. */
public sealed interface Condition permits Condition.Existence, Condition.VersionEquals, Comparison {
  Condition ROW_EXISTS = new Existence(true);
  Condition ROW_ABSENT = new Existence(false);

  /** The row exists, or does not. */
  record Existence(boolean exists) implements Condition {}

  /** The row exists, and was last written by the change at offset {@code version}. */
  record VersionEquals(long version) implements Condition {}
}
