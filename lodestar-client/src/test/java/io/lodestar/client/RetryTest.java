package io.lodestar.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lodestar.client.FakeCluster.NodeState;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.protocol.Refusal;
import io.lodestar.core.row.RowBuilder;
import io.lodestar.core.rpc.RpcError;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.core.schema.Column;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Drives the client against {@link FakeCluster}. All durations are virtual. */
class RetryTest {
  private static final ClientConfig CONFIG =
      ClientConfig.of("node:1,node:2,node:3").withRequestTimeout(Duration.ofSeconds(5));

  private FakeCluster cluster = new FakeCluster(1);
  private Lodestar client;
  private Table table = openTable(CONFIG);

  @Test
  void idleClientSendsAtOnceAndBusyClientBatches() {
    table = openTable(CONFIG.withMaxRowsPerRequest(100));
    await(write(0));
    assertThat(cluster.runUntil(write(1)::isDone).toNanos())
        .isEqualTo(2 * FakeCluster.LATENCY_NANOS);
    await(LongStream.range(2, 252).mapToObj(this::write).toList().get(249));
    assertThat(cluster.writeCountsPerFrame).containsExactly(1, 1, 100, 100, 50);
  }

  @Test
  void connectsOnlyToNodesThatItNeeds() {
    await(write(0));
    assertThat(cluster.connectionCount).isEqualTo(2);
  }

  @Test
  void lostResultIsRetriedOnNewLeaderAndAppliesOnce() {
    await(write(0));
    var result = write(1);
    cluster.runUntil(() -> cluster.appliedIds.size() == 2);
    cluster.setNodeState(1, NodeState.KILLED);
    cluster.schedule(TimeUnit.MILLISECONDS.toNanos(200), () -> cluster.leaderId = 3);
    assertThat(cluster.runUntil(result::isDone)).isLessThan(Duration.ofMillis(300));
    assertThat(result.join()).isEqualTo(new WriteResult.Applied(0, 1));
    assertThat(cluster.appliedIds).containsExactly(0L, 1L);
  }

  @Test
  void controlCallWithShortTimeoutTriesAnotherNode() {
    for (int silentId = 1; silentId <= 3; silentId++) {
      cluster = new FakeCluster(1);
      cluster.setNodeState(silentId, NodeState.PAUSED);

      table = openTable(CONFIG.withRequestTimeout(Duration.ofMillis(400)));

      assertThat(table.getSchema()).isEqualTo(FakeCluster.SCHEMA);
    }
  }

  @Test
  void refusedMutationHasUnknownOutcomeIfAnotherAttemptMayApply() {
    cluster.dropResults.addAll(List.of(new CompletableFuture<>(), failWith(RpcError.NOT_FOUND)));
    assertThat(awaitFailure(client.getAdmin().dropTableAsync("items")))
        .isInstanceOf(OutcomeUnknownException.class)
        .hasMessageContaining("NOT_FOUND");

    cluster.dropResults.addAll(
        List.of(failWith(RpcError.OUTCOME_UNKNOWN), failWith(RpcError.NOT_FOUND)));
    assertThat(awaitFailure(client.getAdmin().dropTableAsync("items")))
        .isInstanceOf(OutcomeUnknownException.class);
  }

  @Test
  void refusedMutationWaitsForItsSlowAttempt() {
    var appliedAttempt = new CompletableFuture<TableInfo>();
    cluster.dropResults.addAll(List.of(appliedAttempt, failWith(RpcError.NOT_FOUND)));
    cluster.schedule(1_500_000_000, () -> appliedAttempt.complete(cluster.table));
    assertThat(await(client.getAdmin().dropTableAsync("items"))).isEqualTo(cluster.table);

    var refusedAttempt = new CompletableFuture<TableInfo>();
    cluster.dropResults.addAll(List.of(refusedAttempt, failWith(RpcError.NOT_FOUND)));
    cluster.schedule(
        1_500_000_000,
        () -> refusedAttempt.completeExceptionally(new RpcException(RpcError.NOT_LEADER, "")));
    assertThat(awaitFailure(client.getAdmin().dropTableAsync("items")).getCode())
        .isEqualTo(ErrorCode.NOT_FOUND);
  }

