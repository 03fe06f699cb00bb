package io.lodestar.cli.history;

import static io.lodestar.client.internal.ClientInternals.getContext;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lodestar.client.Lodestar;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.TableSpec;
import io.lodestar.client.history.TableScan;
import io.lodestar.client.stream.TablePosition;
import io.lodestar.core.history.HistoryRpcs;
import io.lodestar.core.history.TermLog;
import io.lodestar.core.schema.Schema;
import io.lodestar.launcher.Polling;
import io.lodestar.launcher.ProcessCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ScanPositionIT {
  /** History has forgotten the first term, so only the leader can compare it. */
  private static final int TERM_COUNT = TermLog.MAX_PUBLISHED_TERM_COUNT + 1;

  @Test
  void scanRefusesTieredPositionWithAnotherTerm(@TempDir Path directory) {
    try (var cluster = ProcessCluster.start(directory, ProcessCluster.createTestSpec(1))) {
      List<TablePosition> positions = new ArrayList<>();
      for (int index = 0; index < TERM_COUNT; index++) {
        if (index > 0) {
          cluster.killNode(1);
          cluster.startAll();
        }
        try (var client = Lodestar.connectToCluster(cluster.getServers())) {
          var spec = TableSpec.of("terms", Schema.parse("id INT", "id")).withBucketCount(1);
          Table table =
              index == 0 ? client.createTable(spec.withReplicaCount(1)) : client.openTable("terms");
          table.upsertRow(Row.of("id", index));
          positions.add(new TableScan(table).plan().getEndOffsets());
        }
      }
      assertThat(positions).extracting(TablePosition::getTerms).doesNotHaveDuplicates();

      try (var client = Lodestar.connectToCluster(cluster.getServers())) {
        Table table = client.openTable("terms");
        Polling.waitUntil(
            "all changes are tiered",
            Duration.ofMinutes(2),
            () -> fetchTieredOffset(table) == TERM_COUNT);

        for (int index = 0; index < TERM_COUNT; index++) {
          TablePosition valid = positions.get(index);
          assertThat(scanRows(table, valid)).hasSize(index + 1);
          assertThat(scanRows(table, valid.withTerms(Map.of()))).hasSize(index + 1);
          TablePosition diverged =
              valid.withTerms(positions.get((index + 1) % TERM_COUNT).getTerms());
          assertThatThrownBy(() -> scanRows(table, diverged))
              .hasMessageContaining("has another change at offset " + index);
        }

        // The leader of a restored table knows only the terms that history has kept.
        client.getAdmin().restoreTable("copy", "terms", null, 0);
        Table copy = client.openTable("copy");
        TablePosition bare = TablePosition.ofBareOffsets(positions.getFirst().getOffsets());
        TablePosition forgotten =
            bare.bindToTable(copy.getInfo()).withTerms(positions.getFirst().getTerms());
        assertThatThrownBy(() -> scanRows(copy, forgotten))
            .hasMessageContainingAll("so has its leader", "bare offsets, such as 0:1");
        assertThat(scanRows(copy, bare)).hasSize(1);
      }
    }
  }

  private static long fetchTieredOffset(Table table) {
    var context = getContext(table).getClient();
    var reference = HistoryRpcs.TableReference.of(table.getInfo());
    return context.await(() -> context.call(HistoryRpcs.GET_OFFSETS, reference)).tieredOffsets()[0];
  }

  private static List<Row> scanRows(Table table, TablePosition position) {
    List<Row> rows = new ArrayList<>();
    new TableScan(table).asOfEndOffsets(position).forEachRow(rows::add);
    return rows;
  }
}
