package io.lodestar.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.cli.CliRun;
import io.lodestar.cli.FileModes;
import io.lodestar.cli.Main;
import io.lodestar.launcher.ClusterSpec;
import io.lodestar.launcher.LocalCluster;
import io.lodestar.launcher.LocalNode;
import io.lodestar.launcher.Polling;
import io.lodestar.launcher.Ports;
import io.lodestar.server.node.ServerMain;
import io.lodestar.storage.wal.Witness;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterCommandIT {
  @TempDir Path directory;

  @AfterEach
  void killNodes() {
    if (LocalCluster.exists(directory)) {
      LocalCluster.open(directory, LocalCluster.Lifetime.ATTACHED)
          .getNodes()
          .forEach(LocalNode::kill);
    }
  }

  @Test
  void startsOnlyNodesThatAreDown() {
    runCommand(
            "start",
            "--port",
            "0",
            "--set",
            "repair.delay=7m",
            "--set",
            "shards=1",
            "--jvm-option=-Xmx512m")
        .expectExitCode(0);
    List<String> pids = runCommand("status").getField("pid");
    assertThat(pids).hasSize(3).doesNotContain("null");

    LocalNode node = LocalCluster.open(directory, LocalCluster.Lifetime.ATTACHED).getNode(2);
    node.kill();
    assertThat(runCommand("status").getField("pid"))
        .containsExactly(pids.get(0), "null", pids.get(2));

    runCommand("start").expectExitCode(0);
    assertThat(runCommand("status").getField("pid"))
        .startsWith(pids.get(0))
        .endsWith(pids.get(2))
        .doesNotContain("null");
    assertThat(directory.resolve("node-2/lodestar.conf")).content().contains("repair.delay=7m");

    CliRun second =
        CliRun.run("", "server", "--config", directory.resolve("node-2/lodestar.conf").toString());
    assertThat(second.expectExitCode(1).err()).contains("in use by another process");

    runCommand("stop").expectExitCode(0);
    assertThat(runCommand("status").getField("pid")).containsOnly("null");
    assertThat(node.readLogTail()).contains("Stopped");
    assertThat(FileModes.listSharedPaths(directory)).isEmpty();

    runCommand("start", "--node", "3").expectExitCode(0);
    assertThat(runCommand("status").getField("pid"))
        .startsWith("null", "null")
        .last()
        .isNotEqualTo("null");
  }

  @Test
  void serverWaitsForInitAndHidesSecretSettings() throws Exception {
    Path log = directory.resolve("log");
    int port = Ports.allocatePort();
    var builder =
        new ProcessBuilder(
            ProcessHandle.current().info().command().orElseThrow(),
            "-Xmx512m",
            Main.class.getName(),
            "server",
            "--set=data-dir=" + directory.resolve("data"),
            "--set=blob.location=" + directory.resolve("blob"),
            "--set=address=127.0.0.1:" + port,
            "--set=http.port=0",
            "--set=shards=1",
            "--set=blob.s3.access-key=hunter1",
            "--set",
            "blob.s3.secret-key=hunter2");
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    Process server = builder.redirectErrorStream(true).redirectOutput(log.toFile()).start();
    try {
      String serverOption = "--server=127.0.0.1:" + port;
      Polling.waitUntil(
          "the node tells clients what it waits for",
          Duration.ofMinutes(1),
          () ->
              CliRun.run("", "cluster", "id", serverOption, "--timeout=500ms")
                  .err()
                  .contains("lodestar cluster init"));
      String clusterId =
          CliRun.run("", "cluster", "init", serverOption)
              .expectExitCode(0)
              .getField("cluster_id")
              .getFirst();
      assertThat(
              CliRun.run("", "cluster", "id", serverOption)
                  .expectExitCode(0)
                  .getField("cluster_id"))
          .containsExactly(clusterId);
      assertThat(CliRun.run("", "cluster", "init", serverOption).expectExitCode(1).err())
          .contains("cluster.id=" + clusterId);

      Polling.waitUntil(
          "the node has joined",
          Duration.ofMinutes(1),
          () -> Files.exists(directory.resolve("data/shard-0")));
      assertThat(Files.readString(Path.of("/proc/" + server.pid() + "/cmdline")))
          .contains("secret-key=*******")
          .doesNotContain("hunter");
      assertThat(log).content().doesNotContain("hunter");
    } finally {
      server.destroyForcibly().waitFor();
      Optional<UUID> clusterId = ServerMain.readClusterId(directory.resolve("data"));
      if (clusterId.isPresent()) {
        Witness.deleteDefault(clusterId.get(), 1);
      }
    }
  }

  @Test
  void derivesHttpPortsFromNodePorts() {
    var cluster =
        LocalCluster.create(
            directory, ClusterSpec.ofNodes(2).withFirstPort(9100), LocalCluster.Lifetime.ATTACHED);

    assertThat(cluster.getNode(2).getAddress().port()).isEqualTo(9101);
    assertThat(runCommand("status").getField("http_address"))
        .containsExactly("127.0.0.1:9180", "127.0.0.1:9181");
  }

  @Test
  void refusesInvalidSettingsBeforeStoringThem() {
    assertThat(runCommand("start", "--set", "repair.dealy=5s").expectExitCode(2).err())
        .contains("unknown setting 'repair.dealy'");
    assertThat(runCommand("start", "--set", "wal.max-size=big").expectExitCode(2).err())
        .contains("wal.max-size=big");
    assertThat(runCommand("status").expectExitCode(2).err()).contains("holds no cluster");
  }

  private CliRun runCommand(String subcommand, String... options) {
    return CliRun.run(
        "",
        Stream.concat(
                Stream.of("cluster", subcommand, "--dir", directory.toString()), Stream.of(options))
            .toArray(String[]::new));
  }
}
