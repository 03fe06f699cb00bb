package io.lodestar.flink.random;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.base.Throwables;
import io.lodestar.client.Row;
import io.lodestar.client.TableSpec;
import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.Schema;
import io.lodestar.flink.FilteringSource;
import io.lodestar.flink.FlinkCluster;
import io.lodestar.flink.TestCluster;
import io.lodestar.flink.TypeMapping;
import io.lodestar.flink.plan.UnsupportedPlanException;
import io.lodestar.flink.random.QueryGenerator.Query;
import io.lodestar.launcher.Polling;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.flink.api.common.JobID;
import org.apache.flink.api.common.RuntimeExecutionMode;
import org.apache.flink.table.api.TableEnvironment;
import org.apache.flink.table.api.ValidationException;
import org.apache.flink.table.api.bridge.java.internal.StreamTableEnvironmentImpl;
import org.apache.flink.util.function.BiFunctionWithException;

/** One seed: two tables, a query, and a schedule of writes and faults. Timing is not seeded. */
final class QueryRun implements AutoCloseable {
  private static final int FAULT_COUNT = 2;
  private static final int MAX_QUERY_ATTEMPTS = 20;
  private static final Duration CONVERGENCE_TIMEOUT = Duration.ofSeconds(30);

  /**
   * Flink 2.3 cannot push down a null timestamp or estimate the selectivity of some ranges of
   * timestamps, and mixes up the columns of some windows with a constant group key.
   */
  private static final List<String> PLANNER_FAULTS =
      List.of(
          "\"timestampString\" is null",
          "Literal type TIMESTAMP_WITH_LOCAL_TIME_ZONE is not supported",
          "Cannot add expression of different type to set");

  private final TestCluster cluster;
  private final FlinkCluster flink;
  private final RandomData data;
  private final Set<Variant> variants;
  private final String computedColumn;
  private final ModelTable left;
  private final ModelTable right;

  private final String sink;
  private final Map<String, String> settings = new TreeMap<>();
  private final List<String> declarations = new ArrayList<>();
  private final List<String> addedSinkColumns = new ArrayList<>();
  private final List<String> events = new ArrayList<>();
  private final List<Query> queriesWithoutScan = new ArrayList<>();
  private final List<String> sinks = new ArrayList<>();
  private Query query;
  private boolean isCheckpointed;
  private boolean separatesBranches;
  private String conflictClause = "";
  private JobID job;
  private PauseTask.Pause pause;

  QueryRun(
      TestCluster cluster,
      FlinkCluster flink,
      long seed,
      Set<Variant> variants,
      Path checkpointDirectory) {
    // The JobManager's memory takes only 5 MiB of state.
    settings.put("execution.checkpointing.dir", checkpointDirectory.toUri().toString());
    this.variants = variants;
    this.cluster = cluster;
    this.flink = flink;
    data = new RandomData(seed);
    Schema rightSchema = data.drawSchema("b", List.of());
    Schema leftSchema =
        data.drawSchema(
            "a", QueryGenerator.getKeyColumns(rightSchema).stream().map(Column::type).toList());
    if (variants.contains(Variant.WINDOWS)) {
      leftSchema = ModelTable.addEventTime(leftSchema);
    }
    computedColumn =
        variants.contains(Variant.COMPUTED_COLUMN)
            ? QueryGenerator.drawComputedColumn(data, leftSchema)
            : "TRUE";
    left = new ModelTable(cluster.client, "left" + seed, leftSchema, data);
    right = new ModelTable(cluster.client, "right" + seed, rightSchema, data);
    sink = "sink" + seed;
    declareTable("scanned_a", left.getName(), left.getSchema(), formatVirtualColumns());
    declarations.add(
        "CREATE TEMPORARY VIEW a AS SELECT *, PROCTIME() now FROM scanned_a"
            + (variants.contains(Variant.PAUSED_TASK) ? " WHERE pause_task(a0)" : ""));
    declareTable("b", right.getName(), right.getSchema(), "");
    query = drawQuery();
    separatesBranches = variants.contains(Variant.STATEMENT_SET);
    // Without progress markers or aligned checkpoints, a delete waits for the request timeout.
    boolean hasWatermarks = variants.contains(Variant.WATERMARK);
    // With unaligned checkpoints, one TaskManager cannot run a paused task and its replacement.
    boolean allowsUnaligned = !hasWatermarks && !variants.contains(Variant.PAUSED_TASK);
    isCheckpointed = hasWatermarks || data.drawChance(0.8);
    if (isCheckpointed) {
      settings.putAll(FlinkCluster.CHECKPOINTS);
      settings.put(
          "execution.checkpointing.unaligned.enabled",
          String.valueOf(allowsUnaligned && data.drawChance(0.3)));
    }
    settings.put("pipeline.object-reuse", String.valueOf(data.drawChance(0.5)));
    settings.put("pipeline.operator-chaining.enabled", String.valueOf(data.drawChance(0.8)));
  }

