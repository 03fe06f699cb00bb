package io.lodestar.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.client.Field;
import io.lodestar.client.Lodestar;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.Write;
import io.lodestar.client.WriteResult;
import io.lodestar.launcher.ProcessCluster;
import io.lodestar.testkit.TimedKeys;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One bucket gets more idempotency keys than it can have sessions. */
class ManyKeysIT {
  private static final int KEY_COUNT = 102_000;
  private static final int BATCH_SIZE = 1000;
  private static final Write INCREMENT =
      Write.update(Row.of("id", 1L), Field.ofInt("generation").addValue(1));

  private final TimedKeys keys = new TimedKeys();
  @TempDir Path directory;

  @Test
  void keysBlockNoNewClientAndSurviveKills() {
    try (var cluster = new ClusterFixture(directory, ProcessCluster.createTestSpec(3))) {
      Table table = cluster.client.createTable(ClusterFixture.createSpec("stock", 1));
      cluster.waitUntilHealthy();
      List<WriteResult> originalResults = writeAllKeys(table);
      try (Lodestar newClient = Lodestar.connectToCluster(cluster.processes.getServers())) {
        assertThat(newClient.openTable("stock").write(INCREMENT))
            .isEqualTo(new WriteResult.Applied(0, KEY_COUNT));
      }

      IntStream.rangeClosed(1, 3).forEach(cluster.processes::killNode);
      cluster.processes.startAll();
      cluster.waitUntilHealthy();

      assertThat(writeAllKeys(table)).isEqualTo(originalResults);
    }
  }

  private List<WriteResult> writeAllKeys(Table table) {
    List<WriteResult> results = new ArrayList<>();
    while (results.size() < KEY_COUNT) {
      IntStream.range(results.size(), results.size() + BATCH_SIZE)
          .mapToObj(key -> table.writeAsync(INCREMENT, keys.getKey("key-" + key)))
          .toList()
          .forEach(future -> results.add(future.join()));
    }
    return results;
  }
}
