package io.lodestar.flink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.TableSpec;
import io.lodestar.core.schema.Schema;
import io.lodestar.core.testing.ExpectedFailure;
import io.lodestar.launcher.Polling;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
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

/** Options and metadata columns with which a sink could differ from the query's result. */
@Timeout(600)
class UnsafeOptionsIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final String STALE_ROW = "the final rows.*not to contain";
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

  private static final Row UNEXPIRED_ROW = createRow(8, Integer.MAX_VALUE);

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

  @Test
  void sinkWithoutBufferingDeletesRowThatLosesItsMatch() {
    String query = "/*+ OPTIONS('sink.buffering' = 'none') */ SELECT o.id, p.sku" + LOOKUP_JOIN;
    JobID job = startJob(query);
    waitForSinkRow(1);
    job = resumeJob(query, flink.stopWithSavepoint(job, false));

    orders.upsertRow(createRow(1, 2));

    assertThat(drainJob(job)).as("the final rows").doesNotContain(FIRST_ROW);
  }

  /** Order 4 never has a match, and another writer has its key. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "p.sku" + LOOKUP_JOIN,
        "9 / p.sku * p.sku" + LOOKUP_JOIN + " WHERE p.sku + o.id < 20",
        "q.sku" + LOOKUP_JOIN + " JOIN products FOR SYSTEM_TIME AS OF o.now q ON q.id = p.sku"
      })
  void lookupJoinDeletesOnlyItsOwnRowsThatLostTheirMatchAlsoAfterRescaling(String columnAndJoin) {
    String query = "SELECT o.id, " + columnAndJoin;
    Row otherRow = createRow(4, 7);
    sink.upsertRow(otherRow);
    List.of(createRow(4, 4), createRow(2, 1), createRow(3, 1)).forEach(orders::upsertRow);
    JobID job = startJob(query);
    List.of(1, 2, 3).forEach(this::waitForSinkRow);
    job = resumeJob(query, flink.stopWithSavepoint(job, false));

    products.deleteRow(Row.of("id", 1));
    orders.deleteRow(Row.of("id", 1));
    orders.upsertRow(createRow(2, 5));
    orders.upsertRow(createRow(3, 9));
    orders.upsertRow(createRow(4, 5));
    orders.deleteRow(Row.of("id", 4));

    assertThat(drainJob(job)).containsOnly(createRow(3, 9), otherRow, LAST_ROW);
  }

  /** Orders 2 and 3 have no match, and a {@code tag} that no key of the sink can have. */
  @ParameterizedTest
  @CsvSource({"STRING,", "UUID, malformed"})
  void lookupJoinIgnoresUnmatchedRetractionWithInvalidKey(String tagType, String invalidTag) {
    String validTag = "00000000-0000-0000-0000-000000000001";
    orders = createTable("tagged_orders", "id INT, sku INT, tag STRING");
    sink =
        cluster.createTable(
            "tagged_sink" + testIndex, "id INT, sku INT, tag " + tagType, "id", "tag");
    for (int id : List.of(2, 3)) {
      Row order = createRow(id, 5);
      orders.upsertRow(invalidTag == null ? order : order.withValue("tag", invalidTag));
    }
    orders.upsertRow(FIRST_ROW.withValue("tag", validTag));
    JobID job =
        submitStatement(
            formatInsert("SELECT o.id, p.sku, o.tag" + LOOKUP_JOIN),
            Map.of("restart-strategy.type", "none"));
    waitForSinkRowCount(job, 1);

    orders.deleteRow(Row.of("id", 3));
    orders.upsertRow(createRow(2, 1).withValue("tag", validTag));
    waitForSinkRowCount(job, 2);
    flink.stopWithSavepoint(job, true);

    assertThat(cluster.scanRows(sink.getInfo().name()))
        .extracting(row -> row.getValue("id"))
        .containsOnly(1, 2);
  }

  @Test
  void lookupJoinDeletesRowWhoseMatchNoLongerPassesTheFilter() {
    JobID job = startJob("SELECT o.id, p.sku" + LOOKUP_JOIN + " WHERE p.sku < 10");
    waitForSinkRow(1);

    products.upsertRow(createRow(1, 10));
    orders.deleteRow(Row.of("id", 1));

    assertThat(drainJob(job)).containsOnly(LAST_ROW);
  }

  @Test
  @ExpectedFailure(bug = "reduced-buffering-keeps-rows", symptom = STALE_ROW)
  void sinkThatBuffersOnlyRetractionsKeepsNoRowOfFailedAttempt() throws Exception {
    JobID job =
        startJob(
            "/*+ OPTIONS('sink.buffering' = 'retractions') */ SELECT p.sku, o.sku"
                + LOOKUP_JOIN
                + " ON CONFLICT DO DEDUPLICATE");
    waitForSinkRow(1);

    flink.stopTaskManager();
    products.upsertRow(createRow(1, 2));
    flink.startTaskManager();

    waitForSinkRow(2);
    assertThat(drainJob(job)).as("the final rows").doesNotContain(FIRST_ROW);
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
  void queryThatDependsOnMetadataFailsAtFirstRetraction(String query) {
    JobID job = startJob(query + " ON CONFLICT DO DEDUPLICATE");
    waitForSinkRow(1);
    Set<Row> rows = cluster.scanRows(sink.getInfo().name());

    orders.deleteRow(Row.of("id", 1));

    assertThat(flink.waitForFailure(job)).contains("depends on the metadata");
    assertThat(cluster.scanRows(sink.getInfo().name())).isEqualTo(rows);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id, CAST(change_offset AS INT) FROM changes WHERE sku <> 5",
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
  void queryThatSelectsMetadataOrHasLowerBoundDeletesRow(String query) {
    JobID job = startJob(query + " ON CONFLICT DO DEDUPLICATE");
    waitForSinkRow(1);

    orders.deleteRow(Row.of("id", 1));

    assertThat(drainJob(job)).extracting(row -> row.getValue("id")).containsExactly(9);
  }

  @Test
  void maximumOfOffsetByKeyAcceptsUpdatesButNoDelete() {
    JobID job =
        startJob(
            "SELECT 1, CAST(MAX(change_offset) AS INT) FROM changes ON CONFLICT DO DEDUPLICATE");
    waitForSinkRow(1);

    orders.upsertRow(createRow(1, 2));
    cluster.waitForRows(sink.getInfo().name(), Set.of(createRow(1, 1)));
    orders.deleteRow(Row.of("id", 1));

    assertThat(flink.waitForFailure(job)).contains("depends on the metadata");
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
        startJob("SELECT o.id, o.sku" + FROM_LATEST + " o" + join + " ON CONFLICT DO DEDUPLICATE");

    orders.deleteRow(Row.of("id", 1));

    assertThat(drainJob(job)).containsExactly(LAST_ROW);
  }

  @Test
  void sourceFromLatestThatFeedsCopyAndAggregateFailsAtChangeOfOlderRow() {
    JobID job =
        submitStatement(
            "EXECUTE STATEMENT SET BEGIN %s; INSERT INTO products SELECT id, sku %s; END"
                .formatted(formatInsert(COUNT_FROM_LATEST), FROM_LATEST),
            Map.of());
    orders.upsertRow(LAST_ROW);
    waitForSinkRow(9);

    orders.deleteRow(Row.of("id", 1));

    assertThat(flink.waitForFailure(job)).contains("run them as separate jobs");
  }

  @ParameterizedTest
  @ValueSource(strings = {" FROM orders", FROM_LATEST})
  void rowsThatMoveBetweenStatementsOfOneSinkStay(String from) {
    List<Integer> ids = IntStream.range(100, 140).boxed().toList();
    orders.deleteRow(Row.of("id", 1));
    ids.forEach(id -> orders.upsertRow(createRow(id, id % 2 * 10)));
    JobID job =
        submitStatement(
            "EXECUTE STATEMENT SET BEGIN %s; %s; END"
                .formatted(
                    formatInsert("SELECT id, 9" + from + " WHERE sku >= 5"),
                    formatInsert("SELECT id, 0" + from + " WHERE sku < 5")),
            Map.of("parallelism.default", "1"));

    ids.forEach(id -> orders.upsertRow(createRow(id, 10 - id % 2 * 10)));
    orders.deleteRow(Row.of("id", ids.get(0)));

    Set<Row> expected = new HashSet<>(Set.of(LAST_ROW));
    ids.stream().skip(1).forEach(id -> expected.add(createRow(id, 9 - id % 2 * 9)));
    assertThat(drainJob(job)).isEqualTo(expected);
  }

  /** A writer of its own would hold the join's retraction until the drain. */
  @Test
  void rowThatMovesBetweenStatementsOfSeparateSinksStays() {
    checkMoveFromJoinToFilter("");
  }

  /** The option gives the plan of a job that resumes a savepoint of an earlier release. */
  @Test
  @ExpectedFailure(
      bug = "flink-unmerged-sinks-delete-moved-row",
      symptom = "the rows after the move")
  void rowThatMovesBetweenSeparateWritersStays() {
    checkMoveFromJoinToFilter("/*+ OPTIONS('sink.shared-writer' = 'false') */");
  }

  private void checkMoveFromJoinToFilter(String hint) {
    JobID job =
        submitStatement(
            "EXECUTE STATEMENT SET BEGIN %s; %s; END"
                .formatted(
                    formatInsert(
                        "SELECT o.id, p.sku FROM timed_changes o JOIN products p ON p.id = o.sku WHERE o.sku < 5 ON CONFLICT DO DEDUPLICATE"),
                    formatInsert(hint + " SELECT id, sku FROM timed_changes WHERE sku >= 5")),
            Map.of("parallelism.default", "1"));
    waitForSinkRow(1);

    orders.upsertRow(createRow(1, 7));
    Polling.waitUntil(
        "the row has changed",
        TIMEOUT,
        () -> !cluster.scanRows(sink.getInfo().name()).contains(FIRST_ROW));

    assertThat(drainJob(job)).as("the rows after the move").containsOnly(createRow(1, 7), LAST_ROW);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "%1$s SELECT o.id, p.sku FROM orders o JOIN products p ON p.id = o.sku WHERE o.sku < 5 ON CONFLICT DO DEDUPLICATE; %1$s SELECT id, sku FROM orders WHERE sku >= 5",
        "%1$s /*+ OPTIONS('sink.buffering' = 'none') */ SELECT id, sku FROM orders WHERE sku < 5; %1$s SELECT id, MAX(sku) FROM orders WHERE sku >= 5 GROUP BY id",
        "%1$s SELECT id, sku FROM orders WHERE sku = 1; %1$s SELECT id, sku FROM orders WHERE sku = 7; %1$s /*+ OPTIONS('request-timeout' = '1min') */ SELECT id, MAX(sku) FROM orders WHERE sku = 9 GROUP BY id",
        "%1$s SELECT id, sku FROM orders WHERE sku < 5 ORDER BY id LIMIT 99 ON CONFLICT DO DEDUPLICATE; INSERT INTO reordered_sink SELECT sku, id FROM orders WHERE sku >= 5"
      })
  void rowsThatMoveBetweenSeparateSinksStayAlsoAfterRescaling(String statements) {
    String statementSet =
        "EXECUTE STATEMENT SET BEGIN %s; END".formatted(statements.formatted(formatInsert("")));
    String interval = "execution.checkpointing.interval";
    List<Integer> ids = IntStream.range(100, 140).boxed().toList();
    ids.forEach(id -> orders.upsertRow(createRow(id, 1 + id % 2 * 6)));
    JobID job =
        submitStatement(statementSet, Map.of(interval, "200ms", "parallelism.default", "1"));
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
            statementSet,
            Map.of(
                interval,
                "200ms",
                "parallelism.default",
                "3",
                "execution.state-recovery.path",
                savepoint));

    assertThat(drainJob(job)).isEqualTo(cluster.scanRows(orders.getInfo().name()));
  }

  @Test
  void savepointOfSeparateWritersResumes() {
    String statementSet =
        "EXECUTE STATEMENT SET BEGIN %s; %s; END"
            .formatted(
                formatInsert("%s SELECT id, MAX(sku) FROM orders WHERE sku < 5 GROUP BY id"),
                formatInsert("SELECT id, sku FROM orders WHERE sku >= 5"));
    JobID job =
        submitStatement(
            statementSet.formatted("/*+ OPTIONS('sink.shared-writer' = 'false') */"), Map.of());
    waitForSinkRow(1);
    String savepoint = flink.stopWithSavepoint(job, false);

    orders.deleteRow(Row.of("id", 1));
    job =
        submitStatement(
            statementSet.formatted("/*+ OPTIONS('sink.rollback' = 'true') */"),
            Map.of("execution.state-recovery.path", savepoint));

    assertThat(drainJob(job)).containsOnly(LAST_ROW);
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
  void randomFilterFailsAtFirstRetraction(String query) {
    JobID job = startJob(query);
    waitForSinkRow(1);

    orders.upsertRow(createRow(1, 2));

    assertThat(flink.waitForFailure(job)).contains("filter by a hash of the key");
    assertThat(cluster.scanRows(sink.getInfo().name())).containsOnly(FIRST_ROW);
  }

  @Test
  @ExpectedFailure(bug = "flink-nondeterministic-filter-loses-retractions", symptom = STALE_ROW)
  void filterOnCurrentTimeDeletesExpiredRowThatLeavesTheTable() {
    JobID job =
        startJob("SELECT id, 1 FROM orders WHERE id = 9 OR TO_TIMESTAMP_LTZ(sku, 0) > NOW()");
    flink.waitUntilRunning(job);
    var expirySecond = new AtomicLong();
    Polling.waitUntil(
        "the order has passed the filter",
        TIMEOUT,
        () -> {
          if (expirySecond.get() < Instant.now().getEpochSecond()) {
            expirySecond.set(Instant.now().getEpochSecond() + 3);
            orders.upsertRow(createRow(1, expirySecond.intValue()));
          }
          return sink.lookupRow(Row.of("id", 1)).isPresent();
        });
    Polling.waitUntil(
        "the order has expired",
        TIMEOUT,
        () -> expirySecond.get() < Instant.now().getEpochSecond());

    orders.deleteRow(Row.of("id", 1));

    assertThat(drainJob(job)).as("the final rows").doesNotContain(FIRST_ROW);
  }

  @ParameterizedTest
  @ValueSource(strings = {"NONE", "FORCE"})
  void fullJoinFromLatestDeletesOlderRow(String materialization) {
    sink.upsertRow(FIRST_ROW);
    products.deleteRow(Row.of("id", 1));
    products.deleteRow(Row.of("id", 9));
    JobID job =
        submitStatement(
            formatInsert(
                "SELECT COALESCE(o.id, p.id), o.sku"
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
  void maximumOfOffsetByValueAcceptsUpdatesWithinTheGroup() {
    JobID job = startJob("SELECT sku, CAST(MAX(change_offset) AS INT) FROM changes GROUP BY sku");
    waitForSinkRow(1);

    orders.upsertRow(FIRST_ROW);
    cluster.waitForRows(sink.getInfo().name(), Set.of(createRow(1, 1)));
    orders.upsertRow(createRow(1, 2));

    assertThat(flink.waitForFailure(job)).contains("depends on the metadata");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "MAX(change_offset) AS INT) FROM changes WHERE sku < 2",
        "MAX(change_offset) FILTER (WHERE sku < 2) AS INT) FROM changes",
        "MAX(GREATEST(-sku, change_offset)) AS INT) FROM changes"
      })
  void maximumOfOffsetFailsOnlyAtUpdateOfColumnOnWhichItDepends(String maximum) {
    orders.upsertRow(createRow(2, 1));
    JobID job = startJob("SELECT 1, CAST(" + maximum + " ON CONFLICT DO DEDUPLICATE");
    waitForSinkRow(1);

    orders.upsertRow(FIRST_ROW);
    cluster.waitForRows(sink.getInfo().name(), Set.of(createRow(1, 2)));
    orders.upsertRow(createRow(1, 2));

    assertThat(flink.waitForFailure(job)).contains("depends on the metadata");
  }

  @Test
  void maximumOfOffsetAfterJoinFailsAtFirstUpdate() {
    JobID job =
        startJob(
            "SELECT 1, CAST(MAX(change_offset) AS INT) FROM changes c JOIN products p ON p.id = c.sku ON CONFLICT DO DEDUPLICATE");
    waitForSinkRow(1);

    orders.upsertRow(FIRST_ROW);

    assertThat(flink.waitForFailure(job)).contains("depends on the metadata");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT 1, CAST(MAX(change_offset) AS INT) FROM changes",
        "SELECT sku, CAST(MAX(change_offset) AS INT) FROM changes GROUP BY sku"
      })
  void maximumOfOffsetInTwoPhasesAcceptsUpdatesButNoDelete(String query) {
    orders.upsertRow(createRow(2, 1));
    JobID job = submitStatement(formatInsert(query + " ON CONFLICT DO DEDUPLICATE"), MINI_BATCHES);

    for (int offset = 2; offset < 6; offset++) {
      cluster.waitForRows(sink.getInfo().name(), Set.of(createRow(1, offset - 1)));
      orders.upsertRow(createRow(1 + offset / 4, 1));
    }
    cluster.waitForRows(sink.getInfo().name(), Set.of(createRow(1, 5)));
    orders.deleteRow(Row.of("id", 1));

    assertThat(flink.waitForFailure(job)).contains("depends on the metadata");
  }

  /** The statements share a source, and the second would get retractions with the least offset. */
  @Test
  void maximumOfOffsetInTwoPhasesBesideOtherReaderFailsAtFirstUpdate() {
    JobID job =
        submitStatement(
            "EXECUTE STATEMENT SET BEGIN %s; INSERT INTO products SELECT id, CAST(change_offset AS INT) FROM changes; END"
                .formatted(
                    formatInsert(
                        "SELECT 1, CAST(MAX(change_offset) AS INT) FROM changes ON CONFLICT DO DEDUPLICATE")),
            MINI_BATCHES);
    waitForSinkRow(1);

    orders.upsertRow(FIRST_ROW);

    assertThat(flink.waitForFailure(job)).contains("depends on the metadata");
  }

  @ParameterizedTest
  @ValueSource(strings = {"ADAPTIVE", "MAP"})
  void materializerOfAnyStrategyDeletesRowWithSelectedOffset(String strategy) {
    JobID job =
        submitStatement(
            formatInsert(
                "SELECT c.id, CAST(change_offset AS INT) FROM changes c JOIN products p ON p.id = c.sku ON CONFLICT DO DEDUPLICATE"),
            Map.of(
                "parallelism.default",
                "1",
                "table.exec.sink.upsert-materialize-strategy.type",
                strategy));
    waitForSinkRow(1);

    orders.upsertRow(FIRST_ROW);
    orders.deleteRow(Row.of("id", 1));

    assertThat(drainJob(job)).containsOnly(createRow(9, 3));
  }

  /** The first query has only stable columns, so its index has the keys of an earlier release. */
  @ParameterizedTest
  @ValueSource(strings = {"ADAPTIVE", "MAP"})
  void materializerRetractsRowsRestoredWithKeysOfAllColumns(String strategy) {
    String query =
        "SELECT o.sku, o.id + p.sku * %s FROM orders o JOIN products p ON p.id = o.sku ON CONFLICT DO DEDUPLICATE";
    String prefix = "table.exec.sink.upsert-materialize-strategy.";
    Map<String, String> settings = new HashMap<>();
    settings.put("parallelism.default", "1");
    settings.put(prefix + "type", strategy);
    settings.put(prefix + "adaptive.threshold.low", "1");
    settings.put(prefix + "adaptive.threshold.high", "2");
    JobID job = submitStatement(formatInsert(query.formatted("p.sku")), settings);
    waitForSinkRow(1);
    orders.upsertRow(createRow(2, 1));
    cluster.waitForRows(sink.getInfo().name(), Set.of(createRow(1, 3)));
    settings.put("execution.state-recovery.path", flink.stopWithSavepoint(job, false));
    job = submitStatement(formatInsert(query.formatted("RAND_INTEGER(1)")), settings);

    orders.deleteRow(Row.of("id", 2));
    orders.deleteRow(Row.of("id", 1));

    assertThat(drainJob(job)).containsOnly(LAST_ROW);
  }

  /** The second query retracts another value than the first has stored, as earlier releases did. */
  @Test
  @ExpectedFailure(bug = "flink-savepoint-has-retracted-rows", symptom = STALE_ROW)
  void rowWhoseRetractionWasDroppedBeforeSavepointDoesNotReturn() {
    String query =
        "SELECT o.id, p.sku * (%s) FROM orders o JOIN products p ON p.id = o.sku ON CONFLICT DO DEDUPLICATE";
    JobID job = startJob(query.formatted("p.sku"));
    waitForSinkRow(1);
    job = resumeJob(query.formatted("p.sku + 1"), flink.stopWithSavepoint(job, false));
    orders.upsertRow(createRow(1, 9));
    cluster.waitForRows(sink.getInfo().name(), Set.of(createRow(1, 90)));
    job = resumeJob(query.formatted("RAND_INTEGER(1)"), flink.stopWithSavepoint(job, false));

    orders.deleteRow(Row.of("id", 1));

    assertThat(drainJob(job)).as("the final rows").doesNotContain(FIRST_ROW, createRow(1, 90));
  }

  /** Before another connector's sink, Flink's materializer acts as in earlier releases. */
  @ParameterizedTest
  @ValueSource(strings = {"LEGACY", "MAP"})
  void joinAcceptsUpdateOfRowThatWasUpdatedBeforeUpgrade(String strategy) {
    sink = createTable("wide_sink", "id INT, sku INT, nonce INT");
    products.upsertRow(createRow(5, 5));
    String query =
        " SELECT o.id, record_id(o.id, p.sku), RAND_INTEGER(2000000000 + p.sku) FROM orders o JOIN products p ON p.id = o.sku ON CONFLICT DO DEDUPLICATE";
    Map<String, String> settings = new HashMap<>(Map.of(MATERIALIZER_STRATEGY, strategy));
    settings.put("parallelism.default", "1");
    JobID job = submitStatement("INSERT INTO foreign_sink" + query, settings);
    waitForRecordedIds(Set.of(1));
    orders.upsertRow(createRow(1, 9));
    orders.upsertRow(createRow(3, 9));
    waitForRecordedIds(Set.of(3));
    settings.put("execution.state-recovery.path", flink.stopWithSavepoint(job, false));
    job = submitStatement(formatInsert(query), settings);

    orders.upsertRow(createRow(1, 5));

    assertThat(drainJob(job))
        .extracting(row -> row.getValue("id"), row -> row.getValue("sku"))
        .containsOnly(tuple(1, 5), tuple(9, 9));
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
          LEGACY   | changes WHERE change_offset >= 0 AND sku < 5 UNION ALL SELECT id, sku FROM changes WHERE sku >= 5
          """)
  @ExpectedFailure(bug = "flink-edited-conflict-clause-keeps-deleted-rows", symptom = STALE_ROW)
  void materializerDeletesRowsOfFormerExpression(String strategy, String from) {
    String statement =
        formatInsert("SELECT id, sku * %d FROM " + from + " ON CONFLICT DO DEDUPLICATE");
    List.of(2, 3).forEach(id -> orders.upsertRow(createRow(id, 1)));
    Map<String, String> settings = new HashMap<>(Map.of(MATERIALIZER_STRATEGY, strategy));
    settings.put("parallelism.default", "1");
    JobID job = submitStatement(statement.formatted(2), settings);
    List.of(1, 2, 3).forEach(this::waitForSinkRow);
    // The second resumption has no edit, and rescales.
    for (String parallelism : List.of("1", "2")) {
      settings.put("execution.state-recovery.path", flink.stopWithSavepoint(job, false));
      settings.put("parallelism.default", parallelism);
      job = submitStatement(statement.formatted(3), settings);
    }

    orders.deleteRow(Row.of("id", 1));
    orders.upsertRow(createRow(2, 9));
    orders.deleteRow(Row.of("id", 2));

    assertThat(drainJob(job))
        .extracting(row -> row.getValue("id"))
        .contains(3, 9)
        .as("the final rows")
        .doesNotContain(1, 2)
        .hasSize(2);
  }

  @Test
  @ExpectedFailure(bug = "flink-edited-conflict-clause-keeps-deleted-rows", symptom = STALE_ROW)
  void materializerThatKeepsTheFirstRowDeletesRowOfFormerExpression() {
    String query = "SELECT sku, record_id(id, id) * %d FROM timed_changes ON CONFLICT DO NOTHING";
    JobID job = startJob(query.formatted(2));
    waitForRecordedIds(Set.of(1));
    job = resumeJob(query.formatted(3), flink.stopWithSavepoint(job, false));

    orders.deleteRow(Row.of("id", 1));
    orders.upsertRow(LAST_ROW);
    waitForRecordedIds(Set.of(9));
    flink.stopWithSavepoint(job, true);

    assertThat(cluster.scanRows(sink.getInfo().name()))
        .contains(createRow(9, 27))
        .as("the final rows")
        .doesNotContain(createRow(1, 2));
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

  /** The retraction belongs to a row that the former filter has dropped. */
  @ParameterizedTest
  @CsvSource({
    "WHERE id + 1 <> 3, WHERE id + 1 <> 0",
    "WHERE region < 2, WHERE id + 1 <> 0",
    "JOIN products p ON p.id = o.sku AND o.id <= p.sku, JOIN products p ON p.id = o.sku AND o.id <= p.sku * 2"
  })
  void materializerKeepsOtherRowOfKeyAfterEditOfFilter(String formerFilter, String editedFilter) {
    String query = "SELECT o.sku, o.id * 2 FROM orders o %s ON CONFLICT DO DEDUPLICATE";
    orders = createTable("regional_orders", "id INT, sku INT, region INT");
    products.upsertRow(createRow(3, 3));
    orders.upsertRow(createRow(1, 1).withValue("region", 1));
    orders.upsertRow(createRow(2, 1).withValue("region", 2));
    orders.upsertRow(createRow(3, 3).withValue("region", 1));
    JobID job = startJob(query.formatted(formerFilter));
    List.of(1, 3).forEach(this::waitForSinkRow);
    job = resumeJob(query.formatted(editedFilter), flink.stopWithSavepoint(job, false));

    orders.deleteRow(Row.of("id", 2));

    assertThat(drainJob(job)).containsOnly(createRow(1, 2), createRow(3, 6), createRow(9, 18));
  }

  /** Before another connector's sink, Flink's materializer acts as in earlier releases. */
  @Test
  void materializerKeepsOtherRowOfKeyAfterUpgradeWithEditOfFilter() {
    String query =
        " SELECT sku, record_id(id, id), 0 FROM orders WHERE id + 1 <> %d ON CONFLICT DO DEDUPLICATE";
    Row storedRow = FIRST_ROW.withValue("nonce", 0);
    sink = createTable("wide_sink", "id INT, sku INT, nonce INT");
    sink.upsertRow(storedRow);
    List.of(createRow(2, 1), createRow(3, 3)).forEach(orders::upsertRow);
    JobID job =
        submitStatement(
            "INSERT INTO foreign_sink" + query.formatted(3), Map.of("parallelism.default", "1"));
    waitForRecordedIds(Set.of(1, 3));
    job = resumeJob(query.formatted(0), flink.stopWithSavepoint(job, false));

    orders.deleteRow(Row.of("id", 2));

    assertThat(drainJob(job)).containsOnly(storedRow, LAST_ROW.withValue("nonce", 0));
  }

  /** With filters on the key, no row moves, and the planner can drop retractions. */
  @ParameterizedTest
  @CsvSource({"sku < 5, sku >= 5", "id < 5, id >= 5"})
  void unionWithPlanOfUnbufferedSavepointKeepsMovedRows(String firstFilter, String secondFilter) {
    String statement = formatUnbufferedUnion(firstFilter, secondFilter, "");
    List<Integer> ids = IntStream.range(100, 140).boxed().toList();
    JobID job = submitWithUnbufferedPlan(statement, Map.of());
    ids.forEach(id -> orders.upsertRow(createRow(id, 2 + id % 2 * 5)));
    waitForSinkRow(139);
    job =
        submitStatement(
            statement,
            Map.of(
                "parallelism.default",
                "1",
                "execution.state-recovery.path",
                flink.stopWithSavepoint(job, false)));

    List<Row> movedRows = ids.stream().map(id -> createRow(id, 7 - id % 2 * 5)).toList();
    movedRows.forEach(orders::upsertRow);
    orders.upsertRow(createRow(1, 2));
    orders.deleteRow(Row.of("id", 1));

    assertThat(drainJob(job)).containsAll(movedRows).hasSize(ids.size() + 1);
  }

  /** The planner drops the retraction of an update before a lookup join. */
  @Test
  void unionOfLookupsWithPlanOfUnbufferedSavepointDeletesMovedRow() {
    String insert =
        formatInsert(
            "/*+ OPTIONS('sink.buffering' = 'none') */ SELECT o.id, p.sku"
                + LOOKUP_JOIN
                + " WHERE p.sku ");
    products.upsertRow(createRow(2, 2));
    products.upsertRow(createRow(7, 7));
    JobID job =
        submitWithUnbufferedPlan(
            "EXECUTE STATEMENT SET BEGIN %1$s < 5; %1$s >= 5; END".formatted(insert), Map.of());
    for (int sku : List.of(2, 7)) {
      orders.upsertRow(createRow(1, sku));
      cluster.waitForRows(sink.getInfo().name(), Set.of(createRow(1, sku)));
    }

    orders.deleteRow(Row.of("id", 1));

    assertThat(drainJob(job)).containsOnly(LAST_ROW);
  }

  @Test
  void unionWithPlanOfUnbufferedSavepointDeletesExpiredRow() {
    String time = "TO_TIMESTAMP_LTZ(sku, 0)";
    JobID job =
        submitWithUnbufferedPlan(
            formatUnbufferedUnion(time + " > NOW()", time + " <= NOW()", ""), Map.of());
    orders.upsertRow(createRow(3, 3));
    waitForSinkRow(3);

    deleteOrderAfterExpiry(2);

    assertThat(drainJob(job)).containsOnly(FIRST_ROW, createRow(3, 3), UNEXPIRED_ROW, LAST_ROW);
  }

  @Test
  void unionWithPlanOfUnbufferedSavepointKeepsMovedRowsBesideOtherSink() {
    checkMoveBesideOtherSink("SELECT id, sku FROM orders");
  }

  @Test
  @ExpectedFailure(
      bug = "flink-unbuffered-union-deletes-moved-row",
      symptom = "the rows after the move")
  void unionWithPlanOfUnbufferedSavepointKeepsMovedRowsBesideDeeperSink() {
    checkMoveBesideOtherSink(
        "/*+ OPTIONS('sink.buffering' = 'none') */ SELECT o.id, p.sku * 0 + o.sku FROM orders o LEFT JOIN products FOR SYSTEM_TIME AS OF o.now p ON p.id = o.sku - o.sku + 1");
  }

  /** Without a buffer timeout, the writer gets all changes of one branch before the other's. */
  private void checkMoveBesideOtherSink(String otherQuery) {
    String copyName = createTable("copy").getInfo().name();
    JobID job =
        submitWithUnbufferedPlan(
            formatUnbufferedUnion(
                "sku < 5", "sku >= 5", "INSERT INTO " + copyName + " " + otherQuery + ";"),
            Map.of("execution.buffer-timeout.enabled", "false"));
    orders.upsertRow(createRow(2, 7));
    cluster.waitForRows(copyName, Set.of(FIRST_ROW, createRow(2, 7)));

    Set<Row> movedRows = Set.of(createRow(1, 7), createRow(2, 1));
    movedRows.forEach(orders::upsertRow);
    cluster.waitForRows(copyName, movedRows);
    flink.stopWithSavepoint(job, true);

    assertThat(cluster.scanRows(sink.getInfo().name()))
        .as("the rows after the move")
        .isEqualTo(movedRows);
  }

  private String formatUnbufferedUnion(
      String firstFilter, String secondFilter, String otherStatements) {
    String insert =
        formatInsert("/*+ OPTIONS('sink.buffering' = 'none') */ SELECT id, sku FROM orders WHERE ");
    return "EXECUTE STATEMENT SET BEGIN %s; %s; %s END"
        .formatted(insert + firstFilter, insert + secondFilter, otherStatements);
  }

  /** The savepoint of another job without a buffer selects the plan, and gives it no state. */
  private JobID submitWithUnbufferedPlan(String statement, Map<String, String> overrides) {
    JobID otherJob =
        submitStatement(
            formatInsert("SELECT id, sku FROM orders"), Map.of("parallelism.default", "1"));
    waitForSinkRow(1);
    Map<String, String> settings = new HashMap<>(overrides);
    settings.put("parallelism.default", "1");
    settings.put("execution.state-recovery.path", flink.stopWithSavepoint(otherJob, false));
    settings.put("execution.state-recovery.ignore-unclaimed-state", "true");
    return submitStatement(statement, settings);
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
  void olderRowsThatMoveBetweenStatementsWithEqualValuesStay(String chainsOperators) {
    List<Integer> ids = IntStream.range(100, 140).boxed().toList();
    ids.forEach(id -> orders.upsertRow(createRow(id, 9 + id % 2 * 10)));
    JobID job =
        submitStatement(
            "EXECUTE STATEMENT SET BEGIN %s; %s; END"
                .formatted(
                    formatInsert("SELECT id, sku - 10" + FROM_LATEST + " WHERE sku >= 10"),
                    formatInsert("SELECT id, sku" + FROM_LATEST + " WHERE sku < 10")),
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
  void statementSetThatResumesInOtherOrderOrWithOtherFiltersDeletesRow(int bound) {
    String statement = "EXECUTE STATEMENT SET BEGIN %s; %s; END";
    String below = formatInsert("SELECT id, sku FROM orders WHERE sku < ");
    String above = formatInsert("SELECT id, sku FROM orders WHERE sku >= ");
    JobID job = submitStatement(statement.formatted(below + 5, above + 5), Map.of());
    waitForSinkRow(1);
    job =
        submitStatement(
            statement.formatted(above + bound, below + bound),
            Map.of("execution.state-recovery.path", flink.stopWithSavepoint(job, false)));

    orders.deleteRow(Row.of("id", 1));

    assertThat(drainJob(job)).containsOnly(LAST_ROW);
  }

  @Test
  void statementSetThatResumesWithoutOneTimeFilterDeletesRow() {
    String timeFilter = " AND TO_TIMESTAMP_LTZ(sku, 0) < NOW()";
    String statement =
        "EXECUTE STATEMENT SET BEGIN %s; %s; END"
            .formatted(
                formatInsert("SELECT id, sku FROM orders WHERE sku < 5%s"),
                formatInsert("SELECT id, sku FROM orders WHERE sku >= 5" + timeFilter));
    JobID job = submitStatement(statement.formatted(timeFilter), Map.of());
    waitForSinkRow(1);
    job =
        submitStatement(
            statement.formatted(""),
            Map.of("execution.state-recovery.path", flink.stopWithSavepoint(job, false)));

    orders.upsertRow(createRow(1, 2));
    orders.deleteRow(Row.of("id", 1));

    assertThat(drainJob(job)).containsOnly(LAST_ROW);
  }

  /** The second branch has the parallelism 1, and the union that of the first. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "EXECUTE STATEMENT SET BEGIN %1$s %2$s; %1$s %3$s; END",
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

  /** With the hint, Flink does not merge the sinks. */
  @Test
  void mirroredStatementsOfSharedWriterKeepEachOthersRows() {
    String query =
        " SELECT x.id, x.sku FROM %s x JOIN %s y ON x.id = y.id WHERE x.sku > y.sku OR x.sku = 9";
    List<Integer> ids = IntStream.range(100, 140).boxed().toList();
    ids.forEach(id -> products.upsertRow(createRow(id, 5)));
    ids.forEach(id -> orders.upsertRow(createRow(id, 3 + id % 2 * 4)));
    JobID job =
        submitStatement(
            "EXECUTE STATEMENT SET BEGIN %s; %s; END"
                .formatted(
                    formatInsert(query.formatted("orders", "products")),
                    formatInsert(
                        "/*+ OPTIONS('sink.rollback' = 'true') */"
                            + query.formatted("products", "orders"))),
            Map.of());
    ids.forEach(this::waitForSinkRow);

    // Rows move in both directions, so either order of the statements has a late retraction.
    ids.forEach(id -> orders.upsertRow(createRow(id, 7 - id % 2 * 4)));

    assertThat(drainJob(job)).extracting(row -> row.getValue("id")).containsAll(ids);
  }

  @Test
  void sharedWriterKeepsOtherStatementsRowAfterColumnsAreAddedToTheSources() {
    String statement =
        "EXECUTE STATEMENT SET BEGIN %s; %s; END"
            .formatted(
                formatInsert("SELECT id, sku + 1 FROM products WHERE sku < 9"),
                formatInsert(
                    "/*+ OPTIONS('sink.rollback' = 'true') */ SELECT id, sku FROM orders WHERE sku > 2"));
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

  /** The second statement retracts a row of id 1 that precedes the job. */
  @Test
  void retractionOfUnseenRowKeepsRowOfOtherEditedStatement() {
    String statement =
        "EXECUTE STATEMENT SET BEGIN %s; %s; END"
            .formatted(
                formatInsert("SELECT id, sku * %d FROM orders"),
                formatInsert(
                    "SELECT id, sku + 1 FROM products /*+ OPTIONS('scan.startup.mode' = 'latest') */"));
    JobID job = submitStatement(statement.formatted(2), Map.of());
    orders.upsertRow(createRow(2, 1));
    waitForSinkRow(2);
    // The second resumption has no edit, and rescales.
    for (String parallelism : List.of("2", "3")) {
      String savepoint = flink.stopWithSavepoint(job, false);
      job =
          submitStatement(
              statement.formatted(3),
              Map.of(
                  "parallelism.default", parallelism, "execution.state-recovery.path", savepoint));
    }

    orders.deleteRow(Row.of("id", 2));
    products.deleteRow(Row.of("id", 1));
    products.upsertRow(createRow(3, 3));
    waitForSinkRow(3);

    assertThat(drainJob(job)).containsOnly(createRow(1, 2), createRow(3, 4), createRow(9, 27));
  }

  /** The first statement gains a projection, and the second's materializer a field. */
  @ParameterizedTest
  @ValueSource(strings = {"id, sku FROM orders", "sku, id FROM orders ON CONFLICT DO DEDUPLICATE"})
  @ExpectedFailure(
      bug = "flink-added-sink-column-refuses-savepoint",
      symptom = "Cannot map checkpoint/savepoint state|StateMigrationException")
  void statementSetResumesAfterColumnIsAddedToItsSink(String query) {
    String statement =
        "EXECUTE STATEMENT SET BEGIN %1$s %2$s; %1$s id, sku FROM products WHERE sku > 9; END"
            .formatted(
                formatInsert("/*+ OPTIONS('sink.delete-mode' = 'row') */ (id, sku) SELECT"), query);
    JobID job = submitStatement(statement, Map.of());
    waitForSinkRow(1);
    String savepoint = flink.stopWithSavepoint(job, false);
    addColumn(sink);

    job =
        submitStatement(
            statement,
            Map.of("execution.state-recovery.path", savepoint, "restart-strategy.type", "none"));
    orders.deleteRow(Row.of("id", 1));

    assertThat(drainJob(job)).extracting(row -> row.getValue("id")).containsOnly(9);
  }

  /** The filter drops each key's first version, and passes its retraction. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "id, 9 FROM changes WHERE change_offset > 40",
        "id, 9 FROM changes WHERE change_offset + 1000000000 > 1000000040 + SIGN(UNIX_TIMESTAMP()) - 1",
        "id, sku FROM orders /*+ OPTIONS('scan.startup.mode' = 'latest') */ WHERE TO_TIMESTAMP_LTZ(sku, 0) < NOW()"
      })
  void unseenRowsThatMoveBetweenStatementsWithUnstableFiltersStay(String query) {
    List<Integer> ids = IntStream.range(100, 140).boxed().toList();
    ids.forEach(id -> orders.upsertRow(createRow(id, 1 + id % 2 * 6)));
    JobID job =
        submitStatement(
            "EXECUTE STATEMENT SET BEGIN %1$s AND sku < 5; %1$s AND sku >= 5; END"
                .formatted(formatInsert("SELECT " + query)),
            Map.of("parallelism.default", "1"));

    ids.forEach(id -> orders.upsertRow(createRow(id, 7 - id % 2 * 6)));

    assertThat(drainJob(job)).extracting(row -> row.getValue("id")).containsAll(ids);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "timed_changes WHERE COALESCE(TO_TIMESTAMP_LTZ(sku, 0), changed_at) > NOW()",
        "timed_changes WHERE LEAST(TO_TIMESTAMP_LTZ(sku, 0), changed_at + INTERVAL '1' DAY) > NOW()",
        "expiring_changes /*+ OPTIONS('scan.watermark-pushdown' = 'false') */ WHERE expires_at > NOW()"
      })
  void statementSetDeletesRowThatExpiredDespiteMetadataInItsFilter(String filteredTable) {
    JobID job =
        submitStatement(
            "EXECUTE STATEMENT SET BEGIN %s; %s; END"
                .formatted(
                    formatInsert("SELECT id, sku FROM " + filteredTable),
                    formatInsert(
                        "SELECT id, sku FROM orders WHERE TO_TIMESTAMP_LTZ(sku, 0) <= NOW()")),
            Map.of("parallelism.default", "1"));
    waitForSinkRow(1);

    deleteOrderAfterExpiry(2);

    assertThat(drainJob(job)).containsOnly(FIRST_ROW, UNEXPIRED_ROW, LAST_ROW);
  }

  /** With the hint, Flink does not merge the sinks. */
  @ParameterizedTest
  @ValueSource(strings = {"", "/*+ OPTIONS('sink.rollback' = 'true') */"})
  void retractionThatTakesOtherStatementThanItsRowDeletesIt(String hint) {
    String query = " SELECT o.id, p.sku" + LOOKUP_JOIN + " WHERE p.sku ";
    JobID job =
        submitStatement(
            "EXECUTE STATEMENT SET BEGIN %s; %s; END"
                .formatted(formatInsert(query + "< 5"), formatInsert(hint + query + ">= 5")),
            Map.of());
    waitForSinkRow(1);

    products.upsertRow(createRow(1, 7));
    orders.deleteRow(Row.of("id", 1));

    assertThat(drainJob(job)).containsOnly(LAST_ROW);
  }

  @Test
  void sinkWithoutBufferingResumesBesideOtherSinkOfItsTable() {
    String statement =
        "EXECUTE STATEMENT SET BEGIN %s; %s; END"
            .formatted(
                formatInsert(
                    "/*+ OPTIONS('sink.buffering' = 'none') */ SELECT id, sku FROM orders"),
                formatInsert("SELECT -id, sku FROM products ON CONFLICT DO DEDUPLICATE"));
    String savepoint = flink.stopWithSavepoint(submitStatement(statement, Map.of()), false);

    JobID job = submitStatement(statement, Map.of("execution.state-recovery.path", savepoint));

    assertThat(drainJob(job)).contains(FIRST_ROW, LAST_ROW);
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
    TableEnvironment environment = cluster.createEnvironment(flink.getSettings(settings));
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

  /**
   * Writes an order whose {@code sku} is its expiry in epoch seconds, and deletes it after that.
   * {@link #UNEXPIRED_ROW} follows it, and shows that the statement for such orders has read it.
   */
  private void deleteOrderAfterExpiry(int id) {
    int expirySecond = Math.toIntExact(Instant.now().getEpochSecond() + 2);
    orders.upsertRow(createRow(id, expirySecond));
    orders.upsertRow(UNEXPIRED_ROW);
    waitForSinkRow(8);
    // Both statements drop an order that expires between their evaluations of NOW().
    assertThat(
            sink.lookupRow(Row.of("id", id)).isPresent()
                || expirySecond <= Instant.now().getEpochSecond())
        .as("the order is in the sink or has expired")
        .isTrue();
    Polling.waitUntil(
        "the order has expired", TIMEOUT, () -> expirySecond < Instant.now().getEpochSecond());
    orders.deleteRow(Row.of("id", id));
  }

  private static void waitForRecordedIds(Set<Integer> ids) {
    Polling.waitUntil(
        "the join has emitted ids " + ids, TIMEOUT, () -> RECORDED_IDS.containsAll(ids));
  }

  private void waitForSinkRow(int id) {
    Polling.waitUntil(
        "the sink has id " + id, TIMEOUT, () -> sink.lookupRow(Row.of("id", id)).isPresent());
  }

  private void waitForSinkRowCount(JobID job, int rowCount) {
    Polling.waitUntil(
        "the job has ended or the sink has " + rowCount + " rows",
        TIMEOUT,
        () -> flink.hasEnded(job) || cluster.scanRows(sink.getInfo().name()).size() == rowCount);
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
