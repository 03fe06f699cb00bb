package io.lodestar.flink;

import static io.lodestar.flink.FlinkCluster.CHECKPOINTS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import io.lodestar.client.LodestarException;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.schema.Column;
import io.lodestar.launcher.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;
import org.apache.flink.api.common.JobID;
import org.apache.flink.table.api.TableEnvironment;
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
  private static final Path FIXTURES = Path.of("src/test/fixtures");

  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final String COLUMNS = "id INT, units BIGINT";
  private static final String COPY =
      "INSERT INTO stock_copy (id, units) SELECT * FROM stock WHERE units >= 0";

  private static final String SALES_BY_SKU =
      "INSERT INTO sold SELECT sku, store, SUM(units), MAX(id) FROM sales GROUP BY sku, store HAVING SUM(units) > 0";

  private static final String UNION_BRANCH = "SELECT -id, 1 FROM timed_events";
  private static final String KEEP_ROWS = "/*+ OPTIONS('sink.keep-existing-rows' = 'true') */";

  private static final Map<String, String> IGNORE_UNMAPPED_STATE =
      Map.of("execution.state-recovery.ignore-unclaimed-state", "true");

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
  void jobFollowsAlteredTablesUntilItsColumnIsDropped() throws Exception {
    stock.upsertRow(createRow(0, 1));
    JobID job = startJob(COPY, CHECKPOINTS);
    cluster.waitForRows("stock_copy", Set.of(createRow(0, 1)));

    TableEnvironment catalog = cluster.createEnvironment(Map.of());
    for (String change :
        List.of(
            "stock RENAME units TO amount",
            "stock ADD units INT",
            "stock MODIFY units BIGINT",
            "stock SET ('replicas' = '2')",
            "stock RENAME TO shelf",
            "stock_copy RENAME TO shelf_copy")) {
      catalog.executeSql("ALTER TABLE " + change);
    }
    assertThat(cluster.client.openTable("shelf").getInfo().replicaCount()).isEqualTo(2);
    stock.upsertRow(createRow(1, 99).withValue("amount", 2));
    cluster.waitForRows("shelf_copy", Set.of(createRow(0, 1), createRow(1, 2)));
    flink.failOver();
    stock.upsertRow(createRow(1, 99).withValue("amount", 3));
    cluster.waitForRows("shelf_copy", Set.of(createRow(0, 1), createRow(1, 3)));

    catalog.executeSql("ALTER TABLE shelf DROP amount");
    stock.upsertRow(createRow(2, 99));
    assertThat(flink.waitForFailure(job)).contains("was dropped");
  }

  @Test
  void jobFailsWithoutRestartsIfAnyOfItsTablesIsCreatedAgain() {
    String statement =
        "INSERT INTO stock_copy "
            + KEEP_ROWS
            + " SELECT s.id, COALESCE(p.units, s.units) FROM (SELECT *, PROCTIME() now FROM stock) s"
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
    var environment = cluster.createEnvironment(flink.getSettings(createResumeSettings(savepoint)));
    environment.executeSql(
        "CREATE TEMPORARY TABLE stock WITH ('table' = 'restored') LIKE restored");
    assertThat(flink.waitForFailure(FlinkCluster.submitJob(environment, COPY)))
        .contains("the job belongs to table " + stock.getInfo().uuid());
    recreateTable("stock_copy");
    assertThat(flink.waitForFailure(resumeJob(COPY, savepoint)))
        .contains("'stock_copy' was created again");
  }

  @Test
  void jobFailsIfEpochBeganBelowItsOffsets() throws Exception {
    createFixtureSink("watermark");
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
    assertThat(
            flink.waitForFailure(
                resumeFixture("0.3.0", "watermark", KEEP_ROWS, IGNORE_UNMAPPED_STATE)))
        .contains("was recovered after the loss of replicas");

    JobID newJob = startJob(COPY.replace("(id", KEEP_ROWS + " (id"), Map.of());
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
  void savepointsOfPreviousReleaseResumeUnlessTheSinkHoldsRows() throws Exception {
    createRows(20).forEach(stock::upsertRow);
    Row added = createRow(20, 1);
    stock.upsertRow(added);

    checkFixtureWrites("filter", "", Map.of(), added);
    checkFixtureWrites("aggregate", "", Map.of(), createRow(0, 91));
    for (String fixture : List.of("buffered", "materializer")) {
      createFixtureSink(fixture);
      assertThat(flink.waitForFailure(resumeFixture("0.3.0", fixture, "", Map.of())))
          .contains("has no fingerprint of their plan");
      assertThat(cluster.scanRows(fixture + "_result")).isEmpty();
    }
  }

  /** That release had an operator after such a source, so only the source keeps its id. */
  @Test
  void savepointOfPreviousReleaseWithWatermarkResumesOnlyItsSource() throws Exception {
    createRows(20).forEach(stock::upsertRow);
    stock.upsertRow(createRow(20, 1));

    checkFixtureWrites("watermark", KEEP_ROWS, IGNORE_UNMAPPED_STATE, createRow(20, 1));

    assertThat(flink.waitForFailure(() -> resumeFixture("0.3.0", "watermark", "", Map.of())))
        .contains(FlinkCluster.UNMAPPED_STATE);
  }

  /** The setting keeps Flink from refusing those whose operators have changed. */
  @Test
  void savepointsOfEarlierReleasesAreRefused() {
    createRows(21).forEach(stock::upsertRow);
    for (String fixture : List.of("filter", "aggregate", "watermark")) {
      createFixtureSink(fixture);
      assertThat(
              flink.waitForFailure(
                  () -> resumeFixture("0.2.0", fixture, "", IGNORE_UNMAPPED_STATE)))
          .contains("from before Lodestar 0.3.0");
      assertThat(cluster.scanRows(fixture + "_result")).isEmpty();
    }
    List.of("key_filter", "lookup").forEach(this::createFixtureSink);
    assertThat(flink.waitForFailure(() -> resumeFixture("0.2.0", "key_filter", "", Map.of())))
        .contains(FlinkCluster.UNMAPPED_STATE);
    assertThatThrownBy(() -> resumeFixture("0.2.0", "lookup", "", Map.of()))
        .hasMessageContaining("Use a LEFT lookup join");
  }

  @Test
  void resumesOwnSavepointAfterKeyFilteredSourcesHaveFinished() {
    checkResumesWithFinishedSources("");
  }

  @Test
  void resumesOwnSavepointWithFinishedSourcesThatHaveDifferentOptions() {
    checkResumesWithFinishedSources(
        "JOIN thresholds /*+ OPTIONS('scan.bounded' = 'true', 'request-timeout' = '1min') */ t ON t.id = s.id");
  }

  @Test
  void filterOnWatermarkIsRefused() {
    cluster.createTable("events", COLUMNS + ", created_at TIMESTAMP", "id");

    assertThatThrownBy(
            () ->
                startSharedScan(
                    UNION_BRANCH + " WHERE created_at > CURRENT_WATERMARK(created_at)",
                    CHECKPOINTS))
        .hasMessageContaining("differs between a row and its retraction");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        " ORDER BY units DESC LIMIT 3",
        " UNION ALL SELECT -id, SUM(units) FROM timed_events GROUP BY id, TUMBLE(created_at, INTERVAL '1' HOUR)"
      })
  void resumesSavepointOfSharedScanWithWatermark(String suffix) {
    Table events = cluster.createTable("events", COLUMNS + ", created_at TIMESTAMP", "id");
    String savepoint =
        flink.stopWithSavepoint(startSharedScan(UNION_BRANCH + suffix, CHECKPOINTS), false);
    events.upsertRow(createRow(1, 5).withValue("created_at", Instant.EPOCH));

    startSharedScan(UNION_BRANCH + suffix, createResumeSettings(savepoint));

    cluster.waitForRows("stock_copy", Set.of(createRow(1, 5), createRow(-1, 1)));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        SALES_BY_SKU,
        "INSERT INTO sold SELECT sku, store, units * 2, id FROM sales ORDER BY units DESC, id LIMIT 3 ON CONFLICT DO DEDUPLICATE"
      })
  void savepointIsRefusedIfAddedColumnReordersState(String statement) {
    String savepoint = stopAndAddSalesColumn(statement);

    assertThat(flink.waitForFailure(resumeJob(statement, savepoint)))
        .containsAnyOf(
            "declare the job's source tables with the columns that they had",
            "declare its tables with their earlier columns");

    var environment = cluster.createEnvironment(flink.getSettings(createResumeSettings(savepoint)));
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
    checkDeletesSale(resumeJob(statement, stopAndAddSalesColumn(statement)));
  }

  /** With this mode, the source could not store the column order of its consumers. */
  @Test
  void otherVertexDescriptionModeIsRefused() {
    assertThatThrownBy(
            () -> startJob(COPY, Map.of("pipeline.vertex-description-mode", "CASCADING")))
        .hasStackTraceContaining("need the default pipeline.vertex-description-mode");
  }

  @Test
  void jobWithoutStateIsRefusedRowsOfEarlierRun() throws Exception {
    createRows(2).forEach(stock::upsertRow);
    JobID job = startJob(COPY, Map.of());
    cluster.waitForRows("stock_copy", Set.copyOf(createRows(2)));
    flink.stopWithSavepoint(job, false);
    stock.deleteRow(Row.of("id", 1));
    stock.upsertRow(createRow(2, 2));

    assertThat(flink.waitForFailure(startJob(COPY, Map.of())))
        .contains("set 'sink.keep-existing-rows' = 'true'");
    assertThat(cluster.scanRows("stock_copy")).isEqualTo(Set.copyOf(createRows(2)));

    startJob(COPY.replace("(id", KEEP_ROWS + " (id"), Map.of());
    cluster.waitForRows("stock_copy", Set.copyOf(createRows(3)));
  }

  @Test
  void jobWithoutStateIsRefusedValuesInItsOwnColumns() {
    cluster.createTable("priced", COLUMNS + ", price INT", "id").upsertRow(createRow(0, 1));

    JobID job = startJob(COPY.replace("stock_copy", "priced"), Map.of());

    assertThat(flink.waitForFailure(job)).contains("would never delete");
  }

  /** Returns the savepoint of a job that has written the result of one sale. */
  private String stopAndAddSalesColumn(String statement) {
    cluster
        .createTable(
            "sales", "id INT, store INT NOT NULL, sku INT NOT NULL, units INT NOT NULL", "id")
        .upsertRow(createSale(101));
    cluster.createTable("sold", "sku INT, store INT, units INT, last_id INT", "sku", "store");
    JobID job = startJob(statement, CHECKPOINTS);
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

  private JobID startSharedScan(String branch, Map<String, String> settings) {
    var environment = cluster.createEnvironment(flink.getSettings(settings));
    environment.executeSql(
        """
        CREATE TEMPORARY TABLE timed_events (id INT PRIMARY KEY NOT ENFORCED, units BIGINT,
          created_at TIMESTAMP(3), WATERMARK FOR created_at AS created_at - INTERVAL '5' SECOND)
        WITH ('connector' = 'lodestar', 'table' = 'events', 'servers' = '%s')"""
            .formatted(cluster.processes.getServers()));
    return FlinkCluster.submitJob(
        environment,
        """
        INSERT INTO stock_copy SELECT id, units FROM timed_events WHERE units > 3
        UNION ALL %s ON CONFLICT DO DEDUPLICATE"""
            .formatted(branch));
  }

  private void checkResumesWithFinishedSources(String join) {
    String statement =
        """
        INSERT INTO stock_copy SELECT s.id, s.units FROM stock s %s,
          (SELECT units FROM thresholds /*+ OPTIONS('scan.bounded' = 'true') */ WHERE id = 1) l,
          (SELECT units FROM thresholds /*+ OPTIONS('scan.bounded' = 'true') */ WHERE id = 2) u
        WHERE s.units >= l.units AND s.units <= u.units ON CONFLICT DO DEDUPLICATE"""
            .formatted(join);
    createRows(5).forEach(cluster.createTable("thresholds", COLUMNS, "id")::upsertRow);
    createRows(5).forEach(stock::upsertRow);
    JobID job = startJob(statement, CHECKPOINTS);
    cluster.waitForRows("stock_copy", Set.of(createRow(1, 1), createRow(2, 2)));
    flink.waitUntilTasksFinish(job, "thresholds");
    var settings = new HashMap<>(CHECKPOINTS);
    settings.put("execution.state-recovery.path", flink.stopWithSavepoint(job, false));

    flink.waitUntilRunning(startJob(statement, settings));

    stock.deleteRow(Row.of("id", 1));
    cluster.waitForRows("stock_copy", Set.of(createRow(2, 2)));
  }

  private void checkFixtureWrites(
      String fixture, String sinkHint, Map<String, String> settings, Row expected)
      throws IOException {
    createFixtureSink(fixture);
    JobID job = resumeFixture("0.3.0", fixture, sinkHint, settings);
    cluster.waitForRows(fixture + "_result", Set.of(expected));
    flink.stopWithSavepoint(job, false);
  }

  /** The table is empty, and has at least the offsets that a fixture's sink had written. */
  private void createFixtureSink(String fixture) {
    Table sink = cluster.createTable(fixture + "_result", COLUMNS, "id");
    createRows(20).forEach(sink::upsertRow);
    IntStream.range(0, 20).forEach(id -> sink.deleteRow(Row.of("id", id)));
  }

  /** No new table can have the UUID in a fixture, so a copy of the fixture gets the tables'. */
  private JobID resumeFixture(
      String release, String fixture, String sinkHint, Map<String, String> overrides)
      throws IOException {
    Path source = FIXTURES.resolve(release).resolve(fixture);
    byte[] metadata = Files.readAllBytes(source.resolve("_metadata"));
    replaceUuid(metadata, source.resolveSibling("table-uuid.txt"), stock);
    replaceUuid(metadata, source.resolve("table-uuid.txt"), stock);
    replaceUuid(
        metadata, source.resolve("sink-uuid.txt"), cluster.client.openTable(fixture + "_result"));
    Path savepoint = Files.createTempDirectory(directory, fixture);
    Files.write(savepoint.resolve("_metadata"), metadata);
    var settings = new HashMap<>(overrides);
    settings.putAll(createResumeSettings(savepoint.toUri().toString()));
    return startJob(
        "INSERT INTO %s_result %s %s"
            .formatted(fixture, sinkHint, Files.readString(source.resolve("query.sql"))),
        settings);
  }

  private static void replaceUuid(byte[] metadata, Path uuidFile, Table table) throws IOException {
    if (!Files.exists(uuidFile)) {
      return;
    }
    List<byte[]> oldForms = encodeUuid(UUID.fromString(Files.readString(uuidFile).strip()));
    List<byte[]> newForms = encodeUuid(table.getInfo().uuid());
    for (int form = 0; form < oldForms.size(); form++) {
      for (int offset; (offset = Bytes.indexOf(metadata, oldForms.get(form))) >= 0; ) {
        System.arraycopy(newForms.get(form), 0, metadata, offset, newForms.get(form).length);
      }
    }
  }

  /** Returns the binary form, and the text form of a position. */
  private static List<byte[]> encodeUuid(UUID uuid) {
    var output = new ByteWriter();
    StateSerializer.writeUuid(uuid, output);
    return List.of(output.toByteArray(), uuid.toString().getBytes(UTF_8));
  }

  private JobID startJob(String statement, Map<String, String> settings) {
    var environment = cluster.createEnvironment(flink.getSettings(settings));
    environment.executeSql(
        """
 CREATE TEMPORARY TABLE timed_stock (id INT PRIMARY KEY NOT ENFORCED, units BIGINT,
          seen AS TO_TIMESTAMP_LTZ(units, 3), WATERMARK FOR seen AS seen)
        WITH ('connector' = 'lodestar', 'table' = 'stock', 'servers' = '%s')
        """
            .formatted(cluster.processes.getServers()));
    return FlinkCluster.submitJob(environment, statement);
  }

  private JobID resumeJob(String statement, String savepoint) {
    return startJob(statement, createResumeSettings(savepoint));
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

  private static Map<String, String> createResumeSettings(String savepoint) {
    var settings = new HashMap<>(CHECKPOINTS);
    settings.put("execution.state-recovery.path", savepoint);
    return settings;
  }
}
