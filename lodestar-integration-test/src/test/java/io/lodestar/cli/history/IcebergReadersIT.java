package io.lodestar.cli.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Lists;
import io.lodestar.client.Lodestar;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.TableSpec;
import io.lodestar.client.Write;
import io.lodestar.client.WriteResult;
import io.lodestar.client.history.TableScan;
import io.lodestar.client.stream.ChangeStream;
import io.lodestar.client.stream.StreamEnd;
import io.lodestar.client.stream.StreamOptions;
import io.lodestar.core.change.ChangeType;
import io.lodestar.core.json.JsonValues;
import io.lodestar.core.row.RowBuilder;
import io.lodestar.core.row.RowReader;
import io.lodestar.core.row.Timestamps;
import io.lodestar.core.rpc.Json;
import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.Schema;
import io.lodestar.history.iceberg.TableKind;
import io.lodestar.history.metadata.Head;
import io.lodestar.history.metadata.Segment;
import io.lodestar.launcher.ClusterSpec;
import io.lodestar.launcher.ProcessCluster;
import io.lodestar.testkit.process.IcebergTools;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Reads from S3 through the REST catalog with Spark and PyIceberg, which share no code with the
 * project. {@code .ci/install-tools} installs them.
 */
@Tag("integration")
@Timeout(value = 15, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class IcebergReadersIT {

  private static final Schema SCHEMA =
      Schema.parse(
          "shop INT, sku STRING, stock BIGINT NOT NULL, listed BOOLEAN, weight FLOAT, rating DOUBLE,"
              + " price DECIMAL(10,2), total DECIMAL(30,4), photo BYTES, expires DATE,"
              + " counted TIMESTAMP, supplier UUID",
          "shop",
          "sku");

  @TempDir Path directory;

  private final RandomGenerator random = new SplittableRandom(1);
  private S3Scripts scripts;
  private Table table;
  private long changeCount;

  @Test
  void outsideReadersSeeTheRowsThatScanSees() throws Exception {
    // Only the large write gives the buckets a base, so the view is read with and without one.
    ClusterSpec spec =
        ProcessCluster.createTestSpec(3)
            // Small pages, so that tiering joins encoded ones as it does under load.
            .withSetting("tiering.size", "64KiB")
            .withSetting("history.compaction-interval", "5s")
            .withSetting("history.base-min-changes", "400");
    try (var started = new S3Scripts(directory, spec);
        Lodestar client = Lodestar.connectToCluster(started.getCluster().getServers())) {
      scripts = started;
      table = client.createTable(TableSpec.of("stock", SCHEMA).withBucketCount(3));
      var inspector = new BlobInspector(scripts.getBlobs(), table.getInfo());
      Process spark = startScript("spark_query.py", IcebergTools.S3_CLASS_PATH);
      awaitTiering(inspector);
      verifyView(spark);

      writeRandomRows(300, inspector);
      verifyView(spark);
      Instant beforeBases = Instant.now();

      writeRandomRows(2000, inspector);
      verifyChangelog(querySpark(spark, "SELECT * FROM lodestar.default.stock_changelog"));
      inspector.awaitHead(
          "every bucket has a base",
          head -> head.baseSummaries().stream().allMatch(base -> base.endOffset() > 0));
      verifyView(spark);

      writeRandomRows(50, inspector);
      Instant afterBases = Instant.now();
      client.getAdmin().addColumn("stock", Column.parse("note STRING"));
      table.refreshInfo();
      writeRandomRows(200, inspector);
      verifyView(spark);

      inspector.awaitHead(
          "all changes are compacted",
          head -> head.segments().stream().allMatch(Segment::compacted));
      verifyView(spark);
      verifyChangelog(querySpark(spark, "SELECT * FROM lodestar.default.stock_changelog"));
      verifyChangelog(scanWithPyIceberg("stock_changelog"));
      Head compacted = inspector.openIndex().getHead();
      String snapshot = "stock_snapshot@" + compacted.sequence() + "@" + table.getInfo().uuid();
      verifySnapshot(
          querySpark(spark, "SELECT * FROM lodestar.default.`" + snapshot + "`"), compacted);
      verifySnapshot(scanWithPyIceberg(snapshot), compacted);
      assertThat(scanWithPyIceberg("stock_changelog", "_bucket == 1 and _offset < 10")).hasSize(10);
      assertThat(querySpark(spark, "SHOW TABLES IN lodestar.default")).hasSize(2);
      verifyAggregates(spark, "`" + snapshot + "`");
      verifyAggregates(spark, "stock_changelog");
      verifyOlderRows(spark, beforeBases);
      verifyOlderRows(spark, afterBases);
      verifyRows(
          querySpark(
              spark, "SELECT * FROM lodestar.default.stock TIMESTAMP AS OF '" + beforeBases + "'"),
          table.newScan().asOfTime(beforeBases));

      client.getAdmin().setTableOptionsAndExpireHistory("stock", Map.of("retention", "1s"));
      inspector.awaitHead("all changes have expired", head -> head.segments().isEmpty());
      client.getAdmin().setTableOptions("stock", Map.of("retention", "forever"));
      writeRandomRows(20, inspector);
      Instant afterExpiry = Instant.now();
      writeRandomRows(2500, inspector);
      inspector.awaitHead(
          "a bucket has a newer base",
          head -> head.baseSummaries().getFirst().endOffset() > head.earliestOffsets()[0]);
      verifyOlderRows(spark, afterExpiry);
      verifyView(spark);
      scripts.assertFails(spark, formatAsOfQuery(beforeBases), "retention has removed");
    }
  }

  private void writeRandomRows(int count, BlobInspector inspector) {
    List<CompletableFuture<WriteResult>> results = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      Row key = Row.of("shop", random.nextInt(5)).withValue("sku", "kü" + random.nextInt(40));
      results.add(
          table.writeAsync(
              random.nextInt(4) == 0 ? Write.delete(key) : Write.upsert(createRow(key))));
    }
    changeCount += results.stream().filter(result -> result.join().isApplied()).count();
    awaitTiering(inspector);
  }

  private void awaitTiering(BlobInspector inspector) {
    inspector.awaitHead(
        "all changes are tiered",
        head ->
            Arrays.stream(head.tiered().offsets()).sum() == changeCount
                && head.table().schema().equals(table.getSchema()));
  }

  private Row createRow(Row key) {
    Row row = key.withValue("stock", random.nextLong());
    Map<String, Object> values = new TreeMap<>();
    values.put("listed", random.nextBoolean());
    values.put("weight", random.nextInt(1000) / 8f);
    values.put("rating", random.nextDouble());
    values.put("price", BigDecimal.valueOf(random.nextLong(-99_999, 99_999), 2));
    values.put("total", BigDecimal.valueOf(random.nextLong(), 4));
    values.put("photo", new byte[] {(byte) random.nextInt(), 0});
    values.put("expires", LocalDate.ofEpochDay(random.nextInt(30_000)));
    values.put("counted", Timestamps.toInstant(random.nextLong(2_000_000_000_000_000L)));
    values.put("supplier", new UUID(random.nextLong(), random.nextLong()));
    values.put("note", "note " + random.nextInt(3));
    for (Map.Entry<String, Object> value : values.entrySet()) {
      if (table.getSchema().hasColumn(value.getKey()) && random.nextInt(6) > 0) {
        row = row.withValue(value.getKey(), value.getValue());
      }
    }
    return row;
  }

  private void verifyView(Process spark) throws IOException {
    verifyRows(querySpark(spark, "SELECT * FROM lodestar.default.stock"), table.newScan());
    verifyRows(scripts.readRows(startScript("pyiceberg_rows.py", "stock")), table.newScan());
  }

  private void verifyOlderRows(Process spark, Instant time) throws IOException {
    verifyRows(querySpark(spark, formatAsOfQuery(time)), table.newScan().asOfTime(time));
    verifyRows(
        scripts.readRows(startScript("pyiceberg_rows.py", "stock", "--as-of", time.toString())),
        table.newScan().asOfTime(time));
  }

  private static String formatAsOfQuery(Instant time) {
    return "SELECT * FROM lodestar.default.`stock@" + time + "`";
  }

  /** Spark answers the first query from statistics if it can. The filter makes it read the data. */
  private void verifyAggregates(Process spark, String tableName) throws IOException {
    for (String column : List.of("_bucket", "_offset", "_timestamp", "price", "note")) {
      String query =
          "SELECT min(%1$s), max(%1$s), count(%2$s) FROM lodestar.default.%3$s"
              .formatted(column, column.startsWith("_") ? "*" : column, tableName);
      assertThat(querySpark(spark, query))
          .isEqualTo(querySpark(spark, query + " WHERE abs(_offset) >= 0"));
    }
  }

  private void verifySnapshot(List<JsonNode> rows, Head head) {
    long[] offsets = TableKind.SNAPSHOT.getEndOffsets(head);
    verifyRows(
        rows, table.newScan().asOfEndOffsets(Map.of(0, offsets[0], 1, offsets[1], 2, offsets[2])));
  }

  private void verifyRows(List<JsonNode> rows, TableScan scan) {
    List<Row> expected = new ArrayList<>();
    scan.forEachRow(expected::add);
    assertThat(Lists.transform(rows, this::parseRow)).containsExactlyInAnyOrderElementsOf(expected);
  }

  private void verifyChangelog(List<JsonNode> rows) {
    Map<String, JsonNode> byPosition = new HashMap<>();
    rows.forEach(row -> byPosition.put(row.get("_bucket") + ":" + row.get("_offset"), row));
    assertThat(rows).hasSize((int) changeCount);
    try (ChangeStream stream = table.openStream(StreamOptions.DEFAULT.withEnd(StreamEnd.CURRENT))) {
      stream.forEachChange(
          change -> {
            JsonNode row = byPosition.remove(change.bucket() + ":" + change.offset());
            assertThat(row.get("_op").asText()).isEqualTo(change.type().getLabel());
            assertThat(Timestamps.parse(row.get("_timestamp").asText()))
                .isEqualTo(change.timestamp());
            assertThat(parseRow(row))
                .isEqualTo(change.after() == null ? change.before() : change.after());
            if (change.type() == ChangeType.UPDATE) {
              assertThat(row.get("_old_stock").asLong())
                  .isEqualTo(change.before().getValue("stock"));
            }
          });
    }
    assertThat(byPosition).isEmpty();
  }

  private Row parseRow(JsonNode json) {
    var builder = new RowBuilder(table.getSchema());
    for (Column column : table.getSchema().getColumns()) {
      byte[] value = Json.encode(json.required(column.name()));
      try (JsonParser parser = JsonValues.newParser(value, 0, value.length)) {
        parser.nextToken();
        builder.set(column.name(), JsonValues.read(parser, column));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return Row.copyOf(new RowReader(table.getSchema()).wrap(builder.toKey(), builder.toValue()));
  }

  private List<JsonNode> querySpark(Process spark, String query) throws IOException {
    return scripts.fetchRows(spark, query);
  }

  private List<JsonNode> scanWithPyIceberg(String... arguments) throws IOException {
    return scripts.readRows(startScript("pyiceberg_scan.py", arguments));
  }

  private Process startScript(String script, String... arguments) throws IOException {
    return scripts.startScript("examples/iceberg/" + script, arguments);
  }
}
