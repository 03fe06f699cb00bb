package io.lodestar.flink;

import static io.lodestar.flink.FlinkCluster.CHECKPOINTS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import io.lodestar.client.LodestarException;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.TableSpec;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.Schema;
import io.lodestar.core.testing.ExpectedFailure;
import io.lodestar.launcher.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.flink.api.common.JobID;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.table.api.bridge.java.internal.StreamTableEnvironmentImpl;
import org.apache.flink.types.RowKind;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restarted or resumed job continues as it was planned, or fails. */
@Timeout(600)
class RecoveryIT {
  /** Savepoints of jobs that had read the first 20 rows of {@link #createRows} from the table. */
  private static final Path FIXTURES = Path.of("src/test/fixtures/0.2.0");

  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final String COLUMNS = "id INT, units BIGINT";
  private static final String COPY =
      "INSERT INTO stock_copy (id, units) SELECT * FROM stock WHERE units >= 0";

  private static final String SALES_BY_SKU =
      "INSERT INTO sold SELECT sku, store, SUM(units), MAX(id) FROM sales GROUP BY sku, store HAVING SUM(units) > 0";

  private static final String UNION_BRANCH = "SELECT -id, 1 FROM timed_events";
  private static final String UNMAPPED_STATE = "Cannot map checkpoint/savepoint state";

  @TempDir private Path directory;
  private TestCluster cluster;
  private FlinkCluster flink;
  private Table stock;

  @BeforeEach
  void startClusters() throws Exception {
    cluster = new TestCluster(directory.resolve("cluster"));
    flink = new FlinkCluster(directory.resolve("savepoints"));
    stock = cluster.createTable("stock", COLUMNS, "id");
    cluster.createTable("stock_copy", COLUMNS, "id");
  }

  @AfterEach
  void stopClusters() {
    flink.close();
    cluster.close();
  }

  @Test
  void sinkKeepsDeletingRowsAfterColumnIsAdded() throws Exception {
    createRows(2).forEach(stock::upsertRow);
    JobID job = startJob(COPY, CHECKPOINTS);
    cluster.waitForRows("stock_copy", Set.copyOf(createRows(2)));

    cluster.client.getAdmin().addColumn("stock_copy", Column.parse("note STRING"));
    flink.failOver();
    stock.deleteRow(Row.of("id", 1));
    cluster.waitForRows("stock_copy", Set.of(createRow(0, 0).withValue("note", null)));

    String savepoint = flink.stopWithSavepoint(job, false);
    stock.deleteRow(Row.of("id", 0));
    assertThat(flink.waitForFailure(resumeJob(COPY, savepoint))).contains("set 'sink.delete-mode'");
    resumeJob(COPY.replace("(id", "/*+ OPTIONS('sink.delete-mode' = 'row') */ (id"), savepoint);
    cluster.waitForRows("stock_copy", Set.of());
  }

  @Test
  void jobFailsWithoutRestartsIfAnyOfItsTablesIsCreatedAgain() {
    String statement =
        "INSERT INTO stock_copy SELECT s.id, COALESCE(p.units, s.units) FROM (SELECT *, PROCTIME() now FROM stock) s"
            + " LEFT JOIN packs FOR SYSTEM_TIME AS OF s.now p ON p.id = s.id";
    cluster.createTable("packs", COLUMNS, "id");
    for (String table : List.of("packs", "stock_copy", "stock")) {
      Row row = createRow(0, table.length());
      stock.upsertRow(row);
      JobID job = startJob(statement, CHECKPOINTS);
      cluster.waitForRows("stock_copy", Set.of(row));

      recreateTable(table);
      cluster.client.openTable("stock").upsertRow(row);

      assertThat(flink.waitForFailure(job)).contains("'" + table + "' was created again");
    }
  }

  @Test
  void savepointDoesNotResumeInRecreatedSinkOrRestoredSource() {
    createRows(2).forEach(stock::upsertRow);
    JobID job = startJob(COPY, Map.of());
    cluster.waitForRows("stock_copy", Set.copyOf(createRows(2)));
    String savepoint = flink.stopWithSavepoint(job, false);

    cluster.client.getAdmin().restoreTable("restored", "stock", null, 0);
    assertThat(
            flink.waitForFailure(resumeJob(COPY.replace("FROM stock", "FROM restored"), savepoint)))
        .contains("the job belongs to table " + stock.getInfo().uuid());
    recreateTable("stock_copy");
    assertThat(flink.waitForFailure(resumeJob(COPY, savepoint)))
        .contains("'stock_copy' was created again");
  }

