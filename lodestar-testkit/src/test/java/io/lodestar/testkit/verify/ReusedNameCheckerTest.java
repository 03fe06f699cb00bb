package io.lodestar.testkit.verify;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.testkit.event.Event;
import io.lodestar.testkit.event.Outcome.Status;
import io.lodestar.testkit.event.TableEvent.AdminCall;
import io.lodestar.testkit.event.TableEvent.CallKind;
import io.lodestar.testkit.event.TableEvent.PositionUse;
import io.lodestar.testkit.event.TableEvent.TableOpened;
import io.lodestar.testkit.event.TableEvent.TableRows;
import io.lodestar.testkit.event.TableEvent.TableWrite;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each test alters one correct recording. A call's id is its start time. */
class ReusedNameCheckerTest {
  private static final UUID FIRST = new UUID(0, 1);
  private static final UUID SECOND = new UUID(0, 2);
  private static final UUID THIRD = new UUID(0, 3);

  private final List<Event> events = new ArrayList<>();

  /**
   * FIRST gets write 1 and three calls with unknown outcomes. SECOND replaces it, and gets write 2.
   */
  @BeforeEach
  void recordTwoTables() {
    addCall(5, CallKind.CREATE, Status.UNKNOWN, null);
    addCall(10, CallKind.CREATE, Status.APPLIED, FIRST);
    addTable(12, FIRST, null, "call_10");
    events.add(new TableWrite("java", 14, 15, FIRST, 1));
    addCall(16, CallKind.ADD_COLUMN, Status.UNKNOWN, null);
    addCall(18, CallKind.DROP, Status.UNKNOWN, null);
    addCall(20, CallKind.DROP, Status.APPLIED, FIRST);
    addCall(30, CallKind.CREATE, Status.APPLIED, SECOND);
    addTable(32, SECOND, null, "call_30");
    events.add(new TableWrite("http", 34, 35, null, 2));
  }

  @Test
  void acceptsACorrectRecording() {
    events.add(new TableRows(36, SECOND, Set.of(2L)));
    events.add(new PositionUse("http", 37, FIRST, false));
    restoreFirstTable();
    events.add(new TableRows(60, THIRD, Set.of(1L)));
    assertViolated();
  }

  @Test
  void detectsAnOpenAndAWriteOfADroppedTable() {
    addTable(22, FIRST, null, "call_10");
    events.add(new TableWrite("java", 40, 41, FIRST, 3));
    assertViolated(Violation.Rule.STALE_TABLE, Violation.Rule.STALE_TABLE);
  }

  @Test
  void detectsALateDropOfALaterTable() {
    addCall(50, CallKind.CREATE, Status.APPLIED, THIRD);
    addTable(52, THIRD, null, "call_50");
    assertViolated(Violation.Rule.ADMIN_EFFECT);
  }

  @Test
  void detectsALateCreation() {
    addCall(40, CallKind.DROP, Status.APPLIED, SECOND);
    addTable(52, THIRD, null, "call_5");
    assertViolated(Violation.Rule.ADMIN_EFFECT);
  }

  @Test
  void detectsALateARefusedAndALostColumn() {
    addTable(38, SECOND, null, "call_30", "call_16");
    addCall(40, CallKind.ADD_COLUMN, Status.REJECTED, null);
    addTable(42, SECOND, null, "call_30", "call_40");
    addCall(44, CallKind.ADD_COLUMN, Status.APPLIED, SECOND);
    addTable(46, SECOND, null, "call_30");
    assertViolated(
        Violation.Rule.ADMIN_EFFECT, Violation.Rule.ADMIN_EFFECT, Violation.Rule.ADMIN_EFFECT);
  }

  @Test
  void detectsOldRowsAndAMissingWrite() {
    events.add(new TableRows(36, SECOND, Set.of(1L)));
    assertViolated(Violation.Rule.TABLE_CONTENT, Violation.Rule.TABLE_CONTENT);
  }

  @Test
  void detectsARestoreThatLacksAWrite() {
    restoreFirstTable();
    events.add(new TableRows(60, THIRD, Set.of()));
    assertViolated(Violation.Rule.TABLE_CONTENT);
  }

  @Test
  void detectsAnAcceptedPositionOfADroppedTable() {
    events.add(new PositionUse("http", 37, FIRST, true));
    assertViolated(Violation.Rule.STALE_POSITION);
  }

  private void restoreFirstTable() {
    addCall(40, CallKind.DROP, Status.UNKNOWN, null);
    events.add(new AdminCall(50, CallKind.RESTORE, 50, 51, Status.UNKNOWN, null, FIRST));
    addTable(52, THIRD, FIRST, "call_10", "call_16");
  }

  private void addCall(long nanos, CallKind kind, Status status, UUID tableUuid) {
    events.add(new AdminCall(nanos, kind, nanos, nanos + 1, status, tableUuid, null));
  }

  private void addTable(long nanos, UUID uuid, UUID sourceUuid, String... columns) {
    events.add(
        new TableOpened(
            "admin",
            nanos,
            nanos + 1,
            uuid,
            (int) uuid.getLeastSignificantBits(),
            List.of(columns),
            sourceUuid));
  }

  private void assertViolated(Violation.Rule... expected) {
    var report = new Report();
    ReusedNameChecker.checkEvents(events, report);
    assertThat(report.getViolations()).extracting(Violation::rule).containsExactly(expected);
  }
}