  /** Returns the row count of the result. */
  int checkQuery() throws Exception {
    left.writeRandomly(data.drawCount(0, 150));
    right.writeRandomly(150);
    createSink(sink, "sink");
    sinks.add(sink);
    if (variants.contains(Variant.STATEMENT_SET)) {
      createSink(sink + "_second", "second_sink");
      sinks.add(sink + "_second");
    }
    startAdmittedJob();
    for (int index = 0; index < FAULT_COUNT; index++) {
      writeSources();
      addColumns();
      writeSources();
      if (index == 0 && variants.contains(Variant.OLDER_SAVEPOINT) && canReplay()) {
        resumeOlderSavepoint();
      } else {
        injectFault();
      }
    }
    if (variants.contains(Variant.PAUSED_TASK) && canReplay()) {
      replacePausedTask();
    }
    writeSources();
    if (variants.contains(Variant.WINDOWS)) {
      left.writeFinalEvents();
    }
    List<Row> result = computeExpectedRows();
    List<Row> expected = new ArrayList<>(result);
    addedSinkColumns.forEach(column -> expected.replaceAll(row -> row.withValue(column, null)));
    waitForSinkRows(expected);
    if (!variants.isEmpty()) {
      // A replay can pass through the final result, so it gets the time of a savepoint to go on.
      flink.takeSavepoint(job);
      waitForSinkRows(expected);
    }
    resumePausedTask();
    // Draining writes whatever the job still holds, which must not change the table.
    flink.stopWithSavepoint(job, true);
    sinks.forEach(
        name -> assertThat(cluster.scanRows(name)).containsExactlyInAnyOrderElementsOf(expected));
    if (variants.contains(Variant.BATCH_RUN)) {
      checkBoundedRun("batch", result);
    }
    if (variants.contains(Variant.BOUNDED_RUN)) {
      checkBoundedRun("streaming", result);
    }
    Stream.concat(Stream.of(left.getName(), right.getName()), sinks.stream())
        .forEach(cluster.client.getAdmin()::dropTable);
    return expected.size();
  }

  @Override
  public void close() {
    resumePausedTask();
  }

  private void resumePausedTask() {
    if (pause != null) {
      pause.resumeTask();
    }
  }

  private void waitForSinkRows(List<Row> expected) {
    boolean unused =
        Polling.pollUntil(
            CONVERGENCE_TIMEOUT,
            () -> sinks.stream().map(cluster::scanRows).allMatch(Set.copyOf(expected)::equals));
  }

  private void checkBoundedRun(String runtimeMode, List<Row> expected) throws Exception {
    events.add("run bounded in mode " + runtimeMode);
    String table = sink + "_" + runtimeMode;
    createSink(table, table);
    declarations.replaceAll(
        sql ->
            sql.startsWith("CREATE TEMPORARY TABLE b ") && query.hasLookupJoin()
                ? sql
                : sql.replace("WITH ('connector'", "WITH ('scan.bounded' = 'true', 'connector'"));
    // Flink 2.3 cannot plan these windows in a batch job.
    boolean omitsWindows = runtimeMode.equals("batch") && variants.contains(Variant.WINDOWS);
    String sql = omitsWindows ? query.batchSql() : query.streamingSql();
    var overrides = Map.of("execution.runtime-mode", runtimeMode, "restart-strategy.type", "none");
    flink.waitUntilFinished(
        submitInserts(
            List.of("INSERT INTO " + table + " " + sql), overrides, QueryRun::submitStatementSet));
    assertThat(cluster.scanRows(table)).containsExactlyInAnyOrderElementsOf(expected);
    cluster.client.getAdmin().dropTable(table);
  }

