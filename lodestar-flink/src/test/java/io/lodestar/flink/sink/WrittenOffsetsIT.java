package io.lodestar.flink.sink;

import static org.assertj.core.api.Assertions.assertThatCode;

import io.lodestar.flink.TestCluster;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(600)
class WrittenOffsetsIT {
  @Test
  void checkThatTheClosingClientAbortsReportsNoLoss(@TempDir Path directory) {
    WrittenOffsets offsets;
    CompletableFuture<Void> pendingCheck;
    try (var cluster = new TestCluster(directory)) {
      offsets = new WrittenOffsets(cluster.createTable("sink", "id INT", "id"), List.of());
      pendingCheck = offsets.verifyAsync();
    }
    pendingCheck.join();
    // The pending check may have completed before the close; this one is always aborted.
    offsets.verifyAsync().join();

    assertThatCode(offsets::checkNoLoss).doesNotThrowAnyException();
  }
}
