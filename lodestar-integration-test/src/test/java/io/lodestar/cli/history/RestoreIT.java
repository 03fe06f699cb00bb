package io.lodestar.cli.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.cli.CliRun;
import io.lodestar.core.admin.RestorableTable;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.history.metadata.TableStore;
import io.lodestar.launcher.Polling;
import io.lodestar.launcher.ProcessCluster;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Restores through the command line, while the source changes and nodes are killed. */
class RestoreIT {
  @TempDir Path directory;

  @Test
  void restoredTableServesBeforeItOwnsOldHistory() throws IOException {
    try (ProcessCluster cluster = startCluster();
        ModelTable model = ModelTable.create(cluster, "stock", Map.of())) {
      BlobInspector inspector = BlobInspector.of(cluster, model);
      for (int round = 0; round < 2; round++) {
        model.writeRandomRows(1000);
        model.awaitColdOnly();
        inspector.awaitMaintenance();
      }
      Map<Integer, Long> endOffsets = model.getEndOffsets();
      // Without its oldest file, the restore can serve but cannot complete.
      TableStore store = inspector.openStore();
      String oldestName =
          store.readIndex(store.findLatestHead().segments().getFirst()).getFileNames().getFirst();
      Path oldest = Path.of(store.getLocation(oldestName));
      Path moved = Files.move(oldest, directory.resolve("moved.parquet"));

      runCommand(cluster, "table restore copy --from=stock").expectExitCode(0);
      try (ModelTable copy = model.openCopy(cluster, "copy", endOffsets)) {
        copy.verifyScan(endOffsets);
        copy.writeRandomRows(500);
        runCommand(cluster, "table drop stock --yes --purge").expectExitCode(0);
        restartAbruptly(cluster);
        Polling.waitUntil(
            "the restore reports the missing file",
            ModelTable.TIMEOUT,
            () -> runCommand(cluster, "table list-restores").out().contains(oldestName));
        assertThat(runCommand(cluster, "table list-restores").getField("state"))
            .containsExactly("serving");
        assertThat(runCommand(cluster, "table list-restorable").getField("name"))
            .containsExactly("copy");
        assertThat(store.listAll()).anyMatch(name -> name.endsWith(".parquet"));

        Files.move(moved, oldest);
        copy.verifyViews();
        Polling.waitUntil(
            "the source's files are deleted", ModelTable.TIMEOUT, () -> !Files.exists(oldest));
        assertThat(runCommand(cluster, "table list-restores").getField("state")).isEmpty();
        copy.verifyViews();

        runCommand(cluster, "table restore second --from=copy --wait").expectExitCode(0);
        assertThat(copy.getClient().getAdmin().listRestorableTables())
            .hasSize(2)
            .allMatch(table -> table.borrowedBytes() == 0 && table.changelogBytes() > 0)
            .allMatch(table -> table.state() == RestorableTable.State.LIVE);
      }
    }
  }

  @Test
  void restoreContinuesInItsDirectoryAfterEveryNodeIsKilled() {
    try (ProcessCluster cluster = startCluster();
        ModelTable model = ModelTable.create(cluster, "stock", Map.of())) {
      model.writeRandomRows(1000);
      String sourceUuid = model.getTable().getInfo().uuid().toString();
      File tableDirectory = cluster.getDirectory().resolve("blob/tables").toFile();
      CompletableFuture<TableInfo> restore =
          model.getClient().getAdmin().restoreTableAsync("copy", "stock", null, 0);
      Polling.waitUntil(
          "the restore has a directory",
          ModelTable.TIMEOUT,
          () -> tableDirectory.exists() && tableDirectory.list().length == 2);
      restartAbruptly(cluster);

      String copyUuid = restore.join().uuid().toString();
      assertThat(tableDirectory.list()).containsExactlyInAnyOrder(sourceUuid, copyUuid);
      try (ModelTable copy = model.openCopy(cluster, "copy", model.getEndOffsets())) {
        copy.verifyViews();
      }
    }
  }

  private ProcessCluster startCluster() {
    return ProcessCluster.start(
        directory, ProcessCluster.createTestSpec(3).withSettings(ModelTable.FAST_HISTORY));
  }

  private static void restartAbruptly(ProcessCluster cluster) {
    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      cluster.killNode(nodeId);
    }
    cluster.startAll();
  }

  private static CliRun runCommand(ProcessCluster cluster, String commandLine) {
    return CliRun.run("", (commandLine + " --server=" + cluster.getServers()).split(" "));
  }
}