  private String formatVirtualColumns() {
    var columns = new StringBuilder();
    if (variants.contains(Variant.COMPUTED_COLUMN)) {
      columns.append("computed AS " + computedColumn + ", ");
    }
    if (variants.contains(Variant.METADATA_COLUMNS)) {
      columns.append("change_offset BIGINT METADATA FROM 'offset' VIRTUAL, ");
    }
    if (variants.contains(Variant.WINDOWS)) {
      columns.append(
          "event_time AS TO_TIMESTAMP_LTZ(event_second, 0), WATERMARK FOR event_time AS event_time - INTERVAL '1' SECOND, ");
    } else if (variants.contains(Variant.WATERMARK)) {
      columns.append(
          "changed_at TIMESTAMP_LTZ(3) METADATA FROM 'timestamp' VIRTUAL, WATERMARK FOR changed_at AS changed_at, ");
    }
    return columns.toString();
  }

  private Query drawQuery() {
    for (int attempt = 0; attempt < MAX_QUERY_ATTEMPTS; attempt++) {
      Query candidate =
          new QueryGenerator(data, left.getSchema(), right.getSchema(), variants).generateQuery();
      try {
        // Without a scan, the job would end at once.
        if (hasScan(candidate.streamingSql())) {
          return candidate;
        }
        queriesWithoutScan.add(candidate);
      } catch (RuntimeException | AssertionError e) {
        checkFailsWithoutConnector(candidate, e);
      }
      events.add("skip " + candidate.streamingSql());
    }
    throw new AssertionError("no runnable query in " + MAX_QUERY_ATTEMPTS + " attempts: " + events);
  }

  /** Requires that Flink fails to plan {@code candidate} in the same way with another connector. */
  private void checkFailsWithoutConnector(Query candidate, Throwable failure) {
    String stackTrace = Throwables.getStackTraceAsString(failure);
    String message =
        PLANNER_FAULTS.stream()
            .filter(stackTrace::contains)
            .findFirst()
            .orElseThrow(() -> new AssertionError("cannot plan " + candidate, failure));
    TableEnvironment environment = FilteringSource.createEnvironment();
    environment.createTemporarySystemFunction("pause_task", PauseTask.class);
    declarations.forEach(
        sql ->
            environment.executeSql(
                sql.replace("TEMPORARY TABLE", "TABLE")
                    .replaceAll(" WITH \\('connector'.*", "")
                    .replaceAll(" METADATA FROM '\\w+' VIRTUAL", "")));
    // That source has no lookups.
    String sql = candidate.hasLookupJoin() ? candidate.batchSql() : candidate.streamingSql();
    assertThat(catchThrowable(() -> environment.explainSql(sql)))
        .as(
            "another connector's failure for %s with %s; Lodestar's was %s",
            sql, declarations, stackTrace)
        .hasStackTraceContaining(message);
  }

  private void createSink(String name, String alias) {
    List<Column> columns =
        createEnvironment(Map.of())
            .sqlQuery(query.streamingSql())
            .getResolvedSchema()
            .getColumns()
            .stream()
            .map(
                column ->
                    TypeMapping.toColumn(
                        column.getName(), column.getDataType().nullable().getLogicalType()))
            .toList();
    var schema = new Schema(columns, query.key(), query.key());
    cluster.client.createTable(TableSpec.of(name, schema).withBucketCount(data.drawCount(1, 4)));
    declareTable(
        alias,
        name,
        schema,
        variants.contains(Variant.COMPUTED_COLUMN) ? "computed AS c0 IS NULL, " : "");
  }

