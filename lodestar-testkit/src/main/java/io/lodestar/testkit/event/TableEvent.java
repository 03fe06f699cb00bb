package io.lodestar.testkit.event;

import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The events of one table name that is dropped, created and restored repeatedly. */
public sealed interface TableEvent extends Event {
  /** The kinds of administration call. */
  enum CallKind {
    CREATE,
    DROP,
    RESTORE,
    ADD_COLUMN
  }

  /** Returns the column that marks the effect of a create or an add-column call. */
  static String getMarkerColumn(long callId) {
    return "call_" + callId;
  }

  /**
   * An administration call. Each starts after the previous one has ended.
   *
   * @param tableUuid of the table that an applied call returned
   * @param sourceUuid of the table to restore; no two calls have the same
   */
  record AdminCall(
      long callId,
      CallKind kind,
      long startNanos,
      long endNanos,
      Outcome.Status status,
      @Nullable UUID tableUuid,
      @Nullable UUID sourceUuid)
      implements TableEvent {}

  /**
   * The table that the name resolved to.
   *
   * @param tableId greater for a later table
   * @param sourceUuid of the table that it was restored from
   */
  record TableOpened(
      String client,
      long startNanos,
      long endNanos,
      UUID tableUuid,
      int tableId,
      List<String> columns,
      @Nullable UUID sourceUuid)
      implements TableEvent {}

  /** An acknowledged insert. HTTP does not report {@code tableUuid}. */
  record TableWrite(
      String client, long startNanos, long endNanos, @Nullable UUID tableUuid, long writeId)
      implements TableEvent {}

  /** All rows of a table that was opened after {@code startNanos}. */
  record TableRows(long startNanos, UUID tableUuid, Set<Long> writeIds) implements TableEvent {}

  /** A read by name from a position that was saved from {@code tableUuid}. */
  record PositionUse(String client, long startNanos, UUID tableUuid, boolean accepted)
      implements TableEvent {}
}
