package io.lodestar.flink;

import static io.lodestar.flink.FlinkCluster.CHECKPOINTS;
import static io.lodestar.flink.FlinkCluster.MANUAL_CHECKPOINTS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.google.common.collect.Sets;
import com.google.common.util.concurrent.Uninterruptibles;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.Write;
import io.lodestar.client.internal.BucketCommands;
import io.lodestar.client.stream.ChangeStream;
import io.lodestar.client.stream.StreamOptions;
import io.lodestar.client.stream.StreamStart;
import io.lodestar.core.protocol.WriterCommands;
import io.lodestar.core.protocol.WriterToken;
import io.lodestar.flink.sink.Buffering;
import io.lodestar.flink.sink.LodestarSink;
import io.lodestar.flink.source.LodestarSource;
import io.lodestar.flink.source.StartupMode;
import io.lodestar.launcher.Polling;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.flink.api.common.JobID;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.functions.RichFilterFunction;
import org.apache.flink.api.common.functions.RuntimeContext;
import org.apache.flink.api.connector.sink2.Sink;
import org.apache.flink.api.connector.sink2.SinkWriter;
import org.apache.flink.api.connector.sink2.WriterInitContext;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.runtime.minicluster.MiniCluster;
import org.apache.flink.runtime.state.FunctionInitializationContext;
import org.apache.flink.runtime.state.FunctionSnapshotContext;
import org.apache.flink.streaming.api.checkpoint.CheckpointedFunction;
import org.apache.flink.streaming.api.connector.sink2.SupportsPreWriteTopology;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.runtime.operators.sink.InitContextBase;
import org.apache.flink.table.api.TableEnvironment;
import org.apache.flink.table.data.GenericRowData;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.functions.ScalarFunction;
import org.apache.flink.table.runtime.typeutils.InternalTypeInfo;
import org.apache.flink.types.RowKind;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A sink's table equals the query's result, whatever an earlier attempt or job has written. */
@Timeout(600)
class SinkRecoveryIT {
  private static final String COLUMNS = "id INT, amount INT";
  private static final int PAUSED_AMOUNT = 30;

  private static TestCluster cluster;
  private static int testIndex;
  private static volatile CompletableFuture<RuntimeContext> pausedTask;
  private static volatile CompletableFuture<Boolean> pauseEnd;
  private static volatile CompletableFuture<Boolean> pausedTaskEnd;

  @TempDir private Path directory;
  private FlinkCluster flink;
  private Table orders;
  private Table payments;
  private String sink;
  private final Map<String, String> commonSettings = new HashMap<>();

  /** Returns a string of {@code length} characters, and reports the first long one. */
  public static final class RepeatCharacter extends ScalarFunction {
    public String eval(Integer length) {
      if (length > 1 << 20) {
        pauseEnd.complete(true);
      }
      return "#".repeat(length);
    }
  }

  /** Returns its argument when the test ends the pause. */
  public static final class PauseValue extends ScalarFunction {
    public Integer eval(Integer value) throws Exception {
      pauseEnd.get();
      return value;
    }
  }

  /** Pauses the first attempt that reads {@link #PAUSED_AMOUNT}, whatever Flink does to it. */
  private static final class PausingFilter extends RichFilterFunction<RowData> {
    private boolean wasPaused;

    @Override
    public boolean filter(RowData row) {
      if (row.getInt(1) == PAUSED_AMOUNT && pausedTask.complete(getRuntimeContext())) {
        wasPaused = pauseEnd.join();
      }
      return true;
    }

    /** Flink has closed the sink before. */
    @Override
    public void close() {
      if (wasPaused) {
        pausedTaskEnd.complete(true);
      }
    }
  }

  /** Like a join, it has a result only in its first attempt, in which the savepoint fails. */
  private static final class FirstAttemptFilter extends RichFilterFunction<RowData>
      implements CheckpointedFunction {
    /** The savepoint fails once the sink has this many rows. */
    private final int rowCount;

    FirstAttemptFilter(int rowCount) {
      this.rowCount = rowCount;
    }

    @Override
    public boolean filter(RowData row) {
      pauseEnd.complete(true);
      return getRuntimeContext().getTaskInfo().getAttemptNumber() == 0;
    }

    @Override
    public void snapshotState(FunctionSnapshotContext context) throws IOException {
      if (pauseEnd.isDone() && !pausedTaskEnd.isDone()) {
        cluster.waitForRows("sink" + testIndex, createRows(0, rowCount, 1));
        throw new IOException("the disk is full");
      }
    }

    @Override
    public void initializeState(FunctionInitializationContext context) {
      if (pauseEnd.isDone()) {
        pausedTaskEnd.complete(true);
      }
    }
  }

