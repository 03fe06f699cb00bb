package io.lodestar.testkit.simulation.fault;

import static io.lodestar.testkit.simulation.fault.TransactionScenario.INITIAL_STOCK;
import static io.lodestar.testkit.simulation.fault.TransactionScenario.ORDER_ID;
import static io.lodestar.testkit.simulation.fault.TransactionScenario.addStock;
import static io.lodestar.testkit.simulation.fault.TransactionScenario.setStock;
import static io.lodestar.testkit.simulation.fault.TransactionScenario.takeStock;
import static io.lodestar.testkit.transaction.StockTables.ID;
import static io.lodestar.testkit.transaction.StockTables.STOCK;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import io.lodestar.client.ErrorCode;
import io.lodestar.client.LodestarException;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.Transaction;
import io.lodestar.client.TransactionResult;
import io.lodestar.client.Write;
import io.lodestar.client.WriteResult;
import io.lodestar.server.bucket.Bucket;
import io.lodestar.server.bucket.transaction.AttemptId;
import io.lodestar.server.bucket.transaction.Seniority;
import io.lodestar.server.bucket.transaction.TransactionMessage;
import io.lodestar.server.bucket.transaction.TransactionMetrics.Event;
import io.lodestar.server.bucket.transaction.TransactionSummary;
import io.lodestar.server.transaction.TransactionAdminService;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Transactions and writes that compete for rows, without faults. */
class TransactionConflictScenarioTest {
  private final TransactionScenario scenario = new TransactionScenario(3, Map.of());
  private final Table participant = scenario.participant;
  private boolean isLoadStopped;

  @Test
  void incrementsOfOneRowShareItWithoutConflicts() {
    scenario.await(participant.writeAsync(setStock(1, 500)));

    List<TransactionResult> results = commitAll(500, () -> takeStock(1, 1));

    assertThat(results).allMatch(TransactionResult::isApplied);
    assertThat(scenario.countEvents(Event.CONFLICT)).isZero();
    assertThat(scenario.readStock(participant, 1)).isZero();
  }

  @Test
  void thousandBasketsBuyExactlyTheLastHundredUnits() {
    scenario.await(participant.writeAsync(setStock(1, 100)));

    List<TransactionResult> results = commitAll(1000, () -> takeStock(1, 1));

    assertThat(results).filteredOn(TransactionResult::isApplied).hasSize(100);
    assertThat(results).filteredOn(new TransactionResult.GuardFailed(0)::equals).hasSize(900);
    assertThat(scenario.readStock(participant, 1)).isZero();
    assertThat(scenario.readStock(scenario.coordinator, ORDER_ID)).isEqualTo(INITIAL_STOCK + 100);
  }

  @Test
  void overloadWaitsAtTheCoordinatorAndHoldsNoRows() {
    scenario.dropMessages(TransactionMessage.Prepare.class::isInstance);
    var calls = Stream.generate(() -> scenario.commit(addStock(1, 1))).limit(3000).toList();
    scenario.runMillis(150);

    assertThat(scenario.droppedMessages).hasSize(2048);
    scenario.deliverMessages();
    assertThat(calls.stream().map(scenario::await)).allMatch(TransactionResult::isApplied);
    assertThat(scenario.countEvents(Event.TIMEOUT)).isZero();
  }

  @Test
  void guardThatDependsOnPendingOutcomeWaitsForIt() {
    var restock = scenario.commitUntilDecided(addStock(1, 5));

    var dependent = scenario.commit(takeStock(1, INITIAL_STOCK + 5));
    var impossible = scenario.commit(takeStock(1, INITIAL_STOCK + 6));

    assertThat(scenario.await(impossible)).isEqualTo(new TransactionResult.GuardFailed(0));
    scenario.runMillis(500);
    assertThat(dependent).isNotDone();
    scenario.deliverMessages();
    assertThat(scenario.await(restock).isApplied()).isTrue();
    assertThat(scenario.await(dependent).isApplied()).isTrue();
  }

