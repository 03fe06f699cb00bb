package io.lodestar.flink.sink;

import static java.util.Objects.requireNonNullElse;

import io.lodestar.client.ErrorCode;
import io.lodestar.client.LodestarException;
import io.lodestar.client.Table;
import io.lodestar.client.history.ScanReader;
import io.lodestar.flink.InvalidJobStateException;
import io.lodestar.parquet.ScanMemory;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A job without state never deletes the rows of an earlier run, so its table must have none. */
final class ExistingRows {
  private static final String ABSENT = "existingRowsAbsent";

  private ExistingRows() {}

  /**
   * Returns once subtask 0 has found no such row. No subtask has a token before that, so a table
   * that knows the writer has passed the check, and its rows are from an earlier attempt.
   *
   * @param ownColumns a row counts if one of these is not null; null if every row counts
   */
  static void checkAbsent(Table table, SinkTask task, @Nullable List<String> ownColumns)
      throws IOException, InterruptedException {
    SharedMaxima shared = task.getJobMaxima();
    if (task.getInfo().getIndexOfThisSubtask() > 0) {
      shared.waitUntil(values -> values.containsKey(ABSENT));
      return;
    }
    if (!shared.publishValues(Map.of()).containsKey(ABSENT)
        && !TokenAcquisition.hasAcquiredToken(table, task)
        && hasRow(table, ownColumns)) {
      throw createRefusal(
          table, "has rows that this job, which has no state, would never delete", null);
    }
    shared.publishValues(Map.of(ABSENT, 1L));
  }

  private static boolean hasRow(Table table, @Nullable List<String> ownColumns) {
    try (ScanReader rows =
        table
            .newScan()
            .selectColumns(requireNonNullElse(ownColumns, table.getSchema().getPrimaryKey()))
            .plan()
            .openReader(ScanMemory.MIN)) {
      while (rows.next()) {
        if (ownColumns == null
            || rows.getRow().toMap().values().stream().anyMatch(Objects::nonNull)) {
          return true;
        }
      }
      return false;
    } catch (LodestarException e) {
      throw e.getCode() == ErrorCode.PERMISSION_DENIED
          ? createRefusal(
              table,
              "cannot be checked for the rows of an earlier run without the read permission",
              e)
          : e;
    }
  }

  private static InvalidJobStateException createRefusal(
      Table table, String reason, @Nullable Throwable cause) {
    return new InvalidJobStateException(
        "table '%s' %s. Resume the earlier job from its savepoint, write an empty table, or set 'sink.keep-existing-rows' = 'true'"
            .formatted(table.getInfo().name(), reason),
        cause);
  }
}
