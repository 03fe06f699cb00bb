package io.lodestar.testkit.simulation.schema;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.client.Assignment;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.Write;
import io.lodestar.client.WriteResult;
import io.lodestar.client.stream.Change;
import io.lodestar.client.stream.ChangeStream;
import io.lodestar.client.stream.StreamOptions;
import io.lodestar.core.change.ChangeType;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Writes rows, follows the stream, and records on the true clock when each row expires. */
final class ExpiryObserver {
  static final String COLUMNS = "id INT, written BIGINT";

  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

  private final SchemaScenario scenario;
  private final Table table;
  private final ChangeStream stream;
  private final List<Change> changes = new ArrayList<>();
  private final Map<Object, Row> rowsById = new HashMap<>();

  /** For each expiry, the time from the submission of the row's last write to the stream. */
  private final List<Duration> lifetimes = new ArrayList<>();

  ExpiryObserver(SchemaScenario scenario) {
    this.scenario = scenario;
    table = scenario.openSeparately();
    stream = scenario.await(scenario.openSeparately().openStreamAsync(StreamOptions.DEFAULT));
    pollStream();
  }

  CompletableFuture<WriteResult> writeRow(int id) {
    long nowNanos = scenario.simulation.getNanoTime();
    return table.writeAsync(
        Write.update(Row.of("id", id), Assignment.setValue("written", nowNanos)));
  }

  void writeRows(int startId, int endId) {
    List<CompletableFuture<WriteResult>> results = new ArrayList<>();
    for (int id = startId; id < endId; id++) {
      results.add(writeRow(id));
    }
    results.forEach(scenario::await);
    scenario.simulation.runFor(Duration.ofMillis(200));
  }

  int getRowCount() {
    return rowsById.size();
  }

  List<Change> getChanges() {
    return changes;
  }

  List<Duration> getLifetimes() {
    return lifetimes;
  }

  void waitUntilEmpty(Duration timeout) {
    scenario.simulation.runUntil("all rows have expired", timeout, rowsById::isEmpty);
  }

  private void pollStream() {
    for (Change change; (change = stream.nextChange(Duration.ZERO)) != null; ) {
      changes.add(change);
      Row before =
          change.type() == ChangeType.DELETE
              ? rowsById.remove(change.before().getValue("id"))
              : rowsById.put(change.after().getValue("id"), change.after());
      assertThat(change.before()).as("%s", change).isEqualTo(before);
      if (change.expired()) {
        assertThat(change.type()).isEqualTo(ChangeType.DELETE);
        long writtenNanos = (Long) before.getValue("written");
        lifetimes.add(Duration.ofNanos(scenario.simulation.getNanoTime() - writtenNanos));
      }
    }
    scenario.simulation.schedule(POLL_INTERVAL, this::pollStream);
  }
}
