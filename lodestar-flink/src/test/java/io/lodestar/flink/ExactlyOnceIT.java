package io.lodestar.flink;

import static com.google.common.base.Preconditions.checkState;
import static io.lodestar.client.internal.ClientInternals.getContext;
import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.client.Assignment;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.Write;
import io.lodestar.client.internal.stream.OffsetFinder;
import io.lodestar.launcher.Polling;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.flink.core.execution.JobClient;
import org.apache.flink.core.execution.SavepointFormatType;
import org.apache.flink.table.api.TableEnvironment;
import org.apache.flink.table.functions.ScalarFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A running aggregate shows every lost or repeated change as a permanent error. */
@Timeout(600)
class ExactlyOnceIT {
  private static final AtomicBoolean FAILURE_REQUESTED = new AtomicBoolean();

  @TempDir private Path directory;
  private final Random random = new Random(1);

  /** Passes its argument through, and kills its task once for each request. */
  public static final class FailOnRequest extends ScalarFunction {
    public Long eval(Long value) {
      checkState(!FAILURE_REQUESTED.getAndSet(false), "the test kills this task");
      return value;
    }
  }

  @Test
  void aggregateEqualsScanAfterTaskFailureLeaderFailureAndRescaling() throws Exception {
    try (var cluster = new TestCluster(directory.resolve("cluster"))) {
      Table inventory =
          cluster.createTable(
              "inventory", "store INT, sku INT, stock BIGINT, note STRING", "store", "sku");
      cluster.createTable("totals", "store INT, stock BIGINT, row_count BIGINT", "store");
      writeRandomly(inventory, 5000);
      JobClient job = startJob(cluster, Map.of("parallelism.default", "2"));
      writeRandomly(inventory, 5000);
      waitForTotals(cluster);

      FAILURE_REQUESTED.set(true);
      int leader = cluster.findBusiestNode();
      CompletableFuture<Void> writes =
          CompletableFuture.runAsync(() -> writeRandomly(inventory, 20_000));
      cluster.processes.killNode(leader);
      writes.get();
      waitForTotals(cluster);
      assertThat(FAILURE_REQUESTED).isFalse();

      cluster.processes.startNode(leader);
      writes = CompletableFuture.runAsync(() -> writeRandomly(inventory, 20_000));
      String savepoint =
          job.stopWithSavepoint(
                  false,
                  directory.resolve("savepoints").toUri().toString(),
                  SavepointFormatType.CANONICAL)
              .get();
      writes.get();
      waitUntilAllChangesAreCold(inventory);
      job =
          startJob(
              cluster,
              Map.of("parallelism.default", "3", "execution.state-recovery.path", savepoint));
      writeRandomly(inventory, 5000);
      waitForTotals(cluster);
      job.cancel().get();
    }
  }

  private static JobClient startJob(TestCluster cluster, Map<String, String> overrides) {
    Map<String, String> settings = new HashMap<>(overrides);
    settings.put("execution.checkpointing.interval", "200ms");
    settings.put("restart-strategy.type", "fixed-delay");
    settings.put("restart-strategy.fixed-delay.attempts", "1");
    settings.put("restart-strategy.fixed-delay.delay", "100ms");
    TableEnvironment environment = cluster.createEnvironment(settings);
    environment.createTemporarySystemFunction("fail_on_request", FailOnRequest.class);
    return environment
        .executeSql(
            "INSERT INTO totals SELECT store, SUM(fail_on_request(stock)), COUNT(*) FROM inventory GROUP BY store")
        .getJobClient()
        .orElseThrow();
  }

  private void writeRandomly(Table inventory, int count) {
    for (int batch = 0; batch < count / 500; batch++) {
      List<CompletableFuture<?>> results = new ArrayList<>();
      for (int i = 0; i < 500; i++) {
        Row key = Row.of("store", random.nextInt(7)).withValue("sku", random.nextInt(500));
        results.add(
            inventory.writeAsync(
                switch (random.nextInt(5)) {
                  case 0 -> Write.delete(key);
                  case 1 ->
                      Write.upsert(
                          key.withValue("stock", random.nextLong(1000)).withValue("note", "new"));
                  default -> Write.update(key, Assignment.addValue("stock", random.nextLong(1000)));
                }));
      }
      results.forEach(CompletableFuture::join);
    }
  }

  private static void waitForTotals(TestCluster cluster) {
    Set<Row> expected = new HashSet<>();
    cluster.scanRows("inventory").stream()
        .collect(
            Collectors.groupingBy(
                row -> row.getValue("store"),
                Collectors.summarizingLong(row -> (Long) row.getValue("stock"))))
        .forEach(
            (store, stock) ->
                expected.add(
                    Row.of("store", store)
                        .withValue("stock", stock.getSum())
                        .withValue("row_count", stock.getCount())));
    cluster.waitForRows("totals", expected);
  }

  private static void waitUntilAllChangesAreCold(Table table) {
    var finder = new OffsetFinder(getContext(table));
    List<Integer> buckets = IntStream.range(0, table.getInfo().bucketCount()).boxed().toList();
    Polling.waitUntil(
        "the hot log is empty",
        Duration.ofMinutes(2),
        () ->
            finder.findStatuses(buckets, Duration.ofSeconds(30)).join().values().stream()
                .allMatch(status -> status.hotStartOffset() == status.endOffset()));
  }
}
