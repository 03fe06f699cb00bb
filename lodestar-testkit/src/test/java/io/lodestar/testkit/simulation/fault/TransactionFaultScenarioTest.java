package io.lodestar.testkit.simulation.fault;

import static io.lodestar.client.internal.ClientInternals.getContext;
import static io.lodestar.testkit.simulation.fault.TransactionScenario.INITIAL_STOCK;
import static io.lodestar.testkit.simulation.fault.TransactionScenario.ORDER_ID;
import static io.lodestar.testkit.simulation.fault.TransactionScenario.addStock;
import static io.lodestar.testkit.simulation.fault.TransactionScenario.setStock;
import static io.lodestar.testkit.simulation.fault.TransactionScenario.takeStock;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.lodestar.client.Admin;
import io.lodestar.client.Field;
import io.lodestar.client.NumericField;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.TransactionResult;
import io.lodestar.client.Write;
import io.lodestar.client.WriteResult;
import io.lodestar.client.internal.routing.TableContext;
import io.lodestar.client.internal.stream.CutFinder;
import io.lodestar.core.admin.AdminRpcs;
import io.lodestar.core.admin.HealthProblem;
import io.lodestar.core.admin.TransactionRpcs.PendingTransaction;
import io.lodestar.core.admin.TransactionRpcs.State;
import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.DataType;
import io.lodestar.core.schema.SchemaChange;
import io.lodestar.server.bucket.transaction.LeaderTransactions;
import io.lodestar.server.bucket.transaction.TransactionMessage;
import io.lodestar.server.shard.Shard;
import io.lodestar.storage.disk.MemoryDisk;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import io.lodestar.testkit.transaction.StockTables;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Faults and administration between a transaction's prepare and its resolution. */
class TransactionFaultScenarioTest {
  private static final Map<String, String> SETTINGS = Map.of("wal.retained-size", "0");

  @Test
  void repetitionAtNextCoordinatorGetsTheOriginalOffsets() {
    var scenario = new TransactionScenario(3, SETTINGS);
    String key = scenario.createKey();
    scenario.dropMessages(TransactionMessage.Resolved.class::isInstance);
    var first = scenario.commit(takeStock(1, 1), key);
    scenario.runUntil("the participant has resolved", () -> !scenario.droppedMessages.isEmpty());

    scenario.cluster.getNode(1).kill();
    scenario.await(scenario.participant.writeAsync(addStock(1, 100)));
    scenario.deliverMessages();

    var expected =
        new TransactionResult.Applied(
            List.of(new WriteResult.Applied(0, 1), new WriteResult.Applied(0, 1)));
    assertThat(scenario.await(first)).isEqualTo(expected);
    assertThat(scenario.await(scenario.commit(takeStock(1, 1), key))).isEqualTo(expected);
    assertThat(scenario.readStock(scenario.participant, 1)).isEqualTo(INITIAL_STOCK + 99);
  }

  @Test
  void delayedCopiesOfPrepareAndCommitApplyNothing() {
    var scenario = new TransactionScenario(3, SETTINGS);
    List<TransactionMessage> copies = new ArrayList<>();
    scenario.dropMessages(message -> !copies.add(message));
    scenario.await(scenario.commit(takeStock(1, 1)));
    scenario.awaitResolution();
    scenario.dropMessages(TransactionMessage.Query.class::isInstance);

    for (Class<?> type :
        List.of(TransactionMessage.Prepare.class, TransactionMessage.Commit.class)) {
      copies.stream().filter(type::isInstance).forEach(scenario::injectMessage);
      scenario.await(scenario.commit(addStock(2, 1)));
      scenario.runMillis(500);
      assertThat(scenario.listTransactions())
          .extracting(PendingTransaction::state)
          .containsExactly(State.PREPARED);
    }

    scenario.deliverMessages();
    scenario.awaitResolution();
    assertThat(scenario.readStock(scenario.participant, 1)).isEqualTo(INITIAL_STOCK - 1);
  }

