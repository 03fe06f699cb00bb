package io.lodestar.cli.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.client.Lodestar;
import io.lodestar.client.Table;
import io.lodestar.client.stream.ChangeStream;
import io.lodestar.client.stream.StreamEnd;
import io.lodestar.client.stream.StreamOptions;
import io.lodestar.core.change.ChangeType;
import io.lodestar.core.schema.Column;
import io.lodestar.core.stream.BlockCursor;
import io.lodestar.core.stream.ChangeCursor;
import io.lodestar.core.stream.ColumnValues;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongBiFunction;
import org.junit.jupiter.api.Test;

/**
 * Times one stream that reads a table's whole cold history from a running cluster. It is not part
 * of the test suite; see {@code docs/reference/performance.md} for its command.
 */
class ColdReadBenchmark {
  private static final int ROUND_COUNT = 4;

  private final ColumnValues values = new ColumnValues();

  @Test
  void measureColdReads() {
    try (Lodestar client = Lodestar.connectToCluster(System.getProperty("benchmark.server"))) {
      Table table = client.openTable(System.getProperty("benchmark.table"));
      List<String> names = table.getSchema().getColumns().stream().map(Column::name).toList();
      for (int round = 0; round < ROUND_COUNT; round++) {
        measureRead("all columns, by row", table, null, ColdReadBenchmark::readRows);
        measureRead("all columns, by column", table, null, this::readColumns);
        measureRead("4 columns, by column", table, names.subList(0, 4), this::readColumns);
      }
    }
  }

  /** {@code decoder} returns the number of changes, after locating every value of both images. */
  private static void measureRead(
      String label,
      Table table,
      List<String> columns,
      ToLongBiFunction<ChangeCursor, int[]> decoder) {
    StreamOptions options =
        StreamOptions.DEFAULT
            .withEnd(StreamEnd.CURRENT)
            .withPreferHistory(true)
            .withColumns(columns);
    Duration startCpu = ProcessHandle.current().info().totalCpuDuration().orElseThrow();
    long startNanos = System.nanoTime();
    long changeCount = 0;
    try (ChangeStream stream = table.openStream(options)) {
      while (!stream.isFinished()) {
        changeCount += decoder.applyAsLong(stream.poll(Duration.ofSeconds(1)), stream.getColumns());
      }
      assertThat(changeCount)
          .isEqualTo(
              sumOffsets(stream.getPositions().getOffsets())
                  - sumOffsets(stream.getStartOffsets().getOffsets()));
    }
    Duration cpu = ProcessHandle.current().info().totalCpuDuration().orElseThrow().minus(startCpu);
    System.out.printf(
        "%s: %,d changes, %.1f million/s, %d ns of CPU each%n",
        label,
        changeCount,
        changeCount * 1e3 / (System.nanoTime() - startNanos),
        cpu.toNanos() / changeCount);
  }

  private static long readRows(ChangeCursor cursor, int[] columns) {
    long changeCount = 0;
    for (; cursor.next(); changeCount++) {
      if (cursor.getType() != ChangeType.INSERT) {
        cursor.getBefore();
      }
    }
    return changeCount;
  }

  private long readColumns(ChangeCursor cursor, int[] columns) {
    if (!(cursor instanceof BlockCursor block)) {
      return readRows(cursor, columns);
    }
    long valueCount = 0;
    for (int column : columns) {
      block.readColumn(column, values);
      valueCount += values.getChangeCount();
    }
    return valueCount / columns.length;
  }

  private static long sumOffsets(Map<Integer, Long> offsets) {
    return offsets.values().stream().mapToLong(Long::longValue).sum();
  }
}
