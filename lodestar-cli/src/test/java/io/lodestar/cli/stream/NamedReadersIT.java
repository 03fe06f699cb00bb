package io.lodestar.cli.stream;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lodestar.cli.CliRun;
import io.lodestar.client.Lodestar;
import io.lodestar.client.Table;
import io.lodestar.client.TableSpec;
import io.lodestar.client.stream.ChangeStream;
import io.lodestar.client.stream.StreamOptions;
import io.lodestar.client.stream.StreamStart;
import io.lodestar.testkit.process.ProcessCluster;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NamedReadersIT {
  private String servers;

  @Test
  void readerResumesFromItsCommittedOffsetsAcrossARestart(@TempDir Path directory) {
    try (var cluster = ProcessCluster.start(directory, ProcessCluster.createTestSpec(1));
        var client = Lodestar.connectToCluster(cluster.getServers())) {
      servers = cluster.getServers();
      var spec =
          TableSpec.of("counters", CounterWorkload.SCHEMA).withBucketCount(4).withReplicaCount(1);
      Table table = client.createTable(spec);
      var workload = new CounterWorkload(table);
      workload.runWrites(100);
      int firstCount = (int) workload.getChangeCount();
      assertThat(runCommand("changes", "counters", "--reader", "job-1").getLines())
          .hasSize(firstCount);
      assertThat(
              runCommand("changes", "counters", "--reader", "tail", "--from", "latest").getLines())
          .isEmpty();

      workload.runWrites(100);
      cluster.killNode(1);
      cluster.startAll();
      int lag = (int) workload.getChangeCount() - firstCount;
      assertThat(runCommand("readers").getField("lag")).containsExactly("" + lag, "" + lag);
      assertThat(runCommand("readers", "counters", "--buckets").getLines()).hasSize(8);
      assertThat(
              runCommand("changes", "counters", "--reader", "job-1", "--from", "snapshot")
                  .getLines())
          .hasSize(lag);
      assertThat(runCommand("readers", "counters", "--delete", "tail").getField("lag"))
          .containsExactly("0");

      // A bucket without a committed offset starts at the fallback.
      table.getReaders().commitOffsets("partial", Map.of(2, 3L));
      var start = new StreamStart.Committed("partial", StreamStart.EARLIEST);
      try (ChangeStream stream = table.openStream(StreamOptions.DEFAULT.withStart(start))) {
        assertThat(stream.getStartOffsets()).isEqualTo(Map.of(0, 0L, 1, 0L, 2, 3L, 3, 0L));
      }
      assertThatThrownBy(() -> table.getReaders().commitOffsets("job-1", Map.of(4, 0L)))
          .hasMessage("bucket 4 is outside 0..3 of table 'counters'");
      assertThatThrownBy(() -> table.getReaders().commitOffsets("a b", Map.of()))
          .hasMessageContaining("invalid reader name 'a b'");

      client.getAdmin().dropTable("counters");
      assertThat(client.createTable(spec).getReaders().listLags()).isEmpty();
    }
  }

  private CliRun runCommand(String... arguments) {
    List<String> all = new ArrayList<>(List.of(arguments));
    all.addAll(List.of("--server", servers));
    return CliRun.run("", all.toArray(String[]::new)).expectExitCode(0);
  }
}