  @Test
  void deposedCoordinatorDoesNotAbortItsSuccessorsAttempt() {
    var scenario = new TransactionScenario(3, SETTINGS);
    LeaderTransactions deposed =
        scenario.findBucket(scenario.coordinator, 1).orElseThrow().openTransactions();
    SimulatedNode oldLeader = scenario.cluster.getNode(1);
    oldLeader.getProcess().pause();
    scenario.makeLeader(scenario.coordinator, 3);
    var result = scenario.commitUntilDecided(takeStock(1, 1));
    var query =
        new TransactionMessage.Query(
            scenario.droppedMessages.getFirst().attempt(),
            scenario.participant.getInfo().getGroupId(0));

    requireNonNull(deposed).handleMessage(query, /* canWrite= */ true);
    oldLeader.getProcess().resume();
    scenario.runMillis(3000);
    scenario.deliverMessages();

    assertApplied(scenario, result);
  }

  @Test
  void deposedParticipantDoesNotVetoOnItsOutdatedRow() {
    var scenario = new TransactionScenario(3, SETTINGS);
    scenario.await(scenario.participant.writeAsync(setStock(1, 0)));
    LeaderTransactions deposed =
        scenario.findBucket(scenario.participant, 2).orElseThrow().openTransactions();
    SimulatedNode oldLeader = scenario.cluster.getNode(2);
    oldLeader.getProcess().pause();
    scenario.makeLeader(scenario.participant, 3);
    scenario.await(scenario.participant.writeAsync(setStock(1, INITIAL_STOCK)));
    scenario.dropMessages(TransactionMessage.Prepare.class::isInstance);
    var result = scenario.commit(takeStock(1, 1));
    scenario.runUntil("a prepare is dropped", () -> !scenario.droppedMessages.isEmpty());

    requireNonNull(deposed)
        .handleMessage(scenario.droppedMessages.getFirst(), /* canWrite= */ true);
    boolean unused = scenario.findBucket(scenario.participant, 2).orElseThrow().sealEntry();
    oldLeader.getProcess().resume();
    scenario.runMillis(300);
    scenario.deliverMessages();

    assertApplied(scenario, result);
  }

  @Test
  void silentParticipantHoldsNoRowsOfOtherBuckets() {
    var scenario = new TransactionScenario(3, SETTINGS);
    scenario.dropMessages(TransactionMessage.Prepare.class::isInstance);
    var result = scenario.commit(takeStock(1, 1));
    scenario.runMillis(1000);

    for (int remaining = 20; remaining > 0; remaining--) {
      assertThat(scenario.listTransactions())
          .extracting(PendingTransaction::state)
          .containsExactly(State.UNDECIDED);
      scenario.runMillis(150);
    }

    scenario.deliverMessages();
    assertApplied(scenario, result);
  }

  @Test
  void rebuiltAndMovedReplicasKeepPrepares() {
    var scenario = new TransactionScenario(4, SETTINGS);
    var result = scenario.commitUntilDecided(takeStock(1, INITIAL_STOCK));
    long prepareIndex =
        scenario.findBucket(scenario.participant, 2).orElseThrow().getAppliedIndex();
    scenario.cluster.pollUntil(
        "the prepare has left the log",
        () -> {
          IntStream.range(0, 200)
              .forEach(id -> scenario.participant.writeAsync(setStock(100 + id, 1)));
          return scenario
                  .findBucket(scenario.participant, 2)
                  .orElseThrow()
                  .getReplica()
                  .getLogStartIndex()
              > prepareIndex;
        });

    scenario.cluster.getNode(3).replaceDisk(new MemoryDisk());
    scenario.cluster.getNode(3).start();
    scenario.cluster.awaitHealthy();
    var drain = new AdminRpcs.DrainNode(new UUID(0, 1), 2, /* cancel= */ false, Long.MAX_VALUE);
    scenario.await(getContext(scenario.client).callMutation(AdminRpcs.DRAIN_NODE, _ -> drain));
    scenario.cluster.pollUntil(
        "the replica has moved", () -> scenario.findBucket(scenario.participant, 2).isEmpty());
    scenario.makeLeader(scenario.coordinator, 1);
    for (int nodeId : List.of(3, 4)) {
      scenario.makeLeader(scenario.participant, nodeId);
    }
    assertThat(result).isNotDone();
    var competing = scenario.participant.writeAsync(takeStock(1, 1));
    scenario.runMillis(500);
    assertThat(competing).isNotDone();
    scenario.deliverMessages();

    assertThat(scenario.await(result).isApplied()).isTrue();
    assertThat(scenario.await(competing).isApplied()).isFalse();
    assertThat(scenario.readStock(scenario.participant, 1)).isZero();
  }

