package io.lodestar.flink;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterators;
import io.lodestar.client.Lodestar;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.TableSpec;
import io.lodestar.client.Write;
import io.lodestar.client.stream.ChangeStream;
import io.lodestar.client.stream.StreamEnd;
import io.lodestar.client.stream.StreamOptions;
import io.lodestar.core.change.ChangeType;
import io.lodestar.core.schema.Schema;
import io.lodestar.core.stream.ChangeCursor;
import io.lodestar.flink.source.LodestarSource;
import io.lodestar.flink.source.StartupMode;
import io.lodestar.launcher.ClusterSpec;
import io.lodestar.launcher.ProcessCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongFunction;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.functions.FilterFunction;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.table.api.TableEnvironment;
import org.apache.flink.table.data.RowData;
import org.apache.flink.types.RowKind;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Times one subtask of each part of the connector against one thread of the Java client, on three
 * local nodes. Flink's times include the job's start. It is not part of the test suite; see {@code
 * docs/reference/performance.md} for its command.
 */
class FlinkBenchmark {
  private static final int ROW_COUNT = 2_000_000;
  private static final int SYNC_LOOKUP_COUNT = 50_000;
  private static final int REPETITION_COUNT = 3;
  private static final int LOOKUP_WINDOW = 2000;
  private static final int WRITE_WINDOW = 50_000;
  private static final String TEXT = "abcdefghijklmnopqrstuvwxyz";
  private static final Schema SCHEMA =
      Schema.parse(
          "id BIGINT, stock BIGINT, price BIGINT, name STRING, supplier STRING, location STRING,"
              + " attributes STRING",
          "id");

  private ClusterAddress address;
  private TableEnvironment sql;

  @Test
  void measureConnector(@TempDir Path directory) throws Exception {
    ClusterSpec spec = ClusterSpec.ofNodes(3).withJvmOptions(List.of("-Xms4g", "-Xmx4g"));
    try (ProcessCluster cluster = ProcessCluster.start(directory, spec);
        Lodestar client = Lodestar.connectToCluster(cluster.getServers())) {
      address = ClusterAddress.of(cluster.getServers());
      createSqlEnvironment(cluster.getServers());
      for (int run = 0; run <= REPETITION_COUNT; run++) {
        System.out.println(run == 0 ? "warm-up" : "run " + run);
        measureTable(client.createTable(TableSpec.of("timing" + run, SCHEMA).withBucketCount(48)));
        client.getAdmin().dropTable("timing" + run);
      }
    }
  }

  /** The client inserts every row and the sink updates it, so half the changes have two images. */
  private void measureTable(Table table) throws Exception {
    String name = table.getInfo().name();
    String texts = (", '" + TEXT + "' || CAST(id AS STRING)").repeat(4);
    compareRates(
        "upserts",
        ROW_COUNT,
        () -> runRequests(WRITE_WINDOW, id -> table.writeAsync(createUpsert(id))),
        () -> {
          sql.executeSql("INSERT INTO " + name + " SELECT id, id + 1, id" + texts + " FROM ids")
              .await();
          return ROW_COUNT;
        });
    compareRates(
        "lookups",
        ROW_COUNT,
        () ->
            runRequests(
                LOOKUP_WINDOW,
                id -> table.lookupRowAsync(Row.of("id", id)).thenApply(row -> row.orElseThrow())),
        () -> countJoinedRows(name, true, ROW_COUNT));
    System.out.printf(
        "  synchronous lookups/s: Flink %,.0f%n",
        measureRate(SYNC_LOOKUP_COUNT, () -> countJoinedRows(name, false, SYNC_LOOKUP_COUNT)));
    compareRates(
        "changes",
        2 * ROW_COUNT,
        () -> countChanges(table),
        () ->
            readSource(
                LodestarSource.forChanges(address.bindTable(name), StartupMode.EARLIEST),
                2 * ROW_COUNT));
    compareRates(
        "scanned rows",
        ROW_COUNT,
        () -> {
          var count = new AtomicLong();
          table.newScan().forEachRow(row -> count.incrementAndGet());
          return count.intValue();
        },
        () -> readSource(LodestarSource.forRows(address.bindTable(name), null), ROW_COUNT));
  }

