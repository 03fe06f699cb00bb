package io.lodestar.cli.history;

import static io.lodestar.client.internal.ClientInternals.getContext;
import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.cli.CliRun;
import io.lodestar.client.Lodestar;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.TableSpec;
import io.lodestar.client.internal.stream.OffsetFinder;
import io.lodestar.core.schema.Schema;
import io.lodestar.launcher.ProcessCluster;
import io.lodestar.testkit.process.IcebergTools;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node that restarts alone cannot verify its clock, and gives a change too early a timestamp. */
@Tag("integration")
@Timeout(value = 10, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class UnreliableTimesIT {
  private static final String MESSAGE = "clocks were wrong or unverified";

  @TempDir static Path directory;
  private static S3Scripts scripts;
  private static Process python;

  /** These times precede the changes of the ids 1, 2 and 3. Only the second is unreliable. */
  private static Instant earlyTime;

  private static Instant unreliableTime;
  private static Instant lateTime;

  @BeforeAll
  static void writeWithoutAVerifiedClock() throws IOException {
    scripts =
        new S3Scripts(
            directory, ProcessCluster.createTestSpec(3).withSetting("tiering.interval", "100ms"));
    python =
        scripts.startScript(
            "lodestar-integration-test/src/test/python/evaluate.py", IcebergTools.S3_CLASS_PATH);
    ProcessCluster cluster = scripts.getCluster();
    try (Lodestar client = Lodestar.connectToCluster(cluster.getServers())) {
      Table table =
          client.createTable(
              TableSpec.of("events", Schema.parse("id BIGINT", "id"))
                  .withBucketCount(1)
                  .withReplicaCount(1));
      table.upsertRow(Row.of("id", 0L));
      earlyTime = readClock();
      // A read by time waits until the clocks are verified.
      table.newScan().asOfTime(earlyTime).plan();
      table.upsertRow(Row.of("id", 1L));
      int leaderId =
          new OffsetFinder(getContext(table))
              .findStatuses(List.of(0), Duration.ofMinutes(1))
              .join()
              .get(0)
              .leaderId();
      cluster.getNodes().forEach(node -> cluster.stopNode(node.getId()));
      cluster.startNode(leaderId);
      unreliableTime = readClock();
      table.upsertRow(Row.of("id", 2L));
      cluster.startAll();
      lateTime = awaitReadableTime(table);
      table.upsertRow(Row.of("id", 3L));
      new BlobInspector(scripts.getBlobs(), table.getInfo())
          .awaitHead("all rows are tiered", head -> head.tiered().offsets()[0] == 4);
    }
  }

  @AfterAll
  static void stopCluster() {
    scripts.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "FROM events_changelog WHERE _timestamp >= '%s'",
        "FROM events_changelog WHERE id < 0 OR _timestamp BETWEEN TIMESTAMPTZ '%s' + INTERVAL 1 MICROSECOND AND '2200-01-01'",
        "CREATE VIEW recent AS SELECT id, _timestamp AS seen FROM events_changelog; FROM recent WHERE '%s' <= seen",
        "CREATE TABLE recent AS FROM events_changelog WHERE _timestamp >= '%s'; FROM recent"
      })
  void sqlRefusesAConditionInTheRange(String script) {
    assertRefused(runQuery(script.formatted(unreliableTime)));
    assertThat(runQuery(script.formatted(lateTime)).expectExitCode(0).getField("id"))
        .containsExactly("3");
  }

  @Test
  void sqlRefusesVersionsAcrossTheRange() {
    String query = "FROM events_versions('%s', '%s')";
    assertRefused(runQuery(query.formatted(earlyTime, lateTime)));
    assertThat(runQuery(query.formatted(lateTime, lateTime)).expectExitCode(0).getLines())
        .hasSize(3);
    assertThat(runQuery("SELECT _timestamp FROM events_changelog").expectExitCode(0).getLines())
        .hasSize(4);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "spark.table('lodestar.default.events_changelog').select('id', '_timestamp').where(\"_timestamp >= '%s'\")",
        "catalog.scan_changes('events', row_filter=\"_timestamp >= '%s'\")",
        "catalog.load_table('default.events_changelog').scan(\"not _timestamp < '%s'\").to_arrow_batch_reader()"
      })
  void enginesRefuseAConditionInTheRange(String expression) throws IOException {
    scripts.assertFails(python, expression.formatted(unreliableTime), MESSAGE);
    assertThat(fetchIds(expression.formatted(lateTime))).containsExactly(3L);
  }

  @Test
  void enginesRefuseVersionsAcrossTheRangeButReadTheRows() throws IOException {
    scripts.assertFails(
        python,
        "catalog.scan_versions('events', '%s', '%s')".formatted(earlyTime, lateTime),
        MESSAGE);
    assertThat(fetchIds("spark.table('lodestar.default.events')")).hasSize(4);
    assertThat(fetchIds("catalog.scan_rows('events', as_of='%s')".formatted(lateTime))).hasSize(3);
  }

  private static Instant awaitReadableTime(Table table) {
    while (true) {
      Instant time = readClock();
      if (runQuery("FROM %s_as_of('%s')".formatted(table.getInfo().name(), time)).exitCode() == 0) {
        return time;
      }
    }
  }

  private static Instant readClock() {
    return Instant.now().truncatedTo(ChronoUnit.MICROS);
  }

  private static List<Long> fetchIds(String expression) throws IOException {
    return scripts.fetchRows(python, expression).stream()
        .map(row -> row.get("id").asLong())
        .toList();
  }

  private static void assertRefused(CliRun run) {
    assertThat(run.exitCode()).isNotZero();
    assertThat(run.err()).contains(MESSAGE);
  }

  private static CliRun runQuery(String query) {
    return CliRun.run("", "sql", query, "--server", scripts.getCluster().getServers());
  }
}