  @Test
  void jobFailsIfEpochBeganBelowItsOffsets() throws Exception {
    cluster.createTable("filter_result", COLUMNS, "id");
    createRows(1).forEach(stock::upsertRow);
    JobID job = startJob(COPY, CHECKPOINTS);
    cluster.waitForRows("stock_copy", Set.copyOf(createRows(1)));
    cluster.processes.stopBlobStore();
    cluster.processes.stopNode(3);
    createRows(20).forEach(stock::upsertRow);
    Table copy = cluster.client.openTable("stock_copy");
    Polling.waitUntil(
        "the job has read the last row",
        TIMEOUT,
        () -> copy.lookupRow(Row.of("id", 19)).isPresent());
    flink.completeCheckpoint(job);
    flink.stopTaskManager();

    loseFirstTwoNodes();
    assertThat(stock.lookupRow(Row.of("id", 1))).as("the writes are lost").isEmpty();
    createRows(40).forEach(stock::upsertRow);
    flink.startTaskManager();

    assertThat(flink.waitForFailure(job)).contains("was recovered after the loss of replicas");
    assertThat(flink.waitForFailure(resumeFixture("filter", "", "")))
        .contains("was recovered after the loss of replicas");

    JobID newJob = startJob(COPY, Map.of());
    cluster.waitForRows("stock_copy", Set.copyOf(createRows(40)));
    resumeJob(COPY, flink.stopWithSavepoint(newJob, false));
    stock.upsertRow(createRow(40, 40));
    cluster.waitForRows("stock_copy", Set.copyOf(createRows(41)));
  }

  @Test
  void sinkFailsIfDeclaredLossDroppedItsWrites() {
    cluster.processes.stopBlobStore();
    cluster.processes.stopNode(3);
    JobID running = startGenerator("stock", Map.of());
    JobID stopped = startGenerator("stock_copy", Map.of());
    for (Table table : List.of(stock, cluster.client.openTable("stock_copy"))) {
      Polling.waitUntil(
          "the job has written its row",
          TIMEOUT,
          () -> table.lookupRow(Row.of("id", 0)).isPresent());
    }
    String savepoint = flink.stopWithSavepoint(stopped, false);

    loseFirstTwoNodes();

    JobID resumed =
        startGenerator("stock_copy", Map.of("execution.state-recovery.path", savepoint));
    assertThat(flink.waitForFailure(resumed)).contains("may have lost rows that this job wrote");
    assertThat(flink.waitForFailure(running)).contains("may have lost rows that this job wrote");
  }

  @Test
  void resumesSavepointsOfEarlierRelease() throws Exception {
    createRows(20).forEach(stock::upsertRow);
    Row added = createRow(20, 1);
    stock.upsertRow(added);

    checkFixtureWrites("filter", "", "", added);
    checkFixtureWrites("aggregate", "", "", createRow(0, 91));
    for (String lookupHint : List.of("", "/*+ OPTIONS('lookup.async' = 'true') */")) {
      checkFixtureWrites("lookup", "/*+ OPTIONS('sink.buffering' = 'none') */", lookupHint, added);
    }
  }

  @Test
  void resumesSavepointsOfPlansWithoutPushdown() throws Exception {
    createRows(20).forEach(stock::upsertRow);
    Row added = createRow(20, 1);
    stock.upsertRow(added);

    checkFixtureWrites("key_filter", "/*+ OPTIONS('sink.buffering' = 'none') */", "", added);
    checkFixtureWrites("watermark", "", "", added);
  }

  @Test
  @ExpectedFailure(bug = "undetected-older-savepoint", symptom = "the rows after the rollback")
  void savepointOfEarlierReleaseRevertsLaterResults() throws Exception {
    createRows(21).forEach(stock::upsertRow);
    cluster.createTable("aggregate_result", COLUMNS, "id");
    JobID job = resumeFixture("aggregate", "", "", CHECKPOINTS);
    cluster.waitForRows("aggregate_result", Set.of(createRow(0, 110)));
    flink.stopWithSavepoint(job, false);

    flink.waitUntilRunning(resumeFixture("aggregate", "", "", FlinkCluster.MANUAL_CHECKPOINTS));

    assertThat(cluster.scanRows("aggregate_result")).as("the rows after the rollback").isEmpty();
  }

