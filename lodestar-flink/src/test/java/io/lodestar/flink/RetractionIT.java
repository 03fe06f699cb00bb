package io.lodestar.flink;

import static io.lodestar.flink.FlinkCluster.CHECKPOINTS;
import static io.lodestar.flink.FlinkCluster.submitJob;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Sets;
import com.google.common.util.concurrent.Uninterruptibles;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.Write;
import io.lodestar.client.stream.StreamEnd;
import io.lodestar.client.stream.StreamOptions;
import io.lodestar.core.change.ChangeType;
import io.lodestar.flink.plan.UnsupportedPlanException;
import io.lodestar.flink.sink.LodestarSink;
import io.lodestar.flink.source.LodestarSource;
import io.lodestar.flink.source.StartupMode;
import io.lodestar.launcher.Polling;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.flink.api.common.JobID;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.runtime.metrics.groups.TaskIOMetricGroup;
import org.apache.flink.streaming.api.datastream.AsyncDataStream;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.async.AsyncFunction;
import org.apache.flink.streaming.api.functions.async.ResultFuture;
import org.apache.flink.table.api.TableEnvironment;
import org.apache.flink.table.data.GenericRowData;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.functions.AsyncScalarFunction;
import org.apache.flink.table.functions.FunctionContext;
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
import org.junit.jupiter.params.provider.ValueSource;

/** A row is deleted if it leaves the query's result, and never in the middle of an update. */
@Timeout(600)
class RetractionIT {
  private static final int DELAYED_SKU = 2;
  private static final int UNKNOWN_SKU = 3;

  /** With a parallelism of 2, another join subtask has this key than {@link #DELAYED_SKU}. */
  private static final int OVERTAKING_SKU = 4;

  private static final int LAST_SKU = 19;
  private static final int ORDER_COUNT = 8;

  /** Exceeds every fixed delay in the sink, and several checkpoint intervals. */
  private static final Duration UPDATE_DELAY = Duration.ofMillis(1500);

  private static final Map<String, String> UNMATERIALIZED_SETTINGS =
      Map.of("table.exec.sink.upsert-materialize", "NONE");

  private static final String DEDUPLICATE = " ON CONFLICT DO DEDUPLICATE";
  private static final String INNER_LOOKUP = "Use a LEFT lookup join";

  private static final AtomicInteger READ_ROW_COUNT = new AtomicInteger();

  private static final AtomicInteger OVERTAKING_ROW_COUNT = new AtomicInteger();

  /** For each asynchronous lookup of {@link #DELAYED_SKU}, whether it could be held in flight. */
  private static volatile BlockingQueue<Boolean> holdResults;

  private static TestCluster cluster;
  private static int testIndex;
  private static volatile boolean delaysOnlyFirstSubtask;
  private static volatile CompletableFuture<Boolean> delayEnd;
  private static volatile CompletableFuture<Boolean> joinedDelayedSku;
  private static volatile CompletableFuture<Boolean> readLastSku;

  private FlinkCluster flink;
  private Table orders;
  private String sink;

  /** Returns its argument, but {@link #DELAYED_SKU} only when the test ends the delay. */
  public static final class DelayValue extends AsyncScalarFunction {
    public void eval(CompletableFuture<Integer> result, Integer sku) {
      if (sku == DELAYED_SKU) {
        var unused = delayEnd.thenRun(() -> result.complete(sku));
      } else {
        result.complete(sku);
      }
    }
  }

  private static final class DelayRow implements AsyncFunction<RowData, RowData> {
    @Override
    public void asyncInvoke(RowData row, ResultFuture<RowData> result) {
      var unused =
          (row.getInt(1) == DELAYED_SKU ? delayEnd : CompletableFuture.completedFuture(true))
              .thenRun(() -> result.complete(List.of(row)));
    }
  }

  /**
   * Returns its argument, and blocks its task at {@link #DELAYED_SKU} until the test ends the
   * delay.
   */
  public static final class BlockValue extends ScalarFunction {
    public Integer eval(Integer sku) {
      if (sku == DELAYED_SKU) {
        delayEnd.join();
      }
      return sku;
    }
  }

  /** Takes a value from each side of a join, so that the planner evaluates it after the join. */
  public static final class RecordResult extends ScalarFunction {
    public Integer eval(Integer leftSku, Integer rightSku) {
      if (leftSku == DELAYED_SKU) {
        joinedDelayedSku.complete(true);
      }
      return rightSku;
    }
  }

  /**
   * Blocks a join's subtask at each change of {@link #DELAYED_SKU} until the test ends the delay.
   */
  public static final class DelayResult extends ScalarFunction {
    public Integer eval(Integer leftSku, Integer rightSku) {
      if (leftSku == DELAYED_SKU) {
        delayEnd.join();
      } else if (leftSku == OVERTAKING_SKU) {
        OVERTAKING_ROW_COUNT.incrementAndGet();
      }
      return rightSku;
    }
  }

  /** A join condition that is always true, and delays each lookup of {@link #DELAYED_SKU}. */
  public static final class DelayLookup extends ScalarFunction {
    private int subtaskIndex;
    private transient Thread taskThread;

