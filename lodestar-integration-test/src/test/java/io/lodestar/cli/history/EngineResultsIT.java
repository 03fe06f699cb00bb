package io.lodestar.cli.history;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Iterables;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import io.lodestar.client.Lodestar;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.TableSpec;
import io.lodestar.core.history.OffsetRange;
import io.lodestar.core.rpc.Json;
import io.lodestar.core.schema.Schema;
import io.lodestar.core.testing.ExpectedFailure;
import io.lodestar.launcher.ProcessCluster;
import io.lodestar.testkit.process.IcebergTools;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Spark and {@code lodestar_iceberg} on S3 return the right rows, or fail. */
@Tag("integration")
@Timeout(value = 10, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class EngineResultsIT {
  private static final double PRICE = 788.9317;
  private static final long STOCK = 0x1122334455667788L;

  @TempDir static Path directory;
  private static S3Scripts scripts;
  private static Lodestar client;
  private static Process python;

  @BeforeAll
  static void startCluster() throws IOException {
    scripts =
        new S3Scripts(
            directory, ProcessCluster.createTestSpec(1).withSetting("tiering.interval", "100ms"));
    python =
        scripts.startScript(
            "lodestar-integration-test/src/test/python/evaluate.py", IcebergTools.S3_CLASS_PATH);
    client = Lodestar.connectToCluster(scripts.getCluster().getServers());
    Table items =
        createTable(
            "items",
            "id BIGINT, stock INT, state STRING, score DOUBLE, ratio FLOAT, price DECIMAL(9,2),"
                + " big BIGINT, seen TIMESTAMP, due DATE, tag UUID, payload BYTES, flag BOOLEAN");
    commitRow(items, Row.of("id", 0L));
    commitRow(
        items,
        createItem(1, "open", 0.25)
            .withValue("ratio", 0.1f)
            .withValue("price", new BigDecimal("1.50"))
            .withValue("big", (1L << 53) + 1)
            .withValue("seen", Instant.parse("2027-01-01T00:00:00Z"))
            .withValue("due", LocalDate.of(2027, 1, 1))
            .withValue("tag", new UUID(-1, 0))
            .withValue("payload", new byte[] {-1})
            .withValue("flag", true));
    client.getAdmin().addColumn("items", Schema.parse("id INT, added INT", "id").getColumn(1));
    items = client.openTable("items");
    commitRow(items, createItem(2, "paid", -0.0).withValue("added", 2));
    commitRow(items, createItem(3, "a\tb\\", Double.NaN).withValue("added", 3));
  }

  @AfterAll
  static void stopCluster() {
    client.close();
    scripts.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          stock > 1.5                                     | [2, 3]
          1.4 <= stock                                    | [2, 3]
          stock = 1.5 or stock = '1.5'                    | []
          stock != 1.5                                    | [1, 2, 3]
          stock < 3000000000                              | [1, 2, 3]
          not stock > 1e999999999                         | [1, 2, 3]
          stock in (1, 2.5, 3.0)                          | [1, 3]
          stock not in (1.5, 2.5)                         | [1, 2, 3]
          not (stock between 1.1 and 2.9 or flag = TRUE)  | []
          not (stock > 1 and stock < 3 and true)          | [1, 3]
          state not in ('open', 'paid')                   | [3]
          state = 'a\tb\\'                                | [3]
          state like '_p%'                                | [1]
          state like '%b\\\\%' and state like 'a_b\\\\%'  | [3]
          state not like '%\\\\' and state like '\\o%'    | [1]
          state like 'op.n' or state like 'ope\\_'        | []
          state not like 'p%'                             | [1, 3]
          score in (0.0, 0.25)                            | [1, 2]
          score > 0.1                                     | [1, 3]
          score < 'NaN'                                   | [1, 2]
          score is not nan                                | [1, 2]
          score < 0.25000000000000000001                  | [1, 2]
          ratio = 0.1 and ratio < 0.100000001             | [1]
          price = 1.5 and price < 1.501                   | [1]
          big = '9007199254740993'                        | [1]
          seen < '2027-01-01T01:00:00.0000001+01:00'      | [1]
          due = '2027-01-01' and due < '+12027-01-01'     | [1]
          tag > '7fffffff-0000-0000-0000-000000000000'    | [1]
          payload > X'7f'                                 | [1]
          added != 2                                      | [3]
          added is null                                   | [0, 1]
          """)
  void pythonFiltersAreExact(String filter, String expectedIds) throws IOException {
    for (String scan : listPythonScans("items", filter)) {
      assertThat(fetchIds(scan)).as(scan).hasToString(expectedIds);
    }
  }

  @Test
  void pythonLikeMatchesEscapedBackslash() throws IOException {
    for (String scan : listPythonScans("items", "state like '%\\\\'")) {
      List<Long> ids = fetchIds(scan);
      assertThat(ids).withFailMessage("wrong ids: %s", ids).containsExactly(3L);
    }
  }

  @Test
  void pyIcebergScansPruneCountAndLimitExactly() throws IOException {
    String scan = "catalog.load_table('default.items_changelog').scan";
    assertThat(
            fetchIds(
                scan
                    + "('_offset > 1.5').filter('added != 3').select('id').to_arrow_batch_reader()"))
        .containsExactly(2L);
    assertThat(fetchIds("[{'id': %s('_offset < 2.4').count()}]".formatted(scan)))
        .containsExactly(3L);
    assertThat(fetchIds(scan + "(limit=3).select('id').to_arrow_batch_reader()")).hasSize(3);
  }

  @Test
  void pythonRefusesConstantsOfAnotherType() throws IOException {
    assertFails("catalog.scan_rows('items', row_filter='state = 1')", "column 'state'");
    commitRow(createTable("names", "id STRING"), Row.of("id", "milk"));
    assertFails("catalog.scan_rows('names', keys=[{'id': b'milk'}])", "column 'id'");
  }

  @Test
  void readsOfDamagedPageFail() throws IOException {
    String location = writeDamagedFile("page", Double.doubleToLongBits(PRICE));
    for (String scan : listPythonScans("page", "price > 0")) {
      assertFails(scan, location + ": column 'price' of row group 0 fails the checksum");
    }
    assertFails("spark.table('lodestar.default.page')", "checksum");
  }

  @Test
  void pythonReadsOfDamagedFooterFail() throws IOException {
    String location = writeDamagedFile("footer", STOCK);
    for (String scan : listPythonScans("footer", "stock = " + STOCK)) {
      assertFails(scan, location + ": the footer fails the checksum");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"manifest", "snapshot"})
  void pythonReadsOfDamagedManifestFail(String kind) throws IOException {
    String name = kind + "_damage";
    Table table = createTable(name, "id BIGINT");
    commitRow(table, Row.of("id", 1L));
    for (String blobName :
        scripts.getBlobs().list("tables/" + table.getInfo().uuid() + "/metadata")) {
      if (!blobName.endsWith(kind + ".avro")) {
        continue;
      }
      byte[] content = scripts.getBlobs().read(blobName);
      // The header ends with the same marker as the file, and the count of records follows it.
      byte[] marker = Arrays.copyOfRange(content, content.length - 16, content.length);
      int countOffset = Bytes.indexOf(content, marker) + marker.length;
      if (countOffset < content.length) {
        content[countOffset] = 0;
        scripts.getBlobs().delete(List.of(blobName));
        scripts.getBlobs().write(blobName, content);
      }
    }
    for (String scan : listPythonScans(name, "id > 0")) {
      assertFails(scan, kind + ".avro fails the checksum");
    }
  }

  @Test
  @ExpectedFailure(bug = "python-skips-checksums", symptom = "wrong rows: \\[\\]")
  void sparkLosesNoRowToDamagedFooter() throws IOException {
    writeDamagedFile("bounds", STOCK);
    assertOneRowOrFailure(
        "spark.table('lodestar.default.bounds').where('stock = %d')".formatted(STOCK));
  }

  @Test
  void joinKeepsTheEventsOfItsCall() throws IOException {
    Table orders = createTable("orders", "id BIGINT");
    commitRow(orders, Row.of("id", 1L));
    evaluate(
        "(joined := join_as_of(spark.table('lodestar.default.orders_changelog'), 'items', ['id'],"
            + " '_timestamp', columns=['stock'])).limit(0)");
    commitRow(orders, Row.of("id", 2L));
    assertThat(evaluate("joined.select('id', 'stock')")).hasToString("[{\"id\":1,\"stock\":1}]");
    assertThat(fetchIds("spark.table('lodestar.default.orders_changelog')")).hasSize(2);
  }

  @ParameterizedTest
  @CsvSource({"timestampAsOf, 2020-01-01", "VERSIONASOF, 1", "start-snapshot-id, 1"})
  void pySparkRefusesTimeTravelOptionsOnView(String option, String value) throws IOException {
    assertFails(
        "spark.read.option('%s', '%s').table('lodestar.default.items').select('id')"
            .formatted(option, value),
        "read `NAME@TIME`");
  }

  @ParameterizedTest
  @CsvSource({
    "SELECT id FROM %s",
    "WITH old AS (SELECT id FROM %s) FROM old",
    "SELECT (SELECT max(id) FROM %s) id"
  })
  void pySparkSqlRefusesTimeTravelOptionsOnView(String query) throws IOException {
    String expression = "spark.sql(\"" + query + "\")";
    assertFails(
        expression.formatted("lodestar.default.items WITH ('timestampAsOf' = '2020-01-01')"),
        "read `NAME@TIME`");
    assertThat(fetchIds(expression.formatted("lodestar.default.items WITH ('locality' = 'false')")))
        .contains(3L);
    String changelog =
        "lodestar.default.items_changelog WITH ('versionAsOf' = '%d')"
            .formatted(fetchSnapshotId("items"));
    assertThat(fetchIds(expression.formatted(changelog))).contains(3L);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "\"FROM lodestar.default.items WITH /* old */ ('timestampAsOf' = '2020-01-01')\"",
        "\"FROM lodestar.default.items WITH ('timestampAsOf' = {time})\", time='2020-01-01'",
        "\"FROM lodestar.default.items WITH ('timestampAsOf' = :time)\", {'time': '2020-01-01'}",
        "\"SELECT ? FROM IDENTIFIER(?) WITH ('a' = ']', versionAsOf 1)\", [1, 'lodestar.default.items']",
        "\"EXECUTE IMMEDIATE 'FROM lodestar.default.items WITH (versionAsOf 1)'\""
      })
  void pySparkSqlRefusesOtherSpellingsOfTimeTravelOptions(String arguments) throws IOException {
    assertFails("spark.sql(" + arguments + ")", "read `NAME@TIME`");
  }

  @Test
  void pySparkAppliesTimeTravelOptionsToChangelog() throws IOException {
    Table table = createTable("travel", "id BIGINT");
    commitIds(table, 0, 1);
    String reader = "spark.read.option('versionAsOf', %d)".formatted(fetchSnapshotId("travel"));
    commitIds(table, 1, 2);
    assertThat(fetchIds(reader + ".table('lodestar.default.travel_changelog')"))
        .containsExactly(0L);
    assertThat(fetchIds("spark.read.table('lodestar.default.travel')")).containsExactly(0L, 1L);
  }

  @Test
  @ExpectedFailure(bug = "spark-view-ignores-time-travel", symptom = "4 rows before the table")
  void sparkSqlAppliesOrRefusesTimeTravelOptionsOnView() throws IOException {
    String query =
        "SELECT count(*) total FROM lodestar.default.items WITH ('timestampAsOf' = '2020-01-01')";
    // Calls the JVM's session directly, as Scala and the spark-sql shell do.
    String expression =
        "[{'total': spark._jsparkSession.sql(\"" + query + "\").first().getLong(0)}]";
    int total = scripts.submitLine(python, expression).getFirst().path("total").asInt();
    assertThat(total).withFailMessage("%d rows before the table existed", total).isZero();
  }

  @Test
  void streamRefusesTheCheckpointOfAnotherTable() throws IOException {
    commitIds(createTable("renewed", "id BIGINT"), 0, 3);
    String stream = "run_stream('renewed', 'renewed')";
    assertThat(fetchIds(stream)).containsExactly(0L, 1L, 2L);
    long snapshotId = fetchSnapshotId("renewed");
    String pinned = "spark.table('lodestar.default.`renewed_changelog@%d`')".formatted(snapshotId);
    assertThat(fetchIds(pinned)).hasSize(3);

    client.getAdmin().dropTable("renewed");
    commitIds(createTable("renewed", "id BIGINT"), 100, 106);
    assertFails(stream, "Cannot load current offset at snapshot " + snapshotId);
    assertFails(pinned, "TABLE_OR_VIEW_NOT_FOUND");
  }

  @Test
  void dataFrameOfViewFollowsLaterCommits() throws IOException {
    Table table = createTable("prices", "id BIGINT, price INT");
    evaluate("(empty := spark.table('lodestar.default.prices')).limit(0)");
    commitRow(table, Row.of("id", 1L).withValue("price", 100));
    evaluate("(current := spark.table('lodestar.default.prices')).limit(0)");
    evaluate("(tiered := spark.table('lodestar.default.`prices@tiered`')).limit(0)");
    commitRow(table, Row.of("id", 1L).withValue("price", 200));

    assertThat(evaluate("empty.select('price')")).hasToString("[{\"price\":200}]");
    assertThat(evaluate("current.select('price')")).hasToString("[{\"price\":200}]");
    assertThat(evaluate("tiered.select('price')")).hasToString("[{\"price\":100}]");
  }

  @Test
  @ExpectedFailure(
      bug = "spark-available-now-fails-after-64-commits",
      symptom = "Cannot load current offset|older commits are not listed")
  void availableNowStreamResumesFromRecentCheckpoint() throws IOException {
    Table table = createTable("periodic", "id BIGINT");
    for (int start = 0; start < 70; start += 35) {
      commitIds(table, start, start + 35);

      assertThat(fetchIds("run_stream('periodic', 'periodic', availableNow=True)")).hasSize(35);
    }
  }

  @Test
  void streamsOmitNoCommit() throws IOException {
    Table table = createTable("events", "id BIGINT");
    assertThat(fetchIds("run_stream('events', 'empty')")).isEmpty();
    for (int start = 0; start < 70; start += 35) {
      commitIds(table, start, start + 35);
      assertThat(fetchIds("run_stream('events', 'current')"))
          .isEqualTo(LongStream.range(start, start + 35).boxed().toList());
    }
    for (String arguments : List.of("'empty'", "'new'", "'old', {'stream-from-timestamp': '1'}")) {
      assertFails("run_stream('events', %s)".formatted(arguments), "older commits are not listed");
    }

    // The way in which docs/iceberg.md continues a batch read.
    String snapshot = "catalog.load_table('default.events_changelog').current_snapshot()";
    long millis = fetchIds("[{'id': %s.timestamp_ms + 1}]".formatted(snapshot)).getFirst();
    commitIds(table, 70, 72);
    assertThat(
            fetchIds(
                "run_stream('events', 'recent', {'stream-from-timestamp': '%d'})"
                    .formatted(millis)))
        .containsExactly(70L, 71L);
  }

  @ParameterizedTest
  @CsvSource({"history", "files", "entries", "snapshots", "changes"})
  void sparkReadsTableWithTheNameOfMetadataTable(String name) throws IOException {
    commitIds(createTable(name, "id BIGINT"), 7, 8);
    assertThat(fetchIds("spark.table('lodestar.default.%s')".formatted(name))).containsExactly(7L);
    assertThat(
            fetchIds(
                "spark.sql('SELECT snapshot_id id FROM lodestar.default.%s_changelog.snapshots')"
                    .formatted(name)))
        .contains(fetchSnapshotId(name));
  }

  private static Table createTable(String name, String columns) {
    return client.createTable(
        TableSpec.of(name, Schema.parse(columns, "id")).withBucketCount(1).withReplicaCount(1));
  }

  private static Row createItem(int id, String state, double score) {
    return Row.of("id", (long) id)
        .withValue("stock", id)
        .withValue("state", state)
        .withValue("score", score);
  }

  private static void commitIds(Table table, long start, long end) {
    LongStream.range(start, end).forEach(id -> commitRow(table, Row.of("id", id)));
  }

  private static void commitRow(Table table, Row row) {
    long offset = table.upsertRow(row).offset();
    new BlobInspector(scripts.getBlobs(), table.getInfo())
        .awaitHead("the row is tiered", head -> head.tiered().offsets()[0] > offset);
  }

  /** Flips a bit of each plainly encoded {@code value} in a new table's only file. */
  private static String writeDamagedFile(String name, long value) {
    Table table = createTable(name, "id BIGINT, price DOUBLE, stock BIGINT");
    commitRow(table, Row.of("id", 1L).withValue("price", PRICE).withValue("stock", STOCK));
    var index = new BlobInspector(scripts.getBlobs(), table.getInfo()).openIndex();
    String location =
        Iterables.getOnlyElement(index.findSlices(new OffsetRange(0, 0, 1))).location();
    String blobName = location.substring(location.indexOf("tables/"));
    byte[] content = scripts.getBlobs().read(blobName);
    byte[] encoded = Longs.toByteArray(Long.reverseBytes(value));
    assertThat(content).containsSequence(encoded);
    for (int position; (position = Bytes.indexOf(content, encoded)) >= 0; ) {
      content[position + 6] ^= 0x10;
    }
    scripts.getBlobs().delete(List.of(blobName));
    scripts.getBlobs().write(blobName, content);
    return location;
  }

  private static List<String> listPythonScans(String table, String filter) {
    String literal = new String(Json.encode(filter), UTF_8);
    return Stream.of(
            "catalog.scan_rows('%s', row_filter=%s, columns=['id'])",
            "catalog.scan_changes('%s', row_filter=%s, columns=['id'])",
            "catalog.load_table('default.%s_changelog').scan(%s, ('id',)).to_arrow_batch_reader()")
        .map(scan -> scan.formatted(table, literal))
        .toList();
  }

  private static long fetchSnapshotId(String table) throws IOException {
    return fetchIds(
            "[{'id': catalog.load_table('default.%s_changelog').current_snapshot().snapshot_id}]"
                .formatted(table))
        .getFirst();
  }

  private static List<Long> fetchIds(String expression) throws IOException {
    return evaluate(expression).stream().map(row -> row.get("id").asLong()).sorted().toList();
  }

  private static List<JsonNode> evaluate(String expression) throws IOException {
    return scripts.fetchRows(python, expression);
  }

  private static void assertFails(String expression, String message) throws IOException {
    scripts.assertFails(python, expression, message);
  }

  private static void assertOneRowOrFailure(String expression) throws IOException {
    List<JsonNode> rows = scripts.submitLine(python, expression);
    assertThat(rows).withFailMessage("wrong rows: %s", rows).hasSize(1);
  }
}