  @Test
  void resumesOwnSavepointAfterKeyFilteredSourcesHaveFinished() {
    checkResumesWithFinishedSources("", "");
  }

  /** The option gives the first job the plan of one that has resumed from release 0.2.0. */
  @Test
  void resumesUnprunedSavepointAfterKeyFilteredSourcesHaveFinished() {
    checkResumesWithFinishedSources(", 'scan.key-pruning' = 'false'", "");
  }

  @Test
  @ExpectedFailure(bug = "flink-unpruned-savepoint-with-finished-source", symptom = UNMAPPED_STATE)
  void resumesUnprunedSavepointWithFinishedSourcesThatHaveDifferentOptions() {
    checkResumesWithFinishedSources(
        ", 'scan.key-pruning' = 'false'",
        "JOIN thresholds /*+ OPTIONS('scan.bounded' = 'true', 'request-timeout' = '1min') */ t ON t.id = s.id");
  }

  /** The option gives the first job the plan of earlier releases. */
  @Test
  void resumesSavepointOfSharedScanWithoutWatermarkPushdown() {
    JobID job = resumeSharedScan(UNION_BRANCH);

    String savepoint = flink.stopWithSavepoint(job, false);

    flink.waitUntilRunning(
        startSharedScan(UNION_BRANCH, "", Map.of("execution.state-recovery.path", savepoint)));
  }

  @Test
  void resumesSavepointOfSharedScanWithLimit() {
    flink.waitUntilRunning(resumeSharedScan(UNION_BRANCH + " ORDER BY units DESC LIMIT 3"));
  }

  @Test
  void planWithoutWatermarkPushdownIsRefusedIfFilterUsesWatermark() {
    JobID job =
        resumeSharedScan(UNION_BRANCH + " WHERE created_at > CURRENT_WATERMARK(created_at)");

    assertThat(flink.waitForFailure(job)).contains("set 'scan.watermark-pushdown' = 'true'");
  }

  @Test
  @ExpectedFailure(bug = "flink-shared-watermark-scan-refuses-savepoint", symptom = UNMAPPED_STATE)
  void resumesSavepointOfSharedScanWithEventTimeWindow() {
    flink.waitUntilRunning(
        resumeSharedScan(
            UNION_BRANCH
                + " UNION ALL SELECT -id, SUM(units) FROM timed_events GROUP BY id, TUMBLE(created_at, INTERVAL '1' HOUR)"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        SALES_BY_SKU,
        "INSERT INTO sold SELECT sku, store, units * 2, id FROM sales ORDER BY units DESC, id LIMIT 3 ON CONFLICT DO DEDUPLICATE"
      })
  void savepointIsRefusedIfAddedColumnReordersState(String statement) {
    String savepoint = stopAndAddSalesColumn(statement, Map.of());

    assertThat(flink.waitForFailure(resumeJob(statement, savepoint)))
        .contains("declare the job's source tables with the columns that they had");

    var environment =
        cluster.createEnvironment(
            flink.getSettings(Map.of("execution.state-recovery.path", savepoint)));
    environment.executeSql(
        """
        CREATE TEMPORARY TABLE sales (id INT PRIMARY KEY NOT ENFORCED, store INT NOT NULL, sku INT NOT NULL, units INT NOT NULL)
        WITH ('connector' = 'lodestar', 'servers' = '%s')"""
            .formatted(cluster.processes.getServers()));
    checkDeletesSale(FlinkCluster.submitJob(environment, statement));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO sold SELECT sku, store, units * 2, id FROM sales ON CONFLICT DO DEDUPLICATE",
        "INSERT INTO sold SELECT sku, MIN(store), SUM(units), MAX(id) FROM sales GROUP BY sku HAVING SUM(units) > 0 ON CONFLICT DO DEDUPLICATE"
      })
  void savepointResumesIfAddedColumnReordersOnlyTheScan(String statement) {
    checkDeletesSale(resumeJob(statement, stopAndAddSalesColumn(statement, Map.of())));
  }

