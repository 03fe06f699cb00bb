package io.lodestar.flink;

import static io.lodestar.flink.FlinkCluster.CHECKPOINTS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lodestar.client.Row;
import io.lodestar.flink.plan.UnsupportedPlanException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.table.api.ExplainDetail;
import org.apache.flink.table.api.PlanReference;
import org.apache.flink.table.api.TableEnvironment;
import org.apache.flink.table.api.TableResult;
import org.apache.flink.table.api.bridge.java.internal.StreamTableEnvironmentImpl;
import org.apache.flink.table.connector.ChangelogMode;
import org.apache.flink.table.functions.ScalarFunction;
import org.apache.flink.types.RowKind;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which plans the sink admits, and that they give the query's result. */
@Timeout(600)
class PlanAdmissionIT {

  private static final String AGGREGATE = "SELECT sku, MAX(id) FROM %s GROUP BY sku";
  private static final String JOIN = "SELECT s.id, p.sku FROM %s s JOIN products p ON p.id = s.sku";
  private static final String TOP_N =
      "SELECT sku, id FROM (SELECT sku, id, ROW_NUMBER() OVER (PARTITION BY sku ORDER BY id DESC) rn FROM %s) WHERE rn = 1";
  private static final String UNION =
      "SELECT id, sku FROM %s WHERE sku < 5 UNION ALL SELECT id, sku FROM products";
  private static final String ENRICHED =
      "(SELECT e.id, p.sku FROM events e JOIN products FOR SYSTEM_TIME AS OF e.now p ON p.id = e.sku WHERE e.ts < NOW())";

  private static TestCluster cluster;
  private static int sinkIndex;

  /** Returns its argument, and does not promise that. */
  public static final class Nondeterministic extends ScalarFunction {
    public Integer eval(Integer value) {
      return value;
    }

    @Override
    public boolean isDeterministic() {
      return false;
    }
  }

