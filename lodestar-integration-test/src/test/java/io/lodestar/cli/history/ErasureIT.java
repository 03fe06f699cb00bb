package io.lodestar.cli.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.io.Resources;
import io.lodestar.cli.CliRun;
import io.lodestar.client.ClientConfig;
import io.lodestar.client.Lodestar;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.TableSpec;
import io.lodestar.client.Write;
import io.lodestar.client.WriteResult;
import io.lodestar.client.history.ScanPlan;
import io.lodestar.core.schema.Schema;
import io.lodestar.core.schema.SchemaChange;
import io.lodestar.launcher.ClusterSpec;
import io.lodestar.launcher.LocalNode;
import io.lodestar.launcher.Polling;
import io.lodestar.launcher.ProcessCluster;
import io.lodestar.testkit.verify.ValueSearcher;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Searches the files of real nodes for values that the erasure status reports as erased. */
class ErasureIT {
  private static final String TABLE = "people";
  private static final int ROW_COUNT = 3000;
  private static final int DELETED_ROW_COUNT = 1000;

  /** The rows that share an employer, which then occurs often enough to become a symbol. */
  private static final int ROWS_PER_EMPLOYER = 100;

  @TempDir Path directory;

  private final ValueSearcher searcher = new ValueSearcher(new SplittableRandom(1));
  private final BitSet liveValues = new BitSet();
  private final List<Row> rows = new ArrayList<>();

  @Test
  void erasedValuesAreInNoFileAndLiveOnesRemain() throws IOException {
    ClusterSpec spec =
        ProcessCluster.createTestSpec(3)
            .withSettings(
                Map.of(
                    "tiering.interval", "200ms",
                    "history.plan-lifetime", "1s",
                    "wal.segment-size", "256KiB",
                    "wal.compression", "true"));
    try (ProcessCluster cluster = ProcessCluster.start(directory, spec);
        Lodestar client =
            Lodestar.connectToCluster(
                ClientConfig.of(cluster.getServers()).withRequestTimeout(ModelTable.TIMEOUT))) {
      Schema schema =
          Schema.parse("email BYTES, employer BYTES, phone BYTES, note STRING", "email");
      Table table =
          client.createTable(
              TableSpec.of(TABLE, schema)
                  .withBucketCount(4)
                  .withOptions(Map.of("retention", "1s", "erasure-time", "10s")));
      insertRows(table);
      applyWrites(
          table,
          rows.subList(0, DELETED_ROW_COUNT).stream()
              .map(row -> Write.delete(toKey(row)))
              .toList());
      ScanPlan earlierPlan = table.newScan().plan();
      client.getAdmin().alterColumns(TABLE, new SchemaChange.DropColumn("phone"));
      Instant removalTime = Instant.now();
      cluster.killNode(3);
      assertThat(findValues(cluster.getNode(3).getDataDirectory())).isNotEqualTo(liveValues);
      cluster.startNode(3);

      Polling.waitUntil(
          "the removed values are erased",
          ModelTable.TIMEOUT,
          () -> {
            Instant erasedBefore = client.getAdmin().getErasureStatus(TABLE).erasedBefore();
            return erasedBefore != null && erasedBefore.isAfter(removalTime);
          });

      List<Row> scannedRows = new ArrayList<>();
      table.refreshInfo();
      table.newScan().forEachRow(scannedRows::add);
      assertThat(scannedRows).hasSize(ROW_COUNT - DELETED_ROW_COUNT);
      assertThatThrownBy(() -> earlierPlan.forEachRow(_ -> {}))
          .hasMessageContaining("column 'phone', which the scan uses, was dropped");
      CliRun.run("", "audit", TABLE, "--server", cluster.getServers()).expectExitCode(0);
      verifyStatus(
          CliRun.run("", "table", "erasure-status", TABLE, "--server", cluster.getServers())
              .expectExitCode(0)
              .getLines()
              .getFirst(),
          removalTime);
      verifyStatus(fetchStatus(cluster), removalTime);
      cluster.getNodes().forEach(LocalNode::kill);
      for (LocalNode node : cluster.getNodes()) {
        assertThat(findValues(node.getDataDirectory())).isEqualTo(liveValues);
      }
      assertThat(findValues(directory.resolve("blob-objects"))).isEqualTo(liveValues);
      assertThat(findValues(directory)).isEqualTo(liveValues);
    }
  }

  private void insertRows(Table table) {
    int employer = 0;
    for (int index = 0; index < ROW_COUNT; index++) {
      employer = index % ROWS_PER_EMPLOYER == 0 ? searcher.createValue() : employer;
      int email = searcher.createValue();
      liveValues.set(email, index >= DELETED_ROW_COUNT);
      liveValues.set(employer, index >= DELETED_ROW_COUNT);
      rows.add(
          Row.of("email", searcher.getValue(email))
              .withValue("employer", searcher.getValue(employer))
              .withValue("phone", searcher.getValue(searcher.createValue()))
              .withValue("note", "deliver to the side entrance, and ring twice. ".repeat(12)));
    }
    applyWrites(table, rows.stream().map(Write::upsert).toList());
  }

  private static void applyWrites(Table table, List<? extends Write> writes) {
    assertThat(writes.stream().map(table::writeAsync).toList())
        .allMatch(result -> result.join() instanceof WriteResult.Applied);
  }

  private static Row toKey(Row row) {
    return Row.of("email", row.getValue("email"));
  }

  private static JsonNode fetchStatus(ProcessCluster cluster) throws IOException {
    var uri =
        URI.create(
            "http://"
                + cluster.getNode(1).getHttpAddress()
                + "/v1/tables/"
                + TABLE
                + "/erasure-status");
    return CliRun.parseJson(Resources.toString(uri.toURL(), StandardCharsets.UTF_8));
  }

  private static void verifyStatus(JsonNode status, Instant removalTime) {
    assertThat(status.fieldNames())
        .toIterable()
        .containsExactly("erased_before", "deadline", "meets_deadline", "obstacles", "exclusions");
    assertThat(Instant.parse(status.get("erased_before").asText())).isAfter(removalTime);
    assertThat(status.get("obstacles")).isNotEmpty();
    assertThat(status.get("exclusions")).isEmpty();
  }

  private BitSet findValues(Path root) throws IOException {
    var valueIds = new BitSet();
    try (Stream<Path> paths = Files.walk(root)) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        valueIds.or(searcher.findValues(Files.readAllBytes(file)));
      }
    }
    return valueIds;
  }
}
