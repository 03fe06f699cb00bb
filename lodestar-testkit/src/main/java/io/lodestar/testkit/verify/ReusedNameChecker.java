package io.lodestar.testkit.verify;

import static java.util.Objects.requireNonNull;

import io.lodestar.testkit.event.Event;
import io.lodestar.testkit.event.ItemRows;
import io.lodestar.testkit.event.Outcome;
import io.lodestar.testkit.event.TableEvent;
import io.lodestar.testkit.event.TableEvent.AdminCall;
import io.lodestar.testkit.event.TableEvent.CallKind;
import io.lodestar.testkit.event.TableEvent.PositionUse;
import io.lodestar.testkit.event.TableEvent.TableOpened;
import io.lodestar.testkit.event.TableEvent.TableRows;
import io.lodestar.testkit.event.TableEvent.TableWrite;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Checks the successive tables of one name against the administration calls and the writes. */
final class ReusedNameChecker {
  private final Report report;
  private final List<AdminCall> calls;
  private final List<TableWrite> writes;

  /** The first observation of each table, in the order of creation. */
  private final Map<UUID, TableOpened> tables = new LinkedHashMap<>();

  /** When a client first knew that each table was dropped. */
  private final Map<UUID, Long> dropNanos = new HashMap<>();

  private final Map<UUID, Optional<AdminCall>> creations = new HashMap<>();

  private ReusedNameChecker(List<Event> events, Report report) {
    this.report = report;
    calls =
        RecordingChecker.selectEvents(events, AdminCall.class)
            .filter(call -> call.status() != Outcome.Status.REJECTED)
            .toList();
    writes = RecordingChecker.selectEvents(events, TableWrite.class).toList();
    RecordingChecker.selectEvents(events, TableOpened.class)
        .sorted(
            Comparator.comparingInt(TableOpened::tableId).thenComparingLong(TableOpened::endNanos))
        .forEach(table -> tables.putIfAbsent(table.tableUuid(), table));
    long successorNanos = Long.MAX_VALUE;
    for (TableOpened table : List.copyOf(tables.values()).reversed()) {
      dropNanos.put(table.tableUuid(), successorNanos);
      successorNanos = Math.min(successorNanos, table.endNanos());
    }
    for (AdminCall call : calls) {
      if (call.kind() == CallKind.DROP && call.tableUuid() != null) {
        dropNanos.merge(call.tableUuid(), call.endNanos(), Math::min);
      }
    }
  }

  static void checkEvents(List<Event> events, Report report) {
    var checker = new ReusedNameChecker(events, report);
    checker.checkSuccession();
    RecordingChecker.selectEvents(events, TableEvent.class).forEach(checker::checkEvent);
  }

  private void checkEvent(TableEvent event) {
    switch (event) {
      case AdminCall call ->
          report.incrementCount("reused name: " + call.kind() + " " + call.status());
      case TableOpened table -> {
        checkNotDropped(Violation.Rule.STALE_TABLE, table.tableUuid(), table.startNanos(), table);
        checkColumns(table);
      }
      case TableWrite write -> {
        report.incrementCount("reused name: writes: " + write.client());
        if (write.tableUuid() != null) {
          checkNotDropped(Violation.Rule.STALE_TABLE, write.tableUuid(), write.startNanos(), write);
        }
      }
      case TableRows rows -> checkRows(rows);
      case PositionUse use -> {
        report.incrementCount("reused name: old positions: " + use.client());
        if (use.accepted()) {
          checkNotDropped(Violation.Rule.STALE_POSITION, use.tableUuid(), use.startNanos(), use);
        }
      }
    }
  }

  private void checkNotDropped(
      Violation.Rule rule, UUID tableUuid, long startNanos, Event request) {
    long nanos = dropNanos.getOrDefault(tableUuid, Long.MAX_VALUE);
    if (nanos < startNanos) {
      report.addViolation(
          rule, "%s succeeded, but its table was dropped by nanos=%s", request, nanos);
    }
  }

  /** Each table needs a call that created it, in order, and each but the last a drop of its own. */
  private void checkSuccession() {
    List<AdminCall> unusedDrops =
        calls.stream()
            .filter(call -> call.kind() == CallKind.DROP)
            .collect(Collectors.toCollection(ArrayList::new));
    long previousCallId = Long.MIN_VALUE;
    for (TableOpened table : tables.values()) {
      AdminCall creation = findCreation(table);
      if (creation == null || creation.callId() <= previousCallId) {
        report.addViolation(
            Violation.Rule.ADMIN_EFFECT,
            "%s is from a call that was refused, repeated or overtaken: %s",
            table,
            creation);
        continue;
      }
      previousCallId = creation.callId();
      if (dropNanos.getOrDefault(table.tableUuid(), Long.MAX_VALUE) < Long.MAX_VALUE) {
        unusedDrops.stream()
            .filter(drop -> canHaveChanged(drop, table))
            .findFirst()
            .ifPresentOrElse(
                unusedDrops::remove,
                () ->
                    report.addViolation(
                        Violation.Rule.ADMIN_EFFECT,
                        "%s is gone, but no drop was called while it existed",
                        table));
      }
    }
  }