    @Override
    public void open(FunctionContext context) {
      taskThread = Thread.currentThread();
      subtaskIndex = context.getTaskInfo().getIndexOfThisSubtask();
    }

    public Boolean eval(Integer leftSku, String rightName) {
      if (leftSku == DELAYED_SKU && holdResults != null) {
        // Flink joins a result that arrived before it registered its callback on the task's thread.
        boolean isInFlight = !Thread.currentThread().equals(taskThread);
        holdResults.add(isInFlight);
        if (!isInFlight) {
          return true;
        }
      }
      if (leftSku == DELAYED_SKU && !delaysOnlyFirstSubtask) {
        joinedDelayedSku.complete(true);
        delayEnd.join();
        Uninterruptibles.sleepUninterruptibly(UPDATE_DELAY);
      } else if (leftSku == DELAYED_SKU && subtaskIndex == 0) {
        delayEnd.join();
      }
      return true;
    }
  }

  /** A filter that is always true, and reports {@link #LAST_SKU}. */
  public static final class RecordLastUpdate extends ScalarFunction {
    public Boolean eval(Integer sku) {
      READ_ROW_COUNT.incrementAndGet();
      if (sku == LAST_SKU) {
        readLastSku.complete(true);
      }
      return true;
    }
  }

  @BeforeAll
  static void startCluster(@TempDir Path directory) {
    cluster = new TestCluster(directory);
    Table products = cluster.createTable("products", "sku INT, name STRING", "sku");
    products.upsertRow(Row.of("sku", 1));
    products.upsertRow(Row.of("sku", DELAYED_SKU));
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @BeforeEach
  void createTables(@TempDir Path directory) throws Exception {
    flink = new FlinkCluster(directory);
    delayEnd = new CompletableFuture<>();
    joinedDelayedSku = new CompletableFuture<>();
    readLastSku = new CompletableFuture<>();
    READ_ROW_COUNT.set(0);
    OVERTAKING_ROW_COUNT.set(0);
    delaysOnlyFirstSubtask = false;
    holdResults = null;
    sink = "sink" + ++testIndex;
    cluster.createTable(sink, "id INT, sku INT", "id");
    orders = cluster.createTable("orders" + testIndex, "id INT, sku INT", "id");
    createOrders(1).forEach(orders::upsertRow);
  }

  @AfterEach
  void stopFlink() {
    delayEnd.complete(true);
    flink.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id, p.sku FROM orders o LEFT JOIN products FOR SYSTEM_TIME AS OF o.now p ON p.sku = o.sku WHERE o.sku < 3",
        "SELECT id, sku FROM orders, UNNEST(ARRAY[1, 2]) AS known(k) WHERE k = sku ON CONFLICT DO DEDUPLICATE",
        "SELECT id, MAX(sku) FROM (SELECT id + 0 * sku id, sku FROM orders WHERE sku < 3) GROUP BY id",
        "SELECT id, p.sku FROM orders o JOIN products p ON p.sku = o.sku ON CONFLICT DO DEDUPLICATE"
      })
  void deletesOnlyRowsThatLoseTheirMatch(String query) {
    startJob(query, CHECKPOINTS);
    cluster.waitForRows(sink, createOrders(1));

    createOrders(2).forEach(orders::upsertRow);
    cluster.waitForRows(sink, createOrders(2));
    assertThat(readChangeTypes()).doesNotContain(ChangeType.DELETE);

    createOrders(UNKNOWN_SKU).forEach(orders::upsertRow);
    cluster.waitForRows(sink, Set.of());
  }

  @Test
  void materializedLookupRetractsMatchThatWasDeleted() {
    Table substitutes = cluster.createTable("substitutes", "sku INT, substitute INT", "sku");
    substitutes.upsertRow(Row.of("sku", 1).withValue("substitute", 7));
    startJob(
        "SELECT id, MAX(substitute) FROM orders o JOIN substitutes FOR SYSTEM_TIME AS OF o.now s ON s.sku = o.sku GROUP BY id",
        addCheckpoints("table.optimizer.non-deterministic-update.strategy", "TRY_RESOLVE"));
    cluster.waitForRows(sink, createOrders(7));

    substitutes.deleteRow(Row.of("sku", 1));
    createOrders(UNKNOWN_SKU).forEach(orders::upsertRow);

    cluster.waitForRows(sink, Set.of());
  }

  @Test
  void rescalingDuringDelayedLookupKeepsOrderOfChanges() throws Exception {
    Set<Row> expected = updateFirstOrderRepeatedly();
    String query = formatDelayedLookupJoin("");
    delayEnd.complete(true);
    String savepoint = takeSavepointDuringLookup(query);

    JobID job =
        startJob(
            query, Map.of("parallelism.default", "3", "execution.state-recovery.path", savepoint));

    checkFinalRows(job, expected);
  }

  @Test
  void asynchronousLookupOfUpdatesIsRefused() {
    checkRefused(formatAsynchronousLookupJoin(), CHECKPOINTS, "Remove 'lookup.async'");
  }