  @Test
  void fullWalRefusesPreparesButTakesResolutions() {
    var scenario = new TransactionScenario(3, Map.of("wal.max-size", "1MiB"));
    var decided = scenario.commitUntilDecided(takeStock(1, 1));
    scenario.cluster.getBlobs().setFaultInjector((_, _) -> true);
    Shard shard = scenario.cluster.getNode(2).getNode().getShards().getFirst();
    scenario.cluster.pollUntil(
        "the WAL is full",
        () -> {
          IntStream.range(0, 2000)
              .forEach(id -> scenario.participant.writeAsync(setStock(100 + id, 1)));
          return shard.refusesWrites();
        });
    scenario.deliverMessages();
    var later = scenario.commit(addStock(2, 1));

    assertApplied(scenario, decided);
    scenario.runMillis(1000);
    assertThat(shard.refusesWrites()).isTrue();
    assertThat(later).isNotDone();
    scenario.cluster.getBlobs().setFaultInjector((_, _) -> false);
    assertThat(scenario.await(later).isApplied()).isTrue();
  }

  @Test
  void resolutionKeepsColumnThatWasAddedAfterThePrepare() {
    var scenario = new TransactionScenario(3, SETTINGS);
    var result = scenario.commitUntilDecided(takeStock(1, 1));
    Field<String> note = Field.ofString("note");
    Row key = Row.of(StockTables.ID, 1L);

    scenario.await(
        scenario.client.getAdmin().addColumnAsync("inventory", Column.parse("note STRING")));
    scenario.await(scenario.participant.writeAsync(Write.update(key, note.setValue("fresh"))));
    var blocked =
        scenario.participant.writeAsync(
            Write.delete(key).withGuard(StockTables.STOCK.isAtLeast(INITIAL_STOCK)));
    scenario.runMillis(300);
    scenario.deliverMessages();

    assertApplied(scenario, result);
    assertThat(scenario.await(blocked).isApplied()).isFalse();
    assertThat(
            scenario
                .await(scenario.participant.lookupRowAsync(key))
                .orElseThrow()
                .row()
                .getValue(note))
        .isEqualTo("fresh");
  }

  @Test
  void preparedPartAppliesAfterItsColumnsAreWidenedAndDropped() {
    var scenario = new TransactionScenario(3, SETTINGS);
    Admin admin = scenario.client.getAdmin();
    Row key = Row.of(StockTables.ID, 1L);
    NumericField<Integer> soldCount = Field.ofInt("sold_count");
    scenario.await(admin.addColumnAsync("inventory", Column.parse("sold_count INT")));
    scenario.await(
        scenario.participant.writeAsync(
            Write.update(key, soldCount.setValue(Integer.MAX_VALUE - 1))));
    var result =
        scenario.commitUntilDecided(
            Write.update(key, soldCount.addValue(1)).withGuard(StockTables.STOCK.isAtLeast(1L)));

    scenario.await(
        admin.alterColumnsAsync(
            "inventory", new SchemaChange.WidenColumn("sold_count", DataType.BIGINT)));
    scenario.await(admin.alterColumnsAsync("inventory", new SchemaChange.DropColumn("stock")));
    Table altered =
        scenario.await(
            scenario
                .cluster
                .startClient(SimulatedCluster.TIMEOUT)
                .client()
                .openTableAsync("inventory"));
    NumericField<Long> widened = Field.ofLong("sold_count");
    scenario.await(altered.writeAsync(Write.update(key, widened.addValue(10L))));
    scenario.deliverMessages();

    assertThat(scenario.await(result).isApplied()).isTrue();
    assertThat(scenario.await(altered.lookupRowAsync(key)).orElseThrow().row().getValue(widened))
        .isEqualTo(Integer.MAX_VALUE + 10L);
  }