  @Test
  void metricsShowPendingPartWithItsAgeAndItsConflicts() {
    scenario.commitUntilDecided(setStock(1, 7));
    scenario.commit(setStock(1, 8));
    scenario.runMillis(2000);

    TransactionSummary summary =
        TransactionAdminService.summarizeShard(
            scenario.cluster.getNode(2).getNode().getShards().stream()
                .filter(shard -> shard.findBucket(participant.getInfo().getGroupId(0)) != null)
                .findAny()
                .orElseThrow());
    assertThat(summary.preparedCount()).isEqualTo(1);
    assertThat(Duration.ofNanos(summary.maxPrepareAgeNanos()))
        .isBetween(Duration.ofMillis(2000), Duration.ofMillis(2100));
    assertThat(scenario.countEvents(Event.CONFLICT)).isPositive();
  }

  @Test
  void plainWriteWaitsOnlyIfItCouldFailPendingOperation() {
    var pending = scenario.commitUntilDecided(takeStock(1, 4));

    assertThat(scenario.await(participant.writeAsync(setStock(1, 4))).isApplied()).isTrue();
    var blocked = participant.writeAsync(setStock(1, 3));
    var laterInSession = participant.writeAsync(setStock(2, 1));
    scenario.runMillis(500);

    assertThat(blocked).isNotDone();
    assertThat(laterInSession).isNotDone();
    assertThat(scenario.cluster.countRequestBytes()).as("credit of waiting requests").isZero();
    assertThat(
            scenario
                .await(openParticipant(Duration.ofSeconds(5)).writeAsync(setStock(3, 1)))
                .isApplied())
        .isTrue();
    scenario.deliverMessages();
    assertThat(scenario.await(pending).isApplied()).isTrue();
    assertThat(scenario.await(blocked)).isEqualTo(new WriteResult.Applied(0, 4));
    assertThat(scenario.await(laterInSession)).isEqualTo(new WriteResult.Applied(0, 5));
  }

  @Test
  void writesThatWaitForLockExpireWithoutEffect() {
    var pending = scenario.commitUntilDecided(setStock(1, 7));
    Table table = openParticipant(Duration.ofSeconds(2));

    for (var write :
        List.of(
            table.writeAsync(addStock(1, 1)),
            table.writeAsync(addStock(1, 1), scenario.createKey()))) {
      assertThatThrownBy(() -> scenario.await(write))
          .cause()
          .isInstanceOfSatisfying(
              LodestarException.class,
              failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.UNAVAILABLE));
    }