  @Test
  void rescalingDuringAsynchronousLookupOfUpdatesIsRefusedBeforeOtherConnectorsSink()
      throws Exception {
    sink = "foreign_sink";
    String query = formatAsynchronousLookupJoin();
    JobID firstJob = startJob(query, Map.of("parallelism.default", "1"));
    holdAsynchronousLookup();
    var unused = updateFirstOrderRepeatedly();
    readLastSku.get();
    String savepoint = flink.cancelWithSavepoint(firstJob);

    JobID job =
        startJob(
            query, Map.of("parallelism.default", "2", "execution.state-recovery.path", savepoint));
    delayEnd.complete(true);

    assertThat(flink.waitForFailure(job)).contains("resume with parallelism 1");
    flink.stopWithSavepoint(
        startJob(
            query, Map.of("parallelism.default", "1", "execution.state-recovery.path", savepoint)),
        true);
  }

  @Test
  void rescalingDuringAsynchronousLookupOfInsertsKeepsAllRows() throws Exception {
    JobID job = rescaleDuringLookupOfInserts();
    delayEnd.complete(true);

    checkFinalRows(job, cluster.scanRows(orders.getInfo().name()));
  }

  @Test
  void updateAfterRescalingFailsInsteadOfOvertakingInsertInFlight() throws Exception {
    JobID job = rescaleDuringLookupOfInserts();

    createOrders(1).forEach(orders::upsertRow);
    delayEnd.complete(true);

    assertThat(flink.waitForFailure(job)).contains("was updated or deleted");
  }

  @Test
  void savepointWithLookupsInFlightResumesOnlyAsynchronously() throws Exception {
    orders = cluster.createTable("inserted_orders" + testIndex, "id INT, sku INT", "id");
    String query =
        formatDelayedLookupJoin("%s")
            .replace("'earliest'", "'earliest', 'scan.insert-only' = 'true'");
    String asyncQuery = query.formatted("/*+ OPTIONS('lookup.async' = 'true') */");
    JobID firstJob = startJob(asyncQuery, Map.of("parallelism.default", "1"));
    holdAsynchronousLookup();
    String savepoint = flink.cancelWithSavepoint(firstJob);
    delayEnd.complete(true);
    var settings = Map.of("parallelism.default", "1", "execution.state-recovery.path", savepoint);

    assertThat(flink.waitForFailure(startJob(query.formatted(""), settings)))
        .contains("resume with 'lookup.async' = 'true'");
    checkFinalRows(startJob(asyncQuery, settings), cluster.scanRows(orders.getInfo().name()));
  }

  @Test
  void lateUpdateExposesNoDeleteAcrossCheckpointsFailoverAndRescaling() throws Exception {
    checkRefused(
        "SELECT id, delay_value(sku) FROM orders WHERE sku < 3", CHECKPOINTS, "is asynchronous");
    JobID job = startAsynchronousCopy(CHECKPOINTS);
    cluster.waitForRows(sink, createOrders(1));

    Row updated = Row.of("id", 1).withValue("sku", DELAYED_SKU);
    orders.upsertRow(updated);
    waitDuringDelay();
    orders.upsertRow(Row.of("id", 0).withValue("sku", UNKNOWN_SKU));
    flink.completeCheckpoint(job);
    flink.failOver();
    String savepoint = flink.cancelWithSavepoint(job);
    var settings = new HashMap<>(CHECKPOINTS);
    settings.put("parallelism.default", "3");
    settings.put("execution.state-recovery.path", savepoint);
    flink.completeCheckpoint(startAsynchronousCopy(settings));
    waitDuringDelay();
    assertThat(cluster.scanRows(sink)).isEqualTo(createOrders(1));
    delayEnd.complete(true);

    Set<Row> expected = createOrders(1);
    expected.removeIf(row -> (Integer) row.getValue("id") <= 1);
    expected.add(updated);
    cluster.waitForRows(sink, expected);
    assertThat(readChangeTypes()).containsOnlyOnce(ChangeType.DELETE);
  }

  @Test
  void inputWithoutProgressMarkersWaitsForCheckpointBeyondTimeout() throws Exception {
    StreamExecutionEnvironment environment = createStreamEnvironment(CHECKPOINTS);
    var address = new ClusterAddress(cluster.processes.getServers(), null, Duration.ofSeconds(1));
    TableBinding source = cluster.getAddress().bindTable(orders.getInfo().name());
    environment.disableOperatorChaining();
    environment
        .fromSource(
            LodestarSource.forChanges(source, StartupMode.SNAPSHOT),
            WatermarkStrategy.noWatermarks(),
            "orders")
        .filter(
            row -> row.getInt(1) == DELAYED_SKU ? delayEnd.join() : row.getInt(1) != UNKNOWN_SKU)
        .sinkTo(new LodestarSink(address.bindTable(sink)));
    var unused = environment.executeAsync();
    cluster.waitForRows(sink, createOrders(1));

    createOrders(DELAYED_SKU).forEach(orders::upsertRow);
    waitDuringDelay();
    delayEnd.complete(true);
    cluster.waitForRows(sink, createOrders(DELAYED_SKU));
    assertThat(readChangeTypes()).doesNotContain(ChangeType.DELETE);

    orders.deleteRow(Row.of("id", 0));
    createOrders(UNKNOWN_SKU).forEach(orders::upsertRow);
    cluster.waitForRows(sink, Set.of());
  }

