package io.lodestar.server.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.core.usage.NodeUsage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UsageSamplerTest {
  @TempDir Path taskDirectory;

  @Test
  void sumsThreadsByGroupAndKeepsThoseThatExit() throws IOException {
    var sampler = new UsageSampler(taskDirectory, List.of(0));
    writeThread(1, "shard-0-3-1", 100, 1);
    writeThread(2, "shard-1-4-1", 200, 2);
    writeThread(3, "C2 CompilerThre", 50, 30);
    NodeUsage first = sampler.sampleUsage();

    writeThread(1, "shard-0-3-1", 140, 1);
    Files.delete(taskDirectory.resolve("2/schedstat"));
    writeThread(3, "java", 7, 3);
    NodeUsage second = sampler.sampleUsage();

    assertThat(first.cpuNanos()).isEqualTo(Map.of("shards", 300L, "compiler", 50L));
    assertThat(second.cpuNanos()).isEqualTo(Map.of("shards", 340L, "compiler", 50L, "other", 7L));
    assertThat(second.subtract(first).runQueueNanos())
        .isEqualTo(Map.of("shards", 0L, "compiler", 0L, "other", 3L));
  }

  private void writeThread(int id, String name, long cpuNanos, long runQueueNanos)
      throws IOException {
    Path task = Files.createDirectories(taskDirectory.resolve(Integer.toString(id)));
    Files.writeString(task.resolve("comm"), name + "\n");
    Files.writeString(task.resolve("schedstat"), cpuNanos + " " + runQueueNanos + " 9\n");
  }
}
