package io.lodestar.testkit.event;

import org.jspecify.annotations.Nullable;

/**
 * One operation of a write. Each kind but {@code DELETE} also stores the write's id in the row.
 *
 * @param amount the stock of an upsert, or the increment
 * @param operand the version or the stock that {@code condition} compares
 * @param note what {@code UPSERT} and {@code SET_NOTE} store; without it, the latter stores {@link
 *     #createNote}
 */
public record Operation(
    Kind kind, Key key, long amount, Condition condition, long operand, @Nullable String note) {
  public Operation(Kind kind, Key key, long amount, Condition condition, long operand) {
    this(kind, key, amount, condition, operand, null);
  }

  /** The effect on the row. */
  public enum Kind {
    UPSERT,
    ADD_STOCK,
    SET_NOTE,
    DELETE
  }

  /** The test of the current row. */
  public enum Condition {
    NONE,
    EXISTS,
    ABSENT,
    VERSION_EQUALS,
    STOCK_AT_LEAST
  }

  /** Returns the note that the write {@code writeId} stores. Its length varies. */
  public static String createNote(long writeId) {
    return Long.toString(writeId * 0x9E3779B97F4A7C15L, 36).repeat((int) (writeId % 4));
  }
}