  @Test
  void inputWithoutMarkersOrCheckpointsIsRefused() {
    assertThatThrownBy(() -> startDelayedReplacement(Map.of()))
        .hasMessageContaining("need aligned exactly-once checkpoints");
  }

  @Test
  void inputWithoutMarkersHoldsDeleteBeyondRequestTimeout() throws Exception {
    startDelayedReplacement(CHECKPOINTS);
    waitDuringDelay();
    delayEnd.complete(true);

    cluster.waitForRows(sink, createOrders(DELAYED_SKU));
    assertThat(readChangeTypes()).doesNotContain(ChangeType.DELETE);
  }

  @Test
  void temporalJoinRunsOnlyWithInsertsOnItsLeft() {
    TableEnvironment environment = cluster.createEnvironment(flink.getSettings(CHECKPOINTS));
    Table timedOrders = createTimedTable(environment, "timed_orders");
    Table rates = createTimedTable(environment, "timed_rates");
    String statement =
        "INSERT INTO "
            + sink
            + " SELECT o.id, o.sku + r.sku FROM timed_orders %s o JOIN timed_rates FOR SYSTEM_TIME AS OF o.event_time r ON o.id = r.id";
    assertThatThrownBy(() -> submitJob(environment, statement.formatted("") + DEDUPLICATE))
        .hasMessageContaining("can have discarded the version");
    environment.getConfig().set("parallelism.default", "1");
    rates.upsertRow(Row.of("id", 0).withValue("sku", 1));
    rates.upsertRow(Row.of("id", 0).withValue("sku", 2));
    timedOrders.upsertRow(Row.of("id", 0).withValue("sku", 10));
    List.of(rates, timedOrders)
        .forEach(table -> table.upsertRow(Row.of("id", 99).withValue("sku", 99)));

    submitJob(environment, statement.formatted("/*+ OPTIONS('scan.insert-only' = 'true') */"));

    cluster.waitForRows(sink, Set.of(Row.of("id", 0).withValue("sku", 12)));
  }

  @Test
  void leftLookupJoinRetractsMatchThatWasDeleted() {
    checkRetractionOfDeletedMatch("LEFT", Map.of());
  }

  @Test
  void unchainedLeftLookupJoinRetractsMatchThatWasDeleted() {
    checkRetractionOfDeletedMatch("LEFT", Map.of("pipeline.operator-chaining.enabled", "false"));
  }

  @Test
  void lookupJoinWithLookedUpSinkKeyIsRefused() {
    sink = "composite_key_sink" + testIndex;
    cluster.createTable(sink, "id INT, sku INT", "id", "sku");

    String query =
        "SELECT id, p.sku FROM orders o %s JOIN products FOR SYSTEM_TIME AS OF o.now p ON p.sku = o.sku";
    checkRefused(query.formatted("INNER"), CHECKPOINTS, INNER_LOOKUP);
    checkRefused(query.formatted("LEFT"), CHECKPOINTS, "the sink's primary key depends on");
  }

  @Test
  void unionOfJoinsKeepsUpdatedRowsWithCheckpoints() {
    checkUpdatesInUnionOfJoins(FlinkCluster.CHECKPOINTS);
  }

  /** The sink gets the second update's row, and then the first one's row and its retraction. */
  @Test
  void unionOfJoinsKeepsRowsThatOvertakeRetractions() {
    String query = createDelayedUnionOfJoins();
    checkRefused(query, UNMATERIALIZED_SETTINGS, "without Flink's materializer");
    checkRefused(query, Map.of(), "need aligned exactly-once checkpoints");
    JobID job = startJob(query, FlinkCluster.MANUAL_CHECKPOINTS);
    Polling.waitUntil(
        "the orders are joined",
        Duration.ofMinutes(2),
        () -> {
          flink.completeCheckpoint(job);
          return cluster.scanRows(sink).equals(createOrders(1));
        });

    createOrders(DELAYED_SKU).forEach(orders::upsertRow);

    checkUpdatesThatOvertakeRetractions(job);
  }

  @Test
  void unionOfLookupJoinsIsRefused() {
    String branch =
        "SELECT id, p.sku FROM orders o JOIN products FOR SYSTEM_TIME AS OF o.now p ON p.sku = o.sku WHERE MOD(id, 2) = ";
    String query = branch + "0 UNION ALL " + branch + "1" + DEDUPLICATE;

    List.of(CHECKPOINTS, UNMATERIALIZED_SETTINGS)
        .forEach(settings -> checkRefused(query, settings, INNER_LOOKUP));
  }

