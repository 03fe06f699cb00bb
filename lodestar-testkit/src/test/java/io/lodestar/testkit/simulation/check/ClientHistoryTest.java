package io.lodestar.testkit.simulation.check;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.testkit.simulation.check.ClientHistory.LookupRecord;
import io.lodestar.testkit.simulation.check.ClientHistory.ScanRecord;
import io.lodestar.testkit.simulation.check.Operation.Kind;
import io.lodestar.testkit.simulation.check.WriteRecord.Outcome;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Each checker accepts a correct history and rejects the smallest violation of its promise. */
class ClientHistoryTest {
  private static final ItemKey KEY = new ItemKey(1, 1);

  private final ClientHistory history = new ClientHistory();
  private final Item first = new Item(recordWrite(Kind.ADD_STOCK, Outcome.APPLIED, 0), 1L, null);

  ClientHistoryTest() {
    deliver(0, null, first);
  }

  @Test
  void acceptsCorrectHistory() {
    lookUp(new VersionedItem(first, 0));
    recordWrite(Kind.INSERT, Outcome.NOT_APPLICABLE, -1);
    recordWrite(Kind.ADD_STOCK, Outcome.UNKNOWN, -1);
    recordWrite(Kind.DELETE, Outcome.APPLIED, 1);
    deliver(1, first, null);
    lookUp(null);
    history.recordScan(new ScanRecord(0, 1, Map.of(KEY, new VersionedItem(first, 0))));

    assertThatCode(history::checkPromises).doesNotThrowAnyException();
  }

  @Test
  void rejectsLostWrite() {
    recordWrite(Kind.ADD_STOCK, Outcome.APPLIED, 1);

    assertViolation("LOST_WRITE");
  }

  @Test
  void rejectsStaleLookup() {
    lookUp(null);

    assertViolation("LINEARIZABILITY");
  }

  @Test
  void rejectsWrongBeforeImage() {
    deliver(1, null, new Item(recordWrite(Kind.ADD_STOCK, Outcome.APPLIED, 1), 1L, null));

    assertViolation("BEFORE_IMAGE");
  }

  @Test
  void rejectsHistoryWithoutRow() {
    history.recordScan(new ScanRecord(0, 1, Map.of()));

    assertViolation("SCAN");
  }

  @Test
  void rejectsHistoryWithWrongVersion() {
    history.recordScan(new ScanRecord(0, 1, Map.of(KEY, new VersionedItem(first, 1))));

    assertViolation("SCAN");
  }

  @Test
  void rejectsHistoryBeyondTheStream() {
    history.recordScan(new ScanRecord(0, 2, Map.of(KEY, new VersionedItem(first, 0))));

    assertViolation("SCAN");
  }

  @Test
  void rejectsGapInTheStream() {
    deliver(2, first, null);

    assertViolation("STREAM_ORDER");
  }

  @Test
  void rejectsRefusedWriteThatTookEffect() {
    deliver(1, first, new Item(recordWrite(Kind.ADD_STOCK, Outcome.REFUSED, -1), 2L, null));

    assertViolation("UNEXPLAINED_CHANGE");
  }

  @Test
  void rejectsRepeatedWrite() {
    deliver(1, first, new Item(first.writeId(), 2L, null));

    assertViolation("UNEXPLAINED_CHANGE");
  }

  @Test
  void rejectsLookupOlderThanStream() {
    deliver(1, first, new Item(recordWrite(Kind.ADD_STOCK, Outcome.UNKNOWN, -1), 2L, null));
    lookUp(new VersionedItem(first, 0));

    assertViolation("LINEARIZABILITY");
  }

  @Test
  void rejectsConditionThatFailedOnStaleState() {
    recordWrite(Kind.RESERVE_STOCK, Outcome.NOT_APPLICABLE, -1);

    assertViolation("LINEARIZABILITY");
  }

  private void assertViolation(String rule) {
    assertThatThrownBy(history::checkPromises)
        .isInstanceOf(PromiseViolation.class)
        .hasMessageStartingWith(rule);
  }

  @CanIgnoreReturnValue
  private long recordWrite(Kind kind, Outcome outcome, long offset) {
    long id = history.takeTime();
    long endTime = outcome == Outcome.UNKNOWN ? Long.MAX_VALUE : history.takeTime();
    var operations = List.of(new Operation(kind, KEY, 1, ""));
    history.recordWrite(new WriteRecord(id, "client", operations, id, endTime, outcome, 0, offset));
    return id;
  }

  private void deliver(long offset, Item before, Item after) {
    history.recordChange(new ItemChange(0, offset, 0, KEY, before, after), offset);
  }

  private void lookUp(VersionedItem row) {
    history.recordLookup(new LookupRecord(KEY, history.takeTime(), history.takeTime(), row));
  }
}
