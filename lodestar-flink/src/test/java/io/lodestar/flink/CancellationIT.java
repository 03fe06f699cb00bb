package io.lodestar.flink;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lodestar.client.Row;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.flink.api.common.JobID;
import org.apache.flink.api.common.functions.RichMapFunction;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.runtime.execution.ExecutionState;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.table.api.TableEnvironment;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** An exception from {@code close} during a cancellation stops the whole task manager. */
@Timeout(300)
class CancellationIT {
  private static final class FailingClose extends RichMapFunction<Long, Long> {
    @Override
    public Long map(Long value) {
      return value;
    }

    @Override
    public void close() {
      throw new IllegalStateException("close has failed");
    }
  }

  @Test
  void clusterReportsFatalErrorOfTaskManager(@TempDir Path directory) throws Exception {
    var flink = new FlinkCluster(directory);
    var streams =
        new StreamExecutionEnvironment(Configuration.fromMap(flink.getSettings(Map.of())));
    streams.setParallelism(1).fromSequence(0, Long.MAX_VALUE).map(new FailingClose());
    JobID job = streams.executeAsync().getJobID();

    assertThatThrownBy(
            () -> {
              try (flink) {
                flink.cancelInState(job, ExecutionState.RUNNING);
                flink.waitForFailure(job);
              }
            })
        .hasMessageContaining("task manager stopped")
        .hasRootCauseMessage("close has failed");
  }

  @Test
  void connectorClosesWithoutErrorInEveryTaskState(@TempDir Path directory) throws Exception {
    try (var cluster = new TestCluster(directory.resolve("cluster"));
        var flink = new FlinkCluster(directory)) {
      cluster
          .createTable("items", "id INT NOT NULL, stock INT", "id")
          .upsertRow(Row.of("id", 1).withValue("stock", 1));
      int sinkIndex = 0;
      for (boolean isAsync : new boolean[] {false, true}) {
        for (ExecutionState state :
            List.of(
                ExecutionState.DEPLOYING, ExecutionState.INITIALIZING, ExecutionState.RUNNING)) {
          String sink = "sink" + sinkIndex++;
          cluster.createTable(sink, "id INT NOT NULL, stock INT", "id");
          TableEnvironment environment =
              cluster.createEnvironment(flink.getSettings(FlinkCluster.CHECKPOINTS));
          JobID job =
              FlinkCluster.submitJob(
                  environment,
                  """
                  INSERT INTO %s SELECT /*+ LOOKUP('table' = 'b', 'async' = '%s') */ a.id, b.stock
                  FROM (SELECT id, PROCTIME() AS now FROM items) a
                  LEFT JOIN items FOR SYSTEM_TIME AS OF a.now AS b ON a.id = b.id"""
                      .formatted(sink, isAsync));
          flink.cancelInState(job, state);
        }
      }
    }
  }
}