  @Test
  void resumedUnionOfJoinsKeepsRowsThatOvertakeRetractions() {
    String query = createDelayedUnionOfJoins();
    createOrders(DELAYED_SKU).forEach(orders::upsertRow);
    delayEnd.complete(true);
    JobID firstJob = startJob(query, CHECKPOINTS);
    cluster.waitForRows(sink, createOrders(DELAYED_SKU));
    var settings = new HashMap<>(FlinkCluster.MANUAL_CHECKPOINTS);
    settings.put("execution.state-recovery.path", flink.stopWithSavepoint(firstJob, false));
    delayEnd = new CompletableFuture<>();

    checkUpdatesThatOvertakeRetractions(startJob(query, settings));
  }

  @Test
  void lookupJoinWithMaterializedSinkRetractsMatchThatWasDeleted() {
    var settings =
        addCheckpoints("table.optimizer.non-deterministic-update.strategy", "TRY_RESOLVE");
    settings.put("table.exec.sink.upsert-materialize", "FORCE");

    checkRetractionOfDeletedMatch("INNER", settings);
  }

  @ParameterizedTest
  @ValueSource(strings = {"streaming", "batch"})
  void sinkWithOtherParallelismThanItsInputKeepsOrderOfChanges(String mode) throws Exception {
    StreamExecutionEnvironment environment =
        createStreamEnvironment(Map.of("execution.runtime-mode", mode));
    TableBinding binding = cluster.getAddress().bindTable(sink);
    environment
        .fromSequence(0, ORDER_COUNT * 100 - 1)
        .<RowData>map(
            index -> GenericRowData.of(index.intValue() / 100, index.intValue() % 100),
            InternalTypeInfo.of(binding.rowType()))
        .sinkTo(new LodestarSink(binding))
        .setParallelism(3);

    environment.executeAsync().getJobExecutionResult().get();

    assertThat(cluster.scanRows(sink)).isEqualTo(createOrders(99));
  }

  @Test
  void failoverLeavesNoRowOfEarlierLookup() throws Exception {
    Table offers = cluster.createTable("offers" + testIndex, "id INT, sku INT", "id");
    offers.upsertRow(Row.of("id", 0).withValue("sku", 100));
    orders.upsertRow(Row.of("id", 0).withValue("sku", DELAYED_SKU));
    JobID job =
        startJob(
            "SELECT record_result(o.sku, f.sku), o.sku FROM (SELECT *, PROCTIME() now FROM orders%1$d /*+ OPTIONS('scan.insert-only' = 'true') */) o JOIN offers%1$d FOR SYSTEM_TIME AS OF o.now f ON f.id = o.id"
                .formatted(testIndex),
            Map.of(
                "execution.checkpointing.interval",
                "100d",
                "execution.checkpointing.min-pause",
                "100d",
                "parallelism.default",
                "1",
                "table.exec.sink.upsert-materialize",
                "NONE"));
    joinedDelayedSku.get();
    Thread.sleep(UPDATE_DELAY.toMillis());

    flink.stopTaskManager();
    offers.upsertRow(Row.of("id", 0).withValue("sku", 200));
    flink.startTaskManager();

    Row expected = Row.of("id", 200).withValue("sku", DELAYED_SKU);
    Polling.waitUntil(
        "the replay is written",
        Duration.ofMinutes(2),
        () -> {
          flink.completeCheckpoint(job);
          return cluster.scanRows(sink).contains(expected);
        });
    assertThat(cluster.scanRows(sink)).containsExactly(expected);
  }

  @Test
  void endOfInputAppliesHeldRetractions() throws Exception {
    StreamExecutionEnvironment environment = createStreamEnvironment(Map.of());
    TableBinding binding = cluster.getAddress().bindTable(sink);
    List<RowData> changes =
        List.of(
            GenericRowData.ofKind(RowKind.INSERT, 1, 1),
            GenericRowData.ofKind(RowKind.INSERT, 2, 1),
            GenericRowData.ofKind(RowKind.UPDATE_BEFORE, 1, 1),
            GenericRowData.ofKind(RowKind.UPDATE_BEFORE, 2, 1),
            GenericRowData.ofKind(RowKind.UPDATE_AFTER, 2, 2));
    environment
        .fromData(changes, InternalTypeInfo.of(binding.rowType()))
        .sinkTo(new LodestarSink(binding));

    environment.execute();

    cluster.waitForRows(sink, Set.of(Row.of("id", 2).withValue("sku", 2)));
    assertThat(readChangeTypes()).containsOnlyOnce(ChangeType.DELETE);
  }

