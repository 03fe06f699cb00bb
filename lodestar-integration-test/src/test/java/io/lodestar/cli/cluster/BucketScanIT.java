package io.lodestar.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.WriteResult;
import io.lodestar.launcher.ProcessCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BucketScanIT {
  @TempDir Path directory;

  @Test
  void selectedBucketNeedsNoLeaderOfAnotherBucket() throws IOException {
    var spec = ProcessCluster.createTestSpec(3).withSetting("tiering.interval", "1h");
    try (var cluster = new ClusterFixture(directory, spec)) {
      Table table =
          cluster.client.createTable(ClusterFixture.createSpec("stock", 3).withReplicaCount(1));
      List<Row> keys = LongStream.range(0, 30).mapToObj(id -> Row.of("id", id)).toList();
      List<WriteResult.Applied> results = keys.stream().map(table::upsertRow).toList();
      cluster.waitUntilHealthy();
      List<Integer> leaders = cluster.getStatus().tables().getFirst().leaders();
      long rowCount = results.stream().filter(result -> result.bucket() == 0).count();
      assertThat(rowCount).isPositive();
      String lastChange =
          cluster
              .runCommand("changes", "stock", "--from=earliest", "--buckets=0")
              .out()
              .lines()
              .toList()
              .getLast();
      String time = new ObjectMapper().readTree(lastChange).get("timestamp").asText();

      cluster.processes.killNode(
          leaders.stream()
              .filter(nodeId -> !nodeId.equals(leaders.getFirst()))
              .findFirst()
              .orElseThrow());

      for (String command :
          List.of(
              "scan stock",
              "scan stock --as-of " + time,
              "scan stock --as-of 0:" + (rowCount - 1) + ",1:0,2:0",
              "changes stock --from snapshot")) {
        var run = cluster.runCommand((command + " --buckets 0").split(" ", -1));
        run.expectExitCode(0);
        assertThat(run.out().lines()).as(command).hasSize((int) rowCount);
      }
    }
  }
}
