package io.lodestar.cli.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lodestar.client.Admin;
import io.lodestar.client.Lodestar;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.testkit.process.ProcessCluster;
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
      assertThatThrownBy(() -> admin.restoreTable("copy", "absent", null, 0))
          .hasMessageContaining("no history of a table 'absent'");
      admin.restoreTable("earlier", "stock", earlierTime, 0);
      TableInfo restored = admin.restoreTable("stock", "stock", null, 0);
      assertThat(restored.uuid()).isNotEqualTo(original.getTable().getInfo().uuid());
      assertThatThrownBy(() -> admin.restoreTable("stock", "stock", null, 0))
          .hasMessageContaining("already exists");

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
      assertThatThrownBy(() -> admin.restoreTable("copy", "stock", null, 0))
          .hasMessageContaining("several tables are named 'stock'")
          .hasMessageContaining(restored.uuid().toString());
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