  /** The first attempt joins two rows that, in the replay, never exist at the same time. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void failoverLeavesNoTransientJoinResult(boolean hasCheckpoint) throws Exception {
    Table offers = cluster.createTable("offers" + testIndex, "id INT, sku INT", "id");
    Row stable = Row.of("id", 0).withValue("sku", 1);
    Row shortLived = Row.of("id", ORDER_COUNT).withValue("sku", DELAYED_SKU);
    offers.upsertRow(stable);
    offers.upsertRow(shortLived);
    delayEnd.complete(true);
    JobID job =
        startJob(
            "SELECT o.id, record_result(o.sku, f.sku) FROM (SELECT id, block_value(sku) sku FROM orders) o"
                + " JOIN "
                + offers.getInfo().name()
                + " f ON f.id = o.id AND f.sku = o.sku ON CONFLICT DO DEDUPLICATE",
            FlinkCluster.MANUAL_CHECKPOINTS);
    if (hasCheckpoint) {
      flink.completeCheckpoint(job);
    }
    orders.upsertRow(shortLived);
    joinedDelayedSku.get();
    Thread.sleep(UPDATE_DELAY.toMillis());

    flink.stopTaskManager();
    offers.deleteRow(Row.of("id", ORDER_COUNT));
    delayEnd = new CompletableFuture<>();
    flink.startTaskManager();
    waitDuringDelay();
    delayEnd.complete(true);
    Polling.waitUntil(
        "the sink has only the stable row",
        Duration.ofMinutes(1),
        () -> {
          flink.completeCheckpoint(job);
          return cluster.scanRows(sink).equals(Set.of(stable));
        });
    checkFinalRows(job, Set.of(stable));
  }

  private static String createDelayedUnionOfJoins() {
    Table skus = cluster.createTable("skus" + testIndex, "sku INT", "sku");
    IntStream.of(1, DELAYED_SKU, OVERTAKING_SKU).forEach(sku -> skus.upsertRow(Row.of("sku", sku)));
    String branch =
        "SELECT id, delay_result(o.sku, s.sku) FROM orders o JOIN skus%d s ON s.sku = o.sku WHERE MOD(id, 2) = "
            .formatted(testIndex);
    return branch + "0 UNION ALL " + branch + "1" + DEDUPLICATE;
  }

  /** The job must take no checkpoint, whose alignment would hold the overtaking rows back. */
  private void checkUpdatesThatOvertakeRetractions(JobID job) {
    Set<Row> expected = createOrders(OVERTAKING_SKU);
    expected.forEach(orders::upsertRow);
    Polling.waitUntil(
        "the materializer has received the overtaking rows",
        Duration.ofMinutes(2),
        () -> {
          boolean hasJoinedAll = OVERTAKING_ROW_COUNT.get() >= ORDER_COUNT;
          long sentCount =
              flink.sumCounters(job, "Join", TaskIOMetricGroup::getNumRecordsOutCounter);
          return hasJoinedAll
              && sentCount >= ORDER_COUNT
              && sentCount
                  == flink.sumCounters(
                      job, "SinkMaterializer", TaskIOMetricGroup::getNumRecordsInCounter);
        });
    delayEnd.complete(true);
    flink.stopWithSavepoint(job, true);

    assertThat(cluster.scanRows(sink)).isEqualTo(expected);
  }

  /** Each update is a race between two join subtasks, so the test makes many. */
  private void checkUpdatesInUnionOfJoins(Map<String, String> checkpointSettings) {
    int rowCount = 1000;
    int skuCount = 50;
    Table skus = cluster.createTable("skus" + testIndex, "sku INT, substitute INT", "sku");
    IntStream.range(0, skuCount)
        .forEach(sku -> skus.upsertRow(Row.of("sku", sku).withValue("substitute", sku)));
    String branch =
        "SELECT id, substitute FROM orders o JOIN skus%d s ON s.sku = o.sku WHERE MOD(id, 2) = "
            .formatted(testIndex);

    // An update of an existing order during the job could lose the row for which round 0 waits.
    IntStream.range(0, rowCount)
        .mapToObj(id -> Row.of("id", id).withValue("sku", id % skuCount))
        .map(row -> orders.writeAsync(Write.upsert(row)))
        .toList()
        .forEach(CompletableFuture::join);
    JobID job = startJob(branch + "0 UNION ALL " + branch + "1" + DEDUPLICATE, checkpointSettings);

    // The second round updates all rows, and its new rows follow the updates in every bucket.
    for (int round = 0; round < 2; round++) {
      int skuOffset = round;
      int firstNewId = round * rowCount;
      List<Row> rows =
          IntStream.range(0, firstNewId + rowCount)
              .mapToObj(id -> Row.of("id", id).withValue("sku", (id + skuOffset) % skuCount))
              .toList();
      if (round > 0) {
        rows.stream()
            .map(row -> orders.writeAsync(Write.upsert(row)))
            .toList()
            .forEach(CompletableFuture::join);
      }
      Polling.waitUntil(
          "the new orders are joined",
          Duration.ofMinutes(2),
          () -> cluster.scanRows(sink).containsAll(rows.subList(firstNewId, rows.size())));
    }
    flink.stopWithSavepoint(job, true);

    assertThat(Sets.difference(cluster.scanRows(orders.getInfo().name()), cluster.scanRows(sink)))
        .as("the updated orders that the sink lacks")
        .isEmpty();
  }