  /** With this description mode, the first job stores no column order, like earlier releases. */
  @Test
  @ExpectedFailure(
      bug = "flink-added-column-reorders-old-state",
      symptom = "the rows after the delete")
  void savepointWithoutColumnOrderResumesAfterColumnIsAdded() {
    String savepoint =
        stopAndAddSalesColumn(
            SALES_BY_SKU, Map.of("pipeline.vertex-description-mode", "CASCADING"));

    JobID job = resumeJob(SALES_BY_SKU, savepoint);

    checkDeletesSale(job);
  }

  @Test
  void unionDeletesReplayedRowWithAtLeastOnceCheckpoints() {
    var settings = new HashMap<>(CHECKPOINTS);
    settings.put("execution.checkpointing.mode", "AT_LEAST_ONCE");
    checkUnionDeletesReplayedRow(settings);
  }

  /** Flink does not align the savepoints of such a job. */
  @Test
  void unionDeletesReplayedRowWithoutPeriodicCheckpoints() {
    checkUnionDeletesReplayedRow(new HashMap<>());
  }

  @Test
  void resumedUnionDeletesReplayedRowWithAtLeastOnceCheckpoints() {
    var settings = new HashMap<>(CHECKPOINTS);
    settings.put("execution.checkpointing.mode", "AT_LEAST_ONCE");
    checkResumedUnionDeletesReplayedRow(settings);
  }

  @Test
  void resumedUnionDeletesReplayedRowWithoutPeriodicCheckpoints() {
    checkResumedUnionDeletesReplayedRow(new HashMap<>());
  }

  /** The stream repeats an insert, as the replay after a checkpoint without alignment does. */
  private void checkUnionDeletesReplayedRow(Map<String, String> settings) {
    settings.put("table.exec.sink.upsert-materialize", "NONE");
    settings.put("parallelism.default", "1");
    var environment =
        (StreamTableEnvironmentImpl) cluster.createEnvironment(flink.getSettings(settings));
    var changes =
        Stream.of(RowKind.INSERT, RowKind.INSERT, RowKind.DELETE)
            .map(kind -> org.apache.flink.types.Row.ofKind(kind, 1, 1L));
    environment.createTemporaryView(
        "replayed",
        environment.fromChangelogStream(
            environment
                .execEnv()
                .fromData(
                    Stream.concat(changes, Stream.of(org.apache.flink.types.Row.of(2, 2L)))
                        .toList(),
                    Types.ROW(Types.INT, Types.LONG))));
    JobID job =
        FlinkCluster.submitJob(
            environment,
            "INSERT INTO stock_copy SELECT * FROM replayed UNION ALL SELECT * FROM stock");
    Polling.waitUntil(
        "the job has written the last row",
        TIMEOUT,
        () -> cluster.scanRows("stock_copy").contains(createRow(2, 2)));

    flink.stopWithSavepoint(job, true);

    assertThat(cluster.scanRows("stock_copy")).containsExactly(createRow(2, 2));
  }

  /**
   * Ids 10 and 11 give the same row. The resumed job thus repeats an insert, as the replay after a
   * checkpoint without alignment does.
   */
  private void checkResumedUnionDeletesReplayedRow(Map<String, String> settings) {
    settings.put("table.exec.sink.upsert-materialize", "NONE");
    settings.put("parallelism.default", "1");
    Table replayed =
        cluster.client.createTable(
            TableSpec.of("replayed", Schema.parse(COLUMNS, "id")).withBucketCount(1));
    String statement =
        "INSERT INTO stock_copy SELECT id / 10, units FROM replayed UNION ALL SELECT * FROM stock";
    replayed.upsertRow(createRow(10, 1));
    JobID firstJob = startJob(statement, settings);
    cluster.waitForRows("stock_copy", Set.of(createRow(1, 1)));
    settings.put("execution.state-recovery.path", flink.stopWithSavepoint(firstJob, false));

    replayed.upsertRow(createRow(11, 1));
    replayed.deleteRow(Row.of("id", 11));
    replayed.upsertRow(createRow(20, 2));
    JobID job = startJob(statement, settings);
    Polling.waitUntil(
        "the job has written the last row",
        TIMEOUT,
        () -> cluster.scanRows("stock_copy").contains(createRow(2, 2)));

    flink.stopWithSavepoint(job, true);

    assertThat(cluster.scanRows("stock_copy")).containsExactly(createRow(2, 2));
  }

