package io.lodestar.testkit.simulation.fault;

import static io.lodestar.testkit.simulation.fault.TransactionScenario.INITIAL_STOCK;
import static io.lodestar.testkit.simulation.fault.TransactionScenario.addStock;
import static io.lodestar.testkit.simulation.fault.TransactionScenario.setStock;
import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.client.Transaction;
import io.lodestar.client.TransactionResult;
import io.lodestar.server.bucket.Bucket;
import io.lodestar.server.bucket.transaction.TransactionMessage;
import io.lodestar.server.bucket.transaction.TransactionMetrics.Event;
import io.lodestar.testkit.transaction.StockTables;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** More transactions than a participant can serve in time must not multiply its work. */
class TransactionOverloadScenarioTest {
  private final TransactionScenario scenario = new TransactionScenario(3, Map.of());
  private final Bucket participant = scenario.findBucket(scenario.participant, 2).orElseThrow();
  private final ArrayDeque<TransactionMessage> backlog = new ArrayDeque<>();

  /** Simulated code takes no time, so a queue of 5,000 messages/s stands for a starved shard. */
  @Test
  void slowParticipantServesEveryTransactionOfOneRow() {
    scenario.dropMessages(
        message -> message instanceof TransactionMessage.Command && backlog.add(message));
    serveBacklog();

    List<CompletableFuture<TransactionResult>> calls = startIncrements(10_000);

    assertThat(calls.stream().map(scenario::await)).allMatch(TransactionResult::isApplied);
    assertThat(scenario.countEvents(Event.TIMEOUT)).isZero();
    assertThat(scenario.readStock(scenario.participant, 1)).isEqualTo(INITIAL_STOCK + 10_000);
  }

  @Test
  void transactionsShareOneProbeOfSilentBucketAndDelayNoOthers() {
    var other =
        scenario.await(
            scenario.client.createTableAsync(StockTables.createSpec("other").withBucketCount(1)));
    scenario.await(other.writeAsync(setStock(1, 0)));
    scenario.dropMessages(message -> message.groupId() == participant.getGroupId());
    List<CompletableFuture<TransactionResult>> calls = startIncrements(5000);
    scenario.runMillis(2000);

    scenario.droppedMessages.clear();
    var unrelated =
        scenario.commit(
            new Transaction()
                .addWrite(other, addStock(1, 1))
                .addWrite(scenario.coordinator, addStock(TransactionScenario.ORDER_ID, 1)),
            scenario.createKey());
    scenario.runMillis(1000);

    assertThat(unrelated).isCompleted();
    assertThat(scenario.droppedMessages.size()).as("messages in one second").isBetween(1, 20);
    scenario.deliverMessages();
    assertThat(calls.stream().map(scenario::await)).allMatch(TransactionResult::isApplied);
  }

  private List<CompletableFuture<TransactionResult>> startIncrements(int count) {
    return Stream.generate(() -> scenario.commit(addStock(1, 1))).limit(count).toList();
  }

  private void serveBacklog() {
    for (int remaining = 5; remaining > 0 && !backlog.isEmpty(); remaining--) {
      assertThat(participant.tryHandleTransactionMessage(backlog.removeFirst())).isTrue();
    }
    scenario.simulation.schedule(Duration.ofMillis(1), this::serveBacklog);
  }
}
