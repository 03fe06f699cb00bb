package io.lodestar.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Named.named;

import io.lodestar.client.stream.StreamOptions;
import io.lodestar.core.admin.AdminRpcs;
import io.lodestar.core.history.HistoryRpcs;
import io.lodestar.core.runtime.FutureFailures;
import io.lodestar.core.schema.Column;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Closes a client during asynchronous calls. Like its own loop, this one then runs no task. */
class CloseTest {
  private static final ClientConfig CONFIG =
      ClientConfig.of("node:1,node:2,node:3").withRequestTimeout(Duration.ofSeconds(5));
  private static final Row KEY = Row.of("id", 1L);
  private static final int MAX_TASK_COUNT = 60;

  interface Call extends BiFunction<Lodestar, Table, CompletableFuture<?>> {}

  private FakeCluster cluster;
  private Lodestar client;
  private Table table;
  private boolean hasMutated;

  static Stream<Named<Call>> listCalls() {
    return Stream.of(
        named("openTable", (client, table) -> client.openTableAsync("items")),
        named(
            "createTable",
            (client, table) -> client.createTableAsync(TableSpec.of("items", FakeCluster.SCHEMA))),
        named(
            "addColumn",
            (client, table) ->
                client.getAdmin().addColumnAsync("items", Column.parse("note STRING"))),
        named(
            "restoreTable",
            (client, table) -> client.getAdmin().restoreTableAsync("copy", "items", null, 0)),
        named(
            "setTableOptions",
            (client, table) ->
                client.getAdmin().setTableOptionsAsync("items", Map.of("retention", "1d"))),
        named(
            "commitOffsets",
            (client, table) -> table.getReaders().commitOffsetsAsync("billing", Map.of(0, 1L))),
        named("openStream", (client, table) -> table.openStreamAsync(StreamOptions.DEFAULT)),
        named("write", (client, table) -> table.writeAsync(Write.upsert(KEY))),
        named("lookupRows", (client, table) -> table.lookupRowsAsync(List.of(KEY))));
  }

  @ParameterizedTest
  @MethodSource("listCalls")
  void futureHasResultAfterCloseAtAnyTask(Call call) {
    for (int taskCount = 0; taskCount < MAX_TASK_COUNT; taskCount++) {
      connectClient();
      CompletableFuture<?> result = call.apply(client, table);
      for (int index = 0; index < taskCount && !result.isDone(); index++) {
        cluster.runNextTask();
      }
      // A response that is due now precedes the close, but the tasks that it queues do not.
      cluster.advanceTime(Duration.ofNanos(FakeCluster.LATENCY_NANOS));

      closeClient();

      assertThat(result).as("the result after taskCount=%d", taskCount).isDone();
      if (result.isCompletedExceptionally() && (hasMutated || !cluster.appliedIds.isEmpty())) {
        assertThat(FutureFailures.unwrapFailure(result.handle((value, cause) -> cause).join()))
            .isInstanceOf(OutcomeUnknownException.class);
      }
    }
  }

  @ParameterizedTest
  @MethodSource("listCalls")
  void callAfterCloseFailsWithoutUnknownOutcome(Call call) {
    connectClient();
    closeClient();

    CompletableFuture<?> result = call.apply(client, table);

    assertThat(result).isCompletedExceptionally();
    assertThat(FutureFailures.unwrapFailure(result.handle((value, cause) -> cause).join()))
        .isExactlyInstanceOf(LodestarException.class)
        .hasMessage("the client is closed");
  }

  @Test
  void writeFailsIfLoopStopsDuringItsSubmission() {
    connectClient();
    cluster.beforeNextExecute = this::closeClient;

    assertThat(table.writeAsync(Write.upsert(KEY))).isCompletedExceptionally();
  }

  private void connectClient() {
    cluster = new FakeCluster(1);
    hasMutated = false;
    cluster.rpc.registerImmediate(
        AdminRpcs.CREATE_TABLE, (request, context) -> recordMutation(cluster.table));
    cluster.rpc.registerImmediate(
        AdminRpcs.ALTER_COLUMNS, (request, context) -> recordMutation(cluster.table));
    // The restore never finishes.
    cluster.rpc.registerImmediate(
        HistoryRpcs.RESTORE_TABLE,
        (request, context) -> recordMutation(new HistoryRpcs.RestoreStatus(null, null)));
    client = Lodestar.connectToCluster(CONFIG, cluster, cluster);
    CompletableFuture<Table> opening = client.openTableAsync("items");
    cluster.runUntil(opening::isDone);
    table = opening.join();
  }

  private <R> R recordMutation(R response) {
    hasMutated = true;
    return response;
  }

  /** Runs only the tasks that were queued when the close returned. */
  private void closeClient() {
    client.close();
    var isStopped = new AtomicBoolean();
    cluster.execute(() -> isStopped.set(true));
    cluster.runUntil(isStopped::get);
  }
}
