package io.lodestar.cli.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.lodestar.client.Admin;
import io.lodestar.client.Lodestar;
import io.lodestar.client.RestoreOptions;
import io.lodestar.core.admin.RestorableTable;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.history.blob.BlobStore;
import io.lodestar.launcher.ClusterSpec;
import io.lodestar.launcher.Polling;
import io.lodestar.launcher.ProcessCluster;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** History through failures of the controller, of the blob store and of every node. */
class HistoryFaultIT {
  @TempDir Path directory;

  @Test
  void controllerLeaderDiesRepeatedlyDuringCommits() {
    try (ProcessCluster cluster = startCluster("cluster", Map.of("tiering.interval", "30ms"));
        ModelTable model = ModelTable.create(cluster, "stock", Map.of())) {
      for (int round = 0; round < 3; round++) {
        int leaderId = model.getClient().getAdmin().getClusterStatus().controllerLeaderId();
        long sequence = BlobInspector.of(cluster, model).openStore().findLatestSequence();
        while (BlobInspector.of(cluster, model).openStore().findLatestSequence() < sequence + 5) {
          model.writeRandomRows(50);
        }
        CompletableFuture<Void> inFlight = model.submitRandomRows(2000, 10);
        cluster.killNode(leaderId);
        inFlight.join();
        model.awaitColdOnly();
        cluster.startAll();
      }
      BlobInspector.of(cluster, model).awaitMaintenance();
      model.verifyViews();
    }
  }

  @Test
  void blobOutageRefusesWritesOnceTheWalIsFull() throws Exception {
    try (ProcessCluster cluster =
            startCluster("cluster", Map.of("wal.segment-size", "256KiB", "wal.max-size", "4MiB"));
        ModelTable model = ModelTable.create(cluster, "stock", Map.of())) {
      model.writeRandomRows(1000);
      model.awaitColdOnly();
      Path blobDirectory = cluster.getDirectory().resolve("blob");
      Files.move(blobDirectory, directory.resolve("offline"));

      CompletableFuture<Void> refused = null;
      int acceptedKilobytes = 0;
      while (refused == null) {
        CompletableFuture<Void> writes = model.submitRandomRows(100, 1000);
        try {
          writes.get(5, TimeUnit.SECONDS);
          acceptedKilobytes += 100;
          assertThat(acceptedKilobytes).isLessThan(8000);
        } catch (TimeoutException e) {
          refused = writes;
        }
      }
      assertThat(acceptedKilobytes).isPositive();

      Files.move(directory.resolve("offline"), blobDirectory);
      refused.join();
      model.awaitColdOnly();
      model.verifyViews();
    }
  }

  @Test
  void nodeWithEmptyMountPointTreatsTheStoreAsDown() throws Exception {
    Path sharedVolume = Files.createDirectory(directory.resolve("shared"));
    Path mountPoint = Files.createDirectory(directory.resolve("mount"));
    ClusterSpec spec =
        ProcessCluster.createTestSpec(3)
            .withSettings(ModelTable.FAST_HISTORY)
            .withSetting("blob.location", sharedVolume.toString())
            .withNodeSetting(1, "blob.location", mountPoint.toString());
    try (ProcessCluster cluster = ProcessCluster.start(directory.resolve("cluster"), spec);
        ModelTable model = ModelTable.create(cluster, "stock", Map.of());
        HttpClient http = HttpClient.newHttpClient()) {
      model.writeRandomRows(500);
      HttpRequest request =
          HttpRequest.newBuilder(
                  URI.create(
                      "http://"
                          + cluster.getNode(1).getHttpAddress()
                          + "/iceberg/v1/namespaces/default/tables/stock_changelog"))
              .build();
      assertThat(http.send(request, HttpResponse.BodyHandlers.ofString()).body())
          .contains("ServiceUnavailableException", "is not the blob store of this cluster");

      Path localDirectory = directory.resolve("local");
      Files.move(mountPoint, localDirectory);
      Files.createSymbolicLink(mountPoint, sharedVolume);
      model.awaitColdOnly();
      assertThat(http.send(request, HttpResponse.BodyHandlers.ofString()).statusCode())
          .isEqualTo(200);

      Files.delete(mountPoint);
      Files.createSymbolicLink(mountPoint, localDirectory);
      model.writeRandomRows(500);
      assertThat(http.send(request, HttpResponse.BodyHandlers.ofString()).statusCode())
          .isEqualTo(503);
      model.verifyViews();
      assertThat(localDirectory.resolve("clusters")).doesNotExist();
    }
  }