  private void declareTable(String alias, String name, Schema schema, String virtualColumns) {
    declarations.add(
        "CREATE TEMPORARY TABLE %s (%s, PRIMARY KEY (%s) NOT ENFORCED) WITH ('connector' = 'lodestar', 'table' = '%s', 'servers' = '%s')"
            .formatted(
                alias,
                virtualColumns
                    + schema.getColumns().stream()
                        .map(column -> column.name() + " " + TypeMapping.toFlinkType(column))
                        .collect(Collectors.joining(", ")),
                String.join(", ", schema.getPrimaryKey()),
                name,
                cluster.processes.getServers()));
  }

  private TableEnvironment createEnvironment(Map<String, String> overrides) {
    Map<String, String> merged = new HashMap<>(settings);
    merged.putAll(overrides);
    TableEnvironment environment = cluster.createEnvironment(flink.getSettings(merged));
    environment.createTemporarySystemFunction("pause_task", PauseTask.class);
    declarations.forEach(environment::executeSql);
    return environment;
  }

  /**
   * Follows the advice of each refusal that the manual lists for this query, and fails at any
   * other. What remains has only filters, regular joins, aggregates, windows and a union, and
   * aligned checkpoints, so it must be admitted.
   */
  private void startAdmittedJob() throws Exception {
    while (true) {
      try {
        startJob(Map.of());
        return;
      } catch (UnsupportedPlanException e) {
        events.add("refused: " + e.getMessage());
        String unaligned = "execution.checkpointing.unaligned.enabled";
        boolean isSingleChain =
            !query.isShuffled() && !query.hasLookupJoin() && conflictClause.isEmpty();
        if (e.getMessage().contains("aligned exactly-once")
            && !isSingleChain
            && !"false".equals(settings.get(unaligned))) {
          isCheckpointed = true;
          settings.putAll(FlinkCluster.CHECKPOINTS);
          settings.put(unaligned, "false");
        } else if (e.getMessage().contains("Write one INSERT") && separatesBranches) {
          separatesBranches = false;
        } else {
          query =
              query
                  .removeRefusedFeature(e.getMessage(), !conflictClause.isEmpty())
                  .orElseThrow(() -> e);
        }
      }
    }
  }

  private void startJob(Map<String, String> overrides) throws Exception {
    settings.put("parallelism.default", String.valueOf(data.drawCount(1, 3)));
    String hint = addedSinkColumns.isEmpty() ? "" : "/*+ OPTIONS('sink.delete-mode' = 'row') */ ";
    List<String> statements = new ArrayList<>();
    for (String sql : separatesBranches ? query.branches() : List.of(query.streamingSql())) {
      statements.add("INSERT INTO sink " + hint + sql);
    }
    if (variants.contains(Variant.STATEMENT_SET)) {
      statements.add("INSERT INTO second_sink " + hint + query.streamingSql());
    }
    job =
        submitInserts(
            statements,
            overrides,
            variants.contains(Variant.AUTOMATIC_MODE)
                ? QueryRun::submitInAutomaticMode
                : QueryRun::submitStatementSet);
    flink.waitUntilRunning(job);
  }

  private JobID submitInserts(
      List<String> statements,
      Map<String, String> overrides,
      BiFunctionWithException<TableEnvironment, List<String>, JobID, Exception> submitter)
      throws Exception {
    try {
      return submitter.apply(createEnvironment(overrides), statements);
    } catch (ValidationException e) {
      // The planner demands the clause if it cannot derive that the key is unique.
      assertThat(e).hasMessageContaining("ON CONFLICT");
      conflictClause = " ON CONFLICT DO DEDUPLICATE";
      return submitter.apply(
          createEnvironment(overrides),
          statements.stream()
              .map(
                  sql ->
                      statements.size() == 1 || hasScan(sql.substring(sql.indexOf("SELECT ")))
                          ? sql + conflictClause
                          : sql)
              .toList());
    }
  }

  /** Contradictory predicates leave no scan, and so no updates. */
  private boolean hasScan(String select) {
    return createEnvironment(Map.of()).explainSql(select).contains("TableSourceScan");
  }