    scenario.deliverMessages();
    scenario.await(pending);
    assertThat(scenario.await(table.writeAsync(addStock(1, 1))).isApplied()).isTrue();
    assertThat(scenario.readStock(participant, 1)).isEqualTo(8);
  }

  @Test
  void largeTransactionLocksRowsThatAreNeverFree() {
    scenario.simulation.getNetwork().setLatency(Duration.ofMillis(2));
    var lockAll = new Transaction();
    for (int id = 0; id < 50; id++) {
      lockAll
          .addWrite(participant, setStock(id, 5))
          .addWrite(scenario.coordinator, setStock(id, 5));
    }
    scheduleIncrement(0);
    scenario.runMillis(200);
    long startNanos = scenario.simulation.getNanoTime();

    assertThat(scenario.await(scenario.commit(lockAll, scenario.createKey())).isApplied()).isTrue();
    scenario.await(participant.writeAsync(Write.delete(Row.of(ID, 1L))));

    isLoadStopped = true;
    assertThat(Duration.ofNanos(scenario.simulation.getNanoTime() - startNanos))
        .isLessThan(Duration.ofMillis(500));
  }

  /** Otherwise two transactions could each be the older one on some row, and wait forever. */
  @Test
  void claimTakesTheSeniorityThatTheNextCoordinatorGives() {
    scenario.dropMessages(message -> message instanceof TransactionMessage.Prepare);
    scenario.commit(setStock(1, 1));
    scenario.runUntil("a prepare is dropped", () -> !scenario.droppedMessages.isEmpty());
    var prepare = (TransactionMessage.Prepare) scenario.droppedMessages.getFirst();
    scenario.dropMessages(_ -> true);
    Bucket bucket = scenario.findBucket(participant, 2).orElseThrow();
    assertThat(bucket.tryHandleTransactionMessage(prepare)).isTrue();

    for (var seniority : List.of(new Seniority(1, 7), new Seniority(3, 7), new Seniority(2, 8))) {
      var attempt = new AttemptId(prepare.attempt().groupId(), 0, 0, seniority.startMicros());
      var probe =
          new TransactionMessage.Prepare(
              attempt,
              prepare.groupId(),
              true,
              seniority,
              prepare.schemaId(),
              prepare.write(),
              prepare.tableIds());
      assertThat(bucket.tryHandleTransactionMessage(probe)).isTrue();
      scenario.runMillis(10);
    }

    assertThat(Iterables.filter(scenario.droppedMessages, TransactionMessage.Conflict.class))
        .extracting(TransactionMessage.Conflict::rank)
        .containsExactly(0, 0, 0);
  }

  @Test
  void transactionWithinOneBucketIsOneEntry() {
    Bucket bucket = scenario.findBucket(participant, 2).orElseThrow();
    long lastIndex = bucket.getReplica().getLastIndex();
    var transaction =
        new Transaction()
            .addWrite(participant, takeStock(1, 6))
            .addWrite(participant, setStock(2, 1))
            .addWrite(participant, takeStock(1, 4));

    TransactionResult result = scenario.await(scenario.commit(transaction, scenario.createKey()));

    assertThat(((TransactionResult.Applied) result).results())
        .extracting(WriteResult.Applied::offset)
        .containsExactly(1L, 2L, 3L);
    assertThat(bucket.getReplica().getLastIndex()).isEqualTo(lastIndex + 1);
    assertThat(bucket.getTransactionTable().hasEverPrepared()).isFalse();
  }

  @Test
  void failedOperationIsNamedAndChangesNothing() {
    String key = scenario.createKey();
    Write guarded = addStock(1, 1).withGuard(STOCK.isAtLeast(11L));

    assertThat(scenario.await(commitLast(guarded, key)))
        .isEqualTo(new TransactionResult.GuardFailed(2));
    assertThat(scenario.await(commitLast(Write.delete(Row.of(ID, 9L)), scenario.createKey())))
        .isEqualTo(new TransactionResult.NotFound(2));
    assertThatThrownBy(
            () -> scenario.await(commitLast(addStock(1, Long.MAX_VALUE), scenario.createKey())))
        .hasMessageContaining(
            "ops[2]: adding " + Long.MAX_VALUE + " to column 'stock' causes an overflow");

    assertThat(scenario.readStock(scenario.coordinator, ORDER_ID)).isEqualTo(INITIAL_STOCK);
    assertThat(scenario.readStock(participant, 2)).isEqualTo(-1);
    scenario.await(participant.writeAsync(setStock(1, 11)));
    assertThat(scenario.await(commitLast(guarded, key)))
        .isEqualTo(new TransactionResult.GuardFailed(2));
  }

  private CompletableFuture<TransactionResult> commitLast(Write write, String key) {
    return scenario.commit(
        new Transaction()
            .addWrite(participant, setStock(2, 1))
            .addWrite(scenario.coordinator, addStock(ORDER_ID, 1))
            .addWrite(participant, write),
        key);
  }

  private List<TransactionResult> commitAll(int count, Supplier<Write> writes) {
    var calls = Stream.generate(() -> scenario.commit(writes.get())).limit(count).toList();
    return calls.stream().map(scenario::await).toList();
  }

  private void scheduleIncrement(int count) {
    if (!isLoadStopped) {
      scenario.commit(addStock(1 + count % 3, 1));
      scenario.simulation.schedule(Duration.ofMillis(1), () -> scheduleIncrement(count + 1));
    }
  }

  private Table openParticipant(Duration timeout) {
    return scenario.await(
        scenario.cluster.startClient(timeout).client().openTableAsync("inventory"));
  }
}
