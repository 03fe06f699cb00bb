package io.lodestar.cli.cluster;

import io.lodestar.cli.CliRun;
import io.lodestar.cli.Main;
import io.lodestar.client.Lodestar;
import io.lodestar.launcher.Polling;
import io.lodestar.launcher.Ports;
import io.lodestar.server.node.ServerMain;
import io.lodestar.storage.wal.Witness;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code lodestar cluster init} on three server processes. */
class ClusterInitIT {
  @TempDir Path directory;

  private final List<Process> seeds = new ArrayList<>();

  @AfterEach
  void killSeeds() throws Exception {
    for (Process seed : seeds) {
      seed.destroyForcibly().waitFor();
    }
    for (int nodeId = 1; nodeId <= seeds.size(); nodeId++) {
      Optional<UUID> clusterId = ServerMain.readClusterId(directory.resolve("seed-0"));
      if (clusterId.isPresent()) {
        Witness.deleteDefault(clusterId.get(), nodeId);
      }
    }
  }

  @Test
  void clusterSurvivesLossOfFirstSeedRightAfterInit() throws Exception {
    List<String> addresses =
        Stream.generate(() -> "127.0.0.1:" + Ports.allocatePort()).limit(3).toList();
    for (int index = 0; index < addresses.size(); index++) {
      seeds.add(startSeed(index, addresses));
    }

    CliRun.run("", "cluster", "init", "--server=" + String.join(",", addresses), "--timeout=2m")
        .expectExitCode(0);
    seeds.getFirst().destroyForcibly().waitFor();

    try (Lodestar client = Lodestar.connectToCluster(addresses.get(1) + "," + addresses.get(2))) {
      Polling.waitUntil(
          "seed 2 or 3 leads the controller",
          Duration.ofMinutes(1),
          () -> Set.of(2, 3).contains(client.getAdmin().getClusterStatus().controllerLeaderId()));
    }
  }

  private Process startSeed(int index, List<String> addresses) throws IOException {
    var builder =
        new ProcessBuilder(
            ProcessHandle.current().info().command().orElseThrow(),
            "-Xmx512m",
            Main.class.getName(),
            "server",
            "--set=data-dir=" + directory.resolve("seed-" + index),
            "--set=blob.location=" + directory.resolve("blob"),
            "--set=address=" + addresses.get(index),
            "--set=seeds=" + String.join(",", addresses),
            "--set=http.port=0",
            "--set=shards=1",
            "--set=shards.pinned=false");
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    return builder
        .redirectErrorStream(true)
        .redirectOutput(directory.resolve("seed-" + index + ".log").toFile())
        .start();
  }
}
