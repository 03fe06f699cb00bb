package io.lodestar.cli.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.lodestar.client.Lodestar;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.TableSpec;
import io.lodestar.client.Write;
import io.lodestar.client.history.TableScan;
import io.lodestar.core.history.OffsetRange;
import io.lodestar.core.schema.Schema;
import io.lodestar.history.plan.RangeIndex;
import io.lodestar.launcher.ProcessCluster;
import io.lodestar.parquet.FileSlice;
import io.lodestar.testkit.process.IcebergTools;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Point-in-time joins and pruning by key, with Spark and {@code lodestar_iceberg} on S3. */
@Tag("integration")
@Timeout(value = 10, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class IcebergPackageIT {
  @TempDir static Path directory;
  private static S3Scripts scripts;
  private static Lodestar client;
  private static Process python;
  private static PriceHistory prices;

  @BeforeAll
  static void startCluster() throws IOException {
    scripts =
        new S3Scripts(
            directory,
            ProcessCluster.createTestSpec(1)
                .withSetting("history.base-interval", "1s")
                .withSetting("history.compaction-interval", "1s")
                .withSetting("history.file-size", "1KiB"));
    python =
        scripts.startScript(
            "lodestar-integration-test/src/test/python/evaluate.py", IcebergTools.S3_CLASS_PATH);
    client = Lodestar.connectToCluster(scripts.getCluster().getServers());
    prices = new PriceHistory(client, scripts.getBlobs());
  }

  @AfterAll
  static void stopCluster() {
    client.close();
    scripts.close();
  }

  @Test
  void pointInTimeJoinsEqualScansAsOfEachEvent() throws IOException {
    String events = prices.formatEvents("TIMESTAMP");
    String view = "lodestar.default.`prices@%s..%s`".formatted(prices.getStart(), prices.getEnd());
    prices.verifyJoin(evaluate(formatSql(PriceHistory.formatJoin(events, view))));
    prices.verifyJoin(evaluate(formatJoin("SELECT * FROM " + events, "")));

    assertThat(
            evaluate(
                "catalog.scan_versions('prices', '%s', '%s')"
                    .formatted(prices.getStart(), prices.getEnd())))
        .isNotEmpty()
        .containsExactlyInAnyOrderElementsOf(evaluate(formatSql("SELECT * FROM " + view)));
  }

  @Test
  void sparkSqlDerivesTheRangeAsDocumented() throws IOException {
    String events = prices.formatEvents("TIMESTAMP");
    evaluate(formatSql("DECLARE relation STRING"));
    evaluate(
        formatSql(
            "SET VARIABLE relation = (SELECT format_string('lodestar.default.`prices@%s..%s`', date_format(min(event_time), FORMAT), date_format(max(event_time), FORMAT)) FROM "
                    .replace("FORMAT", "\\\"yyyy-MM-dd'T'HH:mm:ss.SSSSSSXXX\\\"")
                + events
                + ")"));
    prices.verifyJoin(evaluate(formatSql(PriceHistory.formatJoin(events, "IDENTIFIER(relation)"))));
  }

  @Test
  void joinKeepsEventsWithoutTimeAndRefusesWhatItCannotAnswer() throws IOException {
    String event = "SELECT 9 shop, 'sku0' sku, %s event_time";
    assertThat(evaluate(formatJoin(event.formatted("CAST(NULL AS TIMESTAMP)"), "")))
        .singleElement()
        .satisfies(row -> assertThat(row.get("price").isNull()).isTrue());
    String withPrice = event.formatted("1 price, TIMESTAMP '" + prices.getEnd() + "'");
    assertThat(evaluate(formatJoin(withPrice, ", prefix='list_'")))
        .singleElement()
        .satisfies(row -> assertThat(row.get("list_price").asLong()).isEqualTo(9));
    assertFails(formatJoin(withPrice, ""), "events also has the columns ['price']");
    assertFails(
        formatJoin(event.formatted("TIMESTAMP '" + prices.getExpiredTime() + "'"), ""),
        "retention has removed");
    assertFails(formatJoin(event.formatted("TIMESTAMP '2200-01-01'"), ""), "in the future");
    assertFails(formatJoin(event.formatted("DATE '2020-01-01'"), ""), "expected timestamp");
  }

  @Test
  void packageNamesTheCauseOfInvalidRequests() throws IOException {
    assertFails("catalog.scan_rows('absent')", "View does not exist: absent");
    assertFails("catalog.scan_rows('prices@bucket=1')", "invalid table name");
    assertFails("catalog.scan_rows('prices', columns=['cost'])", "cost");
    assertFails("catalog.scan_rows('prices', keys=[{'sku': 'sku0'}])", "not in the key [shop]");
    assertFails("catalog.scan_rows('prices', keys=[{'shop': 1.5}])", "shop");
    assertFails("catalog.scan_rows('prices', as_of=datetime.datetime.now())", "has no time zone");
    assertFails(
        "catalog.scan_rows('prices', as_of='%s')".formatted(prices.getExpiredTime()),
        "retention has removed");
    assertFails(
        "catalog.scan_versions('prices', '%s', '%s')".formatted(prices.getEnd(), prices.getStart()),
        "is after the end");
    assertFails("catalog.load_table('default.prices')", "lodestar_iceberg");
    assertFails("catalog.load_table('default.prices_snapshot')", "does not hold the current rows");
    assertFails(formatSql("SELECT * FROM lodestar.default.prices_snapshot"), "prices_snapshot");
    assertFails(formatSql("SELECT * FROM lodestar.default.`prices@bucket=4`"), "expected 0 to 3");
  }

  @Test
  void keysSelectExactlyTheirRows() throws IOException {
    Instant time = prices.getEnd();
    TableScan scan = prices.getTable().newScan().asOfTime(time);
    assertThat(listPrices(evaluate("catalog.scan_rows('prices', as_of='%s')".formatted(time))))
        .containsExactlyInAnyOrderElementsOf(listPrices(scan));
    // More keys than one request may have.
    assertThat(
            listPrices(
                evaluate(
                    "catalog.scan_rows('prices', columns=['price'], row_filter='price > 5',"
                        + " keys=[{'shop': shop} for shop in range(1500, 5, -1)])")))
        .isNotEmpty()
        .containsExactlyInAnyOrderElementsOf(listPrices(scan.filter("shop > 5 AND price > 5")));
    assertThat(evaluate("catalog.scan_rows('prices', keys=[])")).isEmpty();
    assertThat(evaluate("catalog.scan_changes('prices', keys=[])")).isEmpty();
  }

  @Test
  void keysOfEveryTypeFindTheirRow() throws IOException {
    Schema schema =
        Schema.parse(
            "a BOOLEAN, b BIGINT, c FLOAT, d DOUBLE, e DECIMAL(30,2), f STRING, g BYTES, h DATE,"
                + " i TIMESTAMP, j UUID, price BIGINT",
            "a,b,c,d,e,f,g,h,i,j".split(",", -1));
    Table table =
        client.createTable(TableSpec.of("typed", schema).withBucketCount(16).withReplicaCount(1));
    for (long index = 0; index < 40; index++) {
      table.upsertRow(
          Row.of("a", true)
              .withValue("b", Long.MIN_VALUE)
              .withValue("c", 0.1f)
              .withValue("d", 0.0)
              .withValue("e", new BigDecimal("1.50"))
              .withValue("f", "crème '😀")
              .withValue("g", new byte[] {-1, 0})
              .withValue("h", LocalDate.of(1969, 12, 31))
              .withValue("i", Instant.parse("2027-01-01T00:00:00.000001Z"))
              .withValue("j", new UUID(-1, index))
              .withValue("price", index));
    }
    new BlobInspector(scripts.getBlobs(), table.getInfo())
        .awaitHead("all is tiered", head -> Arrays.stream(head.tiered().offsets()).sum() == 40);
    String keys =
        """
        keys=[{'a': True, 'b': -2**63, 'c': 0.1, 'd': -0.0, 'e': decimal.Decimal('1.5'), \
        'f': "crème '😀", 'g': bytes([255, 0]), 'h': datetime.date(1969, 12, 31), \
        'i': datetime.datetime.fromisoformat('2027-01-01T01:00:00.000001+01:00'), \
        'j': uuid.UUID(int=(2**64 - 1 << 64) + index)} for index in (7, 8, 99)]\
        """;
    assertThat(listPrices(evaluate("catalog.scan_rows('typed', " + keys + ")")))
        .containsExactlyInAnyOrder(7L, 8L);
    assertThat(listPrices(evaluate("catalog.scan_changes('typed', " + keys + ")")))
        .containsExactlyInAnyOrder(7L, 8L);
  }

  /** The files without the key's bucket are deleted, so a query that opens one fails. */
  @Test
  void queriesOfOneKeyOpenOnlyTheFilesOfItsBucket() throws IOException {
    Table table =
        client.createTable(
            TableSpec.of("pruned", Schema.parse("id INT, price BIGINT", "id"))
                .withBucketCount(8)
                .withReplicaCount(1));
    var inspector = new BlobInspector(scripts.getBlobs(), table.getInfo());
    int bucket = table.upsertRow(Row.of("id", 7).withValue("price", 1L)).bucket();
    Instant start = Instant.now();
    List<CompletableFuture<?>> writes = new ArrayList<>();
    for (int id = 0; id < 40_000; id++) {
      writes.add(
          table.writeAsync(Write.upsert(Row.of("id", id).withValue("price", 31L * id * id))));
    }
    writes.forEach(CompletableFuture::join);
    inspector.awaitHead(
        "all changes are compacted and below a base",
        head ->
            Arrays.stream(head.tiered().offsets()).sum() == 40_001
                && BlobInspector.isMaintained(head));
    Instant end = Instant.now();
    deleteOtherFiles(inspector, bucket);

    long price = 31 * 7 * 7;
    String keys = "keys=[{'id': 7}]";
    assertThat(listPrices(evaluate("catalog.scan_rows('pruned', %s)".formatted(keys))))
        .containsExactly(price);
    assertThat(listPrices(evaluate("catalog.scan_changes('pruned', %s)".formatted(keys))))
        .containsExactlyInAnyOrder(1L, price);
    assertThat(
            listPrices(
                evaluate(
                    "catalog.scan_versions('pruned', '%s', '%s', %s)".formatted(start, end, keys))))
        .containsExactlyInAnyOrder(1L, price);
    String query = "SELECT price FROM lodestar.default.`pruned%s` WHERE id = 7";
    assertThat(listPrices(evaluate(formatSql(query.formatted("@bucket=" + bucket)))))
        .containsExactly(price);
    assertThat(listPrices(evaluate(formatSql(query.formatted("@" + start + "@bucket=" + bucket)))))
        .containsExactly(1L);
    assertThat(
            listPrices(
                evaluate(formatSql(query.formatted("_changelog") + " AND _bucket = " + bucket))))
        .containsExactlyInAnyOrder(1L, price);
    assertFails("catalog.scan_rows('pruned', row_filter='id = 7')", ".parquet");
    assertFails("catalog.scan_changes('pruned', row_filter='id = 7')", ".parquet");
  }

  private static void deleteOtherFiles(BlobInspector inspector, int keptBucket) {
    RangeIndex index = inspector.openIndex();
    Set<String> keptLocations = listLocations(index, keptBucket);
    for (int bucket = 0; bucket < index.getHead().table().bucketCount(); bucket++) {
      scripts
          .getBlobs()
          .delete(
              listLocations(index, bucket).stream()
                  .filter(location -> !keptLocations.contains(location))
                  .map(location -> location.substring(location.indexOf("tables/")))
                  .toList());
    }
  }

  /** Returns the bucket's changelog files, and those of each of its bases. */
  private static Set<String> listLocations(RangeIndex index, int bucket) {
    List<FileSlice> slices =
        new ArrayList<>(index.findSlices(new OffsetRange(bucket, 0, Long.MAX_VALUE)));
    for (var base = index.findBase(bucket, Long.MAX_VALUE);
        base != null;
        base = index.findBase(bucket, base.endOffset() - 1)) {
      slices.addAll(index.getStore().getSlices(bucket, base.files()));
    }
    return new HashSet<>(slices.stream().map(FileSlice::location).toList());
  }

  private static String formatSql(String query) {
    return "spark.sql(\"" + query + "\")";
  }

  private static String formatJoin(String eventsQuery, String options) {
    return "join_as_of(%s, 'prices', ['shop', 'sku'], 'event_time'%s)"
        .formatted(formatSql(eventsQuery), options);
  }

  private static List<Long> listPrices(List<JsonNode> rows) {
    return rows.stream().map(row -> row.get("price").asLong()).toList();
  }

  private static List<Long> listPrices(TableScan scan) {
    List<Long> result = new ArrayList<>();
    scan.forEachRow(row -> result.add((Long) row.getValue("price")));
    return result;
  }

  private static List<JsonNode> evaluate(String expression) throws IOException {
    return scripts.fetchRows(python, expression);
  }

  private static void assertFails(String expression, String message) throws IOException {
    scripts.assertFails(python, expression, message);
  }
}