  /** Completes {@link #pausedTask} at the last of the expected rows. */
  private static final class CountingFilter extends RichFilterFunction<RowData> {
    private int remainingCount;

    CountingFilter(int rowCount) {
      remainingCount = rowCount;
    }

    @Override
    public boolean filter(RowData row) {
      if (--remainingCount == 0) {
        pausedTask.complete(getRuntimeContext());
      }
      return true;
    }
  }

  /** Pauses the first attempt before it creates its writer. */
  private record PausingSink(LodestarSink sink)
      implements Sink<RowData>, SupportsPreWriteTopology<RowData> {
    @Override
    public DataStream<RowData> addPreWriteTopology(DataStream<RowData> input) {
      return sink.addPreWriteTopology(input);
    }

    @Override
    public SinkWriter<RowData> createWriter(WriterInitContext context) throws IOException {
      if (!pausedTask.complete(((InitContextBase) context).getRuntimeContext())) {
        return sink.createWriter(context);
      }
      pauseEnd.join();
      try {
        return sink.createWriter(context);
      } catch (IOException e) {
        pausedTaskEnd.completeExceptionally(e);
        throw e;
      } finally {
        pausedTaskEnd.complete(true);
      }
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

  @BeforeEach
  void createTables() throws Exception {
    flink = new FlinkCluster(directory);
    pausedTask = new CompletableFuture<>();
    pauseEnd = new CompletableFuture<>();
    pausedTaskEnd = new CompletableFuture<>();
    sink = "sink" + ++testIndex;
    cluster.createTable(sink, COLUMNS, "id");
    orders = cluster.createTable("orders" + testIndex, COLUMNS, "id");
    payments = cluster.createTable("payments" + testIndex, COLUMNS, "id");
  }

  @AfterEach
  void stopFlink() {
    pauseEnd.complete(true);
    flink.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"default", "adaptive"})
  void replacedAttemptCannotOverwriteNewerRow(String scheduler) throws Exception {
    flink.close();
    flink = new FlinkCluster(directory, Map.of("jobmanager.scheduler", scheduler));
    startCopy(createSink(), Map.of());
    orders.upsertRow(createRow(0, PAUSED_AMOUNT));
    RuntimeContext task = pausedTask.get();
    orders.upsertRow(createRow(0, 100));
    FlinkCluster.reportFailureToJobManager(task);
    cluster.waitForRows(sink, Set.of(createRow(0, 100)));

    resumeAndEndTask(task);

    assertThat(cluster.scanRows(sink)).containsExactly(createRow(0, 100));
  }

  @Test
  void resumedJobFencesItsPredecessorEvenWithAddedSubtasks() throws Exception {
    JobID job = startCopy(createSink(), MANUAL_CHECKPOINTS);
    flink.completeCheckpoint(job);
    String savepoint = flink.takeSavepoint(job);
    orders.upsertRow(createRow(0, PAUSED_AMOUNT));
    RuntimeContext task = pausedTask.get();
    createRows(0, 20, 100).forEach(orders::upsertRow);
    startCopy(createSink(), createResumeSettings(savepoint, 3));
    cluster.waitForRows(sink, createRows(0, 20, 100));

    resumeAndEndTask(task);

    assertThat(cluster.scanRows(sink)).isEqualTo(createRows(0, 20, 100));
    assertThat(flink.waitForFailure(job)).contains("has replaced it as the writer");
  }

  @Test
  void replacedAttemptThatStartsLateCannotFenceItsReplacement() throws Exception {
    flink.close();
    flink = new FlinkCluster(directory, FlinkCluster.ADAPTIVE_SCHEDULER);
    orders.upsertRow(createRow(0, 1));
    startCopy(new PausingSink(createSink()), Map.of("restart-strategy.fixed-delay.attempts", "1"));
    FlinkCluster.reportFailureToJobManager(pausedTask.get());
    cluster.waitForRows(sink, Set.of(createRow(0, 1)));

    pauseEnd.complete(true);

    assertThatThrownBy(pausedTaskEnd::get).hasCauseInstanceOf(IOException.class);
    orders.upsertRow(createRow(0, 2));
    cluster.waitForRows(sink, Set.of(createRow(0, 2)));
  }

  @Test
  void fencedJobWithoutCheckpointCannotFenceItsSuccessor() throws Exception {
    checkRestartKeepsSuccessor(job -> orders.upsertRow(createRow(0, 1)));
  }

  @Test
  void fencedJobWithoutCheckpointCannotFenceItsSuccessorAfterJobManagerFailover() throws Exception {
    flink.close();
    flink = new FlinkCluster(directory, Map.of(), MiniCluster.HaServices.WITH_LEADERSHIP_CONTROL);

    checkRestartKeepsSuccessor(flink::failOverJobManager);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id, IF(NOW() > TO_TIMESTAMP_LTZ(amount, 0), amount, 0) FROM bounded_orders",
        "SELECT MOD(id, 100), MAX(amount) FROM bounded_orders GROUP BY MOD(id, 100)",
        "SELECT MOD(id, 100), MAX(amount + RAND_INTEGER(1)) FROM bounded_orders GROUP BY MOD(id, 100)"
      })
  void boundedJobRecoversBesideAnotherWriter(String query) throws Exception {
    checkBoundedJobRecovers(query);
  }

