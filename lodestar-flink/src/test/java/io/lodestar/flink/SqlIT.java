package io.lodestar.flink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import io.lodestar.client.Assignment;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.TableSpec;
import io.lodestar.core.row.Timestamps;
import io.lodestar.core.schema.Schema;
import io.lodestar.flink.sink.LodestarSink;
import io.lodestar.parquet.ScanMemory;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.flink.api.common.RuntimeExecutionMode;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.table.api.ExplainDetail;
import org.apache.flink.table.api.TableEnvironment;
import org.apache.flink.table.api.TableResult;
import org.apache.flink.table.data.GenericRowData;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.runtime.typeutils.InternalTypeInfo;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(600)
class SqlIT {
  private static TestCluster cluster;
  private final TableEnvironment streaming =
      cluster.createEnvironment(Map.of("table.local-time-zone", "UTC"));
  private final TableEnvironment batch =
      cluster.createEnvironment(
          Map.of("execution.runtime-mode", "batch", "table.local-time-zone", "UTC"));

  @BeforeAll
  static void startCluster(@TempDir Path directory) {
    cluster = new TestCluster(directory);
    Schema events =
        Schema.parse(
            "id INT, created TIMESTAMP, seen TIMESTAMP, note STRING, data BYTES, tag UUID, stock BIGINT, price DECIMAL(10,2), weight DOUBLE",
            "id",
            "created");
    cluster
        .client
        .createTable(TableSpec.of("events", events.withBucketKey("id")).withBucketCount(2))
        .upsertRow(
            Row.of("id", 1)
                .withValue("created", Instant.EPOCH)
                .withValue("seen", Instant.parse("2026-01-01T00:00:00.123456Z"))
                .withValue("stock", 5)
                .withValue("price", 2.5)
                .withValue("weight", 1.5));
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void everyTypeRoundTripsThroughSinkScanAndLookup() throws Exception {
    cluster.createTable(
        "types",
        "id UUID, a BOOLEAN, b INT, c BIGINT, d FLOAT, e DOUBLE, f DECIMAL(30,2), g STRING, h BYTES, i DATE, j TIMESTAMP",
        "id");
    String id = "123e4567-e89b-12d3-a456-426614174000";

    batch
        .executeSql(
            "INSERT INTO types VALUES ('"
                + id
                + "', TRUE, 1, 2, 1.5, 2.5, 3.25, 'näh', x'07', DATE '1969-12-31',"
                + " CAST(TIMESTAMP '1969-12-31 23:59:59.000001' AS TIMESTAMP_LTZ(6)))")
        .await();

    Row stored = cluster.scanRows("types").iterator().next();
    assertThat(stored.getValue("j")).isEqualTo(Instant.parse("1969-12-31T23:59:59.000001Z"));
    String expected =
        "+I["
            + id
            + ", true, 1, 2, 1.5, 2.5, 3.25, näh, [7], 1969-12-31, 1969-12-31T23:59:59.000001Z]";
    assertThat(collectRows(batch, "SELECT * FROM types", 9)).containsExactly(expected);
    assertThat(
            collectRows(
                streaming,
                "SELECT t.* FROM (SELECT *, PROCTIME() p FROM (VALUES ('"
                    + id
                    + "'), ('no uuid')) v(id)) k"
                    + " JOIN types FOR SYSTEM_TIME AS OF k.p t ON t.id = k.id",
                9))
        .containsExactly(expected);
  }

  @Test
  void nestedTypesAreNativeAndCheckedLikeColumns() throws Exception {
    batch.executeSql(
        "CREATE TABLE baskets (id INT PRIMARY KEY NOT ENFORCED, items ARRAY<ROW<sku STRING, units INT>>, tags MAP<STRING, INT>) DISTRIBUTED INTO 2 BUCKETS");
    batch
        .executeSql(
            "INSERT INTO baskets VALUES (1, ARRAY[ROW('milk', 2), ROW('tea', 1)], MAP['b', 2, 'a', 1])")
        .await();
    assertThat(cluster.scanRows("baskets"))
        .singleElement()
        .hasToString(
            "{\"id\":1,\"items\":[{\"sku\":\"milk\",\"units\":2},{\"sku\":\"tea\",\"units\":1}],\"tags\":{\"a\":1,\"b\":2}}");
    assertThat(
            collectRows(
                streaming,
                "SELECT sku, units, tags['b'] FROM baskets CROSS JOIN UNNEST(items) AS item (sku, units)",
                2))
        .containsExactly("+I[milk, 2, 2]", "+I[tea, 1, 2]");

    assertThatThrownBy(
            () ->
                batch
                    .executeSql(
                        "INSERT INTO baskets (id, tags) VALUES (1, MAP[CAST(NULL AS STRING), 1])")
                    .await())
        .hasStackTraceContaining("column 'tags' has a null key");
    for (Map.Entry<String, String> refusal :
        Map.of(
                "ARRAY<ROW<units INT, sku STRING>>",
                    "the table has ARRAY<ROW<sku STRING, units INT>>",
                "ARRAY<ROW<sku STRING NOT NULL, units INT>>", "for its part 'sku', it can be null")
            .entrySet()) {
      batch.executeSql("DROP TEMPORARY TABLE IF EXISTS declared_baskets");
      batch.executeSql(
          "CREATE TEMPORARY TABLE declared_baskets (id INT PRIMARY KEY NOT ENFORCED, items %s) WITH ('connector' = 'lodestar', 'servers' = '%s', 'table' = 'baskets')"
              .formatted(refusal.getKey(), cluster.processes.getServers()));
      assertThatThrownBy(() -> batch.explainSql("SELECT * FROM declared_baskets"))
          .hasStackTraceContaining(refusal.getValue());
    }
  }

  @Test
  void streamingAggregateMaintainsAnArray() throws Exception {
    Table lines = cluster.createTable("cart_lines", "cart INT, sku STRING", "cart", "sku");
    cluster.createTable("cart_items", "cart INT, items ARRAY<ROW<sku STRING>>", "cart");
    lines.upsertRow(Row.of("cart", 1).withValue("sku", "milk"));
    TableResult job =
        cluster
            .createEnvironment(FlinkCluster.CHECKPOINTS)
            .executeSql(
                "INSERT INTO cart_items SELECT cart, ARRAY_AGG(ROW(sku)) FROM cart_lines GROUP BY cart");
    Row cart = Row.of("cart", 1);
    cluster.waitForRows(
        "cart_items", Set.of(cart.withValue("items", List.of(Map.of("sku", "milk")))));
    lines.upsertRow(cart.withValue("sku", "tea"));
    lines.deleteRow(cart.withValue("sku", "milk"));
    cluster.waitForRows(
        "cart_items", Set.of(cart.withValue("items", List.of(Map.of("sku", "tea")))));
    job.getJobClient().orElseThrow().cancel().get();
  }

  @Test
  void startsChangesAtSnapshotEarliestOrTimeAndReadsRowsAsOfTime() throws Exception {
    Table table = cluster.createTable("starts", "id INT, ignored STRING, stock BIGINT", "id");
    table.upsertRow(Row.of("id", 1).withValue("stock", 10));
    table.upsertRow(Row.of("id", 1).withValue("stock", 20));
    Thread.sleep(20);
    Instant time = Instant.now();
    Thread.sleep(20);
    table.deleteRow(Row.of("id", 1));
    table.upsertRow(Row.of("id", 1).withValue("stock", 30));
    String query = "SELECT stock FROM starts /*+ OPTIONS(%s) */";

    assertThat(streaming.explainSql("SELECT stock FROM starts")).contains("project=[stock]");
    assertThat(collectRows(streaming, "SELECT stock FROM starts", 1)).containsExactly("+I[30]");
    assertThat(collectRows(streaming, query.formatted("'scan.startup.mode'='earliest'"), 5))
        .containsExactly("+I[10]", "-U[10]", "+U[20]", "-D[20]", "+I[30]");
    assertThat(
            collectRows(
                streaming,
                query.formatted(
                    "'scan.startup.mode'='timestamp', 'scan.startup.timestamp'='" + time + "'"),
                2))
        .containsExactly("-D[20]", "+I[30]");
    assertThat(collectRows(streaming, query.formatted("'scan.as-of'='" + time + "'"), 9))
        .containsExactly("+I[20]");
    assertThat(collectRows(batch, "SELECT COUNT(*) FROM starts", 9)).containsExactly("+I[1]");
  }

  @Test
  void readsMetadataColumns() throws Exception {
    Table table =
        cluster.client.createTable(
            TableSpec.of("stamped", Schema.parse("id INT, stock BIGINT", "id")).withBucketCount(4));
    int bucket = table.upsertRow(Row.of("id", 1).withValue("stock", 10)).bucket();
    table.upsertRow(Row.of("id", 1).withValue("stock", 20));
    Instant updateTime;
    try (var rows = table.newScan().plan().openReader(ScanMemory.MIN)) {
      assertThat(rows.next()).isTrue();
      updateTime = Timestamps.toInstant(rows.getTimestampMicros());
    }
    String declaration =
        """
  CREATE TEMPORARY TABLE m (o BIGINT METADATA FROM 'offset' VIRTUAL, `bucket` INT METADATA VIRTUAL,
    t TIMESTAMP_LTZ(6) METADATA FROM 'timestamp' VIRTUAL) WITH ('table' = 'stamped') LIKE stamped
  """;
    streaming.executeSql(declaration);
    batch.executeSql(declaration);

    assertThat(collectRows(batch, "SELECT * FROM m", 9))
        .containsExactly("+I[1, 20, 1, " + bucket + ", " + updateTime + "]");
    assertThat(collectRows(batch, "SELECT t FROM m", 9)).containsExactly("+I[" + updateTime + "]");
    assertThat(
            collectRows(
                streaming,
                "SELECT o, stock FROM m /*+ OPTIONS('scan.startup.mode'='earliest') */",
                3))
        .containsExactly("+I[0, 10]", "-U[1, 10]", "+U[1, 20]");
    String join =
        "SELECT m.%s FROM (SELECT *, PROCTIME() p FROM (VALUES (1), (2)) v(id)) k JOIN m FOR SYSTEM_TIME AS OF k.p ON m.id = k.id";
    assertThat(collectRows(streaming, join.formatted("stock"), 9)).containsExactly("+I[20]");
    assertThatThrownBy(() -> collectRows(streaming, join.formatted("o"), 9))
        .hasStackTraceContaining("cannot read the metadata columns [OFFSET]");
  }

  @Test
  void metadataTellsAnExpiryFromADelete() throws Exception {
    streaming.executeSql(
        "CREATE TABLE holds (id INT PRIMARY KEY NOT ENFORCED) DISTRIBUTED INTO 1 BUCKETS WITH ('ttl' = '1h')");
    streaming.executeSql("ALTER TABLE holds SET ('ttl' = '2h')");
    Table table = cluster.client.openTable("holds");
    assertThat(table.getInfo().options()).containsEntry("ttl", "2h");
    table.upsertRow(Row.of("id", 1));
    table.deleteRow(Row.of("id", 1));
    table.upsertRow(Row.of("id", 2));
    cluster.client.getAdmin().setTableOptionsAndExpireHistory("holds", Map.of("ttl", "1s"));
    streaming.executeSql(
        "CREATE TEMPORARY TABLE h (expired BOOLEAN METADATA VIRTUAL) WITH ('table' = 'holds', 'scan.startup.mode' = 'earliest') LIKE holds");

    assertThat(collectRows(streaming, "SELECT * FROM h", 4))
        .containsExactly("+I[1, false]", "-D[1, false]", "+I[2, false]", "-D[2, true]");
  }

  @Test
  void partialSinkKeepsOtherColumnsOnUpdateAndDelete() throws Exception {
    Table prices = cluster.createTable("prices", "id INT, price BIGINT", "id");
    Table products = cluster.createTable("products", "id INT, name STRING, price BIGINT", "id");
    Row milk = Row.of("id", 1).withValue("name", "milk");
    products.upsertRow(milk);
    prices.upsertRow(Row.of("id", 1).withValue("price", 189));

    TableResult job =
        streaming.executeSql("INSERT INTO products (id, price) SELECT id, price FROM prices");

    cluster.waitForRows("products", Set.of(milk.withValue("price", 189L)));
    prices.deleteRow(Row.of("id", 1));
    cluster.waitForRows("products", Set.of(milk.withValue("price", null)));
    job.getJobClient().orElseThrow().cancel().get();
  }

  @Test
  void catalogManagesTableThatJoinsByBucketKey() throws Exception {
    batch.executeSql(
        "CREATE TABLE lines (order_id INT, line INT, sku STRING, PRIMARY KEY (order_id, line) NOT ENFORCED)"
            + " DISTRIBUTED BY (order_id) INTO 3 BUCKETS");
    batch.executeSql("ALTER TABLE lines ADD quantity INT");
    batch
        .executeSql(
            "INSERT INTO lines VALUES (1, 1, 'milk', 2), (1, 2, 'eggs', 6), (1, 3, 'tea', 2), (2, 1, 'jam', 2)")
        .await();

    assertThat(cluster.client.openTable("lines").getInfo().bucketCount()).isEqualTo(3);
    assertThat(
            collectRows(
                streaming,
                "SELECT l.sku FROM (SELECT *, PROCTIME() p FROM (VALUES (1, 2), (3, 2)) v(id, n)) k"
                    + " JOIN lines FOR SYSTEM_TIME AS OF k.p l ON l.order_id = k.id AND l.quantity = k.n",
                9))
        .containsExactlyInAnyOrder("+I[milk]", "+I[tea]");
    batch.executeSql("DROP TABLE lines");
    assertThat(batch.listTables()).doesNotContain("lines");
  }

  @Test
  void mismatchedDeclarationFailsAtPlanningAndNamesColumn() {
    cluster.createTable("declared", "id INT, stock BIGINT", "id");
    String options =
        " WITH ('connector' = 'lodestar', 'table' = 'declared', 'servers' = '"
            + cluster.processes.getServers()
            + "')";
    streaming.executeSql("CREATE TEMPORARY TABLE wrong_type (id INT, stock STRING)" + options);
    streaming.executeSql(
        "CREATE TEMPORARY TABLE wrong_key (stock BIGINT PRIMARY KEY NOT ENFORCED)" + options);

    assertThatThrownBy(() -> streaming.explainSql("SELECT * FROM wrong_type"))
        .rootCause()
        .hasMessageContaining("column 'stock' is declared as STRING, but the table has BIGINT");
    assertThatThrownBy(() -> streaming.explainSql("SELECT * FROM wrong_key"))
        .rootCause()
        .hasMessageContaining("has [id]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          note STRING NOT NULL | column 'note' is declared as STRING NOT NULL, but it can be null
          note VARCHAR(3)      | its values can have any length
          note CHAR(3)         | its values can have any length
          data BINARY(3)       | its values can have any length
          tag CHAR(40)         | a UUID has 36 characters
          created TIMESTAMP(3) | keys that differ by a microsecond would merge
          """)
  void sourceRefusesDeclarationThatRowsCanViolate(String column, String expectedMessage) {
    declareEvents(column, "");

    assertThatThrownBy(() -> streaming.explainSql("SELECT * FROM declared_events"))
        .hasStackTraceContaining(expectedMessage);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'scan.as-of' = '2026-01-01T00:00:00Z'",
        "'scan.bounded' = 'true'",
        "'scan.startup.mode' = 'latest'"
      })
  void lookupJoinRefusesOptionsThatSelectOtherRows(String option) {
    declareEvents("id INT", ", " + option);

    assertThatThrownBy(() -> streaming.explainSql(formatLookup("declared_events", "TRUE")))
        .hasStackTraceContaining("a lookup join reads the current rows of table 'events'");
  }

  @Test
  void scanAndLookupTruncateTimestampToDeclaredPrecision() throws Exception {
    declareEvents("id INT, seen TIMESTAMP(1)", "");
    String condition = "e.seen = TIMESTAMP '2026-01-01 00:00:00.1'";

    assertThat(collectRows(streaming, "SELECT seen FROM declared_events", 1))
        .containsExactly("+I[2026-01-01T00:00:00.100]");
    assertThat(collectRows(streaming, formatLookup("declared_events", condition), 9))
        .containsExactly("+I[1]");
  }

  @Test
  void lookupComparesLiteralsOfOtherNumericTypes() throws Exception {
    String matching = "e.stock = 5 AND e.price = 2.5 AND e.weight = 1.5";

    assertThat(collectRows(streaming, formatLookup("events", matching), 9))
        .containsExactly("+I[1]");
    assertThat(collectRows(streaming, formatLookup("events", "e.price = 2.501"), 9)).isEmpty();
  }

  @Test
  void sinkThatDeclaresSomeColumnsNeedsDeleteMode() {
    String columns = "id INT, created TIMESTAMP_LTZ(6), PRIMARY KEY (id, created) NOT ENFORCED";
    String statement = "INSERT INTO declared_events %s SELECT id, created FROM events";
    declareEvents(columns, "");

    assertThatThrownBy(() -> streaming.explainSql(statement.formatted("")))
        .hasStackTraceContaining("set 'sink.delete-mode'");
    assertThat(
            streaming.explainSql(
                statement.formatted("/*+ OPTIONS('sink.delete-mode' = 'row') */"),
                ExplainDetail.JSON_EXECUTION_PLAN))
        .as("a synchronous chain needs no buffer")
        .contains("Writer")
        .doesNotContain("RetractionBuffer");
  }

  @Test
  void catalogRefusesDefinitionsThatItCannotStore() {
    assertThatThrownBy(
            () ->
                batch.executeSql(
                    "CREATE TABLE ranged (id INT PRIMARY KEY NOT ENFORCED) DISTRIBUTED BY RANGE(id)"))
        .hasStackTraceContaining("buckets are hash partitions");
    assertThatThrownBy(
            () -> batch.executeSql("ALTER TABLE events ADD (valid INT, invalid INT NOT NULL)"))
        .hasStackTraceContaining("'invalid'");
    assertThat(cluster.client.openTable("events").getSchema().hasColumn("valid")).isFalse();
  }

  private void declareEvents(String columns, String moreOptions) {
    streaming.executeSql(
        "CREATE TEMPORARY TABLE declared_events (%s) WITH ('connector' = 'lodestar', 'table' = 'events', 'servers' = '%s'%s)"
            .formatted(columns, cluster.processes.getServers(), moreOptions));
  }

  private static String formatLookup(String table, String condition) {
    return "SELECT e.id FROM (SELECT *, PROCTIME() p FROM (VALUES (1), (2)) v(id)) k JOIN %s FOR SYSTEM_TIME AS OF k.p e ON e.id = k.id AND %s"
        .formatted(table, condition);
  }

  @Test
  void lookupsAreAsynchronousByDefaultOnlyInBatchJobs() {
    String query = formatLookup("events", "TRUE");
    assertThat(batch.explainSql(query)).contains("async=");
    assertThat(streaming.explainSql(query)).contains("LookupJoin").doesNotContain("async=");
  }

  @Test
  void rejectedWriteFailsJob() {
    cluster.createTable("strict", "id INT, stock BIGINT NOT NULL, note STRING", "id");
    batch.executeSql(
        "CREATE TEMPORARY TABLE notes (id INT PRIMARY KEY NOT ENFORCED, note STRING) WITH ('connector' = 'lodestar', 'table' = 'strict', 'servers' = '"
            + cluster.processes.getServers()
            + "')");

    assertThatThrownBy(() -> batch.executeSql("INSERT INTO notes VALUES (1, 'x')").await())
        .hasStackTraceContaining("'stock'");
  }

  /**
   * The job runs in a process that has Flink and the shaded jar, and none of the client's
   * libraries.
   */
  @Test
  void stockAlertExampleRunsFromBundleJar() throws Exception {
    Table inventory = cluster.createTable("inventory", "sku STRING, stock BIGINT", "sku");
    cluster.createTable("low_stock", "sku STRING, stock BIGINT", "sku");
    inventory.upsertRow(Row.of("sku", "milk").withValue("stock", 2));
    inventory.upsertRow(Row.of("sku", "eggs").withValue("stock", 9));
    String script =
        Files.readString(Path.of("../examples/stock-alert/stock-alert.sql"))
            .replace("127.0.0.1:7400", cluster.processes.getServers());
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    Process job =
        new ProcessBuilder(
                java, "-Xmx1g", "-cp", buildBundleClassPath(), ScriptRunner.class.getName(), script)
            .redirectErrorStream(true)
            .redirectOutput(Path.of("target", "stock-alert.log").toFile())
            .start();
    try {
      cluster.waitForRows("low_stock", Set.of(Row.of("sku", "milk").withValue("stock", 2L)));
      inventory.updateColumns(Row.of("sku", "milk"), Assignment.addValue("stock", 10));
      inventory.updateColumns(Row.of("sku", "eggs"), Assignment.addValue("stock", -8));
      cluster.waitForRows("low_stock", Set.of(Row.of("sku", "eggs").withValue("stock", 1L)));
      inventory.updateColumns(Row.of("sku", "eggs"), Assignment.addValue("stock", 1));
      cluster.waitForRows("low_stock", Set.of(Row.of("sku", "eggs").withValue("stock", 2L)));
    } finally {
      job.destroyForcibly().waitFor();
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "computed | label AS UPPER(sku)",
        "virtual | changed_at TIMESTAMP_LTZ(6) METADATA FROM 'timestamp' VIRTUAL"
      })
  void partialInsertSkipsDeclaredColumnsThatAreNotStored(String kind, String declaration)
      throws Exception {
    String name = "partial_" + kind;
    Row row = Row.of("sku", "milk").withValue("price", 189L);
    cluster.createTable(name, "sku STRING, stock BIGINT, price BIGINT", "sku").upsertRow(row);
    long stock = 0;
    for (TableEnvironment environment : List.of(streaming, batch)) {
      environment.executeSql(
          ("CREATE TEMPORARY TABLE t (sku STRING, %s, stock BIGINT, price BIGINT, PRIMARY KEY (sku) NOT ENFORCED)"
                  + " WITH ('connector' = 'lodestar', 'servers' = '%s', 'table' = '%s')")
              .formatted(declaration, cluster.processes.getServers(), name));
      environment.executeSql("INSERT INTO t (stock, sku) VALUES (" + ++stock + ", 'milk')").await();
      assertThat(cluster.scanRows(name)).containsExactly(row.withValue("stock", stock));
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "STRING | 'milk' | REPEAT('x', 9000) | 0",
        "DOUBLE | 0 | -1 * CAST(x - 1 AS DOUBLE) | 1",
        "FLOAT | 0 | CAST(-1 * CAST(x - 1 AS FLOAT) AS FLOAT) | 1",
        "DOUBLE | CAST('NaN' AS DOUBLE) | SQRT(-x) | 1",
        "UUID | '0000000a-0000-0000-0000-00000000000b' | REPEAT('0000000A-0000-0000-0000-00000000000B', x) | 0"
      })
  void lookupJoinComparesKeysLikeSql(String type, String stored, String probe, int matchCount)
      throws Exception {
    String name = "by_" + (type + stored).replaceAll("\\W", "").toLowerCase(Locale.ROOT);
    cluster.createTable(name, "k " + type, "k");
    batch.executeSql("INSERT INTO %s VALUES (%s)".formatted(name, stored)).await();
    String query =
        "SELECT t.k FROM (SELECT %s k, PROCTIME() now FROM (VALUES (1), (1)) v(x)) p JOIN %s FOR SYSTEM_TIME AS OF p.now t ON t.k = p.k"
            .formatted(probe, name);

    assertThat(collectRows(streaming, query, 3)).hasSize(2 * matchCount);
  }

  @Test
  void refusedReplacementKeepsTheTable() {
    cluster.createTable("replaced", "id INT", "id").upsertRow(Row.of("id", 1));

    assertThatThrownBy(
            () -> batch.executeSql("CREATE OR REPLACE TABLE replaced AS SELECT id FROM events"))
        .hasStackTraceContaining("use DROP TABLE");
    assertThat(cluster.scanRows("replaced")).containsExactly(Row.of("id", 1));
  }

  @Test
  void automaticRuntimeModeKeepsOrderOfChanges() throws Exception {
    cluster.createTable("automatic", "id INT, step INT", "id");
    TableBinding binding = cluster.getAddress().bindTable("automatic");
    var environment =
        StreamExecutionEnvironment.getExecutionEnvironment()
            .setRuntimeMode(RuntimeExecutionMode.AUTOMATIC)
            .setParallelism(1);
    environment
        .fromSequence(0, 9999)
        .<RowData>map(
            index -> GenericRowData.of(index.intValue() % 100, index.intValue() / 100),
            InternalTypeInfo.of(binding.rowType()))
        .sinkTo(new LodestarSink(binding));

    environment.execute();

    assertThat(cluster.scanRows("automatic"))
        .hasSize(100)
        .extracting(row -> row.getValue("step"))
        .containsOnly(99);
  }

  private static String buildBundleClassPath() throws IOException {
    Pattern bundled =
        Pattern.compile(
            "/lodestar-[^/]*/target/|/io/(lodestar|netty)/|/com/(fasterxml|google|dynatrace|github)/|/it/unimi/|/parquet/");
    try (Stream<Path> files = Files.list(Path.of("target"))) {
      List<String> jars =
          files.map(Path::toString).filter(name -> name.endsWith("-bundle.jar")).toList();
      assertThat(jars).as("the bundle jars that the phase 'package' has built").hasSize(1);
      return Stream.of(
              jars.stream(),
              Stream.of("target/test-classes"),
              Splitter.on(File.pathSeparator)
                  .splitToStream(System.getProperty("java.class.path"))
                  .filter(entry -> !bundled.matcher(entry).find()))
          .flatMap(entries -> entries)
          .collect(Collectors.joining(File.pathSeparator));
    }
  }

  /** Returns the first {@code maxRowCount} rows, or fewer if the query ends. */
  private static List<String> collectRows(
      TableEnvironment environment, String query, int maxRowCount) throws Exception {
    List<String> rows = new ArrayList<>();
    try (var iterator = environment.executeSql(query).collect()) {
      while (rows.size() < maxRowCount && iterator.hasNext()) {
        rows.add(iterator.next().toString());
      }
    }
    return rows;
  }
}
