package io.lodestar.testkit.simulation.check;

import org.jspecify.annotations.Nullable;

/**
 * One operation of a write, and the reference model of its effect.
 *
 * @param argument the stock, the amount or the version, as the kind needs
 */
public record Operation(Kind kind, ItemKey key, long argument, String note) {
  public enum Kind {
    UPSERT,
    /** An upsert on the condition that the row is absent. */
    INSERT,
    SET_NOTE,
    ADD_STOCK,
    /** Subtracts from the stock on the condition that enough is left. */
    RESERVE_STOCK,
    /** Sets the note on the condition that the row has a version. */
    SET_NOTE_IF_VERSION,
    DELETE
  }

  /** Returns true if the operation changes {@code row}, which is null if absent. */
  boolean appliesTo(@Nullable VersionedItem row) {
    return switch (kind) {
      case UPSERT, SET_NOTE, ADD_STOCK -> true;
      case INSERT -> row == null;
      case RESERVE_STOCK ->
          row != null && row.item().stock() != null && row.item().stock() >= argument;
      case SET_NOTE_IF_VERSION -> row != null && row.version() == argument;
      case DELETE -> row != null;
    };
  }

  @Nullable Item computeResult(long writeId, @Nullable Item before) {
    Long oldStock = before == null ? null : before.stock();
    String oldNote = before == null ? null : before.note();
    long amount = oldStock == null ? 0 : oldStock;
    return switch (kind) {
      case UPSERT, INSERT -> new Item(writeId, argument, note);
      case SET_NOTE, SET_NOTE_IF_VERSION -> new Item(writeId, oldStock, note);
      case ADD_STOCK -> new Item(writeId, amount + argument, oldNote);
      case RESERVE_STOCK -> new Item(writeId, amount - argument, oldNote);
      case DELETE -> null;
    };
  }
}
