package io.lodestar.flink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lodestar.launcher.Polling;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.flink.api.common.JobID;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.streaming.api.datastream.AsyncDataStream;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.async.AsyncFunction;
import org.apache.flink.streaming.api.functions.async.ResultFuture;
import org.apache.flink.streaming.api.functions.source.legacy.RichParallelSourceFunction;
import org.apache.flink.streaming.api.windowing.assigners.TumblingEventTimeWindows;
import org.apache.flink.table.api.TableEnvironment;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The faults of Flink that docs/reference/flink.md lists, each in a job without a Lodestar table. A
 * test fails once a release of Flink has ended its fault.
 */
@Timeout(600)
@SuppressWarnings(
    "deprecation") // Only the legacy source API lets a test place a row after an idle mark.
class EngineBehaviorIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final List<Long> WINDOW_ROW_COUNTS = new CopyOnWriteArrayList<>();
  private static final List<Long> CALL_RESULTS = new CopyOnWriteArrayList<>();
  private static final AtomicInteger CALL_COUNT = new AtomicInteger();
  private static final AtomicInteger STARTED_SUBTASK_COUNT = new AtomicInteger();

  /**
   * Each subtask has one row of the same window. Subtask 0 emits it at once. Subtask 1 becomes
   * idle, and emits it once that window has closed.
   */
  private static final class TwoRowSource extends RichParallelSourceFunction<Long> {
    private final boolean finishesFirstSubtask;
    private volatile boolean isCancelled;

    TwoRowSource(boolean finishesFirstSubtask) {
      this.finishesFirstSubtask = finishesFirstSubtask;
    }

    @Override
    public void run(SourceContext<Long> output) {
      if (getRuntimeContext().getTaskInfo().getIndexOfThisSubtask() == 0) {
        output.collectWithTimestamp(1L, 0);
        STARTED_SUBTASK_COUNT.incrementAndGet();
        Polling.waitUntil("the input ends", TIMEOUT, () -> finishesFirstSubtask || isCancelled);
      } else {
        output.markAsTemporarilyIdle();
        STARTED_SUBTASK_COUNT.incrementAndGet();
        Polling.waitUntil("the window has closed", TIMEOUT, () -> !WINDOW_ROW_COUNTS.isEmpty());
        output.collectWithTimestamp(1L, 0);
      }
    }

    @Override
    public void cancel() {
      isCancelled = true;
    }
  }

  private static final class StalledCall implements AsyncFunction<Long, Long> {
    @Override
    public void asyncInvoke(Long row, ResultFuture<Long> result) {
      if (row > 0) {
        result.complete(List.of(row));
      }
      CALL_COUNT.incrementAndGet();
    }
  }

  /** The first subtask finishes, as one without a bucket does, or the job is drained. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void endOfOneSubtaskClosesWindowsWithoutTheRowsOfIdleSubtask(
      boolean finishesFirstSubtask, @TempDir Path directory) throws Exception {
    WINDOW_ROW_COUNTS.clear();
    STARTED_SUBTASK_COUNT.set(0);
    try (var flink = new FlinkCluster(directory)) {
      var environment =
          new StreamExecutionEnvironment(Configuration.fromMap(flink.getSettings(Map.of())))
              .setParallelism(2);
      environment
          .addSource(new TwoRowSource(finishesFirstSubtask))
          .windowAll(TumblingEventTimeWindows.of(Duration.ofMinutes(1)))
          .reduce(Long::sum)
          .map(rowCount -> WINDOW_ROW_COUNTS.add(rowCount));
      JobID job = environment.executeAsync().getJobID();
      Polling.waitUntil(
          "both subtasks have started", TIMEOUT, () -> STARTED_SUBTASK_COUNT.get() == 2);

      if (!finishesFirstSubtask) {
        flink.stopWithSavepoint(job, true);
      }
      flink.waitUntilFinished(job);
    }

    assertThat(WINDOW_ROW_COUNTS).containsExactly(1L);
  }

  /** Both rows have one key, and the call of the first never returns. */
  @Test
  void rescalingReordersAsynchronousCallsOfOneKey(@TempDir Path directory) throws Exception {
    try (var flink = new FlinkCluster(directory)) {
      JobID job = startAsynchronousCalls(flink, Map.of("parallelism.default", "1"));
      Polling.waitUntil("both calls have started", TIMEOUT, () -> CALL_COUNT.get() == 2);
      String savepoint = flink.cancelWithSavepoint(job);
      assertThat(CALL_RESULTS).isEmpty();

      startAsynchronousCalls(
          flink, Map.of("parallelism.default", "2", "execution.state-recovery.path", savepoint));

      Polling.waitUntil("a call has returned", TIMEOUT, () -> !CALL_RESULTS.isEmpty());
      assertThat(CALL_RESULTS).containsExactly(1L);
    }
  }

  @Test
  void filterWithNullTimestampFailsPlanningForAnySourceWithFilterPushdown() {
    TableEnvironment environment = FilteringSource.createEnvironment();
    environment.executeSql("CREATE TABLE events (k TIMESTAMP_LTZ(6), v INT)");

    assertThat(environment.explainSql("SELECT v FROM events WHERE YEAR(k) = 2027"))
        .contains("TableSourceScan");
    assertThatThrownBy(
            () ->
                environment.explainSql(
                    "SELECT v FROM events WHERE YEAR(CASE WHEN v > 1 THEN k END) = 2027"))
        .hasStackTraceContaining("timestampString");
  }

  private static JobID startAsynchronousCalls(FlinkCluster flink, Map<String, String> settings)
      throws Exception {
    var environment =
        new StreamExecutionEnvironment(Configuration.fromMap(flink.getSettings(settings)));
    DataStream<Long> rows =
        environment
            .fromSequence(0, Long.MAX_VALUE - 1)
            .setParallelism(1)
            .filter(
                row -> {
                  Thread.sleep(1);
                  return row < 2;
                })
            .setParallelism(1)
            .keyBy(row -> 0);
    AsyncDataStream.orderedWait(rows, new StalledCall(), 1, TimeUnit.HOURS)
        .map(row -> CALL_RESULTS.add(row));
    return environment.executeAsync().getJobID();
  }
}