  @Test
  void silentLeaderIsLeftAfterOneSecond() {
    await(write(0));
    cluster.setNodeState(1, NodeState.PAUSED);
    cluster.leaderId = 2;
    var lookup = table.lookupRowAsync(Row.of("id", 7));
    var write = write(1);
    assertThat(cluster.runUntil(() -> write.isDone() && lookup.isDone()))
        .isBetween(Duration.ofMillis(900), Duration.ofMillis(1100));
    assertThat(lookup.join().orElseThrow().version()).isEqualTo(7);
    cluster.leaderId = 1;
    cluster.setNodeState(1, NodeState.UP);
    await(write(2));
    assertThat(cluster.appliedIds).containsExactly(0L, 1L, 2L);
  }

  @Test
  void lateAnswerCompletesALookupThatWasRetriedElsewhere() {
    await(table.lookupRowAsync(Row.of("id", 1)));
    cluster.setNodeState(1, NodeState.PAUSED);
    var lookup = table.lookupRowAsync(Row.of("id", 4));
    cluster.runFor(Duration.ofMillis(1500));
    // The leader answers what it has received, and is silent again before any retry arrives.
    cluster.setNodeState(1, NodeState.UP);
    cluster.setNodeState(1, NodeState.PAUSED);
    assertThat(cluster.runUntil(lookup::isDone)).isLessThan(Duration.ofMillis(100));
    assertThat(lookup.join().orElseThrow().version()).isEqualTo(4);
  }

  @Test
  void timeoutIsUnknownOnlyIfWriteMayHaveApplied() {
    await(write(0));
    cluster.writeRefusals = () -> Refusal.OVERLOADED;
    assertThat(awaitFailure(write(1)))
        .hasMessageContaining("OVERLOADED")
        .extracting("code")
        .isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(cluster.writeCountsPerFrame)
        .as("transmissions in 5 s of backoff")
        .hasSizeLessThan(50);
    cluster.writeRefusals = () -> null;
    cluster.losesLeadershipAfterApply = () -> true;
    assertThat(awaitFailure(write(2))).isInstanceOf(OutcomeUnknownException.class);
    cluster.losesLeadershipAfterApply = () -> false;
    await(write(3));
    assertThat(cluster.appliedIds).containsExactly(0L, 2L, 3L);
  }

  @Test
  void writeThatReachedNoNodeIsRejected() {
    IntStream.rangeClosed(1, 3).forEach(node -> cluster.setNodeState(node, NodeState.KILLED));
    assertThat(awaitFailure(write(0)).getCode()).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(awaitFailure(table.lookupRowAsync(Row.of("id", 1))))
        .hasMessageContaining("Connection refused");
  }

  @Test
  void idleSessionIsReplacedButUncertainWriteIsNotResent() {
    await(write(0));
    cluster.expireSessions();
    await(write(1));
    var uncertain = write(2);
    cluster.runUntil(() -> cluster.appliedIds.size() == 3);
    cluster.setNodeState(1, NodeState.KILLED);
    cluster.leaderId = 2;
    cluster.expireSessions();
    assertThat(awaitFailure(uncertain)).isInstanceOf(OutcomeUnknownException.class);
    await(write(3));
    assertThat(cluster.appliedIds).containsExactly(0L, 1L, 2L, 3L);
  }

  @Test
  void idempotencyKeyAppliesOnceAcrossClients() {
    Write write = Write.upsert(Row.of("id", 5));
    WriteResult first = await(table.writeAsync(write, "1800000000000/order-5"));
    assertThat(await(openTable(CONFIG).writeAsync(write, "1800000000000/order-5")))
        .isEqualTo(first);
    assertThat(await(table.writeAsync(write, "1800000000000/order-6"))).isNotEqualTo(first);
    assertThat(cluster.appliedIds).containsExactly(5L, 5L);
  }

