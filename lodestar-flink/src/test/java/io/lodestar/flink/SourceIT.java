package io.lodestar.flink;

import static io.lodestar.flink.FlinkCluster.MANUAL_CHECKPOINTS;
import static io.lodestar.flink.FlinkCluster.submitJob;
import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.TableSpec;
import io.lodestar.client.Write;
import io.lodestar.core.schema.Schema;
import io.lodestar.flink.source.LodestarSource;
import io.lodestar.flink.source.StartupMode;
import io.lodestar.launcher.Polling;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.operators.StreamMap;
import org.apache.flink.streaming.api.windowing.assigners.TumblingEventTimeWindows;
import org.apache.flink.streaming.runtime.streamrecord.StreamRecord;
import org.apache.flink.streaming.runtime.watermarkstatus.WatermarkStatus;
import org.apache.flink.table.api.TableEnvironment;
import org.apache.flink.table.api.bridge.java.internal.StreamTableEnvironmentImpl;
import org.apache.flink.table.data.RowData;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A query gets every row, whatever the order of the buckets and the time of a restart. */
@Timeout(600)
class SourceIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final int WINDOW_COUNT = 10;
  private static final int ROWS_PER_WINDOW = 60;

  private static TestCluster cluster;
  private static int testIndex;

  @TempDir private Path directory;

  /** Records the row counts of windows, and whether all source subtasks are idle. */
  private static final class WindowRecorder extends StreamMap<Long, Long> {
    private static final long serialVersionUID = 1L;
    private static final List<Long> ROW_COUNTS = new CopyOnWriteArrayList<>();
    private static volatile boolean isIdle;

    WindowRecorder() {
      super(rowCount -> rowCount);
    }

    @Override
    public void processElement(StreamRecord<Long> record) {
      isIdle = false;
      ROW_COUNTS.add(record.getValue());
    }

    @Override
    public void processWatermarkStatus(WatermarkStatus status) {
      isIdle = status.isIdle();
    }
  }

  @BeforeAll
  static void startCluster(@TempDir Path clusterDirectory) {
    cluster = new TestCluster(clusterDirectory);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource({"snapshot, 1, 0ms", "earliest, 1, 0ms", "snapshot, 3, 1ms"})
  void eventTimeWindowsCountTheRowsOfAllBuckets(String mode, String parallelism, String idleTimeout)
      throws Exception {
    Table orders = cluster.createTable("orders" + ++testIndex, "id INT, placed_at TIMESTAMP", "id");
    String sink = "counts" + testIndex;
    cluster.createTable(sink, "window_start TIMESTAMP, row_count BIGINT", "window_start");
    int rowCount = WINDOW_COUNT * ROWS_PER_WINDOW;
    writeOrders(orders, IntStream.range(0, rowCount + ROWS_PER_WINDOW));
    // An update moves a row to the end of the snapshot.
    writeOrders(orders, IntStream.range(0, ROWS_PER_WINDOW / 2));
    try (var flink = new FlinkCluster(directory)) {
      TableEnvironment environment =
          cluster.createEnvironment(
              flink.getSettings(
                  Map.of(
                      "parallelism.default",
                      parallelism,
                      "table.exec.source.idle-timeout",
                      idleTimeout)));
      declareOrders(environment, "orders" + testIndex, "'scan.startup.mode' = '" + mode + "'");
      submitJob(
          environment,
          """
          INSERT INTO %s SELECT window_start, COUNT(*)
          FROM TABLE(TUMBLE(TABLE t, DESCRIPTOR(placed_at), INTERVAL '1' MINUTE))
          GROUP BY window_start, window_end
          """
              .formatted(sink));
      checkWindows(sink, WINDOW_COUNT);

      // The other buckets get no row that would close the last window.
      writeOrders(orders, IntStream.of(2 * rowCount));
      checkWindows(sink, WINDOW_COUNT + 1);
    }
  }

  /** The filter selects one bucket, and a subtask becomes idle as soon as it has read its rows. */
  @ParameterizedTest
  @CsvSource({"1, TRUE", "5, store = 0"})
  void idleSourceKeepsWindowsOpenIfSubtaskHasNoBucket(int bucketCount, String filter)
      throws Exception {
    String source = "orders" + ++testIndex;
    String sink = "counts" + testIndex;
    Table orders =
        cluster.client.createTable(
            TableSpec.of(
                    source,
                    Schema.parse("store INT, id INT, placed_at TIMESTAMP", "store", "id")
                        .withBucketKey("store"))
                .withBucketCount(bucketCount));
    cluster.createTable(sink, "window_start TIMESTAMP, row_count BIGINT", "window_start");
    try (var flink = new FlinkCluster(directory)) {
      var settings = new HashMap<>(FlinkCluster.CHECKPOINTS);
      settings.put("table.exec.source.idle-timeout", "1ms");
      int rowCount = 0;
      int windowCount = 0;
      for (String parallelism : List.of("2", "3")) {
        settings.put("parallelism.default", parallelism);
        TableEnvironment environment = cluster.createEnvironment(flink.getSettings(settings));
        environment.executeSql(
            """
            CREATE TEMPORARY TABLE t (store INT, id INT, placed_at TIMESTAMP(3),
              PRIMARY KEY (store, id) NOT ENFORCED, WATERMARK FOR placed_at AS placed_at)
            WITH ('connector' = 'lodestar', 'servers' = '%s', 'table' = '%s')
            """
                .formatted(cluster.processes.getServers(), source));
        environment.executeSql("CREATE TEMPORARY VIEW selected AS SELECT * FROM t WHERE " + filter);
        var job =
            submitJob(
                environment,
                """
                INSERT INTO %s SELECT window_start, COUNT(*)
                FROM TABLE(TUMBLE(TABLE selected, DESCRIPTOR(placed_at), INTERVAL '1' MINUTE))
                GROUP BY window_start, window_end
                """
                    .formatted(sink));
        for (int round = 0; round < 2; round++) {
          windowCount++;
          for (; rowCount < windowCount * ROWS_PER_WINDOW + ROWS_PER_WINDOW / 2; rowCount++) {
            orders.upsertRow(createOrder(rowCount).withValue("store", 0));
          }
          flink.completeCheckpoint(job);
          checkWindows(sink, windowCount);
        }
        settings.put("execution.state-recovery.path", flink.stopWithSavepoint(job, false));
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"1, true", "2, true", "2, false"})
  void idleSourceKeepsWindowsOpenUntilTheDrain(String parallelism, boolean isChained)
      throws Exception {
    checkDrainedWindows(parallelism, isChained);
  }

  @ParameterizedTest
  @CsvSource({"true, true", "false, true", "false, false"})
  void dataStreamStrategyKeepsWindowsOpenIfSubtaskHasNoBucket(
      boolean isInSource, boolean hasIdleTimeout) throws Exception {
    String source = "orders" + ++testIndex;
    Table orders =
        cluster.client.createTable(
            TableSpec.of(source, Schema.parse("id INT", "id")).withBucketCount(1));
    WatermarkStrategy<RowData> strategy =
        WatermarkStrategy.<RowData>forMonotonousTimestamps()
            .withTimestampAssigner((row, changeMillis) -> row.getInt(0) * 1000L);
    if (hasIdleTimeout) {
      strategy = strategy.withIdleness(Duration.ofMillis(1));
    }
    WindowRecorder.ROW_COUNTS.clear();
    try (var flink = new FlinkCluster(directory)) {
      var environment =
          new StreamExecutionEnvironment(Configuration.fromMap(flink.getSettings(Map.of())))
              .setParallelism(2);
      DataStream<RowData> rows =
          environment.fromSource(
              LodestarSource.forChanges(
                  cluster.getAddress().bindTable(source), StartupMode.EARLIEST),
              isInSource ? strategy : WatermarkStrategy.noWatermarks(),
              source);
      (isInSource ? rows : rows.assignTimestampsAndWatermarks(strategy))
          .map(row -> 1L, Types.LONG)
          .windowAll(TumblingEventTimeWindows.of(Duration.ofMinutes(1)))
          .reduce(Long::sum)
          .transform("WindowRecorder", Types.LONG, new WindowRecorder())
          .setParallelism(1);
      var job = environment.executeAsync().getJobID();
      for (int id = 0; id <= 2 * ROWS_PER_WINDOW; id++) {
        orders.upsertRow(Row.of("id", id));
        if (id > 0 && id % ROWS_PER_WINDOW == 0) {
          int windowCount = id / ROWS_PER_WINDOW;
          Polling.waitUntil(
              "the row with id " + id + " has closed a window",
              TIMEOUT,
              () ->
                  WindowRecorder.ROW_COUNTS.size() >= windowCount
                      && (WindowRecorder.isIdle || !hasIdleTimeout));
        }
      }
      flink.stopWithSavepoint(job, true);
    }

    assertThat(WindowRecorder.ROW_COUNTS)
        .containsExactly((long) ROWS_PER_WINDOW, (long) ROWS_PER_WINDOW, 1L);
  }

  /** With a parallelism of 2, one subtask has no bucket. */
  @ParameterizedTest
  @CsvSource({"1", "2"})
  void drainOfIdleSourceClosesLastWindow(String parallelism) throws Exception {
    String source = "orders" + ++testIndex;
    Table orders =
        cluster.client.createTable(
            TableSpec.of(source, Schema.parse("id INT, placed_at TIMESTAMP", "id"))
                .withBucketCount(1));
    writeOrders(orders, IntStream.range(0, 2 * ROWS_PER_WINDOW));

    drainWindowsOnceIdle(source, parallelism);

    assertThat(WindowRecorder.ROW_COUNTS)
        .containsExactly((long) ROWS_PER_WINDOW, (long) ROWS_PER_WINDOW);
  }

  @Test
  void adaptiveSchedulerKeepsStartOffsetsBeforeFirstCheckpoint() throws Exception {
    Table stock = cluster.createTable("stock", "id INT", "id");
    Table copy = cluster.createTable("stock_copy", "id INT", "id");
    stock.upsertRow(Row.of("id", 0));
    try (var flink = new FlinkCluster(directory, FlinkCluster.ADAPTIVE_SCHEDULER)) {
      submitJob(
          cluster.createEnvironment(flink.getSettings(MANUAL_CHECKPOINTS)),
          "INSERT INTO stock_copy SELECT * FROM stock");
      Polling.waitUntil(
          "the row is copied", TIMEOUT, () -> copy.lookupRow(Row.of("id", 0)).isPresent());

      flink.stopTaskManager();
      stock.deleteRow(Row.of("id", 0));
      stock.upsertRow(Row.of("id", 1));
      flink.startTaskManager();

      cluster.waitForRows("stock_copy", cluster.scanRows("stock"));
    }
  }

  /** The copy shows that the source has read the rows, and the drain closes the last window. */
  private void checkDrainedWindows(String parallelism, boolean isChained) throws Exception {
    String source = "orders" + ++testIndex;
    String copy = "copy" + testIndex;
    String sink = "counts" + testIndex;
    String columns = "id INT, placed_at TIMESTAMP";
    Table orders =
        cluster.client.createTable(
            TableSpec.of(source, Schema.parse(columns, "id")).withBucketCount(1));
    cluster.createTable(copy, columns, "id");
    cluster.createTable(sink, "window_start TIMESTAMP, row_count BIGINT", "window_start");
    try (var flink = new FlinkCluster(directory)) {
      var settings = new HashMap<>(FlinkCluster.CHECKPOINTS);
      settings.put("table.exec.source.idle-timeout", "1ms");
      settings.put("parallelism.default", parallelism);
      settings.put("pipeline.operator-chaining.enabled", String.valueOf(isChained));
      TableEnvironment environment = cluster.createEnvironment(flink.getSettings(settings));
      declareOrders(environment, source, " 'scan.startup.mode' = 'earliest'");
      var job =
          submitJob(
              environment,
              """
              EXECUTE STATEMENT SET BEGIN
              INSERT INTO %s SELECT * FROM t;
              INSERT INTO %s SELECT window_start, COUNT(*)
              FROM TABLE(TUMBLE(TABLE t, DESCRIPTOR(placed_at), INTERVAL '1' MINUTE))
              GROUP BY window_start, window_end;
              END
              """
                  .formatted(copy, sink));
      for (int firstId = 0; firstId < 2 * ROWS_PER_WINDOW; firstId += ROWS_PER_WINDOW / 2) {
        IntStream.range(firstId, firstId + ROWS_PER_WINDOW / 2)
            .forEach(id -> orders.upsertRow(createOrder(id)));
        cluster.waitForRows(copy, cluster.scanRows(source));
        flink.completeCheckpoint(job);
      }
      flink.completeCheckpoint(job);
      flink.stopWithSavepoint(job, true);
    }

    assertThat(cluster.scanRows(sink))
        .as("the row counts of the windows")
        .extracting(row -> row.getValue("row_count"))
        .containsExactly((long) ROWS_PER_WINDOW, (long) ROWS_PER_WINDOW);
  }

  /** Leaves the row counts of the windows in {@link WindowRecorder}. */
  private void drainWindowsOnceIdle(String source, String parallelism) throws Exception {
    WindowRecorder.ROW_COUNTS.clear();

    try (var flink = new FlinkCluster(directory)) {
      var settings =
          Map.of("parallelism.default", parallelism, "table.exec.source.idle-timeout", "1ms");
      var environment =
          (StreamTableEnvironmentImpl) cluster.createEnvironment(flink.getSettings(settings));

      declareOrders(environment, source, "'scan.startup.mode' = 'snapshot'");
      environment
          .toChangelogStream(
              environment.sqlQuery(
                  """
                  SELECT COUNT(*) FROM TABLE(TUMBLE(TABLE t, DESCRIPTOR(placed_at), INTERVAL '1' MINUTE))

                  GROUP BY window_start, window_end
                  """))
          .map(row -> row.<Long>getFieldAs(0), Types.LONG)
          .transform("WindowRecorder", Types.LONG, new WindowRecorder())
          .setParallelism(1);
      var job = environment.execEnv().executeAsync().getJobID();
      Polling.waitUntil(
          "the source is idle after the first window",
          TIMEOUT,
          () -> !WindowRecorder.ROW_COUNTS.isEmpty() && WindowRecorder.isIdle);

      flink.stopWithSavepoint(job, true);
    }
  }

  private static void declareOrders(TableEnvironment environment, String table, String option) {
    environment.executeSql(
        """
        CREATE TEMPORARY TABLE t (id INT PRIMARY KEY NOT ENFORCED, placed_at TIMESTAMP(3),
          WATERMARK FOR placed_at AS placed_at - INTERVAL '5' SECOND)
        WITH ('connector' = 'lodestar', 'servers' = '%s', 'table' = '%s', %s)
        """
            .formatted(cluster.processes.getServers(), table, option));
  }

  private static void checkWindows(String sink, int windowCount) {
    Polling.waitUntil(
        "the windows are closed", TIMEOUT, () -> cluster.scanRows(sink).size() == windowCount);
    assertThat(cluster.scanRows(sink))
        .extracting(row -> row.getValue("row_count"))
        .containsOnly((long) ROWS_PER_WINDOW);
  }

  private static Row createOrder(int id) {
    return Row.of("id", id)
        .withValue("placed_at", Instant.parse("2027-01-01T00:00:00Z").plusSeconds(id));
  }

  private static void writeOrders(Table orders, IntStream ids) {
    ids.mapToObj(SourceIT::createOrder)
        .map(row -> orders.writeAsync(Write.upsert(row)))
        .toList()
        .forEach(CompletableFuture::join);
  }
}