  private void checkColumns(TableOpened table) {
    AdminCall creation = findCreation(table);
    List<TableOpened> lineage = findLineage(table);
    if (creation == null || lineage.getLast().sourceUuid() != null) {
      // The table has no valid creation, or stems from one that no client has opened.
      return;
    }
    Set<String> unexplained = new HashSet<>(table.columns());
    unexplained.removeIf(ItemRows.PLAIN_SCHEMA::hasColumn);
    Optional.ofNullable(findCreation(lineage.getLast()))
        .ifPresent(call -> unexplained.remove(TableEvent.getMarkerColumn(call.callId())));
    for (AdminCall call : calls) {
      if (call.kind() == CallKind.ADD_COLUMN
          && lineage.stream().anyMatch(ancestor -> canHaveChanged(call, ancestor))) {
        boolean isPresent = unexplained.remove(TableEvent.getMarkerColumn(call.callId()));
        // A node may serve an older schema, but the controller, which answers the calls, may not.
        if (!isPresent
            && table.client().equals("admin")
            && table.tableUuid().equals(call.tableUuid())
            && call.endNanos() < table.startNanos()) {
          report.addViolation(
              Violation.Rule.ADMIN_EFFECT, "%s lacks the column of %s", table, call);
        }
      }
    }
    if (!unexplained.isEmpty()) {
      report.addViolation(
          Violation.Rule.ADMIN_EFFECT,
          "columns %s are from calls that were refused or meant an earlier table: %s",
          unexplained,
          table);
    }
  }

  private void checkRows(TableRows rows) {
    TableOpened table = requireNonNull(tables.get(rows.tableUuid()));
    report.incrementCount(
        "reused name: scans of "
            + (table.sourceUuid() == null ? "created" : "restored")
            + " tables");
    List<TableOpened> lineage = findLineage(table);
    boolean isLineageComplete = lineage.getLast().sourceUuid() == null;
    for (TableWrite write : writes) {
      boolean isPresent = rows.writeIds().contains(write.writeId());
      boolean isForTable =
          write.tableUuid() == null
              ? write.startNanos() > table.endNanos()
              : lineage.stream()
                  .anyMatch(ancestor -> ancestor.tableUuid().equals(write.tableUuid()));
      if (isForTable && !isPresent && write.endNanos() < rows.startNanos()) {
        report.addViolation(Violation.Rule.TABLE_CONTENT, "%s is missing from %s", write, rows);
      } else if (!isForTable && isPresent && isLineageComplete && write.tableUuid() != null) {
        report.addViolation(
            Violation.Rule.TABLE_CONTENT, "%s appears in another table: %s", write, rows);
      }
    }
  }

  /** Returns {@code table} and those that it was restored from, as far as they were observed. */
  private List<TableOpened> findLineage(TableOpened table) {
    List<TableOpened> lineage = new ArrayList<>();
    for (TableOpened next = table; next != null; next = tables.get(next.sourceUuid())) {
      lineage.add(next);
    }
    return lineage;
  }

  private @Nullable AdminCall findCreation(TableOpened table) {
    return creations
        .computeIfAbsent(
            table.tableUuid(),
            _ ->
                calls.stream()
                    .filter(
                        call ->
                            table.sourceUuid() != null
                                ? table.sourceUuid().equals(call.sourceUuid())
                                : call.kind() == CallKind.CREATE
                                    && table
                                        .columns()
                                        .contains(TableEvent.getMarkerColumn(call.callId())))
                    .findFirst())
        .orElse(null);
  }

  /** A call with an unknown outcome may act at any time, but only on a table of its own time. */
  private boolean canHaveChanged(AdminCall call, TableOpened table) {
    if (call.status() == Outcome.Status.APPLIED) {
      return table.tableUuid().equals(call.tableUuid());
    }
    AdminCall creation = findCreation(table);
    return creation != null
        && call.endNanos() > creation.startNanos()
        && call.startNanos() < dropNanos.getOrDefault(table.tableUuid(), Long.MAX_VALUE);
  }
}