  private static JobID submitStatementSet(TableEnvironment environment, List<String> statements) {
    return FlinkCluster.submitJob(
        environment,
        statements.size() == 1
            ? statements.get(0)
            : "EXECUTE STATEMENT SET BEGIN " + String.join("; ", statements) + "; END");
  }

  /** SQL has no automatic mode, but a DataStream job that includes the statement has. */
  private static JobID submitInAutomaticMode(TableEnvironment environment, List<String> statements)
      throws Exception {
    var tables = (StreamTableEnvironmentImpl) environment;
    var statementSet = tables.createStatementSet();
    statements.forEach(statementSet::addInsertSql);
    statementSet.attachAsDataStream();
    return tables
        .execEnv()
        .setRuntimeMode(RuntimeExecutionMode.AUTOMATIC)
        .executeAsync()
        .getJobID();
  }

  /** A lookup join equals a regular one only if the looked-up rows never change. */
  private void writeSources() {
    for (int round = data.drawCount(1, 15); round > 0; round--) {
      left.writeRandomly(10);
      right.writeRandomly(query.hasLookupJoin() ? 0 : 10);
    }
  }

  private void addColumns() {
    for (ModelTable table : List.of(left, right)) {
      if (data.drawChance(0.3)) {
        events.add("add a column to " + table.getName());
        table.addColumn();
      }
    }
    if (data.drawChance(0.4)) {
      events.add("add a column to " + sink);
      Column column = data.drawAddedColumn(cluster.client.openTable(sink).getSchema());
      sinks.forEach(name -> cluster.client.getAdmin().addColumn(name, column));
      addedSinkColumns.add(column.name());
    }
  }

  /** Without checkpoints, only a query that maps each row on its own repeats its output. */
  private boolean canReplay() {
    return isCheckpointed || !query.isShuffled();
  }

  private void resumeOlderSavepoint() throws Exception {
    events.add("resume an older savepoint");
    String savepoint = flink.takeSavepoint(job);
    writeSources();
    flink.stopWithSavepoint(job, false);
    writeSources();
    startJob(Map.of("execution.state-recovery.path", savepoint));
  }

  /** Another filter can drop every row before it reaches the pause. */
  private void replacePausedTask() throws Exception {
    pause = PauseTask.startPause();
    writeSources();
    boolean unused = Polling.pollUntil(Duration.ofSeconds(2), pause::hasStarted);
    if (pause.replaceTask()) {
      events.add("replace a paused task");
      flink.waitUntilRunning(job);
    }
  }

  private void injectFault() throws Exception {
    if (canReplay() && data.drawChance(0.7)) {
      events.add("fail over");
      flink.failOver();
      flink.waitUntilRunning(job);
    } else {
      events.add("rescale");
      String savepoint = flink.stopWithSavepoint(job, false);
      writeSources();
      startJob(Map.of("execution.state-recovery.path", savepoint));
    }
  }

  private List<Row> computeExpectedRows() throws Exception {
    var oracle = new BatchOracle(flink.getSettings(Map.of("restart-strategy.type", "none")));
    oracle.createView("scanned_a", left);
    oracle.executeSql(
        "CREATE TEMPORARY VIEW a AS SELECT *, %s computed FROM scanned_a"
            .formatted(computedColumn));
    oracle.createView("scanned_b", right);
    oracle.executeSql(
        "CREATE TEMPORARY VIEW b AS SELECT %s FROM scanned_b"
            .formatted(
                right.getSchema().getColumns().stream()
                    .map(Column::name)
                    .collect(Collectors.joining(", "))));
    for (Query skipped : queriesWithoutScan) {
      assertThat(oracle.runQuery(skipped.batchSql())).as(skipped.batchSql()).isEmpty();
    }
    return oracle.runQuery(query.batchSql());
  }

  @Override
  public String toString() {
    return String.join(
        "\n",
        String.join("\n", declarations),
        query.streamingSql() + conflictClause,
        settings.toString(),
        variants.toString(),
        events.toString());
  }
}