  @Test
  void permanentRefusalFailsAtOnceAndLeavesNoGap() {
    cluster.writeRefusals = () -> Refusal.PERMISSION_DENIED;
    assertThat(awaitFailure(write(0)).getCode()).isEqualTo(ErrorCode.PERMISSION_DENIED);
    cluster.writeRefusals = () -> null;
    await(write(1));
    assertThat(cluster.appliedIds).containsExactly(1L);
  }

  @Test
  void lookupFetchesSchemaForRowWithNewColumn() {
    cluster.table =
        cluster.table.withSchema(FakeCluster.SCHEMA.withColumn(Column.parse("price BIGINT")));
    cluster.metadataVersion++;
    assertThat(await(table.lookupRowAsync(Row.of("id", 4))).orElseThrow().row())
        .isEqualTo(Row.of("id", 4L).withValue("stock", 4L).withValue("price", 4L));
  }

  @Test
  void droppedTableIsNotFound() {
    cluster.dropped = true;
    assertThat(awaitFailure(write(0))).hasMessage("table 'items' was dropped");
    assertThat(awaitFailure(table.lookupRowAsync(Row.of("id", 1))).getCode())
        .isEqualTo(ErrorCode.NOT_FOUND);
  }

  @Test
  void fullBufferRejectsAndRecovers() {
    table = openTable(CONFIG.withBufferBytes(8 << 20));
    List<CompletableFuture<WriteResult>> results =
        LongStream.range(0, 60_000).mapToObj(this::write).toList();
    assertThat(awaitFailure(results.get(59_999)))
        .hasMessage("the client's buffer of 8388608 bytes is full");
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(cluster.appliedIds).hasSizeBetween(30_000, 59_999);
    assertThat(await(write(60_000)).isApplied()).isTrue();
  }

  @Test
  void pooledBatchesKeepTheirWritesThroughRetriesAndReuse() {
    RequestBuffer buffer = table.newRequestBuffer();
    var row = new RowBuilder(FakeCluster.SCHEMA);
    var random = new Random(1);
    cluster.writeRefusals = () -> random.nextInt(5) == 0 ? Refusal.NOT_READY : null;
    List<CompletableFuture<WriteResult>> results = new ArrayList<>();
    for (int batch = 0; batch < 300; batch++) {
      for (int remaining = random.nextInt(20); remaining > 0; remaining--) {
        var callback = new FutureCallbacks.ForWrite(new CompletableFuture<>());
        assertThatThrownBy(() -> buffer.addUpsert(row.clear(), List.of(), callback))
            .hasMessageContaining("'id'");
        buffer.addUpsert(row.clear().setLong(0, results.size()), List.of(), callback);
        results.add(callback.future());
      }
      buffer.submit();
      // Writes that outlive two ticks leave their batches.
      cluster.setNodeState(1, batch % 50 == 25 ? NodeState.PAUSED : NodeState.UP);
      cluster.runFor(Duration.ofNanos(batch % 50 == 25 ? 300_000_000 : random.nextInt(500_000)));
    }

    results.forEach(this::await);
    // The dispatcher checks for unreleased requests once it is idle.
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(cluster.appliedIds).isEqualTo(LongStream.range(0, results.size()).boxed().toList());
  }

  @Test
  void invalidWriteNamesItsCause() {
    Row key = Row.of("id", 1);
    Map.of(
            Write.upsert(key.withValue("stock", "many")), "cannot hold the string 'many'",
            Write.upsert(Row.of("stock", 1)), "key column 'id' is missing",
            Write.upsert(key.withValue("color", 1)), "unknown column 'color'",
            Write.delete(key.withValue("stock", 1)), "'stock' is not in the key",
            Write.update(key, Assignment.setValue("id", 2)), "key column 'id' cannot be updated",
            Write.update(key, Assignment.addValue("stock", 1), Assignment.addValue("stock", 1)),
                "assigned twice",
            Write.batch(), "the batch has 0 operations")
        .forEach(
            (write, message) ->
                assertThat(awaitFailure(table.writeAsync(write)))
                    .hasMessageContaining(message)
                    .extracting("code")
                    .isEqualTo(ErrorCode.INVALID_ARGUMENT));
  }