  @BeforeAll
  static void startCluster(@TempDir Path directory) {
    cluster = new TestCluster(directory);
    List.of("orders", "products", "sink")
        .forEach(name -> cluster.createTable(name, "id INT, sku INT", "id"));
    cluster.client.openTable("products").upsertRow(Row.of("id", 1).withValue("sku", 7));
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id, sku FROM %s WHERE sku > 1",
        AGGREGATE,
        JOIN,
        TOP_N,
        UNION,
        "SELECT s.id, p.sku FROM %s s FULL JOIN products p ON p.id = s.sku",
        "SELECT id, sku FROM %s WHERE sku NOT IN (SELECT id FROM products)",
        "SELECT id, sku FROM %s ORDER BY sku LIMIT 3",
        "SELECT DISTINCT sku, sku FROM %s",
        "SELECT id, sku FROM %s WHERE CAST(sku AS STRING) || 'x' <> 'O''Brien' AND CAST(id AS STRING) || 'y' <> 'a''), (b' AND CAST(sku AS STRING) || 'z' <> 'c'",
        "SELECT sku, SUM(id) FROM %s GROUP BY sku, TUMBLE(ts, INTERVAL '1' HOUR)",
        "SELECT sku, SUM(id) FROM TABLE(HOP(TABLE %s, DESCRIPTOR(ts), INTERVAL '1' HOUR, INTERVAL '2' HOUR)) GROUP BY sku, window_start, window_end"
      })
  void admitsRequiredShapesFromTableAndFromAppendOnlySource(String query) {
    for (String source : List.of("timed_orders", "events")) {
      assertThat(explainInsert(query.formatted(source), CHECKPOINTS)).contains("Writer");
    }
  }

  /** The planner shows that the source has only inserts, so its lookup and filter are final. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id, sku FROM " + ENRICHED,
        "SELECT id, sku FROM " + ENRICHED + " LIMIT 3",
        "SELECT sku, SUM(id) FROM " + ENRICHED + " GROUP BY sku",
        "SELECT id, sku FROM " + ENRICHED + " ORDER BY sku LIMIT 3",
        "SELECT sku, SUM(id) FROM events GROUP BY sku, TUMBLE(now, INTERVAL '1' HOUR)",
        "SELECT id, sku FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY id ORDER BY now DESC) rn FROM events) WHERE rn = 1"
      })
  void admitsVolatileValuesOfAppendOnlySource(String query) {
    assertThat(explainInsert(query, CHECKPOINTS)).contains("Writer");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id, sku FROM orders WHERE nondeterministic(sku) > 1",
        "SELECT nondeterministic(id), sku FROM orders",
        "SELECT o.id, p.sku FROM orders o JOIN products p ON p.id = o.sku AND nondeterministic(p.sku + o.id) > 1",
        "SELECT id, sku FROM orders o WHERE EXISTS (SELECT 1 FROM products p WHERE p.id = o.sku AND nondeterministic(p.sku + o.id) > 1)",
        "SELECT /*+ MULTI_JOIN(o, p, q) */ o.id, q.sku FROM orders o JOIN products p ON p.id = o.id JOIN orders q ON q.id = p.id AND nondeterministic(o.sku + q.sku) > 1",
        "SELECT o.id, o.sku FROM (SELECT *, PROCTIME() now FROM orders) o LEFT JOIN products FOR SYSTEM_TIME AS OF o.now p ON p.id = nondeterministic(o.sku)",
        "SELECT id, sku FROM orders WHERE CAST(sku AS STRING) || 'x' IN ('O''Brien', CAST(NOW() AS STRING), 'D''Arcy')",
        "SELECT sku, SUM(id) FROM TABLE(TUMBLE((SELECT *, PROCTIME() now FROM orders), DESCRIPTOR(now), INTERVAL '1' HOUR)) GROUP BY sku, window_start, window_end",
        "SELECT sku, SUM(id) FROM (SELECT *, PROCTIME() now FROM orders) GROUP BY sku, TUMBLE(now, INTERVAL '1' HOUR)",
        "SELECT sku, total FROM (SELECT sku, SUM(id) total FROM events GROUP BY sku) WHERE total > UNIX_TIMESTAMP()",
        "SELECT o.id, p.sku FROM orders o JOIN products p ON p.id = o.sku AND p.sku + o.id > UNIX_TIMESTAMP()",
        "SELECT sku, MAX(id) FROM (SELECT id, sku + RAND_INTEGER(2) sku FROM changelog) GROUP BY sku"
      })
  void refusesVolatileValuesOfUpdates(String query) {
    checkRefused(query, CHECKPOINTS, "differs between a row and its retraction");
  }

  /** The planner's descriptions do not quote names. */
  @ParameterizedTest
  @ValueSource(strings = {"it's", "size (", "a]", "net, gross", "a AS b"})
  void columnNameHidesNoVolatileValue(String name) {
    String query =
        "SELECT sku, SUM(`%1$s`) FROM (SELECT id + 1 AS `%1$s`, %2$s AS sku FROM orders WHERE %3$s AND CAST(id AS STRING) || 'x' <> 'y') GROUP BY sku";
    String message = "differs between a row and its retraction";

    assertThat(explainInsert(query.formatted(name, "sku", "sku > 1"), CHECKPOINTS))
        .contains("Writer");
    checkRefused(query.formatted(name, "sku", "RAND() < 0.5"), CHECKPOINTS, message);
    checkRefused(query.formatted(name, "RAND_INTEGER(9)", "sku > 1"), CHECKPOINTS, message);
  }

  @ParameterizedTest
  @CsvSource({
    "execution.checkpointing.mode, AT_LEAST_ONCE, aligned exactly-once",
    "execution.checkpointing.unaligned.enabled, true, aligned exactly-once",
    "table.exec.state.ttl, 1h, has a state TTL",
    "table.exec.sink.upsert-materialize, NONE, materialize"
  })
  void refusesSettingsThatLoseOrRepeatRetractions(
      String key, String value, String expectedMessage) {
    var settings = new HashMap<>(CHECKPOINTS);
    settings.put(key, value);

    for (String query : List.of(AGGREGATE, JOIN, TOP_N, UNION)) {
      checkRefused(query.formatted("orders"), settings, expectedMessage);
    }
  }

  @Test
  void refusesTimeFilterAfterWindowThatFiresEarly() {
    String query =
        "SELECT sku, SUM(id) FROM events GROUP BY sku, TUMBLE(ts, INTERVAL '1' HOUR) HAVING SUM(id) > UNIX_TIMESTAMP()";
    var settings = new HashMap<>(CHECKPOINTS);
    assertThat(explainInsert(query, settings)).contains("Writer");
    settings.put("table.exec.emit.early-fire.enabled", "true");
    settings.put("table.exec.emit.early-fire.delay", "1s");

    checkRefused(query, settings, "differs between a row and its retraction");
  }

  @Test
  void onlySingleChainAndBoundedQueryNeedNoCheckpoints() {
    assertThat(
            explainInsert(
                "SELECT id, sku + 1 FROM orders WHERE sku > 1",
                Map.of("table.exec.state.ttl", "1h")))
        .doesNotContain("Buffer");
    assertThat(explainInsert(AGGREGATE.formatted("(VALUES (1, 2), (3, 2)) v(id, sku)"), Map.of()))
        .contains("Buffer");
    assertThat(
            explainInsert(
                AGGREGATE.formatted("orders /*+ OPTIONS('scan.bounded' = 'true') */"), Map.of()))
        .contains("Buffer");
    for (String query : List.of(AGGREGATE, JOIN, TOP_N, UNION)) {
      checkRefused(query.formatted("orders"), Map.of(), "Set execution.checkpointing.interval");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT /*+ STATE_TTL('s' = '1h') */ sku, MAX(id) FROM orders s GROUP BY sku",
        "SELECT /*+ STATE_TTL('p' = '1h') */ s.id, p.sku FROM orders s JOIN products p ON p.id = s.id"
      })
  void refusesStateTtlOfHint(String query) {
    checkRefused(query, CHECKPOINTS, "has a state TTL");
    var settings = new HashMap<>(CHECKPOINTS);
    settings.put("table.exec.mini-batch.enabled", "true");
    settings.put("table.exec.mini-batch.allow-latency", "1s");
    settings.put("table.exec.mini-batch.size", "10");
    checkRefused(query, settings, "has a state TTL");
  }

  @Test
  void loadsOtherConnectorsChangelogThroughProjection() throws Exception {
    String sink = createSink();

    createEnvironment(CHECKPOINTS)
        .executeSql("INSERT INTO " + sink + " SELECT id, sku + 1 FROM changelog")
        .await();

    assertThat(cluster.scanRows(sink)).containsExactly(Row.of("id", 1).withValue("sku", 4));
  }

  /** The planner does not tell the sink of a compiled plan that it gets only inserts. */
  @Test
  void compiledPlanOfInsertsNeedsNeitherCheckpointsNorEmptyTable() {
    String sink = createSink();
    Row existing = Row.of("id", 100).withValue("sku", 1);
    cluster.client.openTable(sink).upsertRow(existing);
    TableEnvironment environment = createEnvironment(Map.of());
    String plan =
        environment
            .compilePlanSql("INSERT INTO " + sink + " SELECT id, sku FROM " + ENRICHED)
            .asJsonString();

    TableResult job = environment.executePlan(PlanReference.fromJsonString(plan));

    cluster.waitForRows(sink, Set.of(existing, Row.of("id", 1).withValue("sku", 7)));
    job.getJobClient().orElseThrow().cancel().join();
  }

  private static void checkRefused(
      String query, Map<String, String> settings, String expectedMessage) {
    assertThatThrownBy(() -> explainInsert(query, settings))
        .as(query)
        .isInstanceOf(UnsupportedPlanException.class)
        .hasMessageContaining(expectedMessage);
  }

  private static String explainInsert(String query, Map<String, String> settings) {
    TableEnvironment environment = createEnvironment(settings);
    // The planner then adds its materializer without ON CONFLICT, which it refuses for inserts.
    environment.getConfig().set("table.exec.sink.require-on-conflict", "false");
    return environment.explainSql("INSERT INTO sink " + query, ExplainDetail.JSON_EXECUTION_PLAN);
  }

  private static String createSink() {
    return cluster.createTable("sink" + ++sinkIndex, "id INT, sku INT", "id").getInfo().name();
  }

  private static TableEnvironment createEnvironment(Map<String, String> settings) {
    var environment = (StreamTableEnvironmentImpl) cluster.createEnvironment(settings);
    environment.createTemporarySystemFunction("nondeterministic", Nondeterministic.class);
    environment.executeSql(
        "CREATE TEMPORARY TABLE timed_orders (ts AS TO_TIMESTAMP_LTZ(id, 0), WATERMARK FOR ts AS ts) WITH ('table' = 'orders') LIKE orders");
    environment.executeSql(
        """
        CREATE TEMPORARY TABLE events (id INT, sku INT, ts AS TO_TIMESTAMP_LTZ(id, 0), now AS PROCTIME(), WATERMARK FOR ts AS ts)
          WITH ('connector' = 'datagen', 'rows-per-second' = '10',
            'fields.id.min' = '1', 'fields.id.max' = '1', 'fields.sku.min' = '1', 'fields.sku.max' = '1')""");
    var changes =
        List.of(
            org.apache.flink.types.Row.ofKind(RowKind.INSERT, 1, 2),
            org.apache.flink.types.Row.ofKind(RowKind.INSERT, 2, 2),
            org.apache.flink.types.Row.ofKind(RowKind.UPDATE_AFTER, 1, 3),
            org.apache.flink.types.Row.ofKind(RowKind.DELETE, 2, 2));
    environment.createTemporaryView(
        "changelog",
        environment.fromChangelogStream(
            environment
                .execEnv()
                .fromData(
                    changes, Types.ROW_NAMED(new String[] {"id", "sku"}, Types.INT, Types.INT)),
            org.apache.flink.table.api.Schema.newBuilder()
                .column("id", "INT NOT NULL")
                .column("sku", "INT")
                .primaryKey("id")
                .build(),
            ChangelogMode.upsert(false)));
    return environment;
  }
}
