package io.lodestar.flink;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.TableSpec;
import io.lodestar.core.schema.Schema;
import io.lodestar.flink.plan.UnsupportedPlanException;
import io.lodestar.launcher.Polling;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.flink.api.common.JobID;
import org.apache.flink.table.api.ExplainDetail;
import org.apache.flink.table.api.TableEnvironment;
import org.apache.flink.table.functions.ScalarFunction;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each plan with which a sink could differ from the query's result is right, or is refused. */
@Timeout(600)
class UnsafeOptionsIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final String VOLATILE_VALUE = "differs between a row and its retraction";
  private static final String INNER_LOOKUP = "Use a LEFT lookup join";
  private static final String UNION_ADVICE = "Write one INSERT with UNION ALL";
  private static final String EDITED_PLAN = "belongs to another plan";
  private static final String KEEP_ROWS = "/*+ OPTIONS('sink.keep-existing-rows' = 'true') */ ";
  private static final String DEDUPLICATE = " ON CONFLICT DO DEDUPLICATE";
  private static final String LOOKUP_JOIN =
      " FROM orders o JOIN products FOR SYSTEM_TIME AS OF o.now p ON p.id = o.sku";
  private static final String FROM_LATEST =
      " FROM orders /*+ OPTIONS('scan.startup.mode' = 'latest') */";
  private static final String COUNT_FROM_LATEST =
      "SELECT sku, CAST(COUNT(*) AS INT)" + FROM_LATEST + " GROUP BY sku";
  private static final String MATERIALIZER_STRATEGY =
      "table.exec.sink.upsert-materialize-strategy.type";
  private static final Map<String, String> MINI_BATCHES =
      Map.of(
          "table.exec.mini-batch.enabled", "true",
          "table.exec.mini-batch.allow-latency", "100ms",
          "table.exec.mini-batch.size", "100");
  private static final Row FIRST_ROW = createRow(1, 1);

  /** The last order. Each query maps it to a row with the same id. */
  private static final Row LAST_ROW = createRow(9, 9);

  private static final Set<Integer> RECORDED_IDS = ConcurrentHashMap.newKeySet();

  private static TestCluster cluster;
  private static FlinkCluster flink;
  private static int testIndex;

  private Table orders;
  private Table products;
  private Table sink;

  /** Returns {@code sku}. Arguments from both inputs keep the call after a join. */
  public static final class RecordId extends ScalarFunction {
    public Integer eval(Integer id, Integer sku) {
      RECORDED_IDS.add(id);
      return sku;
    }
  }

  @BeforeAll
  static void startClusters(@TempDir Path directory) throws Exception {
    cluster = new TestCluster(directory.resolve("cluster"));
    flink = new FlinkCluster(directory.resolve("savepoints"));
  }

  @AfterAll
  static void stopClusters() {
    flink.close();
    cluster.close();
  }

  @BeforeEach
  void createTables() {
    testIndex++;
    RECORDED_IDS.clear();
    orders = createTable("orders");
    products = createTable("products");
    sink = createTable("sink");
    orders.upsertRow(FIRST_ROW);
    products.upsertRow(FIRST_ROW);
    products.upsertRow(LAST_ROW);
  }

  @ParameterizedTest
  @ValueSource(strings = {"/*+ OPTIONS('sink.buffering' = 'none') */", ""})
  void leftLookupJoinDeletesRowsThatLostTheirMatchAlsoAfterRescaling(String hint) {
    String query = hint + " SELECT o.id, p.sku" + LOOKUP_JOIN.replace("JOIN", "LEFT JOIN");
    List.of(createRow(2, 1), createRow(3, 1)).forEach(orders::upsertRow);
    JobID job = startJob(query);
    List.of(1, 2, 3).forEach(this::waitForSinkRow);
    job = resumeJob(query, flink.stopWithSavepoint(job, false));

    products.deleteRow(Row.of("id", 1));
    orders.deleteRow(Row.of("id", 1));
    orders.upsertRow(createRow(2, 5));
    orders.upsertRow(createRow(3, 9));

    assertThat(drainJob(job))
        .containsOnly(Row.of("id", 2).withValue("sku", null), createRow(3, 9), LAST_ROW);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "p.sku" + LOOKUP_JOIN,
        "p.sku" + LOOKUP_JOIN + " WHERE p.sku < 10",
        "9 / p.sku * p.sku" + LOOKUP_JOIN + " WHERE p.sku + o.id < 20",
        "q.sku" + LOOKUP_JOIN + " JOIN products FOR SYSTEM_TIME AS OF o.now q ON q.id = p.sku"
      })
  void innerLookupJoinOfUpdatesIsRefused(String columnAndJoin) {
    checkRefused("SELECT o.id, " + columnAndJoin, INNER_LOOKUP);
    checkRefused(
        "/*+ OPTIONS('sink.buffering' = 'none') */ SELECT o.id, " + columnAndJoin, INNER_LOOKUP);
  }

  @ParameterizedTest
  @ValueSource(strings = {"STRING", "UUID"})
  void innerLookupJoinWithWiderSinkKeyIsRefused(String tagType) {
    orders = createTable("tagged_orders", "id INT, sku INT, tag STRING");
    sink =
        cluster.createTable(
            "tagged_sink" + testIndex, "id INT, sku INT, tag " + tagType, "id", "tag");

    checkRefused("SELECT o.id, p.sku, o.tag" + LOOKUP_JOIN, INNER_LOOKUP);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
    SELECT o.id, p.sku %s WHERE p.sku IS NULL                           | the filter of
    SELECT p.sku, o.id %s ON CONFLICT DO DEDUPLICATE                    | after the lookup join
    SELECT o.sku, CAST(COUNT(*) AS INT) %s GROUP BY o.sku               | after the lookup join
    """)
  void leftLookupJoinBeyondEnrichmentIsRefused(String query, String expectedMessage) {
    checkRefused(query.formatted(LOOKUP_JOIN.replace("JOIN", "LEFT JOIN")), expectedMessage);
  }

  @Test
  void joinThatBuffersOnlyRetractionsIsRefused() throws Exception {
    String hint = "/*+ OPTIONS('sink.buffering' = 'retractions') */ ";
    checkRefused(hint + "SELECT p.sku, o.sku" + LOOKUP_JOIN + DEDUPLICATE, INNER_LOOKUP);
    checkRefused(
        hint + "SELECT o.id, p.sku FROM orders o JOIN products p ON p.id = o.sku" + DEDUPLICATE,
        "Remove 'sink.buffering'");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id, sku FROM changes WHERE change_offset <> 1",
        "SELECT c.id, p.sku FROM changes c JOIN products p ON p.id = c.sku AND c.change_offset < p.sku",
        "SELECT id, sku FROM timed_changes WHERE changed_at < TO_TIMESTAMP_LTZ(9999999999, 0)",
        "SELECT CAST(change_offset + 1 AS INT), MAX(sku) FROM changes GROUP BY CAST(change_offset + 1 AS INT)",
        "SELECT sku, CAST(SUM(change_offset) AS INT) FROM changes GROUP BY sku",
        "SELECT sku, MAX(id) FROM changes WHERE change_offset >= 0 GROUP BY sku",
        "SELECT c.id, p.sku FROM products p JOIN changes c ON p.id = c.change_offset + 1",
        "SELECT id, CAST(change_offset AS INT) FROM changes ORDER BY change_offset LIMIT 5"
      })
  void queryThatDependsOnMetadataIsRefused(String query) {
    checkRefused(query + DEDUPLICATE, VOLATILE_VALUE);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id, sku FROM changes WHERE change_offset >= 0 AND sku <> 5",
        "SELECT id, sku FROM timed_changes WHERE YEAR(changed_at) >= 2001 AND changed_at + INTERVAL '1' DAY > NOW()",
        "SELECT id, sku FROM timed_changes WHERE changed_at BETWEEN NOW() - INTERVAL '1' DAY AND NOW() + INTERVAL '1' MINUTE",
        "SELECT id, sku FROM timed_changes WHERE FLOOR(changed_at TO HOUR) <= NOW() + INTERVAL '1' MINUTE",
        "SELECT id, sku FROM timed_changes WHERE FLOOR(changed_at TO DAY) <= FLOOR(NOW() + INTERVAL '1' MINUTE TO DAY) AND changed_at - INTERVAL '1' HOUR < NOW()",
        "SELECT id, sku FROM timed_changes WHERE DATE_FORMAT(changed_at, 'yyyy-MM') > '2001' AND TIMESTAMPDIFF(DAY, CAST(changed_at AS TIMESTAMP(3)), LOCALTIMESTAMP) < 3",
        "SELECT c.id, p.sku FROM changes c JOIN products p ON p.id = c.sku AND c.change_offset + 9 >= p.sku",
        "SELECT id, sku FROM timed_changes WHERE changed_at > TIMESTAMP '2001-01-01 00:00:00'",
        "SELECT c.id, CAST(change_offset AS INT) FROM changes c JOIN products p ON p.id = c.id",
        "SELECT c.id, CAST(change_offset AS INT) FROM changes c JOIN products p ON p.id = c.sku",
        "SELECT c.id, RAND_INTEGER(1000000 + p.sku) FROM products p JOIN changes c ON p.id = c.sku"
      })
  void boundOnMetadataOrJoinOfMetadataIsRefused(String query) {
    checkRefused(query + DEDUPLICATE, VOLATILE_VALUE);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id, CAST(change_offset AS INT) FROM changes WHERE sku <> 5",
        "SELECT id, RAND_INTEGER(1000000 + MAX(sku)) FROM timed_changes GROUP BY id"
      })
  void queryThatOnlySelectsVolatileValueDeletesRow(String query) {
    JobID job = startJob(query);
    waitForSinkRow(1);

    orders.deleteRow(Row.of("id", 1));

    assertThat(drainJob(job)).extracting(row -> row.getValue("id")).containsExactly(9);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id, sku, 0 FROM changes WHERE change_offset <> 1",
        "SELECT id, sku, 0 FROM orders WHERE sku = 1 OR RAND() < 0.5",
        "SELECT sku, 0, CAST(MAX(change_offset) AS INT) FROM changes GROUP BY sku"
      })
  void volatileValueBeforeOtherConnectorsSinkFailsAtFirstRetraction(String query) {
    JobID job = submitStatement("INSERT INTO foreign_sink " + query + DEDUPLICATE, Map.of());

    orders.deleteRow(Row.of("id", 1));

    assertThat(flink.waitForFailure(job)).contains(VOLATILE_VALUE);
  }

  @Test
  void insertOnlyTableAllowsAnyQueryAndFailsAtFirstUpdate() {
    JobID job =
        startJob(
            "SELECT sku, CAST(MAX(change_offset) AS INT) FROM changes /*+ OPTIONS('scan.insert-only' = 'true') */ WHERE change_offset >= 0 GROUP BY sku");
    orders.upsertRow(createRow(2, 1));
    cluster.waitForRows(sink.getInfo().name(), Set.of(createRow(1, 1)));

    orders.upsertRow(createRow(1, 2));

    assertThat(flink.waitForFailure(job))
        .contains("'scan.insert-only' = 'true'. Remove that option");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT 1, CAST(MAX(change_offset) AS INT) FROM changes",
        "SELECT sku, CAST(MAX(change_offset) AS INT) FROM changes GROUP BY sku",
        "SELECT 1, CAST(MAX(change_offset) AS INT) FROM changes WHERE sku < 2",
        "SELECT 1, CAST(MAX(change_offset) FILTER (WHERE sku < 2) AS INT) FROM changes",
        "SELECT 1, CAST(MAX(GREATEST(-sku, change_offset)) AS INT) FROM changes",
        "SELECT 1, CAST(MAX(change_offset) AS INT) FROM changes c JOIN products p ON p.id = c.sku"
      })
  void maximumOfOffsetIsRefusedInOneOrTwoPhases(String query) {
    checkRefused(query + DEDUPLICATE, VOLATILE_VALUE);
    checkRefused(formatInsert(query + DEDUPLICATE), MINI_BATCHES, VOLATILE_VALUE);
  }

  @Test
  void aggregateFromLatestCountsOnlyRowsThatChangedSinceAlsoAfterRescaling() {
    orders.upsertRow(createRow(3, 1));
    JobID job = startJob(COUNT_FROM_LATEST);
    orders.upsertRow(createRow(2, 1));
    waitForSinkRow(1);
    String savepoint = flink.stopWithSavepoint(job, false);

    orders.deleteRow(Row.of("id", 1));
    orders.upsertRow(createRow(3, 2));
    orders.upsertRow(createRow(3, 3));
    job = resumeJob(COUNT_FROM_LATEST, savepoint);

    assertThat(drainJob(job))
        .containsExactlyInAnyOrder(createRow(1, 1), createRow(3, 1), createRow(9, 1));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " LEFT JOIN products p ON p.id = o.id"})
  void queryFromLatestThatCountsNothingDeletesOlderRow(String join) {
    sink.upsertRow(FIRST_ROW);
    JobID job =
        startJob(
            KEEP_ROWS
                + "SELECT o.id, o.sku"
                + FROM_LATEST
                + " o"
                + join
                + " ON CONFLICT DO DEDUPLICATE");

    orders.deleteRow(Row.of("id", 1));

    assertThat(drainJob(job)).containsExactly(LAST_ROW);
  }

  @Test
  void sourceFromLatestThatFeedsCopyAndAggregateFailsAtChangeOfOlderRow() {
    JobID job =
        submitStatement(
            "EXECUTE STATEMENT SET BEGIN %s; INSERT INTO products %s SELECT id, sku %s; END"
                .formatted(formatInsert(COUNT_FROM_LATEST), KEEP_ROWS, FROM_LATEST),
            Map.of());
    orders.upsertRow(LAST_ROW);
    waitForSinkRow(9);

    orders.deleteRow(Row.of("id", 1));

    assertThat(flink.waitForFailure(job)).contains("run them as separate jobs");
  }

  @ParameterizedTest
  @ValueSource(strings = {" FROM orders", FROM_LATEST})
  void rowsThatMoveBetweenBranchesStay(String from) {
    List<Integer> ids = IntStream.range(100, 140).boxed().toList();
    orders.deleteRow(Row.of("id", 1));
    ids.forEach(id -> orders.upsertRow(createRow(id, id % 2 * 10)));
    String[] queries = {
      "SELECT id, 9" + from + " WHERE sku >= 5", "SELECT id, 0" + from + " WHERE sku < 5"
    };
    checkSetRefused(UNION_ADVICE, queries);
    JobID job = startJob(formatUnion(queries));

    ids.forEach(id -> orders.upsertRow(createRow(id, 10 - id % 2 * 10)));
    orders.deleteRow(Row.of("id", ids.get(0)));

    Set<Row> expected = new HashSet<>(Set.of(LAST_ROW));
    ids.stream().skip(1).forEach(id -> expected.add(createRow(id, 9 - id % 2 * 9)));
    assertThat(drainJob(job)).isEqualTo(expected);
  }

  @Test
  void rowThatMovesFromJoinToFilterStays() {
    String join =
        "SELECT o.id, p.sku FROM timed_changes o JOIN products p ON p.id = o.sku WHERE o.sku < 5";
    String filter = "SELECT id, sku FROM timed_changes WHERE sku >= 5";
    checkSetRefused(UNION_ADVICE, join + DEDUPLICATE, filter);
    JobID job = startJob(formatUnion(join, filter));
    waitForSinkRow(1);

    orders.upsertRow(createRow(1, 7));

    assertThat(drainJob(job)).containsOnly(createRow(1, 7), LAST_ROW);
  }

  @ParameterizedTest
  @ValueSource(strings = {"sink.shared-writer", "scan.key-pruning", "scan.watermark-pushdown"})
  void optionsForPlansOfEarlierReleasesAreRefused(String option) {
    assertThatThrownBy(
            () ->
                startJob(
                    "/*+ OPTIONS('%s' = 'false') */ SELECT id, sku FROM orders".formatted(option)))
        .hasStackTraceContaining("Unsupported options");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "%1$s SELECT o.id, p.sku FROM orders o JOIN products p ON p.id = o.sku WHERE o.sku < 5 ON CONFLICT DO DEDUPLICATE; %1$s SELECT id, sku FROM orders WHERE sku >= 5",
        "%1$s /*+ OPTIONS('sink.buffering' = 'none') */ SELECT id, sku FROM orders WHERE sku < 5; %1$s SELECT id, MAX(sku) FROM orders WHERE sku >= 5 GROUP BY id",
        "%1$s SELECT id, sku FROM orders WHERE sku = 1; %1$s SELECT id, sku FROM orders WHERE sku = 7; %1$s /*+ OPTIONS('request-timeout' = '1min') */ SELECT id, MAX(sku) FROM orders WHERE sku = 9 GROUP BY id",
        "%1$s SELECT id, sku FROM orders WHERE sku < 5 ORDER BY id LIMIT 99 ON CONFLICT DO DEDUPLICATE; INSERT INTO reordered_sink SELECT sku, id FROM orders WHERE sku >= 5"
      })
  void separateSinksOfOneTableAreRefused(String statements) {
    String statementSet =
        "EXECUTE STATEMENT SET BEGIN %s; END".formatted(statements.formatted(formatInsert("")));
    checkRefused(statementSet, Map.of(), UNION_ADVICE);
  }

  /** Flink merges these statements, and gives their materializer the first one's upsert key. */
  @ParameterizedTest
  @CsvSource({"'id, sku', FORCE", "'sku, id', AUTO"})
  void mergedStatementsWithMaterializerAreRefused(String columns, String materialization) {
    String query = "SELECT " + columns + " FROM orders WHERE sku ";

    checkRefused(
        formatStatementSet(query + "< 5" + DEDUPLICATE, query + ">= 5" + DEDUPLICATE),
        Map.of("table.exec.sink.upsert-materialize", materialization),
        UNION_ADVICE);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "%s SELECT o.id, p.sku FROM orders o JOIN products p ON p.id = o.sku WHERE o.sku < 5 UNION ALL SELECT id, sku FROM orders WHERE sku >= 5",
        "%s SELECT id, sku FROM orders WHERE sku < 5 UNION ALL SELECT id, MAX(sku) FROM orders WHERE sku >= 5 GROUP BY id",
        "%s SELECT id, sku FROM orders WHERE sku < 5 UNION ALL SELECT id, sku FROM orders WHERE sku >= 5"
      })
  void rowsThatMoveBetweenBranchesStayAlsoAfterRescaling(String template) {
    String statement = template.formatted(formatInsert("")) + DEDUPLICATE;

    List<Integer> ids = IntStream.range(100, 140).boxed().toList();
    ids.forEach(id -> orders.upsertRow(createRow(id, 1 + id % 2 * 6)));
    JobID job = submitStatement(statement, Map.of("parallelism.default", "1"));
    ids.forEach(this::waitForSinkRow);
    String savepoint = flink.stopWithSavepoint(job, false);

    for (int move = 1; move <= 3; move++) {
      for (int id : ids) {
        orders.upsertRow(createRow(id, 1 + (id + move) % 2 * 6));
      }
    }
    List.of(1, 100, 101).forEach(id -> orders.deleteRow(Row.of("id", id)));
    job =
        submitStatement(
            statement,
            Map.of("parallelism.default", "3", "execution.state-recovery.path", savepoint));

    assertThat(drainJob(job)).isEqualTo(cluster.scanRows(orders.getInfo().name()));
  }

  @Test
  void sinksOfOneTableWithDisjointColumnsKeepEachOthersValues() {
    sink = createTable("wide_sink", "id INT, sku INT, nonce INT");
    JobID job =
        submitStatement(
            formatStatementSet(
                "(id, sku) SELECT id, sku FROM orders",
                "(id, nonce) SELECT id, sku FROM orders WHERE sku < 5"),
            Map.of());
    cluster.waitForRows(sink.getInfo().name(), Set.of(FIRST_ROW.withValue("nonce", 1)));

    orders.upsertRow(createRow(1, 7));

    cluster.waitForRows(sink.getInfo().name(), Set.of(createRow(1, 7).withValue("nonce", null)));
    assertThat(drainJob(job)).hasSize(2);
  }

  @Test
  void boundedQueryWritesOnlyItsFinalResult() {
    Row existing = createRow(1, 7);
    sink.upsertRow(existing);
    orders.upsertRow(createRow(2, 1));
    orders.upsertRow(LAST_ROW);

    flink.waitUntilFinished(
        startJob(
            "SELECT sku, MAX(id) FROM orders /*+ OPTIONS('scan.bounded' = 'true') */ GROUP BY sku HAVING COUNT(*) = 1"));

    assertThat(cluster.scanRows(sink.getInfo().name()))
        .containsExactlyInAnyOrder(existing, LAST_ROW);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id, sku FROM orders WHERE sku = 1 OR RAND() < 0.5",
        "SELECT id, sku FROM (SELECT id, sku, RAND() r FROM orders) WHERE sku = 1 OR r < 0.5 AND r > 0.1"
      })
  void randomFilterIsRefused(String query) {
    checkRefused(query, "a hash of its key");
  }

  @Test
  void filterOnCurrentTimeIsRefused() {
    checkRefused(
        "SELECT id, 1 FROM orders WHERE id = 9 OR TO_TIMESTAMP_LTZ(sku, 0) > NOW()",
        VOLATILE_VALUE);
  }

  @ParameterizedTest
  @ValueSource(strings = {"AUTO", "FORCE"})
  void fullJoinFromLatestDeletesOlderRow(String materialization) {
    sink.upsertRow(FIRST_ROW);
    products.deleteRow(Row.of("id", 1));
    products.deleteRow(Row.of("id", 9));
    JobID job =
        submitStatement(
            formatInsert(
                KEEP_ROWS
                    + "SELECT COALESCE(o.id, p.id), o.sku"
                    + FROM_LATEST
                    + " o FULL JOIN products p ON p.id = o.id"),
            Map.of(
                "parallelism.default",
                "1",
                "table.exec.sink.upsert-materialize",
                materialization,
                "table.exec.sink.require-on-conflict",
                "false"));
    flink.waitUntilRunning(job);

    orders.deleteRow(Row.of("id", 1));

    assertThat(drainJob(job)).containsOnly(LAST_ROW);
  }

  @Test
  void maximumOfOffsetInTwoPhasesBesideOtherReaderIsRefused() {
    checkRefused(
        "EXECUTE STATEMENT SET BEGIN %s; INSERT INTO products SELECT id, CAST(change_offset AS INT) FROM changes; END"
            .formatted(
                formatInsert(
                    "SELECT 1, CAST(MAX(change_offset) AS INT) FROM changes" + DEDUPLICATE)),
        MINI_BATCHES,
        VOLATILE_VALUE);
  }

  @ParameterizedTest
  @ValueSource(strings = {"ADAPTIVE", "MAP"})
  void materializerOfAnyStrategyIsRefusedSelectedOffset(String strategy) {
    checkRefused(
        formatInsert(
            "SELECT c.id, CAST(change_offset AS INT) FROM changes c JOIN products p ON p.id = c.sku"
                + DEDUPLICATE),
        Map.of(MATERIALIZER_STRATEGY, strategy),
        VOLATILE_VALUE);
  }

  @ParameterizedTest
  @ValueSource(strings = {"LEGACY", "ADAPTIVE", "MAP"})
  void randomValueBeforeMaterializerIsRefused(String strategy) {
    checkRefused(
        formatInsert(
            "SELECT o.sku, o.id + p.sku * RAND_INTEGER(1) FROM orders o JOIN products p ON p.id = o.sku"
                + DEDUPLICATE),
        Map.of(MATERIALIZER_STRATEGY, strategy),
        "the state of SinkMaterializer");
  }

  @Test
  void joinThatResumesWithEditedExpressionIsRefused() {
    String statement =
        formatInsert(
            "SELECT o.id, p.sku * (%s) FROM orders o JOIN products p ON p.id = o.sku"
                + DEDUPLICATE);

    checkEditRefused(statement.formatted("p.sku"), statement.formatted("p.sku + 1"), Map.of());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          LEGACY   | orders WHERE sku < 5 UNION ALL SELECT id, sku FROM orders WHERE sku >= 5
          MAP      | orders WHERE sku < 5 UNION ALL SELECT id, sku FROM orders WHERE sku >= 5
          VALUE    | orders UNION ALL SELECT id, sku FROM orders WHERE sku >= 1
          ADAPTIVE | orders UNION ALL SELECT id, sku FROM products WHERE sku > 9
          LEGACY   | orders JOIN (SELECT sku product FROM products) ON sku = product
          """)
  void materializerThatResumesWithEditedExpressionIsRefused(String strategy, String from) {
    String statement =
        formatInsert("SELECT id, sku * %d FROM " + from + " ON CONFLICT DO DEDUPLICATE");

    checkEditRefused(
        statement.formatted(2), statement.formatted(3), Map.of(MATERIALIZER_STRATEGY, strategy));
  }

  @Test
  void materializerThatKeepsTheFirstRowIsRefused() {
    checkRefused(
        "SELECT sku, id * 2 FROM timed_changes ON CONFLICT DO NOTHING",
        "Use ON CONFLICT DO DEDUPLICATE");
  }

  /** Once the table has an unused column, the planner reorders the scan's fields. */
  @Test
  void materializerIgnoresRetractionOfUnseenRowAfterColumnIsAddedToTheSource() {
    String query =
        "SELECT sku, id * 2 FROM %s /*+ OPTIONS('scan.startup.mode' = 'latest') */ ON CONFLICT DO DEDUPLICATE"
            .formatted(orders.getInfo().name());
    JobID job = startJob(query);
    orders.upsertRow(createRow(2, 1));
    waitForSinkRow(1);
    String savepoint = flink.stopWithSavepoint(job, false);
    addColumn(orders);
    job = resumeJob(query, savepoint);

    orders.deleteRow(Row.of("id", 1));

    assertThat(drainJob(job)).containsOnly(createRow(1, 4), createRow(9, 18));
  }

  @ParameterizedTest
  @CsvSource({
    "WHERE id + 1 <> 3, WHERE id + 1 <> 0",
    "WHERE region < 2, WHERE id + 1 <> 0",
    "JOIN products p ON p.id = o.sku AND o.id <= p.sku, JOIN products p ON p.id = o.sku AND o.id <= p.sku * 2"
  })
  void materializerThatResumesWithEditedFilterIsRefused(String formerFilter, String editedFilter) {
    String query = "SELECT o.sku, o.id * 2 FROM orders o %s ON CONFLICT DO DEDUPLICATE";
    orders = createTable("regional_orders", "id INT, sku INT, region INT");
    products.upsertRow(createRow(3, 3));
    orders.upsertRow(createRow(1, 1).withValue("region", 1));
    orders.upsertRow(createRow(2, 1).withValue("region", 2));
    orders.upsertRow(createRow(3, 3).withValue("region", 1));

    checkEditRefused(
        formatInsert(query.formatted(formerFilter)),
        formatInsert(query.formatted(editedFilter)),
        Map.of());
  }

  /** The resumed job gets the materializer's state, and its sink has none. */
  @Test
  void stateOfOtherConnectorsSinkIsRefusedIfTheTableHasRows() {
    String query = " SELECT sku, record_id(id, id), 0 FROM orders WHERE id + 1 <> %d" + DEDUPLICATE;
    sink = createTable("wide_sink", "id INT, sku INT, nonce INT");
    sink.upsertRow(FIRST_ROW.withValue("nonce", 0));
    JobID job =
        submitStatement(
            "INSERT INTO foreign_sink" + query.formatted(3), Map.of("parallelism.default", "1"));
    waitForRecordedIds(Set.of(1));

    job = resumeJob(query.formatted(0), flink.stopWithSavepoint(job, false));

    assertThat(flink.waitForFailure(job)).contains("would never delete");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
    sku < 5                           | sku >= 5                           | Write one INSERT
    id < 5                            | id >= 5                            | Write one INSERT
    TO_TIMESTAMP_LTZ(sku, 0) > NOW()  | TO_TIMESTAMP_LTZ(sku, 0) <= NOW()  | the current time
    """)
  void unbufferedStatementsOfOneSinkAreRefused(
      String firstFilter, String secondFilter, String expectedMessage) {
    String query = "/*+ OPTIONS('sink.buffering' = 'none') */ SELECT id, sku FROM orders WHERE ";
    String statementSet = formatStatementSet(query + firstFilter, query + secondFilter);

    checkRefused(statementSet, Map.of(), expectedMessage);
    checkRefused(
        statementSet.replace("END", "INSERT INTO products SELECT id, sku FROM orders; END"),
        Map.of(),
        expectedMessage);
  }

  @Test
  void sinkWithoutBufferingResumesSavepointWithDetailedOperatorNames() {
    String statement =
        formatInsert("/*+ OPTIONS('sink.buffering' = 'none') */ SELECT id, sku FROM orders");
    String option = "table.exec.simplify-operator-name-enabled";
    String savepoint =
        flink.stopWithSavepoint(
            submitStatement(statement, Map.of("parallelism.default", "1", option, "false")), false);

    JobID job =
        submitStatement(
            statement,
            Map.of(
                "parallelism.default",
                "1",
                option,
                "false",
                "execution.state-recovery.path",
                savepoint));

    flink.waitUntilRunning(job);
    assertThat(drainJob(job)).containsOnly(FIRST_ROW, LAST_ROW);
  }

  /** Rows move in both directions, so either order of the branches has an overtaken retraction. */
  @ParameterizedTest
  @ValueSource(strings = {"true", "false"})
  void olderRowsThatMoveBetweenBranchesWithEqualValuesStay(String chainsOperators) {
    List<Integer> ids = IntStream.range(100, 140).boxed().toList();
    ids.forEach(id -> orders.upsertRow(createRow(id, 9 + id % 2 * 10)));
    JobID job =
        submitStatement(
            formatInsert(
                formatUnion(
                    "SELECT id, sku - 10" + FROM_LATEST + " WHERE sku >= 10",
                    "SELECT id, sku" + FROM_LATEST + " WHERE sku < 10")),
            Map.of(
                "parallelism.default", "1", "pipeline.operator-chaining.enabled", chainsOperators));

    ids.forEach(id -> orders.upsertRow(createRow(id, 19 - id % 2 * 10)));
    orders.deleteRow(Row.of("id", ids.get(0)));

    Set<Row> expected = new HashSet<>(Set.of(LAST_ROW));
    ids.stream().skip(1).forEach(id -> expected.add(createRow(id, 9)));
    assertThat(drainJob(job)).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 0})
  void unionThatResumesInOtherOrderOrWithOtherFiltersIsRefused(int bound) {
    String below = "SELECT id, sku FROM orders WHERE sku < ";
    String above = "SELECT id, sku FROM orders WHERE sku >= ";

    checkEditRefused(
        formatInsert(formatUnion(below + 5, above + 5)),
        formatInsert(formatUnion(above + bound, below + bound)),
        Map.of());
  }

  @Test
  void statementSetWithOneTimeFilterIsRefused() {
    checkSetRefused(
        VOLATILE_VALUE,
        "SELECT id, sku FROM orders WHERE sku < 5",
        "SELECT id, sku FROM orders WHERE sku >= 5 AND TO_TIMESTAMP_LTZ(sku, 0) < NOW()");
  }

  /** The second branch has the parallelism 1, and the union that of the first. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "%1$s %2$s UNION ALL %3$s ON CONFLICT DO DEDUPLICATE",
        "%1$s SELECT id, ABS(sku) FROM (%2$s UNION ALL %3$s) WHERE id + sku <> -1 ON CONFLICT DO DEDUPLICATE"
      })
  void unionKeepsOrderOfBranchWithOtherParallelism(String statement) {
    JobID job =
        submitStatement(
            statement.formatted(
                formatInsert(""),
                "SELECT id, sku FROM orders WHERE sku = 9",
                "SELECT id, sku FROM (SELECT *, ROW_NUMBER() OVER (ORDER BY sku DESC) rn FROM orders WHERE sku <> 9) WHERE rn <= 2"),
            Map.of("parallelism.default", "3", "table.exec.sink.require-on-conflict", "false"));

    IntStream.range(100, 300).forEach(id -> orders.upsertRow(createRow(id, id)));

    assertThat(drainJob(job)).containsOnly(createRow(298, 298), createRow(299, 299), LAST_ROW);
  }

  /** The aggregate's parallelism is unset, and the projection's is that of the environment. */
  @ParameterizedTest
  @ValueSource(strings = {"%s UNION ALL %s", "%2$s UNION ALL %1$s"})
  void unionForwardsBranchesWithDefaultParallelism(String union) {
    String query =
        union.formatted(
            "SELECT -1 - sku, SUM(id) FROM orders GROUP BY sku", "SELECT id, sku + 1 FROM orders");

    assertThat(
            createEnvironment(Map.of("parallelism.default", "3"))
                .explainSql(
                    formatInsert(query + " ON CONFLICT DO DEDUPLICATE"),
                    ExplainDetail.JSON_EXECUTION_PLAN))
        .contains("\"FORWARD\"")
        .doesNotContain("\"GLOBAL\"", "\"REBALANCE\"");
  }

  /** The source has the table option's parallelism, and the aggregate that of the environment. */
  @ParameterizedTest
  @ValueSource(strings = {"%s UNION ALL %s", "%2$s UNION ALL %1$s"})
  void unionRebalancesNoBranchWithParallelismOfTableOption(String union) {
    String query =
        union.formatted(
            "SELECT -1 - sku, SUM(id) FROM orders GROUP BY sku", "SELECT id, sku + 1 FROM orders");

    assertThat(
            createEnvironment(
                    Map.of(
                        "parallelism.default", "2", "table.exec.resource.default-parallelism", "3"))
                .explainSql(
                    formatInsert(query + " ON CONFLICT DO DEDUPLICATE"),
                    ExplainDetail.JSON_EXECUTION_PLAN))
        .contains("\"GLOBAL\"")
        .doesNotContain("\"REBALANCE\"");
  }

  @Test
  void mirroredBranchesKeepEachOthersRows() {
    String query =
        " SELECT x.id, x.sku FROM %s x JOIN %s y ON x.id = y.id WHERE x.sku > y.sku OR x.sku = 9";
    List<Integer> ids = IntStream.range(100, 140).boxed().toList();
    ids.forEach(id -> products.upsertRow(createRow(id, 5)));
    ids.forEach(id -> orders.upsertRow(createRow(id, 3 + id % 2 * 4)));
    String first = query.formatted("orders", "products");
    String second = query.formatted("products", "orders");
    checkSetRefused(UNION_ADVICE, first, "/*+ OPTIONS('sink.rollback' = 'true') */" + second);
    JobID job = submitStatement(formatInsert(formatUnion(first, second)), Map.of());
    ids.forEach(this::waitForSinkRow);

    // Rows move in both directions, so either order of the statements has a late retraction.
    ids.forEach(id -> orders.upsertRow(createRow(id, 7 - id % 2 * 4)));

    assertThat(drainJob(job)).extracting(row -> row.getValue("id")).containsAll(ids);
  }

  @Test
  void unionKeepsOtherBranchsRowAfterColumnsAreAddedToTheSources() {
    String statement =
        formatInsert(
            formatUnion(
                "SELECT id, sku + 1 FROM products WHERE sku < 9",
                "SELECT id, sku FROM orders WHERE sku > 2"));
    JobID job = submitStatement(statement, Map.of());
    waitForSinkRow(1);
    orders.upsertRow(createRow(1, 7));
    cluster.waitForRows(sink.getInfo().name(), Set.of(createRow(1, 7)));
    String savepoint = flink.stopWithSavepoint(job, false);
    List.of(orders, products).forEach(UnsafeOptionsIT::addColumn);
    job = submitStatement(statement, Map.of("execution.state-recovery.path", savepoint));

    orders.upsertRow(createRow(1, 8));
    orders.deleteRow(Row.of("id", 1));

    assertThat(drainJob(job)).containsOnly(createRow(1, 2), LAST_ROW);
  }

  @Test
  void unionWithSourceFromLatestThatResumesWithEditedBranchIsRefused() {
    String statement =
        formatInsert(
            formatUnion(
                "SELECT id, sku * %d FROM orders",
                "SELECT id, sku + 1 FROM products /*+ OPTIONS('scan.startup.mode' = 'latest') */"));

    checkEditRefused(statement.formatted(2), statement.formatted(3), Map.of());
  }

  /** The first statement gains a projection, and the second's materializer a field. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "id, sku FROM orders | " + FlinkCluster.UNMAPPED_STATE,
        "sku, id FROM orders ON CONFLICT DO DEDUPLICATE | " + EDITED_PLAN
      })
  void savepointNeedsTheEarlierColumnsOfItsSink(String query, String expectedMessage) {
    String statement =
        "INSERT INTO %s /*+ OPTIONS('sink.delete-mode' = 'row') */ (id, sku) SELECT " + query;
    // With one subtask, none finishes for lack of buckets, which would fail a stop.
    var settings = new HashMap<>(Map.of("restart-strategy.type", "none"));
    settings.put("parallelism.default", "1");
    JobID job = submitStatement(statement.formatted(sink.getInfo().name()), settings);
    waitForSinkRow(1);
    settings.put("execution.state-recovery.path", flink.stopWithSavepoint(job, false));
    addColumn(sink);
    Set<Row> stoppedRows = cluster.scanRows(sink.getInfo().name());
    orders.deleteRow(Row.of("id", 1));

    var blockedSettings = new HashMap<>(settings);
    blockedSettings.put("state.backend.type", MaterializerBlockingBackend.Factory.class.getName());
    assertThat(
            flink.waitForFailure(
                () -> submitStatement(statement.formatted(sink.getInfo().name()), blockedSettings)))
        .contains(expectedMessage);
    assertThat(cluster.scanRows(sink.getInfo().name())).isEqualTo(stoppedRows);

    TableEnvironment environment = createEnvironment(settings);
    environment.executeSql(
        "CREATE TEMPORARY TABLE narrow_sink (id INT PRIMARY KEY NOT ENFORCED, sku INT) WITH ('connector' = 'lodestar', 'servers' = '%s', 'table' = '%s')"
            .formatted(cluster.processes.getServers(), sink.getInfo().name()));
    job = FlinkCluster.submitJob(environment, statement.formatted("narrow_sink"));
    assertThat(drainJob(job)).extracting(row -> row.getValue("id")).containsOnly(9);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id, 9 FROM changes WHERE change_offset > 40",
        "id, 9 FROM changes WHERE change_offset + 1000000000 > 1000000040 + SIGN(UNIX_TIMESTAMP()) - 1",
        "id, sku FROM orders /*+ OPTIONS('scan.startup.mode' = 'latest') */ WHERE TO_TIMESTAMP_LTZ(sku, 0) < NOW()"
      })
  void statementsWithVolatileFiltersAreRefused(String query) {
    checkSetRefused(
        VOLATILE_VALUE, "SELECT " + query + " AND sku < 5", "SELECT " + query + " AND sku >= 5");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "timed_changes WHERE COALESCE(TO_TIMESTAMP_LTZ(sku, 0), changed_at) > NOW()",
        "timed_changes WHERE LEAST(TO_TIMESTAMP_LTZ(sku, 0), changed_at + INTERVAL '1' DAY) > NOW()",
        "expiring_changes  WHERE expires_at > NOW()"
      })
  void filterOnExpiryIsRefusedDespiteMetadata(String filteredTable) {
    String unexpired = "SELECT id, sku FROM " + filteredTable;
    checkRefused(unexpired, VOLATILE_VALUE);
    checkSetRefused(
        VOLATILE_VALUE,
        unexpired,
        "SELECT id, sku FROM orders WHERE TO_TIMESTAMP_LTZ(sku, 0) <= NOW()");
  }

  /** With the hint, Flink does not merge the sinks. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "/*+ OPTIONS('sink.buffering' = 'none') */",
        "/*+ OPTIONS('sink.rollback' = 'true') */"
      })
  void statementsWithLookupJoinsAreRefused(String hint) {
    String query = " SELECT o.id, p.sku" + LOOKUP_JOIN + " WHERE p.sku ";
    checkSetRefused(INNER_LOOKUP, query + "< 5", hint + query + ">= 5");
  }

  @Test
  void sinkWithoutBufferingBesideOtherSinkOfItsTableIsRefused() {
    String statement =
        "EXECUTE STATEMENT SET BEGIN %s; %s; END"
            .formatted(
                formatInsert(
                    "/*+ OPTIONS('sink.buffering' = 'none') */ SELECT id, sku FROM orders"),
                formatInsert("SELECT -id, sku FROM products ON CONFLICT DO DEDUPLICATE"));
    checkRefused(statement, Map.of(), UNION_ADVICE);
  }

  @ParameterizedTest
  @ValueSource(strings = {"unset", "table.optimizer.multiple-input-enabled"})
  void batchLookupJoinRunsBetweenBroadcastJoins(String multipleInputOption) {
    String query =
        """
        SELECT /*+ BROADCAST(e) */ x.id, x.total + l.sku + e.sku FROM (
          SELECT /*+ BROADCAST(b) */ o.id, o.sku, o.sku + b.sku total, PROCTIME() pt
          FROM changes o JOIN products b ON b.id = o.sku) x
        JOIN products FOR SYSTEM_TIME AS OF x.pt l ON l.id = x.sku
        JOIN products e ON e.id = l.sku""";

    flink.waitUntilFinished(
        submitStatement(
            formatInsert(query),
            Map.of(
                "execution.runtime-mode",
                "batch",
                "restart-strategy.type",
                "none",
                multipleInputOption,
                "true")));

    assertThat(cluster.scanRows(sink.getInfo().name())).containsOnly(createRow(1, 4));
  }

  private void checkRefused(String query, String expectedMessage) {
    checkRefused(formatInsert(query), Map.of(), expectedMessage);
  }

  private void checkRefused(
      String statement, Map<String, String> settings, String expectedMessage) {
    assertThatThrownBy(() -> submitStatement(statement, settings))
        .isInstanceOf(UnsupportedPlanException.class)
        .hasMessageContaining(expectedMessage);
  }

  private void checkSetRefused(String expectedMessage, String... queries) {
    checkRefused(formatStatementSet(queries), Map.of(), expectedMessage);
  }

  /** The first job writes id 1, and the edited one must leave the table as it is. */
  private void checkEditRefused(
      String statement, String editedStatement, Map<String, String> settings) {
    JobID job = submitStatement(statement, settings);
    waitForSinkRow(1);
    var resumed = new HashMap<>(settings);
    resumed.put("execution.state-recovery.path", flink.stopWithSavepoint(job, false));
    resumed.put("parallelism.default", "3");
    Set<Row> rows = cluster.scanRows(sink.getInfo().name());
    orders.upsertRow(LAST_ROW);

    assertThat(flink.waitForFailure(submitStatement(editedStatement, resumed)))
        .contains(EDITED_PLAN);
    assertThat(cluster.scanRows(sink.getInfo().name())).isEqualTo(rows);
  }

  private String formatStatementSet(String... queries) {
    return Stream.of(queries)
        .map(this::formatInsert)
        .collect(joining("; ", "EXECUTE STATEMENT SET BEGIN ", "; END"));
  }

  private static String formatUnion(String... queries) {
    return String.join(" UNION ALL ", queries) + DEDUPLICATE;
  }

  private JobID startJob(String query) {
    return submitStatement(formatInsert(query), Map.of("parallelism.default", "1"));
  }

  private JobID resumeJob(String query, String savepoint) {
    return submitStatement(
        formatInsert(query),
        Map.of("parallelism.default", "2", "execution.state-recovery.path", savepoint));
  }

  private String formatInsert(String query) {
    return "INSERT INTO " + sink.getInfo().name() + " " + query;
  }

  private JobID submitStatement(String statement, Map<String, String> settings) {
    return FlinkCluster.submitJob(createEnvironment(settings), statement);
  }

  private TableEnvironment createEnvironment(Map<String, String> settings) {
    var merged = new HashMap<>(FlinkCluster.CHECKPOINTS);
    merged.putAll(settings);
    TableEnvironment environment = cluster.createEnvironment(flink.getSettings(merged));
    String declaration = "CREATE TEMPORARY TABLE %s WITH ('table' = '%2$s') LIKE %2$s";
    String ordersName = orders.getInfo().name();
    environment.executeSql(declaration.formatted("orders (now AS PROCTIME())", ordersName));
    environment.executeSql(
        declaration.formatted(
            "changes (change_offset BIGINT METADATA FROM 'offset' VIRTUAL)", ordersName));
    environment.executeSql(declaration.formatted("products", products.getInfo().name()));
    environment.executeSql(
        declaration.formatted(
            "timed_changes (changed_at TIMESTAMP_LTZ(3) METADATA FROM 'timestamp' VIRTUAL, WATERMARK FOR changed_at AS changed_at)",
            ordersName));
    environment.executeSql(
        declaration.formatted(
            "expiring_changes (changed_at TIMESTAMP_LTZ(3) METADATA FROM 'timestamp' VIRTUAL, expires_at AS COALESCE(TO_TIMESTAMP_LTZ(sku, 0), changed_at), WATERMARK FOR expires_at AS expires_at)",
            ordersName));
    environment.executeSql(
        "CREATE TEMPORARY TABLE reordered_sink (sku INT, id INT, PRIMARY KEY (id) NOT ENFORCED) WITH ('connector' = 'lodestar', 'servers' = '%s', 'table' = '%s')"
            .formatted(cluster.processes.getServers(), sink.getInfo().name()));
    environment.executeSql(
        "CREATE TEMPORARY TABLE foreign_sink (id INT PRIMARY KEY NOT ENFORCED, sku INT, nonce INT) WITH ('connector' = 'blackhole')");
    environment.createTemporarySystemFunction("record_id", RecordId.class);
    return environment;
  }

  /** Returns the sink's rows once the job has processed all orders and stopped. */
  private Set<Row> drainJob(JobID job) {
    orders.upsertRow(LAST_ROW);
    Polling.waitUntil(
        "the job has ended or written the last row",
        TIMEOUT,
        () ->
            flink.hasEnded(job)
                || sink.lookupRow(Row.of("id", LAST_ROW.getValue("id"))).isPresent());
    flink.stopWithSavepoint(job, true);
    return cluster.scanRows(sink.getInfo().name());
  }

  private static void waitForRecordedIds(Set<Integer> ids) {
    Polling.waitUntil(
        "the join has emitted ids " + ids, TIMEOUT, () -> RECORDED_IDS.containsAll(ids));
  }

  private void waitForSinkRow(int id) {
    Polling.waitUntil(
        "the sink has id " + id, TIMEOUT, () -> sink.lookupRow(Row.of("id", id)).isPresent());
  }

  private static void addColumn(Table table) {
    cluster
        .createEnvironment(Map.of())
        .executeSql("ALTER TABLE " + table.getInfo().name() + " ADD note STRING");
  }

  private static Table createTable(String namePrefix) {
    return createTable(namePrefix, "id INT, sku INT");
  }

  /** One bucket gives all changes one order. */
  private static Table createTable(String namePrefix, String columns) {
    return cluster.client.createTable(
        TableSpec.of(namePrefix + testIndex, Schema.parse(columns, "id")).withBucketCount(1));
  }

  private static Row createRow(int id, int sku) {
    return Row.of("id", id).withValue("sku", sku);
  }
}
