package io.lodestar.check.load;

import static java.util.Objects.requireNonNull;

import io.lodestar.check.endpoint.ClientCredentials;
import io.lodestar.client.Lodestar;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.TableSpec;
import io.lodestar.client.stream.ChangeStream;
import io.lodestar.client.stream.StreamOptions;
import io.lodestar.core.schema.Schema;
import io.lodestar.testkit.event.Event.EarliestOffset;
import io.lodestar.testkit.event.Event.ExpiringWrite;
import io.lodestar.testkit.event.EventLog;
import java.time.Duration;
import java.util.Map;

/** Writes to a table with a short retention, and samples its earliest offset. */
final class RetentionProbe implements AutoCloseable {
  private static final Duration RETENTION = Duration.ofSeconds(30);

  private final EventLog log;
  private final Lodestar client;
  private final Table table;

  RetentionProbe(EventLog log, String servers, String tableName, int replicaCount) {
    this.log = log;
    client = Lodestar.connectToCluster(ClientCredentials.createConfig(servers));
    table =
        client.createTable(
            TableSpec.of(tableName, Schema.parse("id INT", "id"))
                .withBucketCount(1)
                .withReplicaCount(replicaCount)
                .withOptions(Map.of("retention", RETENTION.toSeconds() + "s")));
  }

  void writeAndSample() {
    long startNanos = log.getNanos();
    log.addEvent(
        new ExpiringWrite(
            startNanos, table.upsertRow(Row.of("id", 0)).offset(), RETENTION.toNanos()));
    try (ChangeStream stream = table.openStream(StreamOptions.DEFAULT.withPreferHistory(true))) {
      log.addEvent(
          new EarliestOffset(
              log.getNanos(), requireNonNull(stream.getStartOffsets().getOffsets().get(0))));
    }
  }

  @Override
  public void close() {
    client.close();
  }
}
