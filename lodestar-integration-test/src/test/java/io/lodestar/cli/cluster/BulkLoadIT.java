package io.lodestar.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.lodestar.client.BulkLoad;
import io.lodestar.client.Lodestar;
import io.lodestar.client.LodestarException;
import io.lodestar.client.Row;
import io.lodestar.client.StoredRow;
import io.lodestar.client.Table;
import io.lodestar.client.TableSpec;
import io.lodestar.core.schema.Schema;
import io.lodestar.launcher.ProcessCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Loads tables that are many times larger than the index's memory. */
class BulkLoadIT {
  private static final int ROW_COUNT = 30_000;

  @TempDir static Path directory;
  private static ClusterFixture cluster;

  @BeforeAll
  static void startCluster() {
    cluster =
        new ClusterFixture(
            directory.resolve("cluster"),
            ProcessCluster.createTestSpec(1).withSetting("index.memory", "512KiB"));
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void loadsNewKeysWithoutReadsAndRecordsEveryChange() throws IOException {
    Table table = createTable("stock");
    double missCount = readMissCount();
    try (BulkLoad load = BulkLoad.open(table, directory)) {
      for (int id = 0; id < ROW_COUNT; id++) {
        load.addRow(createKey(id).withValue("note", "first note of item " + id));
      }
      assertThatThrownBy(() -> load.addRow(Row.of("shop", 1)))
          .isInstanceOf(IllegalArgumentException.class);
      assertThat(load.finish()).isEqualTo(ROW_COUNT);
    }
    assertThat(readMissCount()).isEqualTo(missCount);

    // Half of these keys exist, and the last line repeats the first key.
    String csv =
        IntStream.range(ROW_COUNT / 2, 3 * ROW_COUNT / 2)
            .mapToObj(id -> id % 100 + "," + id + ",second\n")
            .collect(Collectors.joining("", "shop,id,note\n", "0," + ROW_COUNT / 2 + ",third\n"));
    Path file = Files.writeString(directory.resolve("stock.csv"), csv);
    assertThat(
            cluster
                .runCommand("import", "stock", file.toString(), "--bulk")
                .expectExitCode(0)
                .getField("rows_written"))
        .containsExactly(Integer.toString(ROW_COUNT + 1));
    assertThat(readMissCount()).isGreaterThan(missCount);

    List<Optional<StoredRow>> rows =
        table.lookupRows(
            IntStream.range(0, 2 * ROW_COUNT).mapToObj(BulkLoadIT::createKey).toList());
    for (int id = 0; id < rows.size(); id++) {
      assertThat(rows.get(id).map(stored -> stored.row().getValue("note")).orElse(null))
          .isEqualTo(getExpectedNote(id));
    }
    List<JsonNode> counts =
        cluster
            .runCommand("sql", "SELECT count(*) AS n FROM stock_changelog GROUP BY _op ORDER BY n")
            .expectExitCode(0)
            .getLines();
    assertThat(counts)
        .map(line -> line.get("n").asInt())
        .containsExactly(ROW_COUNT / 2 + 1, 3 * ROW_COUNT / 2);
  }

  @Test
  void writesNothingAfterInvalidRowOrWithoutFinish() throws IOException {
    Table table = createTable("untouched");
    Path file = Files.writeString(directory.resolve("bad.csv"), "shop,id,note\n1,1,a\n1,x,b\n");
    assertThat(
            cluster
                .runCommand("import", "untouched", file.toString(), "--bulk")
                .expectExitCode(2)
                .err())
        .contains("line 3", "Nothing was written");
    assertThat(
            cluster
                .runCommand(
                    "import", "untouched", file.toString(), "--bulk", "--temp-dir", "absent")
                .expectExitCode(2)
                .err())
        .contains("'absent' is not a directory");
    try (BulkLoad load = BulkLoad.open(table, directory)) {
      load.addRow(createKey(1));
    }
    assertThat(table.lookupRow(createKey(1))).isEmpty();
  }

  @Test
  void rowsKeepTheirColumnsIfTheSchemaChangesBeforeTheUpload() throws IOException {
    try (BulkLoad load = BulkLoad.open(createTable("altered"), directory)) {
      load.addRow(createKey(1).withValue("note", "kept"));
      cluster
          .runCommand("table", "alter", "altered", "--rename-column", "note=remark")
          .expectExitCode(0);
      cluster.runCommand("table", "add-column", "altered", "note INT").expectExitCode(0);
      assertThat(load.finish()).isOne();
    }
    try (Lodestar client = cluster.connectClient()) {
      Row row = client.openTable("altered").lookupRow(createKey(1)).orElseThrow().row();
      assertThat(row.getValue("remark")).isEqualTo("kept");
      assertThat(row.getValue("note")).isNull();
    }
  }

  @Test
  void reportsRowsThatWereNotWritten() throws IOException {
    try (BulkLoad load = BulkLoad.open(createTable("dropped"), directory)) {
      load.addRow(createKey(1));
      cluster.runCommand("table", "drop", "dropped", "--yes").expectExitCode(0);
      assertThatThrownBy(load::finish)
          .isInstanceOf(LodestarException.class)
          .hasMessageContaining("0 of 1 rows were written");
    }
  }

  private static Table createTable(String name) {
    Schema schema =
        Schema.parse("shop INT, id INT, note STRING", "shop", "id").withBucketKey("shop");
    return cluster.client.createTable(
        TableSpec.of(name, schema).withBucketCount(4).withReplicaCount(1));
  }

  private static Row createKey(int id) {
    return Row.of("shop", id % 100).withValue("id", id);
  }

  private static String getExpectedNote(int id) {
    if (id <= ROW_COUNT / 2) {
      return id == ROW_COUNT / 2 ? "third" : "first note of item " + id;
    }
    return id < 3 * ROW_COUNT / 2 ? "second" : null;
  }

  private static double readMissCount() {
    return cluster.readMetric(1, "lodestar_index_misses_total");
  }
}
