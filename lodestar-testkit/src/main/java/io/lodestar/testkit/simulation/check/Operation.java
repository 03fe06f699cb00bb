package io.lodestar.testkit.simulation.check;

/**
 * One operation of a write.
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
}