  /** Returns the savepoint of a job that has written the result of one sale. */
  private String stopAndAddSalesColumn(String statement, Map<String, String> settings) {
    cluster
        .createTable(
            "sales", "id INT, store INT NOT NULL, sku INT NOT NULL, units INT NOT NULL", "id")
        .upsertRow(createSale(101));
    cluster.createTable("sold", "sku INT, store INT, units INT, last_id INT", "sku", "store");
    JobID job = startJob(statement, settings);
    waitForSoldSku(101);
    String savepoint = flink.stopWithSavepoint(job, false);
    cluster.client.getAdmin().addColumn("sales", Column.parse("note STRING"));
    return savepoint;
  }

  /** The second sale has the bucket of the first, so its result follows the delete. */
  private void checkDeletesSale(JobID job) {
    Table sales = cluster.client.openTable("sales");
    sales.deleteRow(Row.of("id", 1));
    sales.upsertRow(createSale(102));
    waitForSoldSku(102);
    flink.stopWithSavepoint(job, true);
    assertThat(cluster.scanRows("sold")).as("the rows after the delete").hasSize(1);
  }

  private void waitForSoldSku(int sku) {
    Table sold = cluster.client.openTable("sold");
    Polling.waitUntil(
        "the result has sku " + sku,
        TIMEOUT,
        () -> sold.lookupRow(Row.of("sku", sku).withValue("store", 7)).isPresent());
  }

  private static Row createSale(int sku) {
    return Row.of("id", 1).withValue("store", 7).withValue("sku", sku).withValue("units", 50);
  }

  private JobID resumeSharedScan(String branch) {
    cluster.createTable("events", COLUMNS + ", created_at TIMESTAMP", "id");
    String savepoint =
        flink.stopWithSavepoint(
            startSharedScan(branch, ", 'scan.watermark-pushdown' = 'false'", Map.of()), false);
    return startSharedScan(branch, "", Map.of("execution.state-recovery.path", savepoint));
  }

  private JobID startSharedScan(String branch, String options, Map<String, String> settings) {
    var environment = cluster.createEnvironment(flink.getSettings(settings));
    environment.executeSql(
        """
        CREATE TEMPORARY TABLE timed_events (id INT PRIMARY KEY NOT ENFORCED, units BIGINT,
          created_at TIMESTAMP(3), WATERMARK FOR created_at AS created_at - INTERVAL '5' SECOND)
        WITH ('connector' = 'lodestar', 'table' = 'events', 'servers' = '%s' %s)"""
            .formatted(cluster.processes.getServers(), options));
    return FlinkCluster.submitJob(
        environment,
        """
        INSERT INTO stock_copy SELECT id, units FROM timed_events WHERE units > 3
        UNION ALL %s ON CONFLICT DO DEDUPLICATE"""
            .formatted(branch));
  }

  private void checkResumesWithFinishedSources(String firstJobOptions, String join) {
    String statement =
        """
        INSERT INTO stock_copy SELECT s.id, s.units FROM stock s %s,
          (SELECT units FROM thresholds /*+ OPTIONS('scan.bounded' = 'true') */ WHERE id = 1) l,
          (SELECT units FROM thresholds /*+ OPTIONS('scan.bounded' = 'true') */ WHERE id = 2) u
        WHERE s.units >= l.units AND s.units <= u.units ON CONFLICT DO DEDUPLICATE"""
            .formatted(join);
    createRows(5).forEach(cluster.createTable("thresholds", COLUMNS, "id")::upsertRow);
    createRows(5).forEach(stock::upsertRow);
    JobID job = startJob(statement.replace("'true'", "'true'" + firstJobOptions), CHECKPOINTS);
    cluster.waitForRows("stock_copy", Set.of(createRow(1, 1), createRow(2, 2)));
    flink.waitUntilTasksFinish(job, "thresholds");
    var settings = new HashMap<>(CHECKPOINTS);
    settings.put("execution.state-recovery.path", flink.stopWithSavepoint(job, false));

    flink.waitUntilRunning(startJob(statement, settings));

    stock.deleteRow(Row.of("id", 1));
    cluster.waitForRows("stock_copy", Set.of(createRow(2, 2)));
  }

  private void checkFixtureWrites(String fixture, String sinkHint, String lookupHint, Row expected)
      throws IOException {
    cluster.createTable(fixture + "_result", COLUMNS, "id");
    JobID job = resumeFixture(fixture, sinkHint, lookupHint);
    cluster.waitForRows(fixture + "_result", Set.of(expected));
    flink.stopWithSavepoint(job, false);
    cluster.client.getAdmin().dropTable(fixture + "_result");
  }

