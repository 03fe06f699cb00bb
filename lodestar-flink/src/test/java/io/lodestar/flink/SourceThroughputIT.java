package io.lodestar.flink;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.client.Lodestar;
import io.lodestar.client.stream.ChangeStream;
import io.lodestar.client.stream.StreamEnd;
import io.lodestar.client.stream.StreamOptions;
import io.lodestar.core.change.ChangeType;
import io.lodestar.core.stream.ChangeCursor;
import io.lodestar.flink.source.LodestarSource;
import io.lodestar.flink.source.StartupMode;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.functions.FilterFunction;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.table.data.RowData;
import org.apache.flink.types.RowKind;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/** Times one source subtask against the Java client, on a table of an existing cluster. */
@EnabledIfSystemProperty(named = "throughput.server", matches = ".+")
class SourceThroughputIT {
  private static final AtomicLong ELAPSED_NANOS = new AtomicLong();

  private final ClusterAddress cluster = ClusterAddress.of(System.getProperty("throughput.server"));
  private final String tableName = System.getProperty("throughput.table", "inventory");

  @Test
  void readsAllChangesFromEarliest() throws Exception {
    for (int round = 0; round < 3; round++) {
      long startNanos = System.nanoTime();
      long changeCount = readWithClient();
      double clientRate = changeCount * 1e9 / (System.nanoTime() - startNanos);

      var environment = StreamExecutionEnvironment.getExecutionEnvironment().setParallelism(1);
      environment.getConfig().enableObjectReuse();
      var source = LodestarSource.forChanges(cluster.bindTable(tableName), StartupMode.EARLIEST);
      assertThat(
              environment
                  .fromSource(source, WatermarkStrategy.noWatermarks(), tableName)
                  .filter(new LastChangeFilter(changeCount))
                  .executeAndCollect(1))
          .hasSize(1);

      System.out.printf(
          "%,d changes: Java client %,.0f/s, Flink source %,.0f/s%n",
          changeCount, clientRate, changeCount * 1e9 / ELAPSED_NANOS.get());
    }
  }

  private long readWithClient() {
    long changeCount = 0;
    try (Lodestar client = cluster.connect();
        ChangeStream stream =
            client
                .openTable(tableName)
                .openStream(StreamOptions.DEFAULT.withEnd(StreamEnd.CURRENT))) {
      while (!stream.isFinished()) {
        for (ChangeCursor change = stream.poll(Duration.ofSeconds(1));
            change.next();
            changeCount++) {
          if (change.getType() != ChangeType.INSERT) {
            change.getBefore();
          }
          if (change.getType() != ChangeType.DELETE) {
            change.getAfter();
          }
        }
      }
    }
    return changeCount;
  }

  private static final class LastChangeFilter implements FilterFunction<RowData> {
    private long remainingCount;
    private long startNanos;

    LastChangeFilter(long changeCount) {
      remainingCount = changeCount;
    }

    @Override
    public boolean filter(RowData row) {
      if (startNanos == 0) {
        startNanos = System.nanoTime();
      }
      if (row.getRowKind() == RowKind.UPDATE_BEFORE || --remainingCount > 0) {
        return false;
      }
      ELAPSED_NANOS.set(System.nanoTime() - startNanos);
      return true;
    }
  }
}