  @Test
  void writeOfAddedColumnOnEventLoopSucceedsWhenSubmittedAgain() {
    cluster.table =
        cluster.table.withSchema(FakeCluster.SCHEMA.withColumn(Column.parse("price BIGINT")));
    cluster.metadataVersion++;
    Write write = Write.upsert(Row.of("id", 1).withValue("stock", 1).withValue("price", 1));

    assertThat(awaitFailure(table.writeAsync(write)).getCode()).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(cluster.appliedIds).isEmpty();

    await(table.writeAsync(write));
    assertThat(cluster.appliedIds).containsExactly(1L);
  }

  @Test
  void waitForTheSchemaEndsWithinTheRequestTimeout() {
    IntStream.rangeClosed(1, 3).forEach(nodeId -> cluster.setNodeState(nodeId, NodeState.PAUSED));
    Write write = Write.upsert(Row.of("id", 1).withValue("price", 1));
    var first = table.writeAsync(write);
    cluster.runFor(Duration.ofMillis(500));
    var second = table.writeAsync(write);

    assertThat(cluster.runUntil(second::isDone)).isLessThanOrEqualTo(CONFIG.requestTimeout());
    assertThat(awaitFailure(first).getCode()).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(awaitFailure(second).getCode()).isEqualTo(ErrorCode.UNAVAILABLE);

    IntStream.rangeClosed(1, 3).forEach(nodeId -> cluster.setNodeState(nodeId, NodeState.UP));
    assertThat(awaitFailure(table.writeAsync(write)).getCode())
        .isEqualTo(ErrorCode.INVALID_ARGUMENT);
  }

  @Test
  void closeFailsWriteThatWaitsForTheSchema() {
    IntStream.rangeClosed(1, 3).forEach(nodeId -> cluster.setNodeState(nodeId, NodeState.PAUSED));
    var result = table.writeAsync(Write.upsert(Row.of("id", 1).withValue("price", 1)));
    cluster.runFor(Duration.ofMillis(10));
    client.close();
    assertThat(awaitFailure(result)).hasMessage("the client is closed");
  }

  @Test
  void blockingCallOnEventLoopThrowsBeforeItWrites() {
    assertThatThrownBy(() -> table.upsertRow(Row.of("id", 1)))
        .isInstanceOf(IllegalStateException.class);
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(cluster.appliedIds).isEmpty();
  }

  @Test
  void controlCallSkipsSilentAndDeadNodes() {
    cluster.setNodeState(1, NodeState.PAUSED);
    cluster.setNodeState(2, NodeState.KILLED);
    var opening = client.openTableAsync("items");
    assertThat(cluster.runUntil(opening::isDone)).isLessThan(Duration.ofMillis(1100));
    assertThat(opening.join().getInfo()).isEqualTo(cluster.table);
  }

  @Test
  void closeFailsIncompleteRequests() {
    await(write(0));
    cluster.setNodeState(1, NodeState.PAUSED);
    var write = write(1);
    var lookup = table.lookupRowAsync(Row.of("id", 1));
    cluster.runFor(Duration.ofMillis(10));
    client.close();
    assertThat(awaitFailure(write)).isInstanceOf(OutcomeUnknownException.class);
    assertThat(awaitFailure(lookup)).hasMessage("the client is closed");
    assertThat(awaitFailure(write(2)).getCode()).isEqualTo(ErrorCode.FAILED_PRECONDITION);
  }

