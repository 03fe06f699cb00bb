package io.lodestar.cli.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import io.lodestar.client.Lodestar;
import io.lodestar.client.LodestarException;
import io.lodestar.client.RestoreOptions;
import io.lodestar.client.Row;
import io.lodestar.client.TableSpec;
import io.lodestar.client.history.ScanPlan;
import io.lodestar.client.stream.StreamOptions;
import io.lodestar.core.history.HistoryRpcs;
import io.lodestar.core.schema.Schema;
import io.lodestar.launcher.Polling;
import io.lodestar.launcher.ProcessCluster;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Tiering and history maintenance on three storage nodes and a worker. */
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
  void backfillSkipsExpiredChangesThatAreStillHot(@TempDir Path directory) {
    var spec =
        ProcessCluster.createTestSpec(3)
            .withSettings(ModelTable.FAST_HISTORY)
            .withSetting("wal.retained-size", "64MiB");
    try (var hotCluster = ProcessCluster.start(directory, spec);
        ModelTable model = ModelTable.create(hotCluster, "hot", Map.of("retention", "2s"))) {
      model.writeRandomRows(500);
      Polling.waitUntil(
          "changes have expired",
          Duration.ofMinutes(2),
          () ->
              Arrays.stream(model.fetchHistoryOffsets().earliestOffsets())
                  .allMatch(offset -> offset > 0));

      try (var stream =
          model.getTable().openStream(StreamOptions.DEFAULT.withPreferHistory(true))) {
        assertThat(stream.getStartOffsets().getOffsets().values()).allMatch(offset -> offset > 0);
      }
    }
  }

  @Test
  void dropFreesBlobSpace() {
    try (ModelTable model = ModelTable.create(cluster, "dropped", Map.of())) {
      model.writeRandomRows(1000);
      model.awaitColdOnly();
      BlobInspector inspector = BlobInspector.of(cluster, model);
      assertThat(inspector.openStore().listAll()).isNotEmpty();

      model.getClient().getAdmin().dropAndPurgeTable("dropped");
      Polling.waitUntil(
          "the table has no objects",
          ModelTable.TIMEOUT,
          () ->
              Iterables.isEmpty(inspector.openStore().listAll())
                  && Iterables.isEmpty(inspector.blobs().list("names/dropped")));
    }
  }

  @Test
  void catalogServesReadsAndNamesWhatIsMissing() throws Exception {
    try (ModelTable model = ModelTable.create(cluster, "open", Map.of());
        HttpClient http = HttpClient.newHttpClient()) {
      model.writeRandomRows(100);
      model.awaitColdOnly();
      String root = "http://" + cluster.getNode(1).getHttpAddress() + "/iceberg/v1/namespaces/";
      Map<String, String> expectedBodies =
          new TreeMap<>(
              Map.of(
                  "GET default/tables",
                  "open_changelog",
                  "GET default/tables/open_changelog",
                  "lodestar.end-offsets",
                  "GET default/views/open",
                  "LEFT ANTI JOIN",
                  "GET default/views/open@yesterday",
                  "invalid time 'yesterday'",
                  "GET default/views/open@2200-01-01",
                  "in the future",
                  "GET default/tables/open",
                  "NoSuchTableException",
                  "GET default/tables/open_changelog@999999",
                  "NoSuchTableException",
                  "GET default/views/open_changelog",
                  "NoSuchViewException",
                  "GET other/tables",
                  "NoSuchNamespaceException",
                  "DELETE default/tables/open_changelog",
                  "read-only"));
      expectedBodies.put("GET default/tables/open_snapshot", "does not hold the current rows");
      expectedBodies.put("GET default/tables/open_snapshot@1", "does not hold the current rows");
      expectedBodies.put("GET default/views/open@tiered@bucket=2,0", "_bucket IN (0,2)");
      expectedBodies.put("GET default/views/open@bucket=x", "invalid bucket 'x'");
      expectedBodies.put("GET default/views/open@2020-01-01..2020-01-02", "_valid_to");
      expectedBodies.put("GET default/views/open@2020-01-01..", "invalid time ''");
      expectedBodies.put("GET default/views/open@tiered", "LEFT ANTI JOIN");
      expectedBodies.put("GET default/tables/open_changelog@tiered", "lodestar.end-offsets");
      for (Map.Entry<String, String> expected : expectedBodies.entrySet()) {
        String[] parts = expected.getKey().split(" ", 2);
        HttpRequest request =
            HttpRequest.newBuilder(URI.create(root + parts[1]))
                .method(parts[0], HttpRequest.BodyPublishers.noBody())
                .build();
        assertThat(http.send(request, HttpResponse.BodyHandlers.ofString()).body())
            .as(expected.getKey())
            .contains(expected.getValue())
            .doesNotContain("\"name\":\"open_snapshot\"");
      }
    }
  }

  @Test
  void restoreOfLiveTableHasEveryAcknowledgedWrite() {
    try (ModelTable model = ModelTable.create(cluster, "live", Map.of())) {
      model.writeRandomRows(300);
      model.getClient().getAdmin().restoreTable("live_copy", "live", Instant.now(), 0);
      try (ModelTable copy = model.openCopy(cluster, "live_copy", model.getEndOffsets())) {
        copy.verifyViews();
      }
    }
  }

  @Test
  void scanAndRestoreRecoverFromDamagedBases() {
    try (ModelTable model = ModelTable.create(cluster, "damaged", Map.of())) {
      model.writeRandomRows(1000);
      model.awaitColdOnly();
      BlobInspector inspector = BlobInspector.of(cluster, model);
      inspector.awaitMaintenance();
      List<String> damagedNames = inspector.damageNewestBases();
      model.verifyScan(model.getEndOffsets());
      inspector.awaitReplacement(damagedNames);

      damagedNames = inspector.damageNewestBases();
      model.getClient().getAdmin().restoreTable("damaged_copy", "damaged", null, 0);
      try (ModelTable copy = model.openCopy(cluster, "damaged_copy", model.getEndOffsets())) {
        copy.verifyViews();
      }
      inspector.awaitReplacement(damagedNames);

      model.writeRandomRows(100);
      var options =
          new RestoreOptions(null, 0, /* tieredOnly= */ false, /* skipsOldHistory= */ true);
      model.getClient().getAdmin().restoreTable("recent_copy", "damaged", options);
      try (ModelTable copy = model.openCopy(cluster, "recent_copy", model.getEndOffsets())) {
        assertThat(copy.fetchHistoryOffsets().earliestOffsets()).doesNotContain(0);
        copy.verifyViews();
      }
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