  @Test
  void purgeOfCoordinatorsTableWaitsForItsDecision() {
    var scenario = new TransactionScenario(3, SETTINGS);
    scenario.commitUntilDecided(takeStock(1, 1));

    scenario.client.getAdmin().dropAndPurgeTableAsync("orders");
    scenario.runMillis(30_000);
    assertThat(scenario.findBucket(scenario.coordinator, 1)).isPresent();
    scenario.deliverMessages();

    scenario.cluster.pollUntil(
        "the table is removed", () -> scenario.findBucket(scenario.coordinator, 1).isEmpty());
    scenario.awaitResolution();
    assertThat(scenario.readStock(scenario.participant, 1)).isEqualTo(INITIAL_STOCK - 1);
  }

  @Test
  void dropOfParticipantsTableWaitsForItsPrepareAndRejectsLaterOnes() {
    var scenario = new TransactionScenario(3, SETTINGS);
    var result = scenario.commitUntilDecided(takeStock(1, 1));

    var drop = scenario.client.getAdmin().dropTableAsync("inventory");
    scenario.runMillis(1000);
    assertThat(drop).isNotDone();
    assertThatThrownBy(() -> scenario.await(scenario.commit(addStock(2, 1))))
        .hasMessageContainingAll("ops[0]: ", "dropped");
    scenario.deliverMessages();

    assertThat(scenario.await(result).isApplied()).isTrue();
    scenario.await(drop);
    assertThat(scenario.readStock(scenario.coordinator, ORDER_ID)).isEqualTo(INITIAL_STOCK + 1);
  }

  @Test
  void cutNamesTheTransactionThatBlocksIt() {
    var scenario = new TransactionScenario(3, SETTINGS);
    var result = scenario.commitUntilDecided(takeStock(1, 1));
    List<TableContext> tables =
        List.of(getContext(scenario.coordinator), getContext(scenario.participant));

    assertThatThrownBy(() -> scenario.await(CutFinder.findCut(tables)))
        .hasMessageContainingAll(
            "bucket 0 of table 'inventory' waits for transaction",
            "whose coordinator is bucket orders/0");
    assertThat(scenario.hasProblem(HealthProblem.Kind.TRANSACTIONS_BLOCKED)).isTrue();
    assertThat(scenario.listTransactions())
        .extracting(PendingTransaction::state, PendingTransaction::detail)
        .containsExactlyInAnyOrder(
            tuple(State.PREPARED, "holds the keys [[1]]"),
            tuple(State.COMMITTING, "waits for [inventory/0]"));
    scenario.deliverMessages();

    assertThat(scenario.await(CutFinder.findCut(tables)))
        .extracting(position -> position.getOffsets().get(0))
        .containsExactly(2L, 2L);
    assertThat(result).isDone();
  }

  @Test
  void transactionInDoubtThatNoBucketHasAppliedIsAborted() {
    var scenario = new TransactionScenario(3, SETTINGS);
    String id = leaveTransactionInDoubt(scenario).attempt().toString();

    assertThatThrownBy(
            () -> scenario.await(scenario.getAdmin().resolveTransaction(id, /* isCommit= */ true)))
        .hasMessageContaining("prove that it must be aborted");
    assertThat(scenario.await(scenario.getAdmin().resolveTransactions())).isEmpty();

    assertThat(scenario.listTransactions()).isEmpty();
    assertThat(scenario.readStock(scenario.participant, 1)).isEqualTo(INITIAL_STOCK);
    assertThat(scenario.readStock(scenario.coordinator, ORDER_ID)).isEqualTo(INITIAL_STOCK);
    scenario.cluster.pollUntil(
        "the problem has ended",
        () -> !scenario.hasProblem(HealthProblem.Kind.TRANSACTIONS_BLOCKED));
  }

  @Test
  void transactionInDoubtThatOneBucketHasAppliedIsCommitted() {
    var scenario = new TransactionScenario(3, SETTINGS);
    TransactionMessage.Vote vote = leaveTransactionInDoubt(scenario);
    deliverCommit(
        scenario,
        vote,
        scenario.listTransactions().stream().mapToLong(PendingTransaction::voteHash).sum());

    assertThat(scenario.await(scenario.getAdmin().resolveTransactions())).isEmpty();

    assertThat(scenario.listTransactions()).isEmpty();
    assertThat(scenario.readStock(scenario.participant, 1)).isEqualTo(INITIAL_STOCK - 1);
    assertThat(scenario.readStock(scenario.coordinator, ORDER_ID)).isEqualTo(INITIAL_STOCK + 1);
  }

