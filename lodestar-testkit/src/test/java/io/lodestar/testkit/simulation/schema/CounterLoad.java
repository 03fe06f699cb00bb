package io.lodestar.testkit.simulation.schema;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.client.Assignment;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.Write;
import io.lodestar.client.stream.StreamOptions;
import java.time.Duration;
import java.util.Arrays;
import java.util.stream.IntStream;

/** Increments counters and looks them up without pause. A failed request fails the simulation. */
final class CounterLoad {
  static final String COLUMNS = "id INT, count BIGINT";
  private static final int KEY_COUNT = 16;

  private final SchemaScenario scenario;
  private final Table table;
  private final long[] counts = new long[KEY_COUNT];
  private int runningCount = KEY_COUNT;
  private boolean isStopped;

  CounterLoad(SchemaScenario scenario) {
    this.scenario = scenario;
    table = scenario.openSeparately();
    IntStream.range(0, KEY_COUNT).forEach(this::incrementCounter);
  }

  /** Stops the load, and checks the counters, the stream and the audit. */
  void stopAndVerify() {
    isStopped = true;
    scenario.cluster.pollUntil("all requests are answered", () -> runningCount == 0);
    for (int id = 0; id < KEY_COUNT; id++) {
      assertThat(scenario.lookUp(id).getValue("count")).isEqualTo(counts[id]);
    }
    assertThat(scenario.readChanges(table, StreamOptions.DEFAULT))
        .hasSize((int) Arrays.stream(counts).sum());
    scenario.assertAuditPasses(table.getInfo());
  }

  private void incrementCounter(int id) {
    if (isStopped) {
      runningCount--;
      return;
    }
    table
        .writeAsync(Write.update(Row.of("id", id), Assignment.addValue("count", 1L)))
        .thenCompose(_ -> table.lookupRowAsync(Row.of("id", id)))
        .thenAccept(
            row -> assertThat(row.orElseThrow().row().getValue("count")).isEqualTo(++counts[id]))
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                scenario.simulation.fail("a request for id=" + id + " failed", failure);
              }
              scenario.simulation.schedule(Duration.ofMillis(200), () -> incrementCounter(id));
            });
  }
}
