package io.lodestar.testkit.simulation.fuzz;

import static io.lodestar.client.internal.ClientInternals.getContext;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lodestar.client.Field;
import io.lodestar.client.Guard;
import io.lodestar.client.Lodestar;
import io.lodestar.client.LodestarException;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.TableSpec;
import io.lodestar.client.Write;
import io.lodestar.client.internal.stream.OffsetFinder;
import io.lodestar.client.stream.ChangeStream;
import io.lodestar.client.stream.StreamOptions;
import io.lodestar.client.stream.StreamStart;
import io.lodestar.core.admin.AdminRpcs;
import io.lodestar.core.history.HistoryRpcs;
import io.lodestar.core.history.OffsetRange;
import io.lodestar.core.rpc.Empty;
import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.Schema;
import io.lodestar.testkit.simulation.cluster.SimulatedClient;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.random.RandomGenerator;

/** A client that makes every kind of request on a table of every type, and ignores the results. */
final class UncheckedLoad {
  static final TableSpec SPEC =
      TableSpec.of(
              "fuzzed",
              Schema.parse(
                  "id BIGINT, name STRING, stock INT, flag BOOLEAN, ratio FLOAT, weight DOUBLE, "
                      + "price DECIMAL(9,2), total DECIMAL(30,2), data BYTES, day DATE, time TIMESTAMP, tag UUID",
                  "id",
                  "name"))
          .withBucketKey(Field.ofLong("id"))
          .withBucketCount(2);

  private final SimulatedClient client;
  private Table table;
  private final RandomGenerator random;
  private ChangeStream stream;

  UncheckedLoad(SimulatedCluster cluster) {
    client = cluster.startClient(Duration.ofMillis(500));
    random = cluster.getSimulation().getRandom().split();
    table =
        cluster
            .getSimulation()
            .await(
                "the table is open",
                SimulatedCluster.TIMEOUT,
                client.client().openTableAsync(SPEC.name()));
    client.getLoop().execute(this::submitRequest);
    client.getLoop().execute(this::reopenTable);
  }

  SimulatedClient getClient() {
    return client;
  }

  /** The answer to a damaged call can invalidate a handle, which then sends no more requests. */
  private void reopenTable() {
    client.getLoop().schedule(Duration.ofMillis(500).toNanos(), this::reopenTable);
    client
        .client()
        .openTableAsync(SPEC.name())
        .thenAccept(
            opened -> {
              if (opened.getInfo().uuid().equals(table.getInfo().uuid())) {
                table = opened;
              }
            });
  }

  private void submitRequest() {
    client.getLoop().schedule(random.nextLong(10_000_000), this::submitRequest);
    long id = random.nextLong(4);
    Row key = Row.of("id", id).withValue("name", "né" + random.nextInt(3));
    var stock = Field.ofInt("stock");
    switch (random.nextInt(12)) {
      case 0, 1, 2 -> table.writeAsync(Write.upsert(fillRow(key)));
      case 3 ->
          table.writeAsync(Write.update(key, stock.addValue(1)).withGuard(stock.isAtLeast(3)));
      case 4 ->
          table.writeAsync(
              Write.delete(key).withGuard(Guard.versionEquals(3)), "key" + random.nextInt());
      case 5 ->
          table.writeAsync(
              Write.batch(
                  List.of(
                      Write.delete(key), Write.upsert(fillRow(key.withValue("name", "other"))))));
      case 6 -> table.lookupRowAsync(key);
      case 7 -> table.scanBucketKeyAsync(Row.of("id", id), random.nextBoolean() ? null : key);
      case 8, 9 -> pollStream();
      default -> submitCall();
    }
  }

  private Row fillRow(Row key) {
    return key.withValue("stock", random.nextInt(9))
        .withValue("flag", random.nextBoolean())
        .withValue("ratio", random.nextFloat())
        .withValue("weight", random.nextDouble())
        .withValue("price", BigDecimal.valueOf(random.nextInt(9999), 2))
        .withValue("total", BigDecimal.valueOf(random.nextLong(), 2))
        .withValue("data", new byte[random.nextInt(9)])
        .withValue("day", LocalDate.ofEpochDay(random.nextInt(9999)))
        .withValue("time", Instant.ofEpochSecond(random.nextInt()))
        .withValue("tag", new UUID(random.nextLong(), random.nextLong()));
  }

  private void submitCall() {
    Lodestar admin = client.client();
    var context = getContext(admin);
    var reference = HistoryRpcs.TableReference.of(table.getInfo());
    var plan = new HistoryRpcs.PlanRequest(reference, List.of(new OffsetRange(0, 0, 3)), 100);
    String name = "other" + random.nextInt(2);
    switch (random.nextInt(12)) {
      case 0 ->
          admin
              .getAdmin()
              .createTableAsync(TableSpec.of(name, table.getSchema()).withBucketCount(1));
      case 1 -> admin.getAdmin().dropTableAsync(name);
      case 2 -> admin.getAdmin().addColumnAsync(SPEC.name(), Column.parse(name + " INT"));
      case 3 -> admin.getAdmin().listTablesAsync();
      case 4 -> context.call(AdminRpcs.GET_CLUSTER_STATUS, Empty.INSTANCE);
      case 5 -> context.call(HistoryRpcs.GET_OFFSETS, reference);
      case 6 -> context.call(HistoryRpcs.PLAN_SCAN, plan);
      case 7 -> context.call(HistoryRpcs.PLAN_CHANGES, plan);
      case 8 -> table.getReaders().commitOffsetsAsync(name, Map.of(0, 1L));
      case 9 -> table.getReaders().findOffsetsAsync(name);
      case 10 -> new OffsetFinder(getContext(table)).findEndOffsets(List.of(0, 1));
      default -> openStream();
    }
  }

  private void openStream() {
    StreamOptions options =
        StreamOptions.DEFAULT.withStart(
            random.nextBoolean() ? StreamStart.EARLIEST : StreamStart.LATEST);
    table
        .openStreamAsync(
            random.nextBoolean() ? options : options.withColumns(List.of("price", "data")))
        .thenAccept(
            opened -> {
              closeStream();
              stream = opened;
            });
  }

  private void pollStream() {
    try {
      while (stream != null && stream.nextChange(Duration.ZERO) != null) {}
    } catch (LodestarException expected) {
      assertThatThrownBy(
              () -> stream.nextChange(Duration.ZERO),
              "a failed stream must not continue after a gap")
          .isInstanceOf(LodestarException.class);
      closeStream();
    }
  }

  private void closeStream() {
    if (stream != null) {
      stream.close();
      stream = null;
    }
  }
}
