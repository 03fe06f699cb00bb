package io.lodestar.flink.random;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lodestar.client.Row;
import io.lodestar.client.TableSpec;
import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.Schema;
import io.lodestar.flink.FlinkCluster;
import io.lodestar.flink.TestCluster;
import io.lodestar.flink.TypeMapping;
import io.lodestar.flink.random.QueryGenerator.Query;
import io.lodestar.launcher.Polling;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.apache.flink.api.common.JobID;
import org.apache.flink.table.api.TableEnvironment;
import org.apache.flink.table.api.ValidationException;

/** One seed: two tables, a query, and a schedule of writes and faults. Timing is not seeded. */
final class QueryRun {
  private static final int FAULT_COUNT = 2;
  private static final int MAX_QUERY_ATTEMPTS = 20;
  private static final Duration CONVERGENCE_TIMEOUT = Duration.ofSeconds(30);

  private final TestCluster cluster;
  private final FlinkCluster flink;
  private final RandomData data;
  private final ModelTable left;
  private final ModelTable right;
  private final Query query;
  private final String sink;
  private final Map<String, String> settings = new TreeMap<>();
  private final List<String> declarations = new ArrayList<>();
  private final List<String> addedSinkColumns = new ArrayList<>();
  private final List<String> events = new ArrayList<>();
  private final List<Query> queriesWithoutScan = new ArrayList<>();
  private final boolean isCheckpointed;
  private String conflictClause = "";
  private JobID job;

  QueryRun(TestCluster cluster, FlinkCluster flink, long seed) {
    this.cluster = cluster;
    this.flink = flink;
    data = new RandomData(seed);
    Schema rightSchema = data.drawSchema("b", List.of());
    Schema leftSchema =
        data.drawSchema(
            "a", QueryGenerator.getKeyColumns(rightSchema).stream().map(Column::type).toList());
    left = new ModelTable(cluster.client, "left" + seed, leftSchema, data);
    right = new ModelTable(cluster.client, "right" + seed, rightSchema, data);
    sink = "sink" + seed;
    declareTable("scanned_a", left.getName(), left.getSchema());
    declarations.add("CREATE TEMPORARY VIEW a AS SELECT *, PROCTIME() now FROM scanned_a");
    declareTable("b", right.getName(), right.getSchema());
    query = drawQuery();
    isCheckpointed = data.drawChance(0.8);
    if (isCheckpointed) {
      settings.putAll(FlinkCluster.CHECKPOINTS);
      settings.put(
          "execution.checkpointing.unaligned.enabled", String.valueOf(data.drawChance(0.3)));
    }
    settings.put("pipeline.object-reuse", String.valueOf(data.drawChance(0.5)));
    settings.put("pipeline.operator-chaining.enabled", String.valueOf(data.drawChance(0.8)));
  }

  /** Returns the row count of the result. */
  int checkQuery() throws Exception {
    left.writeRandomly(data.drawCount(0, 150));
    right.writeRandomly(150);
    createSink();
    startJob(Map.of());
    for (int index = 0; index < FAULT_COUNT; index++) {
      writeSources();
      addColumns();
      writeSources();
      injectFault();
    }
    writeSources();

    List<Row> expected = computeExpectedRows();
    boolean unused =
        Polling.pollUntil(
            CONVERGENCE_TIMEOUT, () -> cluster.scanRows(sink).equals(Set.copyOf(expected)));
    // Draining writes whatever the job still holds, which must not change the table.
    flink.stopWithSavepoint(job, true);
    assertThat(cluster.scanRows(sink)).containsExactlyInAnyOrderElementsOf(expected);
    List.of(left.getName(), right.getName(), sink).forEach(cluster.client.getAdmin()::dropTable);
    return expected.size();
  }

  private Query drawQuery() {
    for (int attempt = 0; attempt < MAX_QUERY_ATTEMPTS; attempt++) {
      Query candidate =
          new QueryGenerator(data, left.getSchema(), right.getSchema()).generateQuery();
      try {
        // Contradictory predicates leave no scan, and the job would end at once.
        if (createEnvironment(Map.of())
            .explainSql(candidate.streamingSql())
            .contains("TableSourceScan")) {
          return candidate;
        }
        queriesWithoutScan.add(candidate);
      } catch (RuntimeException e) {
        checkFailsWithoutConnector(candidate, e);
      }
      events.add("skip " + candidate.streamingSql());
    }
    throw new AssertionError("no runnable query in " + MAX_QUERY_ATTEMPTS + " attempts: " + events);
  }

  /** Flink 2.3 cannot estimate the selectivity of some ranges of timestamps, with any connector. */
  private void checkFailsWithoutConnector(Query candidate, RuntimeException failure) {
    String message = "Literal type TIMESTAMP_WITH_LOCAL_TIME_ZONE is not supported";
    assertThat(failure).hasStackTraceContaining(message);
    TableEnvironment environment = cluster.createEnvironment(flink.getSettings(settings));
    declarations.forEach(
        sql -> environment.executeSql(sql.replaceAll("'lodestar'.*", "'datagen')")));
    assertThatThrownBy(() -> environment.explainSql(candidate.batchSql()))
        .hasStackTraceContaining(message);
  }

  private void createSink() {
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
    cluster.client.createTable(TableSpec.of(sink, schema).withBucketCount(data.drawCount(1, 4)));
    declareTable("sink", sink, schema);
  }

  private void declareTable(String alias, String name, Schema schema) {
    declarations.add(
        "CREATE TEMPORARY TABLE %s (%s, PRIMARY KEY (%s) NOT ENFORCED) WITH ('connector' = 'lodestar', 'table' = '%s', 'servers' = '%s')"
            .formatted(
                alias,
                schema.getColumns().stream()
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
    declarations.forEach(environment::executeSql);
    return environment;
  }

  private void startJob(Map<String, String> overrides) {
    settings.put("parallelism.default", String.valueOf(data.drawCount(1, 3)));
    TableEnvironment environment = createEnvironment(overrides);
    String statement =
        "INSERT INTO sink "
            + (addedSinkColumns.isEmpty() ? "" : "/*+ OPTIONS('sink.delete-mode' = 'row') */ ")
            + query.streamingSql();
    try {
      job = FlinkCluster.submitJob(environment, statement + conflictClause);
    } catch (ValidationException e) {
      // The planner demands the clause if it cannot derive that the key is unique.
      assertThat(e).hasMessageContaining("ON CONFLICT");
      conflictClause = " ON CONFLICT DO DEDUPLICATE";
      job = FlinkCluster.submitJob(environment, statement + conflictClause);
    }
    flink.waitUntilRunning(job);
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
      cluster.client.getAdmin().addColumn(sink, column);
      addedSinkColumns.add(column.name());
    }
  }

  /** Without checkpoints, only a query that maps each row on its own repeats its output. */
  private void injectFault() throws Exception {
    if ((isCheckpointed || !query.isShuffled()) && data.drawChance(0.7)) {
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
    oracle.createView("a", left);
    oracle.createView("b", right);
    for (Query skipped : queriesWithoutScan) {
      assertThat(oracle.runQuery(skipped.batchSql())).as(skipped.batchSql()).isEmpty();
    }
    List<Row> rows = oracle.runQuery(query.batchSql());
    addedSinkColumns.forEach(column -> rows.replaceAll(row -> row.withValue(column, null)));
    return rows;
  }

  @Override
  public String toString() {
    return String.join(
        "\n",
        String.join("\n", declarations),
        query.streamingSql() + conflictClause,
        settings.toString(),
        events.toString());
  }
}
