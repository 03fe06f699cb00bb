package io.lodestar.testkit.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.testkit.transaction.StockOperation.Condition;
import io.lodestar.testkit.transaction.StockOperation.Kind;
import io.lodestar.testkit.transaction.TransactionEvent.StockChange;
import io.lodestar.testkit.transaction.TransactionEvent.StockCut;
import io.lodestar.testkit.transaction.TransactionEvent.StockLookup;
import io.lodestar.testkit.transaction.TransactionEvent.TransactionAttempt;
import io.lodestar.testkit.transaction.TransactionOutcome.ChangePosition;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Each test adds one fault to a history in which transaction 1 stocks two rows from 10 to 20. */
class TransactionCheckerTest {
  private static final StockKey MILK = new StockKey(0, 1);
  private static final StockKey EGGS = new StockKey(1, 1);
  private static final StockRow MILK_ROW = new StockRow(5, StockOperation.computeTag(1, 0), 0);
  private static final StockRow EGGS_ROW = new StockRow(1, StockOperation.computeTag(1, 1), 0);
  private static final List<StockOperation> BASKET = List.of(takeTwo(MILK), takeTwo(EGGS));
  private static final StockChange MILK_SALE =
      new StockChange(
          MILK,
          0,
          1,
          MILK_ROW,
          new StockRow(3, MILK_ROW.writerTag(), StockOperation.computeTag(2, 0)));

  private final List<TransactionEvent> events =
      new ArrayList<>(
          List.of(
              new TransactionAttempt(
                  "java",
                  10,
                  20,
                  1,
                  List.of(
                      new StockOperation(MILK, Kind.UPSERT, 5, Condition.ABSENT, 0),
                      new StockOperation(EGGS, Kind.SET, 1, Condition.NONE, 0)),
                  TransactionOutcome.ofApplied(
                      List.of(new ChangePosition(0, 0), new ChangePosition(0, 0)))),
              new StockChange(MILK, 0, 0, null, MILK_ROW),
              new StockChange(EGGS, 0, 0, null, EGGS_ROW)));

  @Test
  void correctHistoryHasNoViolation() {
    addAttempt(BASKET, TransactionOutcome.ofFailedCondition(1));
    addAttempt(BASKET, TransactionOutcome.UNKNOWN);
    events.add(new StockLookup(15, 25, MILK, null));
    events.add(new StockLookup(15, 25, MILK, MILK_ROW));
    events.add(createCut(15, 0, 0));
    events.add(createCut(25, 1, 1));
    assertThat(TransactionChecker.checkEvents(events).violations()).isEmpty();
  }

  @Test
  void partialTransactionIsFound() {
    addAttempt(BASKET, TransactionOutcome.UNKNOWN);
    events.add(MILK_SALE);
    assertViolation("only some operations applied");
  }

  @Test
  void oversellIsFound() {
    addAttempt(List.of(takeTwo(EGGS)), TransactionOutcome.UNKNOWN);
    events.add(
        new StockChange(
            EGGS,
            0,
            1,
            EGGS_ROW,
            new StockRow(-1, EGGS_ROW.writerTag(), MILK_SALE.after().tagSum())));
    assertViolation("the condition was false");
  }

  @Test
  void secondApplicationIsFound() {
    addAttempt(List.of(takeTwo(MILK)), TransactionOutcome.UNKNOWN);
    StockRow sold = MILK_SALE.after();
    events.add(MILK_SALE);
    events.add(
        new StockChange(MILK, 0, 2, sold, new StockRow(1, sold.writerTag(), 2 * sold.tagSum())));
    assertViolation("repeats an operation");
  }

  @Test
  void lostTransactionIsFound() {
    addAttempt(
        List.of(takeTwo(MILK)), TransactionOutcome.ofApplied(List.of(new ChangePosition(0, 1))));
    assertViolation("not at the acknowledged offsets");
  }

  @Test
  void effectOfRefusedTransactionIsFound() {
    addAttempt(List.of(takeTwo(MILK)), TransactionOutcome.UNAVAILABLE);
    events.add(MILK_SALE);
    assertViolation("the outcome had no effect");
  }

  @Test
  void failureOfTrueConditionIsFound() {
    addAttempt(BASKET, TransactionOutcome.ofFailedCondition(0));
    assertViolation("no version during the call explains");
  }

  @Test
  void differentResultOfRepetitionIsFound() {
    addAttempt(BASKET, TransactionOutcome.ofFailedCondition(1));
    addAttempt(BASKET, TransactionOutcome.OVERFLOW);
    assertViolation("a repetition got");
  }

  @Test
  void staleLookupIsFound() {
    events.add(new StockLookup(21, 25, EGGS, null));
    assertViolation("none of the versions");
  }

  @Test
  void cutThroughTransactionIsFound() {
    events.add(createCut(15, 1, 0));
    assertViolation("splits");
  }

  @Test
  void staleCutIsFound() {
    events.add(createCut(21, 0, 0));
    assertViolation("lacks the earlier");
  }

  private static StockOperation takeTwo(StockKey key) {
    return new StockOperation(key, Kind.ADD, -2, Condition.AT_LEAST, 2);
  }

  private static StockCut createCut(long startNanos, long milkEndOffset, long eggsEndOffset) {
    return new StockCut(
        startNanos, Map.of(0, Map.of(0, milkEndOffset), 1, Map.of(0, eggsEndOffset)));
  }

  private void addAttempt(List<StockOperation> operations, TransactionOutcome outcome) {
    events.add(new TransactionAttempt("java", 30, 40, 2, operations, outcome));
  }

  private void assertViolation(String text) {
    assertThat(TransactionChecker.checkEvents(events).violations())
        .singleElement()
        .asString()
        .contains(text);
  }
}