  private JobID resumeFixture(String fixture, String sinkHint, String lookupHint)
      throws IOException {
    return resumeFixture(fixture, sinkHint, lookupHint, Map.of());
  }

  /** No new table can have the UUID in a fixture, so a copy of the fixture gets the table's. */
  private JobID resumeFixture(
      String fixture, String sinkHint, String lookupHint, Map<String, String> overrides)
      throws IOException {
    byte[] metadata = Files.readAllBytes(FIXTURES.resolve(fixture).resolve("_metadata"));
    Path ownUuidFile = FIXTURES.resolve(fixture).resolve("table-uuid.txt");
    Path uuidFile = Files.exists(ownUuidFile) ? ownUuidFile : FIXTURES.resolve("table-uuid.txt");
    byte[] oldUuid = encodeUuid(UUID.fromString(Files.readString(uuidFile).strip()));
    byte[] newUuid = encodeUuid(stock.getInfo().uuid());
    for (int offset; (offset = Bytes.indexOf(metadata, oldUuid)) >= 0; ) {
      System.arraycopy(newUuid, 0, metadata, offset, newUuid.length);
    }
    Path savepoint = Files.createTempDirectory(directory, fixture);
    Files.write(savepoint.resolve("_metadata"), metadata);
    var settings = new HashMap<>(overrides);
    settings.put("execution.state-recovery.path", savepoint.toUri().toString());
    return startJob(
        "INSERT INTO %s_result %s %s"
            .formatted(
                fixture,
                sinkHint,
                Files.readString(FIXTURES.resolve(fixture).resolve("query.sql"))
                    .replace(" FOR SYSTEM_TIME", lookupHint + " FOR SYSTEM_TIME")),
        settings);
  }

  private static byte[] encodeUuid(UUID uuid) {
    var output = new ByteWriter();
    StateSerializer.writeUuid(uuid, output);
    return output.toByteArray();
  }

  private JobID startJob(String statement, Map<String, String> settings) {
    var environment = cluster.createEnvironment(flink.getSettings(settings));
    environment.executeSql(
        """
        CREATE TEMPORARY TABLE timed_stock (id INT PRIMARY KEY NOT ENFORCED, units BIGINT,
          seen AS TO_TIMESTAMP_LTZ(units, 3), WATERMARK FOR seen AS seen)
        WITH ('connector' = 'lodestar', 'table' = 'stock', 'servers' = '%s', 'scan.watermark-pushdown' = 'false')
        """
            .formatted(cluster.processes.getServers()));
    return FlinkCluster.submitJob(environment, statement);
  }

  private JobID resumeJob(String statement, String savepoint) {
    return startJob(statement, Map.of("execution.state-recovery.path", savepoint));
  }

  private void recreateTable(String name) {
    cluster.client.getAdmin().dropTable(name);
    cluster.createTable(name, COLUMNS, "id");
  }

  /** Starts a job that writes one row, and then is idle. */
  private JobID startGenerator(String sink, Map<String, String> settings) {
    var environment = cluster.createEnvironment(flink.getSettings(settings));
    environment.executeSql(
        "CREATE TEMPORARY TABLE numbers (id INT) WITH ('connector' = 'datagen', 'rows-per-second' = '10',"
            + " 'fields.id.kind' = 'sequence', 'fields.id.start' = '0', 'fields.id.end' = '20000')");
    return FlinkCluster.submitJob(
        environment, "INSERT INTO " + sink + " SELECT id, 0 FROM numbers WHERE id < 1");
  }

  private void loseFirstTwoNodes() {
    List.of(1, 2).forEach(cluster.processes::killNode);
    cluster.processes.startBlobStore();
    cluster.processes.startNode(3);
    List.of(1, 2).forEach(this::removeLostNode);
  }

  private void removeLostNode(int nodeId) {
    Polling.waitUntil(
        "node " + nodeId + " is declared lost",
        TIMEOUT,
        () -> {
          try {
            cluster.client.getAdmin().removeLostNode(nodeId);
            return true;
          } catch (LodestarException e) {
            return false;
          }
        });
  }

  private static List<Row> createRows(int count) {
    return IntStream.range(0, count).mapToObj(id -> createRow(id, id)).toList();
  }

  private static Row createRow(int id, long units) {
    return Row.of("id", id).withValue("units", units);
  }
}