  private void createSqlEnvironment(String servers) {
    sql =
        TableEnvironment.create(
            Configuration.fromMap(
                Map.of(
                    "parallelism.default", "1",
                    "pipeline.object-reuse", "true",
                    "table.exec.async-lookup.buffer-capacity", String.valueOf(LOOKUP_WINDOW))));
    sql.executeSql(
        "CREATE CATALOG lodestar WITH ('type' = 'lodestar', 'servers' = '" + servers + "')");
    sql.useCatalog("lodestar");
    sql.executeSql(
        """
        CREATE TEMPORARY TABLE ids (id BIGINT NOT NULL, proc_time AS PROCTIME()) WITH (
          'connector' = 'datagen', 'rows-per-second' = '1000000000',
          'fields.id.kind' = 'sequence', 'fields.id.start' = '1', 'fields.id.end' = '%d')"""
            .formatted(ROW_COUNT));
  }

  private static void compareRates(
      String unit, int expectedCount, Callable<Integer> client, Callable<Integer> flink)
      throws Exception {
    System.out.printf(
        "  %s/s: Java client %,.0f, Flink %,.0f%n",
        unit, measureRate(expectedCount, client), measureRate(expectedCount, flink));
  }

  private static double measureRate(int expectedCount, Callable<Integer> job) throws Exception {
    long startNanos = System.nanoTime();
    assertThat(job.call()).isEqualTo(expectedCount);
    return expectedCount * 1e9 / (System.nanoTime() - startNanos);
  }

  private static Write createUpsert(long id) {
    String text = TEXT + id;
    return Write.upsert(
        Row.of("id", id)
            .withValue("stock", id)
            .withValue("price", id)
            .withValue("name", text)
            .withValue("supplier", text)
            .withValue("location", text)
            .withValue("attributes", text));
  }

  /** Returns the number of requests that succeeded. */
  private static int runRequests(int window, LongFunction<CompletableFuture<?>> request) {
    var permits = new Semaphore(window);
    var successCount = new AtomicLong();
    for (long id = 1; id <= ROW_COUNT; id++) {
      permits.acquireUninterruptibly();
      request
          .apply(id)
          .whenComplete(
              (result, failure) -> {
                successCount.addAndGet(failure == null ? 1 : 0);
                permits.release();
              });
    }
    permits.acquireUninterruptibly(window);
    return successCount.intValue();
  }

  /** Only the rows that the join got wrong, or did not find, leave the job. */
  private int countJoinedRows(String name, boolean isAsync, int rowCount) throws Exception {
    try (var wrongRows =
        sql.executeSql(
                """
                SELECT t.* FROM ids /*+ OPTIONS('fields.id.end' = '%d') */
                LEFT JOIN %s /*+ OPTIONS('lookup.async' = '%b') */
                FOR SYSTEM_TIME AS OF ids.proc_time t ON t.id = ids.id
                WHERE t.stock IS DISTINCT FROM ids.id + 1"""
                    .formatted(rowCount, name, isAsync))
            .collect()) {
      return rowCount - Iterators.size(wrongRows);
    }
  }

  private static int countChanges(Table table) {
    int changeCount = 0;
    try (ChangeStream stream = table.openStream(StreamOptions.DEFAULT.withEnd(StreamEnd.CURRENT))) {
      while (!stream.isFinished()) {
        for (ChangeCursor change = stream.poll(Duration.ofSeconds(1));
            change.next();
            changeCount++) {
          if (change.getType() != ChangeType.INSERT) {
            change.getBefore();
          }
          change.getAfter();
        }
      }
    }
    return changeCount;
  }

  private static int readSource(LodestarSource source, int expectedCount) throws Exception {
    var environment = StreamExecutionEnvironment.getExecutionEnvironment().setParallelism(1);
    environment.getConfig().enableObjectReuse();
    assertThat(
            environment
                .fromSource(source, WatermarkStrategy.noWatermarks(), "timing")
                .filter(new LastChangeFilter(expectedCount))
                .executeAndCollect(1))
        .hasSize(1);
    return expectedCount;
  }

  private static final class LastChangeFilter implements FilterFunction<RowData> {
    private long remainingCount;

    LastChangeFilter(long changeCount) {
      remainingCount = changeCount;
    }

    @Override
    public boolean filter(RowData row) {
      return row.getRowKind() != RowKind.UPDATE_BEFORE && --remainingCount == 0;
    }
  }
}
