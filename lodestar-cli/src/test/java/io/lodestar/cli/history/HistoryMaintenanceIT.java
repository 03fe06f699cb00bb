package io.lodestar.cli.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import io.lodestar.client.Lodestar;
import io.lodestar.client.LodestarException;
import io.lodestar.client.Row;
import io.lodestar.client.TableSpec;
import io.lodestar.client.history.ScanPlan;
import io.lodestar.core.history.HistoryRpcs;
import io.lodestar.core.schema.Schema;
import io.lodestar.testkit.process.Polling;
import io.lodestar.testkit.process.ProcessCluster;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Tiering and its upkeep on three storage nodes and a worker. */
class HistoryMaintenanceIT {
  private static final int WORKER_ID = 4;

  private static ProcessCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) {
    cluster =
        ProcessCluster.start(
            directory,
            ProcessCluster.createTestSpec(4)
                .withSettings(ModelTable.FAST_HISTORY)
                .withNodeSetting(WORKER_ID, "worker", "true"));
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void openScanSurvivesCompactionAndCollection() {
    try (ModelTable model = ModelTable.create(cluster, "scanned", Map.of())) {
      model.writeRandomRows(3000);
      model.awaitColdOnly();
      Map<Integer, Long> offsets = model.getEndOffsets();
      List<Row> expected = new ArrayList<>();
      ScanPlan plan = model.getTable().newScan().asOfEndOffsets(offsets).plan();
      plan.forEachRow(expected::add);

      List<Row> rows = new ArrayList<>();
      plan.forEachRow(
          row -> {
            if (rows.isEmpty()) {
              model.writeRandomRows(3000);
              model.awaitColdOnly();
              BlobInspector.of(cluster, model).awaitMaintenance();
            }
            rows.add(row);
          });
      assertThat(rows).containsExactlyInAnyOrderElementsOf(expected);
      model.verifyScan(offsets);
      model.verifyViews();
    }
  }

  @Test
  void tasksOfPausedWorkerMoveToStorageNodes() {
    try (ModelTable model = ModelTable.create(cluster, "paused", Map.of())) {
      model.writeRandomRows(1000);
      model.awaitColdOnly();
      Map<Integer, Long> offsets = model.getEndOffsets();
      cluster.pauseNode(WORKER_ID);
      try {
        model.writeRandomRows(1000);
        model.awaitColdOnly();
        BlobInspector.of(cluster, model).awaitMaintenance();
      } finally {
        cluster.resumeNode(WORKER_ID);
      }
      model.writeRandomRows(1000);
      model.awaitColdOnly();
      BlobInspector.of(cluster, model).awaitMaintenance();
      model.verifyScan(offsets);
      model.verifyViews();
    }
  }

  @Test
  void retentionRemovesOldChangesAndKeepsRows() {
    try (ModelTable model = ModelTable.create(cluster, "expiring", Map.of("retention", "2s"))) {
      model.writeRandomRows(500);
      Map<Integer, Long> expiredOffsets = model.getEndOffsets();
      model.writeRandomRows(1000);
      model.awaitColdOnly();
      BlobInspector inspector = BlobInspector.of(cluster, model);
      inspector.awaitHead("all changes have expired", head -> head.segments().isEmpty());
      inspector.awaitMaintenance();

      assertThat(inspector.openStore().listAll()).noneMatch(name -> name.startsWith("changelog/"));
      HistoryRpcs.HistoryOffsets offsets = model.fetchHistoryOffsets();
      assertThat(offsets.earliestOffsets()).isEqualTo(offsets.tieredOffsets());
      assertThatThrownBy(() -> model.verifyScan(expiredOffsets))
          .isInstanceOf(LodestarException.class);
      model.verifyViews();
    }
  }

  @Test
  void dropFreesBlobSpace() {
    try (ModelTable model = ModelTable.create(cluster, "dropped", Map.of())) {
      model.writeRandomRows(1000);
      model.awaitColdOnly();
      BlobInspector inspector = BlobInspector.of(cluster, model);
      assertThat(inspector.openStore().listAll()).isNotEmpty();

      model.getClient().getAdmin().dropTable("dropped");
      Polling.waitUntil(
          "the table has no objects",
          ModelTable.TIMEOUT,
          () ->
              Iterables.isEmpty(inspector.openStore().listAll())
                  && Iterables.isEmpty(inspector.blobs().list("names/dropped")));
    }
  }

  @Test
  void invalidRetentionIsRefused() {
    try (Lodestar client = Lodestar.connectToCluster(cluster.getServers())) {
      TableSpec spec =
          TableSpec.of("invalid", Schema.parse("id INT", "id"))
              .withOptions(Map.of("retention", "soon"));
      assertThatThrownBy(() -> client.createTable(spec)).hasMessageContaining("soon");
    }
  }
}