  private void checkRetractionOfDeletedMatch(String joinType, Map<String, String> settings) {
    Table substitutes =
        cluster.createTable("substitutes" + testIndex, "sku INT, substitute INT", "sku");
    substitutes.upsertRow(Row.of("sku", 1).withValue("substitute", 7));
    substitutes.upsertRow(Row.of("sku", 4).withValue("substitute", 4));
    JobID job =
        startJob(
            "SELECT id, substitute FROM orders o %s JOIN substitutes%d FOR SYSTEM_TIME AS OF o.now s ON s.sku = o.sku"
                .formatted(joinType, testIndex),
            settings);
    cluster.waitForRows(sink, createOrders(7));

    substitutes.deleteRow(Row.of("sku", 1));
    IntStream.range(0, ORDER_COUNT).forEach(id -> orders.deleteRow(Row.of("id", id)));
    // These follow the deletes in every bucket.
    Set<Row> later =
        IntStream.range(100, 200)
            .mapToObj(id -> Row.of("id", id).withValue("sku", 4))
            .collect(Collectors.toSet());
    later.forEach(orders::upsertRow);
    Polling.waitUntil(
        "the later orders are joined",
        Duration.ofMinutes(2),
        () -> cluster.scanRows(sink).containsAll(later));
    flink.stopWithSavepoint(job, true);

    assertThat(Sets.difference(cluster.scanRows(sink), later))
        .as("the rows of the deleted orders")
        .isEmpty();
  }

  /** The column {@code sku} is also the event time, in seconds. */
  private static Table createTimedTable(TableEnvironment environment, String name) {
    Table table = cluster.createTable(name + testIndex, "id INT, sku INT", "id");
    environment.executeSql(
        """
        CREATE TEMPORARY TABLE %s (id INT PRIMARY KEY NOT ENFORCED, sku INT,
          event_time AS TO_TIMESTAMP_LTZ(sku, 0), WATERMARK FOR event_time AS event_time - INTERVAL '5' SECOND)
        WITH ('connector' = 'lodestar', 'table' = '%s', 'servers' = '%s')"""
            .formatted(name, name + testIndex, cluster.processes.getServers()));
    return table;
  }

  /** Updates the orders in a job that, like an outer join, emits a delete and a later insert. */
  private void startDelayedReplacement(Map<String, String> settings) throws Exception {
    StreamExecutionEnvironment environment = createStreamEnvironment(settings);
    var address = new ClusterAddress(cluster.processes.getServers(), null, Duration.ofSeconds(1));
    TableBinding source = cluster.getAddress().bindTable(orders.getInfo().name());
    environment
        .fromSource(
            LodestarSource.forChanges(source, StartupMode.SNAPSHOT),
            WatermarkStrategy.forMonotonousTimestamps(),
            "orders")
        .filter(
            row -> {
              row.setRowKind(
                  row.getRowKind() == RowKind.UPDATE_BEFORE ? RowKind.DELETE : RowKind.INSERT);
              return row.getInt(1) != DELAYED_SKU || delayEnd.join();
            })
        .sinkTo(new LodestarSink(address.bindTable(sink)));
    var unused = environment.executeAsync();
    cluster.waitForRows(sink, createOrders(1));
    createOrders(DELAYED_SKU).forEach(orders::upsertRow);
  }

  /** The sink cannot inspect a DataStream function, so it admits this asynchronous one. */
  private JobID startAsynchronousCopy(Map<String, String> settings) throws Exception {
    StreamExecutionEnvironment environment =
        createStreamEnvironment(settings)
            .setParallelism(Integer.parseInt(settings.getOrDefault("parallelism.default", "2")));
    DataStream<RowData> rows =
        environment
            .fromSource(
                LodestarSource.forChanges(
                        cluster.getAddress().bindTable(orders.getInfo().name()),
                        StartupMode.SNAPSHOT)
                    .withProgressMarkers(),
                WatermarkStrategy.noWatermarks(),
                "orders")
            .filter(row -> row.getInt(1) != UNKNOWN_SKU);
    AsyncDataStream.orderedWait(rows, new DelayRow(), 10, TimeUnit.MINUTES, 100_000)
        .returns(rows.getType())
        .sinkTo(new LodestarSink(cluster.getAddress().bindTable(sink)));
    return environment.executeAsync().getJobID();
  }

  /** Returns the final orders. Only the first update is to {@link #DELAYED_SKU}. */
  private Set<Row> updateFirstOrderRepeatedly() {
    for (int sku = DELAYED_SKU; sku <= LAST_SKU; sku++) {
      orders.upsertRow(Row.of("id", 0).withValue("sku", sku));
    }
    return cluster.scanRows(orders.getInfo().name());
  }

  private String formatDelayedLookupJoin(String productsHint) {
    return """
        SELECT id, COALESCE(p.sku, o.sku)
        FROM (SELECT *, PROCTIME() now FROM %s /*+ OPTIONS('scan.startup.mode' = 'earliest') */) o
        LEFT JOIN products %s FOR SYSTEM_TIME AS OF o.now p
        ON p.sku = o.sku AND delay_lookup(o.sku, p.name)"""
        .formatted(orders.getInfo().name(), productsHint);
  }

