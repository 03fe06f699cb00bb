package io.lodestar.cli.history;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Iterables;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import io.lodestar.client.Field;
import io.lodestar.client.Lodestar;
import io.lodestar.client.NumericField;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.TableSpec;
import io.lodestar.client.Transaction;
import io.lodestar.client.Write;
import io.lodestar.core.history.OffsetRange;
import io.lodestar.core.row.Timestamps;
import io.lodestar.core.rpc.Json;
import io.lodestar.core.schema.Schema;
import io.lodestar.core.schema.SchemaChange;
import io.lodestar.launcher.Polling;
import io.lodestar.launcher.ProcessCluster;
import io.lodestar.testkit.process.IcebergTools;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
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
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final double PRICE = 788.9317;
  private static final long STOCK = 0x1122334455667788L;

  @TempDir static Path directory;
  private static S3Scripts scripts;
  private static Lodestar client;
  private static Process python;
  private static long oldSnapshotId;

  /** A time at which the table items had only the ids 0 and 1, as in {@link #oldSnapshotId}. */
  private static Instant oldTime;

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
    oldSnapshotId = fetchSnapshotId("items");
    oldTime =
        Timestamps.toInstant(
            fetchIds(
                    "spark.table('lodestar.default.items_changelog').selectExpr('unix_micros(_timestamp) id')")
                .getLast());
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
    assertFails(
        "spark.table('lodestar.default.page')",
        location + ": column 'price' of row group 0 fails the checksum");
    assertFails("spark.table('plain.default.page_changelog')", "checksum");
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
  void readsOfDamagedManifestFail(String kind) throws IOException {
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
    assertFails(
        "spark.table('lodestar.default.%s')".formatted(name), kind + ".avro fails the checksum");
  }

  @Test
  void sparkLosesNoRowToDamagedFooter() throws IOException {
    String location = writeDamagedFile("bounds", STOCK);
    for (String name : List.of("bounds", "bounds_changelog")) {
      assertFails(
          "spark.table('lodestar.default.%s').where('stock = %d')".formatted(name, STOCK),
          location + ": the footer fails the checksum");
    }
    assertFails("run_stream('bounds', 'bounds')", "the footer fails the checksum");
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

  /** In each expression, ITEMS is the view, TIME is {@link #oldTime}, and SNAPSHOT its commit. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "spark.read.option('timestampAsOf', 'TIME').table('ITEMS')",
        "spark.read.option('VERSIONASOF', SNAPSHOT).table('ITEMS')",
        "spark.read.format('iceberg').option('timestampAsOf', 'TIME').load('ITEMS')",
        "spark.read.option('timestampAsOf', 'TIME').table('lodestar.default.`items@bucket=0`')",
        "spark.table('lodestar.default.`items@SNAPSHOT`')",
        "spark.sql(\"FROM ITEMS TIMESTAMP AS OF 'TIME'\")",
        "spark.sql('FROM ITEMS VERSION AS OF SNAPSHOT')",
        "spark.sql(\"WITH old AS (FROM ITEMS WITH ('timestampAsOf' = 'TIME')) FROM old\")",
        "spark.sql(\"SELECT * FROM ITEMS WHERE id <= (SELECT max(id) FROM ITEMS WITH ('timestampAsOf' = 'TIME'))\")",
        "spark.sql('SELECT new.id FROM ITEMS new JOIN ITEMS VERSION AS OF SNAPSHOT old ON new.id = old.id')",
        "spark.sql(\"FROM ITEMS WITH /* old */ ('timestampAsOf' = 'TIME')\")",
        "spark.sql(\"FROM ITEMS WITH ('timestampAsOf' = {time})\", time='TIME')",
        "spark.sql(\"FROM ITEMS WITH ('timestampAsOf' = :time)\", {'time': 'TIME'})",
        "spark.sql(\"SELECT id, ? FROM IDENTIFIER(?) WITH ('a' = ']', versionAsOf SNAPSHOT)\", [1, 'ITEMS'])",
        "spark.sql(\"FROM IDENTIFIER('ITEMS' || '') WITH (versionAsOf SNAPSHOT)\")",
        "spark.sql(\"EXECUTE IMMEDIATE 'FROM ITEMS WITH (version' || 'AsOf SNAPSHOT)'\")",
        "spark.sql('CREATE TEMPORARY VIEW old_items AS FROM ITEMS WITH (versionAsOf SNAPSHOT)') and spark.table('old_items')",
        // Calls the JVM's session directly, as Scala and the spark-sql shell do.
        "DataFrame(spark._jsparkSession.sql(\"FROM ITEMS WITH ('timestampAsOf' = 'TIME')\"), spark)"
      })
  void sparkAppliesTimeTravelToView(String template) throws IOException {
    String expression =
        template
            .replaceAll("\\bITEMS\\b", "lodestar.default.items")
            .replaceAll("\\bTIME\\b", oldTime.toString())
            .replace("SNAPSHOT", String.valueOf(oldSnapshotId));
    assertThat(fetchIds("(" + expression + ").select('id')")).containsExactly(0L, 1L);
  }

  @ParameterizedTest
  @CsvSource({
    "items, start-snapshot-id, 1, the option start-snapshot-id does not apply",
    "items, AS-OF-TIMESTAMP, 1, the option as-of-timestamp does not apply",
    "items, branch, main, the option branch does not apply",
    "items, versionAsOf, 1, expected a snapshot id",
    "items, versionAsOf, 4611686018427387905, has no stored commit",
    "items, timestampAsOf, 2999-01-01, 2999-01-01",
    "items@tiered, timestampAsOf, 2020-01-01, already names a position",
    "absent, timestampAsOf, 2020-01-01, TABLE_OR_VIEW_NOT_FOUND"
  })
  void sparkRefusesOtherTimeTravelOnView(String name, String option, String value, String message)
      throws IOException {
    assertFails(
        "spark.read.option('%s', '%s').table('lodestar.default.`%s`')"
            .formatted(option, value, name),
        message);
  }

  @Test
  void viewNeedsTheJarsCatalogButChangelogDoesNot() throws IOException {
    for (String name : List.of("items", "`items@tiered`")) {
      assertFails(
          "spark.table('plain.default.%s')".formatted(name), "needs the jar lodestar-spark");
    }
    assertThat(fetchIds("spark.table('plain.default.items_changelog').select('id')")).hasSize(4);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "spark.read.option('locality', 'false').table('lodestar.default.items').select('id')",
        "(rows := spark.table('lodestar.default.items')).join(rows, 'id').select('id')",
        "spark.sql('SELECT a.id FROM lodestar.default.items a JOIN lodestar.default.items b ON a.id = 3 - b.id')",
        "spark.sql('SELECT lodestar.default.items.id FROM lodestar.default.items')",
        "spark.sql('SELECT id FROM lodestar.default.items a WHERE EXISTS (SELECT 1 FROM lodestar.default.items WHERE id = 3 - a.id)')"
      })
  void viewResolvesLikeATable(String expression) throws IOException {
    assertThat(fetchIds(expression)).containsExactly(0L, 1L, 2L, 3L);
  }

  @Test
  void sparkListsAndDescribesViewsButWritesNone() throws IOException {
    assertThat(evaluate("spark.sql(\"SHOW TABLES IN lodestar.default LIKE 'items*'\")"))
        .extracting(row -> row.get("tableName").asText())
        .containsExactlyInAnyOrder("items", "items_changelog");
    assertThat(evaluate("spark.sql('DESCRIBE lodestar.default.items')")).hasSize(13);
    assertFails(
        "spark.sql('INSERT INTO lodestar.default.items (id) VALUES (9)')", "does not support");
    assertFails("spark.sql('DELETE FROM lodestar.default.items')", "read-only");
    assertFails("spark.readStream.table('lodestar.default.items')", "read NAME_changelog");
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
  void streamRefusesTheCheckpointOfAnotherTable() throws IOException {
    commitIds(createTable("renewed", "id BIGINT"), 0, 3);
    String stream = "run_stream('renewed', 'renewed')";
    String plainStream = "run_stream('renewed', 'renewed_plain', catalog='plain')";
    assertThat(fetchIds(stream)).containsExactly(0L, 1L, 2L);
    assertThat(fetchIds(plainStream)).containsExactly(0L, 1L, 2L);
    long snapshotId = fetchSnapshotId("renewed");
    String pinned = "spark.table('lodestar.default.`renewed_changelog@%d`')".formatted(snapshotId);
    assertThat(fetchIds(pinned)).hasSize(3);

    client.getAdmin().dropTable("renewed");
    commitIds(createTable("renewed", "id BIGINT"), 100, 106);
    assertFails(stream, "is that of another table");
    assertFails(plainStream, "Cannot load current offset at snapshot " + snapshotId);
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
  void cachedDataFrameKeepsItsRows() throws IOException {
    Table table = createTable("cached", "id BIGINT");
    commitIds(table, 0, 1);
    assertThat(fetchIds("(kept := spark.table('lodestar.default.cached').where('id < 9').cache())"))
        .containsExactly(0L);
    commitIds(table, 1, 2);

    assertThat(fetchIds("kept.select('id')")).containsExactly(0L);
    assertThat(fetchIds("spark.table('lodestar.default.cached')")).containsExactly(0L, 1L);
  }

  @Test
  void dataFrameRefusesOtherColumnsAndAnotherTable() throws IOException {
    createTable("replaced", "id BIGINT, low INT, high INT");
    evaluate("(replaced := spark.table('lodestar.default.replaced')).limit(0)");

    client
        .getAdmin()
        .alterColumns(
            "replaced", new SchemaChange.RenameColumns(Map.of("low", "high", "high", "low")));
    assertFails("replaced.select('low')", "columns have changed");
    client.getAdmin().dropTable("replaced");
    createTable("replaced", "id BIGINT, low INT, high INT");
    assertFails("replaced.select('high')", "another table has taken the name");
  }

  @Test
  void tablesOfOneQueryHaveWholeTransactions() throws Exception {
    Table shelves = createStockTable("shelves");
    Table carts = createStockTable("carts");
    var isDone = new AtomicBoolean();
    CompletableFuture<Void> load =
        CompletableFuture.runAsync(() -> moveUnits(shelves, carts, isDone));
    String join =
        "spark.table('lodestar.default.shelves').union(spark.table('lodestar.default.carts'))";
    try {
      Polling.waitUntil(
          "a cut has transactions", TIMEOUT, () -> sumUnits("catalog.scan_rows('carts')") > 0);
      // The DataFrames of the first query are created at different cuts.
      evaluate("(early := spark.table('lodestar.default.shelves')).limit(0)");
      long firstCount = sumUnits("catalog.scan_rows('carts')");
      Polling.waitUntil(
          "a later cut follows",
          TIMEOUT,
          () -> sumUnits("catalog.scan_rows('carts')") > firstCount);

      assertThat(sumUnits("early.union(spark.table('lodestar.default.carts'))")).isZero();
      assertThat(sumUnits(join)).isZero();
      assertThat(
              sumUnits(
                  "spark.sql('SELECT sum(units) + (SELECT sum(units) FROM lodestar.default.carts)"
                      + " units FROM lodestar.default.shelves')"))
          .isZero();
      long cutId = fetchIds("[{'id': catalog.find_cut(['shelves', 'carts'])}]").getFirst();
      long cartCount = sumUnits("catalog.scan_rows('carts', cut=%d)".formatted(cutId));
      Polling.waitUntil(
          "a later cut follows", TIMEOUT, () -> sumUnits("catalog.scan_rows('carts')") > cartCount);
      assertThat(sumUnits("catalog.scan_rows('shelves', cut=%d)".formatted(cutId)))
          .isEqualTo(-cartCount);
      assertThat(sumUnits("spark.table('lodestar.default.`carts@cut=%d`')".formatted(cutId)))
          .isEqualTo(cartCount);
      assertFails("catalog.scan_rows('carts', cut=7)", "no cut has the id 7");
      checkCachedRows(join, cutId);
    } finally {
      isDone.set(true);
      load.get();
    }
  }

  /** Spark substitutes a cache even in a query that does not name its DataFrame. */
  private void checkCachedRows(String join, long cutId) throws IOException {
    String refusal = "cached rows of lodestar.default.shelves";
    String shelves = "spark.table('lodestar.default.shelves')";
    String pinned = "spark.table('lodestar.default.`%s@cut=" + cutId + "`')";
    try {
      long cachedCount = sumUnits(shelves + ".cache()");
      assertFails(join, refusal);
      assertFails(
          "spark.sql('SELECT units, (SELECT sum(units) FROM lodestar.default.shelves) FROM lodestar.default.carts')",
          refusal);
      assertThat(sumUnits(shelves + ".union(" + shelves + ")")).isEqualTo(2 * cachedCount);
      assertThat(
              fetchIds(shelves + ".join(spark.table('lodestar.default.items'), 'id').select('id')"))
          .isNotEmpty();
      assertThat(
              sumUnits(
                  pinned.formatted("shelves")
                      + ".cache().union("
                      + pinned.formatted("carts")
                      + ")"))
          .isZero();
      evaluate("spark.catalog.clearCache() or []");
      assertThat(sumUnits(join + ".cache()")).isZero();
    } finally {
      evaluate("spark.catalog.clearCache() or []");
    }
  }

  private static Table createStockTable(String name) {
    Table table =
        client.createTable(
            TableSpec.of(name, Schema.parse("id BIGINT, units BIGINT", "id"))
                .withBucketCount(3)
                .withReplicaCount(1));
    LongStream.range(0, 10).forEach(id -> table.upsertRow(Row.of("id", id).withValue("units", 0L)));
    return table;
  }

  private static void moveUnits(Table source, Table target, AtomicBoolean isDone) {
    NumericField<Long> units = Field.ofLong("units");
    for (long index = 0; !isDone.get(); index++) {
      client.commitTransaction(
          new Transaction()
              .addWrite(source, Write.update(Row.of("id", index % 10), units.addValue(-1L)))
              .addWrite(target, Write.update(Row.of("id", index % 7), units.addValue(1L))));
    }
  }

  private static long sumUnits(String expression) {
    try {
      return evaluate(expression).stream().mapToLong(row -> row.get("units").asLong()).sum();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Test
  void availableNowStreamResumesFromRecentCheckpoint() throws IOException {
    Table table = createTable("periodic", "id BIGINT");
    String stream = "run_stream('periodic', 'periodic', %s, availableNow=True)";
    assertThat(fetchIds(stream.formatted("{}"))).isEmpty();
    for (int start = 0; start < 70; start += 35) {
      commitIds(table, start, start + 35);

      assertThat(fetchIds(stream.formatted("{}")))
          .isEqualTo(LongStream.range(start, start + 35).boxed().toList());
    }
    assertThat(fetchIds(stream.formatted("{}"))).isEmpty();
    commitIds(table, 70, 73);
    String limits =
        "{'streaming-max-files-per-micro-batch': '1', 'async-micro-batch-planning-enabled': 'true'}";
    assertThat(fetchIds(stream.formatted(limits))).containsExactly(70L, 71L, 72L);
  }

  @Test
  void streamResumesCheckpointOfIcebergsCatalogUnlessItsIdsAreAmbiguous() throws IOException {
    Table table = createTable("upgraded", "id BIGINT");
    commitIds(table, 0, 1);
    assertThat(fetchIds("run_stream('upgraded', 'upgraded', catalog='plain')")).containsExactly(0L);
    commitIds(table, 1, 2);
    assertThat(fetchIds("run_stream('upgraded', 'upgraded')")).containsExactly(1L);

    // Before release 0.3.0, a snapshot's id was its sequence.
    Path offsets = directory.resolve("checkpoints/upgraded/offsets/1");
    Files.writeString(
        offsets,
        Files.readString(offsets).replace(String.valueOf(fetchSnapshotId("upgraded")), "2"));
    Files.delete(offsets.resolveSibling(".1.crc"));
    assertFails("run_stream('upgraded', 'upgraded')", "set the option trust-old-checkpoint=true");
    assertFails(
        "run_stream('upgraded', 'upgraded', {'trust-old-checkpoint': 'true'})",
        "Cannot load current offset at snapshot 2,");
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

    // The way in which docs/reference/iceberg.md continues a batch read.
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
}