  @Test
  void cutThatWaitsForOperatorsCommitHasTheWholeTransaction() {
    var scenario = new TransactionScenario(3, SETTINGS);
    TransactionMessage.Vote vote = leaveTransactionInDoubt(scenario);
    deliverCommit(
        scenario,
        vote,
        scenario.listTransactions().stream().mapToLong(PendingTransaction::voteHash).sum());
    var cut =
        CutFinder.findCut(
            List.of(getContext(scenario.coordinator), getContext(scenario.participant)));
    scenario.runMillis(3000);

    assertThat(scenario.await(scenario.getAdmin().resolveTransactions())).isEmpty();

    assertThat(scenario.await(cut))
        .extracting(position -> position.getOffsets().get(0))
        .containsExactly(2L, 2L);
  }

  @Test
  void prepareInDoubtThatTheDecisionDidNotNameIsLeftToTheOperator() {
    var scenario = new TransactionScenario(3, SETTINGS);
    TransactionMessage.Vote vote = leaveTransactionInDoubt(scenario);
    String id = vote.attempt().toString();
    deliverCommit(scenario, vote, /* voteDigest= */ 1);

    assertThat(scenario.await(scenario.getAdmin().resolveTransactions())).containsExactly(id);
    scenario.await(scenario.getAdmin().resolveTransaction(id, /* isCommit= */ false));

    assertThat(scenario.listTransactions()).isEmpty();
    assertThat(scenario.readStock(scenario.coordinator, ORDER_ID)).isEqualTo(INITIAL_STOCK);
  }

  /**
   * Loses the coordinator's leader while both parts are prepared, and returns the participant's
   * vote.
   */
  private static TransactionMessage.Vote leaveTransactionInDoubt(TransactionScenario scenario) {
    scenario.dropMessages(message -> !(message instanceof TransactionMessage.Prepare));
    scenario.commit(takeStock(1, 1));
    scenario.runUntil("the participant has voted", () -> !scenario.droppedMessages.isEmpty());
    scenario.runMillis(100);
    scenario.cluster.getNodes().forEach(node -> node.cutPower(/* keepsWitness= */ false));
    scenario.cluster.getNode(1).destroy();
    scenario.deliverMessages();
    scenario.cluster.getNodes().forEach(SimulatedNode::start);
    scenario.runMillis(3000);
    var removal = new AdminRpcs.RemoveNode(1, /* lost= */ true);
    scenario.await(getContext(scenario.client).callMutation(AdminRpcs.REMOVE_NODE, _ -> removal));

    scenario.runMillis(30_000);
    List<PendingTransaction> parts = scenario.listTransactions();
    assertThat(parts)
        .extracting(PendingTransaction::state)
        .containsExactly(State.IN_DOUBT, State.IN_DOUBT);
    assertThat(scenario.hasProblem(HealthProblem.Kind.TRANSACTIONS_BLOCKED)).isTrue();
    return (TransactionMessage.Vote) scenario.droppedMessages.getFirst();
  }

  /** Gives the participant the commit of a decision that the coordinator has lost. */
  private static void deliverCommit(
      TransactionScenario scenario, TransactionMessage.Vote vote, long voteDigest) {
    var commit =
        new TransactionMessage.Commit(
            vote.attempt(), vote.groupId(), vote.prepareIndex(), 0, voteDigest);
    int leaderId = scenario.cluster.findLeader(vote.groupId()).orElseThrow().getId();
    assertThat(
            scenario
                .findBucket(scenario.participant, leaderId)
                .orElseThrow()
                .tryHandleTransactionMessage(commit))
        .isTrue();
    scenario.runMillis(100);
  }

  private static void assertApplied(
      TransactionScenario scenario, CompletableFuture<TransactionResult> result) {
    assertThat(scenario.await(result).isApplied()).isTrue();
    assertThat(scenario.readStock(scenario.participant, 1)).isEqualTo(INITIAL_STOCK - 1);
    assertThat(scenario.readStock(scenario.coordinator, ORDER_ID)).isEqualTo(INITIAL_STOCK + 1);
  }
}