  @Test
  void boundedLookupJoinRecoversBesideAnotherWriter() throws Exception {
    createRows(0, 20, 1).forEach(payments::upsertRow);

    checkBoundedJobRecovers(
        "SELECT o.id, p.amount FROM bounded_orders o JOIN payments%d FOR SYSTEM_TIME AS OF o.now p ON p.id = o.id"
            .formatted(testIndex));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id + RAND_INTEGER(1), amount FROM bounded_orders",
        "SELECT id, amount FROM bounded_orders WHERE RAND() < amount"
      })
  void boundedJobWithRandomKeysIsRefusedBesideAnotherWriter(String query) throws Exception {
    JobID job = failOverBoundedJob(query);

    assertThat(flink.waitForFailure(job)).contains("cannot be reverted");
    assertThat(cluster.scanRows(sink)).isEqualTo(createRows(0, 40, 1));
  }

  @Test
  void boundedJobWithLookedUpKeysIsRefusedBesideAnotherWriter() throws Exception {
    IntStream.range(0, 20).forEach(id -> payments.upsertRow(createRow(id, id)));

    JobID job =
        failOverBoundedJob(
            "SELECT p.amount, o.amount FROM bounded_orders o JOIN payments%d FOR SYSTEM_TIME AS OF o.now p ON p.id = o.id"
                .formatted(testIndex));

    assertThat(flink.waitForFailure(job)).contains("cannot be reverted");
    assertThat(cluster.scanRows(sink)).isEqualTo(createRows(0, 40, 1));
  }

  @Test
  void independentJobsDoNotFenceEachOther() throws Exception {
    LodestarSink shared = createSink().withExistingRowsKept(true);
    Map<String, String> settings = Map.of("restart-strategy.type", "none");
    JobID first = startCopy(shared, settings);
    flink.waitUntilRunning(first);
    flink.waitUntilRunning(startCopy(shared, settings));

    orders.upsertRow(createRow(0, 1));

    cluster.waitForRows(sink, Set.of(createRow(0, 1)));
    flink.stopWithSavepoint(first, true);
  }

  @Test
  void olderSavepointRevertsLaterJoinResults() {
    String savepoint = takeSavepointAndWriteMore();
    createRows(10, 20, 1).forEach(payments::upsertRow);

    JobID job = startJoin("", createResumeSettings(savepoint, 3));

    flink.waitUntilRunning(job);
    assertThat(cluster.scanRows(sink)).isEqualTo(createRows(0, 10, 1));
    savepoint = flink.stopWithSavepoint(job, false);
    var settings = new HashMap<>(CHECKPOINTS);
    settings.put("execution.state-recovery.path", savepoint);
    startJoin("", settings);
    cluster.waitForRows(sink, createRows(1, 10, 2));
  }

  @Test
  void olderSavepointOfEvictedWriterIsRefused() throws Exception {
    String savepoint = takeSavepointAndWriteMore();
    evictWriters();

    // The first refused job has added the writer again.
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThat(flink.waitForFailure(startJoin("", createResumeSettings(savepoint, 2))))
          .contains("evicted the record of those rows");
      assertThat(cluster.scanRows(sink)).isEqualTo(createRows(1, 20, 2));
    }
  }

  @Test
  void evictedWriterResumesSavepointThatFollowsItsLastChange() {
    createRows(0, 10, 1).forEach(orders::upsertRow);
    JobID job = startJoin("", CHECKPOINTS);
    cluster.waitForRows(sink, createRows(0, 10, 1));
    evictWriters();
    createRows(10, 20, 1).forEach(orders::upsertRow);
    cluster.waitForRows(sink, createRows(0, 20, 1));
    String savepoint = flink.stopWithSavepoint(job, false);
    evictWriters();

    flink.waitUntilRunning(startJoin("", createResumeSettings(savepoint, 2)));

    assertThat(cluster.scanRows(sink)).isEqualTo(createRows(0, 20, 1));
  }

  @Test
  void olderSavepointIsRefusedIfAnotherWriterChangedTheTable() {
    String savepoint = takeSavepointAndWriteMore();
    cluster.client.openTable(sink).upsertRow(createRow(10, 7));
    Set<Row> rows = cluster.scanRows(sink);
    Map<String, String> settings = createResumeSettings(savepoint, 2);

    assertThat(flink.waitForFailure(startJoin("", settings))).contains("cannot be reverted");
    flink.waitUntilRunning(startJoin("/*+ OPTIONS('sink.rollback' = 'false') */", settings));
    assertThat(cluster.scanRows(sink)).isEqualTo(rows);
  }

  @Test
  void rollbackKeepsRowsThatAnotherWriterAddsMeanwhile() {
    Set<Row> addedRows = createRows(-20, 0, 1);

    flink.waitUntilRunning(writeDuringRollback(addedRows));

    assertThat(cluster.scanRows(sink)).isEqualTo(addedRows);
  }

  @Test
  void rollbackKeepsRowsThatAnotherWriterUpdatesMeanwhile() {
    Set<Row> updatedRows = createRows(49_900, 50_000, 7);

    JobID job = writeDuringRollback(updatedRows);

    // The job runs only if the rollback was faster than all of those writes.
    AssertionError failure =
        catchThrowableOfType(AssertionError.class, () -> flink.waitUntilRunning(job));
    if (failure != null) {
      assertThat(failure).hasMessageContaining("cannot be reverted");
    }
    assertThat(Sets.difference(updatedRows, cluster.scanRows(sink)))
        .as("the lost updates")
        .isEmpty();
  }

  private JobID writeDuringRollback(Set<Row> rows) {
    int rowCount = 50_000;
    String savepoint = flink.stopWithSavepoint(startJoin("", CHECKPOINTS), false);
    var settings = new HashMap<>(CHECKPOINTS);
    settings.put("execution.state-recovery.path", savepoint);
    JobID job = startJoin("", settings);
    upsertRows(orders, createRows(0, rowCount, 1));
    Duration timeout = Duration.ofMinutes(2);
    Polling.waitUntil(
        "all rows are joined", timeout, () -> cluster.scanRows(sink).size() == rowCount);
    flink.stopWithSavepoint(job, false);
    Table table = cluster.client.openTable(sink);
    try (ChangeStream changes =
        table.openStream(StreamOptions.DEFAULT.withStart(StreamStart.LATEST))) {
      job = startJoin("", createResumeSettings(savepoint, 1));
      Polling.waitUntil("the rollback has begun", timeout, () -> changes.poll(timeout).next());
      upsertRows(table, rows);
    }
    return job;
  }

  @ParameterizedTest
  @ValueSource(strings = {"true", "false"})
  void resumedJobKeepsUpdatesThatFollowedItsStop(String chainsOperators) {
    createRows(0, 10, 1).forEach(orders::upsertRow);
    commonSettings.put("pipeline.operator-chaining.enabled", chainsOperators);
    var settings = runJoinUntilStopReleases(createRows(0, 10, 1), MANUAL_CHECKPOINTS);
    createRows(0, 10, 7).forEach(cluster.client.openTable(sink)::upsertRow);
    settings.put("parallelism.default", "3");

    settings = runJoinAndStop(runJoinAndStop(settings));

    assertThat(cluster.scanRows(sink)).isEqualTo(createRows(0, 10, 7));
    orders.upsertRow(createRow(0, 2));
    var unused =
        runJoinUntilStopReleases(
            Sets.union(Set.of(createRow(0, 2)), createRows(1, 10, 7)), settings);
  }

  @Test
  void jobManagerFailoverKeepsUpdatesThatFollowedTheStop() throws Exception {
    checkFailoverKeepsUpdatesAfterStop(job -> flink.completeCheckpoint(job));
  }

  @Test
  void jobManagerFailoverBeforeFirstCheckpointKeepsUpdatesThatFollowedTheStop() throws Exception {
    checkFailoverKeepsUpdatesAfterStop(job -> flink.waitUntilRunning(job));
  }

  private void checkFailoverKeepsUpdatesAfterStop(Consumer<JobID> prepareFailover)
      throws Exception {
    flink.close();
    flink = new FlinkCluster(directory, Map.of(), MiniCluster.HaServices.WITH_LEADERSHIP_CONTROL);
    String savepoint = stopCopyWithHeldRows(10);
    createRows(0, 10, 7).forEach(cluster.client.openTable(sink)::upsertRow);
    JobID job =
        startCopy(
            createSink().withBuffering(Buffering.CHECKPOINTS), createResumeSettings(savepoint, 1));
    prepareFailover.accept(job);

    flink.failOverJobManager(job);
    flink.stopWithSavepoint(job, true);

    assertThat(cluster.scanRows(sink)).as("the updated rows").isEqualTo(createRows(0, 10, 7));
  }

  /** Returns a savepoint that holds all rows, which the stop has then written. */
  private String stopCopyWithHeldRows(int rowCount) throws Exception {
    createRows(0, rowCount, 1).forEach(orders::upsertRow);
    JobID job =
        startCopy(
            new CountingFilter(rowCount),
            createSink().withBuffering(Buffering.CHECKPOINTS),
            MANUAL_CHECKPOINTS);
    pausedTask.get();
    return flink.stopWithSavepoint(job, false);
  }

  /** Only the first job that resumes a stop skips its rows, so the rollback is in that job. */
  @Test
  void rollbackToStopWritesItsReleasedRowsAgain() throws Exception {
    int rowCount = 40;
    String savepoint = stopCopyWithHeldRows(rowCount);
    JobID job =
        startCopy(
            new FirstAttemptFilter(rowCount + 1),
            createSink().withBuffering(Buffering.CHECKPOINTS),
            createResumeSettings(savepoint, 1));
    orders.upsertRow(createRow(rowCount, 1));
    pauseEnd.get();

    flink.requestDrain(job);
    pausedTaskEnd.get();
    flink.stopWithSavepoint(job, true);

    assertThat(cluster.scanRows(sink)).isEqualTo(createRows(0, rowCount, 1));
  }

  @Test
  void secondResumptionOfStopWritesItsReleasedRowsAgain() {
    createRows(0, 10, 1).forEach(orders::upsertRow);
    var settings = runJoinUntilStopReleases(createRows(0, 10, 1), MANUAL_CHECKPOINTS);
    orders.upsertRow(createRow(10, 1));
    var unused = runJoinUntilStopReleases(createRows(0, 11, 1), settings);
    // Unlike the absence of this row, its new value is no intermediate state of the replay.
    orders.upsertRow(createRow(10, 2));
    settings.putAll(CHECKPOINTS);
    settings.remove("execution.checkpointing.min-pause");

    flink.waitUntilRunning(startJoin("", settings));

    cluster.waitForRows(sink, Sets.union(createRows(0, 10, 1), Set.of(createRow(10, 2))));
  }

  /** Reordered changes could leave the offset of an earlier one. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
    INT    | change_offset          | ""
    BIGINT | change_offset          | ""
    INT    | MOD(change_offset, 10) | ""
    INT    | change_offset          | , event_time AS TO_TIMESTAMP_LTZ(amount, 0), WATERMARK FOR event_time AS event_time
    """)
  void unionThatSelectsOffsetIsRefused(
      String keyType, String offsetExpression, String extraColumns) {
    cluster.createTable(sink + "_typed", "id " + keyType + ", amount INT", "id");
    TableEnvironment environment = cluster.createEnvironment(flink.getSettings(CHECKPOINTS));
    environment.executeSql(
        "CREATE TEMPORARY TABLE changes (change_offset BIGINT METADATA FROM 'offset' VIRTUAL%2$s) WITH ('table' = '%1$s') LIKE %1$s"
            .formatted(orders.getInfo().name(), extraColumns));
    String select = "SELECT id, CAST(" + offsetExpression + " AS INT) FROM changes WHERE ";

    assertThatThrownBy(
            () ->
                environment.executeSql(
                    "INSERT INTO %1$s_typed %2$s amount < 5 UNION ALL %2$s amount >= 5 ON CONFLICT DO DEDUPLICATE"
                        .formatted(sink, select)))
        .hasMessageContaining("the state of SinkMaterializer");
  }

  @Test
  void jobManagerFailoverBeforeFirstCheckpointKeepsTheJobsOwnRows() throws Exception {
    flink.close();
    flink = new FlinkCluster(directory, Map.of(), MiniCluster.HaServices.WITH_LEADERSHIP_CONTROL);
    orders.upsertRow(createRow(0, 1));
    JobID job = startCopy(createSink(), Map.of("parallelism.default", "2"));
    cluster.waitForRows(sink, Set.of(createRow(0, 1)));

    flink.failOverJobManager(job);

    flink.waitUntilRunning(job);
    orders.upsertRow(createRow(1, 1));
    cluster.waitForRows(sink, createRows(0, 2, 1));
  }

  /** With the description of a Top-N, the sink holds the final result instead of retractions. */
  @Test
  void boundedJobIsRefusedRetractionsThatAnotherPlanHeld() throws Exception {
    JobID job = startBoundedRetractions("Map", Map.of());
    // This row follows the retractions.
    cluster.waitForRows(sink, createRows(0, 3, 1));
    String savepoint = flink.stopWithSavepoint(job, false);

    job =
        startBoundedRetractions(
            "Rank(select=[id])", Map.of("execution.state-recovery.path", savepoint));

    assertThat(flink.waitForFailure(job)).contains("belongs to another plan");
    assertThat(cluster.scanRows(sink)).isEqualTo(createRows(0, 3, 1));
  }

  /** The job retracts ids 0 and 1. */
  private JobID startBoundedRetractions(String description, Map<String, String> settings)
      throws Exception {
    var environment =
        new StreamExecutionEnvironment(Configuration.fromMap(flink.getSettings(settings)))
            .setParallelism(1);
    var address = new ClusterAddress(cluster.processes.getServers(), null, Duration.ofMinutes(10));
    TableBinding binding = address.bindTable(sink);

    environment
        .fromSequence(0, Long.MAX_VALUE - 1)
        .<RowData>flatMap(
            (index, output) -> {
              if (index == 0) {
                for (int id = 0; id < 2; id++) {
                  output.collect(GenericRowData.of(id, 1));
                  output.collect(GenericRowData.ofKind(RowKind.DELETE, id, 1));
                }
                output.collect(GenericRowData.of(2, 1));
              }

              Thread.sleep(1);
            },
            InternalTypeInfo.of(binding.rowType()))
        .setDescription(description)
        .sinkTo(new LodestarSink(binding));
    return environment.executeAsync().getJobID();
  }

  @Test
  void newestSavepointKeepsTheRowsThatItsCompletionReleased() {
    createRows(0, 10, 1).forEach(orders::upsertRow);
    Map<String, String> settings =
        runJoinUntilStopReleases(createRows(0, 10, 1), MANUAL_CHECKPOINTS);
    settings = runJoinAndStop(settings);
    orders.deleteRow(Row.of("id", 0));
    settings = runJoinUntilStopReleases(createRows(1, 10, 1), settings);
    // This job repeats the delete, which makes no change.
    settings = runJoinAndStop(settings);
    createRows(10, 30, 1).forEach(cluster.client.openTable(sink)::upsertRow);

    flink.waitUntilRunning(startJoin("", settings));

    assertThat(cluster.scanRows(sink)).isEqualTo(createRows(1, 30, 1));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restartAfterFailedDrainRevertsTheDrainedRows(boolean hasCheckpoint) throws Exception {
    JobID job =
        startCopy(
            new FirstAttemptFilter(1),
            createSink().withBuffering(Buffering.CHECKPOINTS),
            MANUAL_CHECKPOINTS);
    if (hasCheckpoint) {
      flink.completeCheckpoint(job);
    }
    orders.upsertRow(createRow(0, 1));
    pauseEnd.get();

    flink.requestDrain(job);

    pausedTaskEnd.get();
    flink.waitUntilRunning(job);
    assertThat(cluster.scanRows(sink)).isEmpty();
  }

  @Test
  void idleJobWithoutCheckpointsReportsRejectedWrite() throws Exception {
    cluster.createTable("strict", COLUMNS + ", note STRING NOT NULL", "id");
    orders.upsertRow(createRow(0, 1));

    JobID job =
        startCopy(
            new LodestarSink(cluster.getAddress().bindTable("strict", "id", "amount"))
                .withBuffering(Buffering.NONE),
            Map.of("restart-strategy.type", "none"));

    assertThat(flink.waitForFailure(job)).contains("'note'");
  }

  @Test
  void stopWithSavepointReportsRejectedWrite() throws Exception {
    cluster.createTable("bars", "id INT, bar STRING", "id");
    orders.upsertRow(createRow(1, 1_100_000));
    TableEnvironment environment = cluster.createEnvironment(flink.getSettings(MANUAL_CHECKPOINTS));
    environment.createTemporarySystemFunction("repeat_character", RepeatCharacter.class);
    JobID job =
        FlinkCluster.submitJob(
            environment,
            "INSERT INTO bars SELECT id / 2, repeat_character(SUM(amount)) FROM orders%d GROUP BY id / 2"
                .formatted(testIndex));
    pauseEnd.get();

    assertThatThrownBy(() -> flink.stopWithSavepoint(job, false))
        .isInstanceOf(CompletionException.class);
    assertThat(flink.waitForFailure(job)).contains("failed during stopping");
  }

  private void evictWriters() {
    Table table = cluster.client.openTable(sink);
    for (int writerId = 0; writerId < 256; writerId++) {
      var token = new WriterToken(writerId, 1, 0, 0);
      var unused =
          BucketCommands.sendToAll(
              table,
              (output, bucket) ->
                  WriterCommands.writeAcquire(output, bucket, token, WriterToken.NO_GENERATION));
    }
  }

  private void checkRestartKeepsSuccessor(Consumer<JobID> restartJob) throws Exception {
    String savepoint = flink.stopWithSavepoint(startCopy(createSink(), MANUAL_CHECKPOINTS), false);
    JobID fenced = startCopy(createSink(), createResumeSettings(savepoint, 1));
    flink.waitUntilRunning(fenced);
    JobID successor = startCopy(createSink(), createResumeSettings(savepoint, 1));
    flink.completeCheckpoint(successor);

    restartJob.accept(fenced);

    Polling.waitUntil(
        "a write has failed one of the jobs",
        Duration.ofMinutes(2),
        () -> {
          orders.deleteRow(Row.of("id", 0));
          orders.upsertRow(createRow(0, 1));
          return flink.hasEnded(fenced) || flink.hasEnded(successor);
        });
    assertThat(flink.hasEnded(successor)).as("the successor has failed").isFalse();
    assertThat(flink.waitForFailure(fenced)).contains("has replaced it as the writer");
  }

  private void checkBoundedJobRecovers(String query) throws Exception {
    JobID job = failOverBoundedJob(query);
    flink.waitUntilFinished(job);
    assertThat(cluster.scanRows(sink)).isEqualTo(createRows(0, 40, 1));
  }

  /** A second statement keeps the job running after {@code query} has written its result. */
  private JobID failOverBoundedJob(String query) throws Exception {
    createRows(0, 20, 1).forEach(orders::upsertRow);
    cluster.createTable("paused" + testIndex, COLUMNS, "id").upsertRow(createRow(0, 1));
    flink.close();
    flink = new FlinkCluster(directory, Map.of("jobmanager.execution.failover-strategy", "full"));
    var settings = new HashMap<>(MANUAL_CHECKPOINTS);
    settings.put("parallelism.default", "1");
    settings.put("execution.checkpointing.checkpoints-after-tasks-finish", "false");
    settings.put("table.exec.sink.require-on-conflict", "false");

    TableEnvironment environment = cluster.createEnvironment(flink.getSettings(settings));
    environment.createTemporarySystemFunction("pause_value", PauseValue.class);
    environment.executeSql(
        "CREATE TEMPORARY VIEW bounded_orders AS SELECT *, PROCTIME() now FROM orders%d /*+ OPTIONS('scan.bounded' = 'true') */"
            .formatted(testIndex));
    JobID job =
        FlinkCluster.submitJob(
            environment,
            """
            EXECUTE STATEMENT SET BEGIN
            INSERT INTO %s %s;
            INSERT INTO paused%d SELECT id, pause_value(amount) FROM paused%d /*+ OPTIONS('scan.bounded' = 'true') */;
            END"""
                .formatted(sink, query, testIndex, testIndex));
    cluster.waitForRows(sink, createRows(0, 20, 1));
    createRows(20, 40, 1).forEach(cluster.client.openTable(sink)::upsertRow);
    flink.failOver();
    pauseEnd.complete(true);
    return job;
  }

  /** A job may stop before it has processed all changes, so each attempt runs longer. */
  private Map<String, String> runJoinUntilStopReleases(
      Set<Row> expected, Map<String, String> settings) {
    for (int attempt = 1; !cluster.scanRows(sink).equals(expected); attempt++) {
      JobID job = startJoin("", settings);
      flink.waitUntilRunning(job);
      Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(attempt));
      settings = createResumeSettings(flink.stopWithSavepoint(job, false), 2);
    }
    return settings;
  }

  /** Returns the settings that resume the job. */
  private Map<String, String> runJoinAndStop(Map<String, String> settings) {
    return createResumeSettings(flink.stopWithSavepoint(startJoin("", settings), false), 2);
  }

  private String takeSavepointAndWriteMore() {
    createRows(0, 10, 1).forEach(orders::upsertRow);
    JobID job = startJoin("", CHECKPOINTS);
    cluster.waitForRows(sink, createRows(0, 10, 1));
    String savepoint = flink.takeSavepoint(job);
    orders.deleteRow(Row.of("id", 0));
    createRows(1, 20, 2).forEach(orders::upsertRow);
    cluster.waitForRows(sink, createRows(1, 20, 2));
    flink.stopWithSavepoint(job, false);
    return savepoint;
  }

  private JobID startJoin(String hint, Map<String, String> overrides) {
    var settings = new HashMap<>(commonSettings);
    settings.putAll(overrides);
    return FlinkCluster.submitJob(
        cluster.createEnvironment(flink.getSettings(settings)),
        "INSERT INTO %s %s SELECT o.* FROM orders%d o LEFT JOIN payments%d p ON o.id = p.id WHERE p.id IS NULL"
            .formatted(sink, hint, testIndex, testIndex));
  }

  private JobID startCopy(Sink<RowData> copySink, Map<String, String> settings) throws Exception {
    return startCopy(new PausingFilter(), copySink, settings);
  }

  private JobID startCopy(
      RichFilterFunction<RowData> filter, Sink<RowData> copySink, Map<String, String> settings)
      throws Exception {
    var environment =
        new StreamExecutionEnvironment(Configuration.fromMap(flink.getSettings(settings)));
    TableBinding source = cluster.getAddress().bindTable(orders.getInfo().name());
    environment
        .fromSource(
            LodestarSource.forChanges(source, StartupMode.EARLIEST),
            WatermarkStrategy.noWatermarks(),
            "orders")
        .filter(filter)
        .sinkTo(copySink);
    return environment.executeAsync().getJobID();
  }

  private LodestarSink createSink() {
    return new LodestarSink(cluster.getAddress().bindTable(sink)).withBuffering(Buffering.NONE);
  }

  private static void resumeAndEndTask(RuntimeContext task) throws Exception {
    FlinkCluster.cancelAfterCurrentRecord(task);
    pauseEnd.complete(true);
    pausedTaskEnd.get();
  }

  private static Map<String, String> createResumeSettings(String savepoint, int parallelism) {
    var settings = new HashMap<>(MANUAL_CHECKPOINTS);
    settings.put("execution.state-recovery.path", savepoint);
    settings.put("parallelism.default", String.valueOf(parallelism));
    return settings;
  }

  private static void upsertRows(Table table, Set<Row> rows) {
    rows.stream()
        .map(row -> table.writeAsync(Write.upsert(row)))
        .toList()
        .forEach(CompletableFuture::join);
  }

  private static Set<Row> createRows(int firstId, int endId, int amount) {
    return IntStream.range(firstId, endId)
        .mapToObj(id -> createRow(id, amount))
        .collect(Collectors.toSet());
  }

  private static Row createRow(int id, int amount) {
    return Row.of("id", id).withValue("amount", amount);
  }
}