  @Test
  void tableIsRestoredAfterEveryNodeIsLost() {
    ModelTable original;
    Map<Integer, Long> earlierOffsets;
    Instant earlierTime;
    Map<String, String> sharedBlobs = Map.of("blob.location", directory.resolve("blob").toString());
    try (ProcessCluster lost = startCluster("lost", sharedBlobs);
        ModelTable model = ModelTable.create(lost, "stock", Map.of())) {
      model.writeRandomRows(2000);
      earlierOffsets = model.getEndOffsets();
      earlierTime = Instant.now();
      model.awaitColdOnly();
      model.writeRandomRows(2000);
      model.awaitColdOnly();
      original = model;
    }

    try (ProcessCluster cluster = startCluster("new", sharedBlobs);
        Lodestar client = Lodestar.connectToCluster(cluster.getServers())) {
      Admin admin = client.getAdmin();
      assertThat(admin.listRestorableTables())
          .extracting(RestorableTable::uuid, RestorableTable::state)
          .containsExactly(
              tuple(original.getTable().getInfo().uuid(), RestorableTable.State.EXTERNAL));
      assertThatThrownBy(() -> admin.restoreTable("copy", "absent", null, 0))
          .hasMessageContaining("no history of a table 'absent'");
      admin.restoreTable("earlier", "stock", earlierTime, 0);
      Instant timeAfterLoss = Instant.now();
      assertThatThrownBy(() -> admin.restoreTable("tiered", "stock", timeAfterLoss, 0))
          .hasMessageContainingAll("may lack changes", "--tiered-only");
      admin.restoreTable(
          "tiered",
          "stock",
          new RestoreOptions(
              timeAfterLoss, 0, /* tieredOnly= */ true, /* skipsOldHistory= */ false));
      assertThatThrownBy(() -> admin.restoreTable("stock", "stock", null, 0))
          .hasMessageContainingAll("may lack its last changes", "--tiered-only");
      TableInfo restored =
          admin.restoreTable(
              "stock",
              "stock",
              new RestoreOptions(null, 0, /* tieredOnly= */ true, /* skipsOldHistory= */ false));
      assertThat(restored.uuid()).isNotEqualTo(original.getTable().getInfo().uuid());
      assertThatThrownBy(() -> admin.restoreTable("stock", "stock", null, 0))
          .hasMessageContaining("already exists");

      Polling.waitUntil(
          "the restores are complete",
          ModelTable.TIMEOUT,
          () -> admin.listIncompleteRestores().isEmpty());
      BlobStore.openDirectory(directory.resolve("blob"))
          .deleteDirectory("tables/" + original.getTable().getInfo().uuid());
      Map.of("stock", original.getEndOffsets(), "earlier", earlierOffsets)
          .forEach(
              (name, offsets) -> {
                try (ModelTable copy = original.openCopy(cluster, name, offsets)) {
                  copy.verifyViews();
                  copy.writeRandomRows(1000);
                  copy.awaitColdOnly();
                  copy.verifyViews();
                }
              });
      // The live table takes precedence over the lost one of the same name.
      assertThat(admin.restoreTable("copy", "stock", null, 0).options())
          .containsEntry("restored-from", restored.uuid().toString());
    }
  }

  private ProcessCluster startCluster(String name, Map<String, String> settings) {
    return ProcessCluster.start(
        directory.resolve(name),
        ProcessCluster.createTestSpec(3)
            .withSettings(ModelTable.FAST_HISTORY)
            .withSettings(settings));
  }
}