  @Test
  void outcomesAreAccurateUnderRandomFaults() {
    Set<ErrorCode> observedFailures = new HashSet<>();
    for (int seed = 0; seed < 300; seed++) {
      List<CompletableFuture<WriteResult>> results = runWithRandomFaults(seed);
      assertThat(cluster.appliedIds).as("seed %s", seed).isSorted().doesNotHaveDuplicates();
      Set<Long> appliedIds = new HashSet<>(cluster.appliedIds);
      for (int id = 0; id < results.size(); id++) {
        assertThat(results.get(id)).as("seed %s, write %s", seed, id).isDone();
        if (results.get(id).isCompletedExceptionally()) {
          ErrorCode code = awaitFailure(results.get(id)).getCode();
          observedFailures.add(code);
          assertThat(code == ErrorCode.OUTCOME_UNKNOWN || !appliedIds.contains((long) id))
              .as("seed %s: rejected write %s was applied", seed, id)
              .isTrue();
        } else {
          var applied = (WriteResult.Applied) results.get(id).join();
          assertThat(cluster.appliedIds.get((int) applied.offset()))
              .as("seed %s", seed)
              .isEqualTo(id);
        }
      }
      assertThat(await(write(results.size())).isApplied()).isTrue();
    }
    assertThat(observedFailures)
        .containsExactlyInAnyOrder(
            ErrorCode.OUTCOME_UNKNOWN, ErrorCode.UNAVAILABLE, ErrorCode.INVALID_ARGUMENT);
  }

  private List<CompletableFuture<WriteResult>> runWithRandomFaults(int seed) {
    var random = new Random(seed);
    cluster = new FakeCluster(seed);
    table = openTable(CONFIG.withMaxRowsPerRequest(1 + random.nextInt(5)));
    Refusal[] refusals = {Refusal.OVERLOADED, Refusal.NOT_READY, Refusal.INVALID};
    cluster.writeRefusals = () -> random.nextInt(20) == 0 ? refusals[random.nextInt(3)] : null;
    cluster.losesLeadershipAfterApply = () -> random.nextInt(30) == 0;
    List<CompletableFuture<WriteResult>> results = new ArrayList<>();
    List<CompletableFuture<Boolean>> lookups = new ArrayList<>();
    for (int step = 0; step < 150; step++) {
      switch (random.nextInt(12)) {
        case 0 -> cluster.leaderId = random.nextInt(4);
        case 1 ->
            cluster.setNodeState(
                1 + random.nextInt(3), List.of(NodeState.values()).get(random.nextInt(3)));
        case 2 -> cluster.setNodeState(1 + random.nextInt(3), NodeState.UP);
        case 3 -> cluster.expireSessions();
        case 4 -> {
          long id = step;
          lookups.add(
              table
                  .lookupRowAsync(Row.of("id", id))
                  .handle((row, failure) -> failure != null || row.orElseThrow().version() == id));
        }
        default ->
            IntStream.rangeClosed(0, random.nextInt(8))
                .forEach(unused -> results.add(write(results.size())));
      }
      cluster.runFor(Duration.ofNanos(1L << random.nextInt(14, 32)));
    }
    cluster.writeRefusals = () -> null;
    cluster.losesLeadershipAfterApply = () -> false;
    cluster.leaderId = 1 + random.nextInt(3);
    IntStream.rangeClosed(1, 3).forEach(node -> cluster.setNodeState(node, NodeState.UP));
    cluster.runFor(Duration.ofSeconds(6));
    assertThat(lookups).as("seed %s", seed).allMatch(lookup -> lookup.getNow(false));
    return results;
  }

  private static CompletableFuture<TableInfo> failWith(RpcError error) {
    return CompletableFuture.failedFuture(new RpcException(error, error.name()));
  }

  private Table openTable(ClientConfig config) {
    client = Lodestar.connectToCluster(config, cluster, cluster);
    return await(client.openTableAsync("items"));
  }

  private CompletableFuture<WriteResult> write(long id) {
    return table.writeAsync(Write.upsert(Row.of("id", id)));
  }

  private <T> T await(CompletableFuture<T> future) {
    cluster.runUntil(future::isDone);
    return future.join();
  }

  private LodestarException awaitFailure(CompletableFuture<?> future) {
    Throwable failure = await(future.handle((result, cause) -> cause));
    assertThat(failure).isInstanceOf(LodestarException.class);
    return (LodestarException) failure;
  }
}
