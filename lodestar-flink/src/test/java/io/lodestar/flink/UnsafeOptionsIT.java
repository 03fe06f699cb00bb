package io.lodestar.flink;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.TableSpec;
import io.lodestar.core.schema.Schema;
import io.lodestar.core.testing.ExpectedFailure;
import io.lodestar.launcher.Polling;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import org.apache.flink.api.common.JobID;
import org.apache.flink.table.api.TableEnvironment;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Options that the connector accepts although the sink can then differ from the query's result. */
@Timeout(600)
class UnsafeOptionsIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final String STALE_ROW = "the final rows.*not to contain";
  private static final String LOOKUP_JOIN =
      " FROM orders o JOIN products FOR SYSTEM_TIME AS OF o.now p ON p.id = o.sku";
  private static final Row FIRST_ROW = createRow(1, 1);

  /** The last order. Each query maps it to a row with the same id. */
  private static final Row LAST_ROW = createRow(9, 9);

  private static TestCluster cluster;
  private static FlinkCluster flink;
  private static int testIndex;

  private Table orders;
  private Table products;
  private Table sink;

  @BeforeAll
  static void startClusters(@TempDir Path directory) throws Exception {
    cluster = new TestCluster(directory.resolve("cluster"));
    flink = new FlinkCluster(directory.resolve("savepoints"));
  }

  @AfterAll
  static void stopClusters() {
    flink.close();
    cluster.close();
  }

  @BeforeEach
  void createTables() {
    testIndex++;
    orders = createTable("orders");
    products = createTable("products");
    sink = createTable("sink");
    orders.upsertRow(FIRST_ROW);
    products.upsertRow(FIRST_ROW);
    products.upsertRow(LAST_ROW);
  }

  @Test
  @ExpectedFailure(bug = "reduced-buffering-keeps-rows", symptom = STALE_ROW)
  void sinkWithoutBufferingDeletesRowThatLosesItsMatch() {
    JobID job =
        startJob("/*+ OPTIONS('sink.buffering' = 'none') */ SELECT o.id, p.sku" + LOOKUP_JOIN);
    waitForSinkRow(1);

    orders.upsertRow(createRow(1, 2));

    assertThat(drainJob(job)).as("the final rows").doesNotContain(FIRST_ROW);
  }

  @Test
  @ExpectedFailure(bug = "reduced-buffering-keeps-rows", symptom = STALE_ROW)
  void sinkThatBuffersOnlyRetractionsKeepsNoRowOfFailedAttempt() throws Exception {
    JobID job =
        startJob(
            "/*+ OPTIONS('sink.buffering' = 'retractions') */ SELECT p.sku, o.sku"
                + LOOKUP_JOIN
                + " ON CONFLICT DO DEDUPLICATE");
    waitForSinkRow(1);

    flink.stopTaskManager();
    products.upsertRow(createRow(1, 2));
    flink.startTaskManager();

    waitForSinkRow(2);
    assertThat(drainJob(job)).as("the final rows").doesNotContain(FIRST_ROW);
  }

  @Test
  @ExpectedFailure(bug = "metadata-filter-loses-retractions", symptom = STALE_ROW)
  void filterOnOffsetDeletesRowThatLeavesTheTable() {
    JobID job = startJob("SELECT id, sku FROM changes WHERE change_offset <> 1");
    waitForSinkRow(1);

    orders.deleteRow(Row.of("id", 1));

    assertThat(drainJob(job)).as("the final rows").doesNotContain(FIRST_ROW);
  }

  @Test
  @ExpectedFailure(
      bug = "aggregate-retracts-unseen-rows",
      symptom = "the final groups.*could not find")
  void aggregateFromLatestKeepsGroupOfExistingRow() {
    JobID job =
        startJob(
            "SELECT sku, CAST(COUNT(*) AS INT) FROM orders"
                + " /*+ OPTIONS('scan.startup.mode' = 'latest') */ GROUP BY sku");
    // The source resolves 'latest' asynchronously, so it can start after the first upserts.
    Polling.waitUntil(
        "the job has counted order 2",
        TIMEOUT,
        () -> {
          orders.upsertRow(createRow(2, 1));
          return sink.lookupRow(Row.of("id", 1)).isPresent();
        });

    orders.deleteRow(Row.of("id", 1));

    assertThat(drainJob(job))
        .extracting(row -> row.getValue("id"))
        .as("the final groups")
        .contains(1);
  }

  private JobID startJob(String query) {
    TableEnvironment environment =
        cluster.createEnvironment(flink.getSettings(Map.of("parallelism.default", "1")));
    String declaration = "CREATE TEMPORARY TABLE %s WITH ('table' = '%2$s') LIKE %2$s";
    String ordersName = orders.getInfo().name();
    environment.executeSql(declaration.formatted("orders (now AS PROCTIME())", ordersName));
    environment.executeSql(
        declaration.formatted(
            "changes (change_offset BIGINT METADATA FROM 'offset' VIRTUAL)", ordersName));
    environment.executeSql(declaration.formatted("products", products.getInfo().name()));
    return FlinkCluster.submitJob(
        environment, "INSERT INTO " + sink.getInfo().name() + " " + query);
  }

  /** Returns the sink's rows once the job has processed all orders and stopped. */
  private Set<Row> drainJob(JobID job) {
    orders.upsertRow(LAST_ROW);
    waitForSinkRow((Integer) LAST_ROW.getValue("id"));
    flink.stopWithSavepoint(job, true);
    return cluster.scanRows(sink.getInfo().name());
  }

  private void waitForSinkRow(int id) {
    Polling.waitUntil(
        "the sink has id " + id, TIMEOUT, () -> sink.lookupRow(Row.of("id", id)).isPresent());
  }

  /** One bucket gives all changes one order. */
  private static Table createTable(String namePrefix) {
    return cluster.client.createTable(
        TableSpec.of(namePrefix + testIndex, Schema.parse("id INT, sku INT", "id"))
            .withBucketCount(1));
  }

  private static Row createRow(int id, int sku) {
    return Row.of("id", id).withValue("sku", sku);
  }
}