  /** Subtask 0 restores the first half of the lookups in flight, which has the delayed ones. */
  private JobID rescaleDuringLookupOfInserts() throws Exception {
    delaysOnlyFirstSubtask = true;
    orders = cluster.createTable("inserted_orders" + testIndex, "id INT, sku INT", "id");
    String query =
        formatAsynchronousLookupJoin()
            .replace("'earliest'", "'earliest', 'scan.insert-only' = 'true'");
    JobID firstJob =
        startJob(
            query,
            Map.of("parallelism.default", "1", "table.exec.async-lookup.buffer-capacity", "5000"));
    holdAsynchronousLookup();
    int readCount = READ_ROW_COUNT.get();
    createOrders(DELAYED_SKU).forEach(orders::upsertRow);
    Polling.waitUntil(
        "the delayed orders are read",
        Duration.ofMinutes(2),
        () -> READ_ROW_COUNT.get() >= readCount + ORDER_COUNT);
    IntStream.range(100, 200).forEach(id -> orders.upsertRow(Row.of("id", id).withValue("sku", 1)));
    Polling.waitUntil(
        "all orders are read",
        Duration.ofMinutes(2),
        () -> READ_ROW_COUNT.get() >= readCount + ORDER_COUNT + 100);
    String savepoint = flink.cancelWithSavepoint(firstJob);
    return startJob(
        query,
        Map.of(
            "parallelism.default",
            "2",
            "table.exec.async-lookup.buffer-capacity",
            "5000",
            "execution.state-recovery.path",
            savepoint));
  }

  /**
   * Inserts orders until a lookup's result blocks the client, so that all later ones stay in
   * flight.
   */
  private void holdAsynchronousLookup() throws InterruptedException {
    holdResults = new LinkedBlockingQueue<>();
    int id = 1000;
    do {
      orders.upsertRow(Row.of("id", id++).withValue("sku", DELAYED_SKU));
    } while (!holdResults.take());
  }

  private String formatAsynchronousLookupJoin() {
    return formatDelayedLookupJoin("/*+ OPTIONS('lookup.async' = 'true') */")
        .replace("*/) o", "*/ WHERE record_last_update(sku)) o");
  }

  private String takeSavepointDuringLookup(String query) throws Exception {
    JobID job = startJob(query, Map.of("parallelism.default", "1"));
    joinedDelayedSku.get();
    return flink.cancelWithSavepoint(job);
  }

  /** Draining writes any change that a later one has overtaken. */
  private void checkFinalRows(JobID job, Set<Row> expected) {
    cluster.waitForRows(sink, expected);
    flink.stopWithSavepoint(job, true);
    assertThat(cluster.scanRows(sink)).isEqualTo(expected);
  }

  private void checkRefused(String query, Map<String, String> settings, String expectedMessage) {
    assertThatThrownBy(() -> startJob(query, settings))
        .isInstanceOf(UnsupportedPlanException.class)
        .hasMessageContaining(expectedMessage);
  }

  private JobID startJob(String query, Map<String, String> settings) {
    TableEnvironment environment = cluster.createEnvironment(flink.getSettings(settings));
    environment.createTemporarySystemFunction("delay_value", DelayValue.class);
    environment.createTemporarySystemFunction("block_value", BlockValue.class);
    environment.createTemporarySystemFunction("record_result", RecordResult.class);
    environment.createTemporarySystemFunction("delay_result", DelayResult.class);
    environment.createTemporarySystemFunction("delay_lookup", DelayLookup.class);
    environment.createTemporarySystemFunction("record_last_update", RecordLastUpdate.class);

    environment.executeSql(
        "CREATE TEMPORARY VIEW orders AS SELECT *, PROCTIME() now FROM " + orders.getInfo().name());
    environment.executeSql(
        "CREATE TEMPORARY TABLE foreign_sink (id INT PRIMARY KEY NOT ENFORCED, sku INT) WITH ('connector' = 'blackhole')");
    return submitJob(environment, "INSERT INTO " + sink + " " + query);
  }

  private StreamExecutionEnvironment createStreamEnvironment(Map<String, String> settings) {
    return new StreamExecutionEnvironment(Configuration.fromMap(flink.getSettings(settings)))
        .setParallelism(1);
  }

  private static void waitDuringDelay() throws InterruptedException {
    Polling.waitUntil(
        "an update is delayed", Duration.ofMinutes(2), () -> delayEnd.getNumberOfDependents() > 0);
    Thread.sleep(UPDATE_DELAY.toMillis());
  }

  private static Set<Row> createOrders(int sku) {
    return IntStream.range(0, ORDER_COUNT)
        .mapToObj(id -> Row.of("id", id).withValue("sku", sku))
        .collect(Collectors.toSet());
  }

  private List<ChangeType> readChangeTypes() {
    List<ChangeType> types = new ArrayList<>();
    try (var stream =
        cluster
            .client
            .openTable(sink)
            .openStream(StreamOptions.DEFAULT.withEnd(StreamEnd.CURRENT))) {
      stream.forEachChange(change -> types.add(change.type()));
    }
    return types;
  }

  private static Map<String, String> addCheckpoints(String key, String value) {
    var settings = new HashMap<>(CHECKPOINTS);
    settings.put(key, value);
    return settings;
  }
}
