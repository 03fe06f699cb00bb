package io.lodestar.cli.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.cli.CliRun;
import io.lodestar.client.Lodestar;
import io.lodestar.client.Row;
import io.lodestar.history.blob.BlobStore;
import io.lodestar.launcher.ProcessCluster;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code NAME_versions} in {@code lodestar sql}. {@link IcebergPackageIT} has Spark's joins. */
class PointInTimeJoinIT {
  @TempDir static Path directory;
  private static ProcessCluster cluster;
  private static Lodestar client;
  private static PriceHistory prices;

  @BeforeAll
  static void startCluster() {
    cluster =
        ProcessCluster.start(
            directory, ProcessCluster.createTestSpec(1).withSetting("history.base-interval", "1s"));
    client = Lodestar.connectToCluster(cluster.getServers());
    prices =
        new PriceHistory(client, BlobStore.openDirectory(cluster.getDirectory().resolve("blob")));
  }

  @AfterAll
  static void stopCluster() {
    client.close();
    cluster.close();
  }

  @Test
  void joinEqualsScansAsOfEachEvent() {
    String versions = formatVersions(prices.getStart(), prices.getEnd());
    prices.verifyJoin(
        runQuery(PriceHistory.formatJoin(prices.formatEvents("TIMESTAMPTZ"), versions))
            .expectExitCode(0)
            .getLines());
  }

  @Test
  void joinDerivesItsRangeFromTheEvents() {
    String script = "CREATE VIEW orders AS FROM " + prices.formatEvents("TIMESTAMPTZ");
    prices.verifyJoin(
        runQuery(script + "; FROM prices_join_as_of(orders, event_time)")
            .expectExitCode(0)
            .getLines());
  }

  @Test
  void joinReadsEventsFromAFileAndKeepsThoseWithoutATime(@TempDir Path output) {
    Path file = output.resolve("orders.parquet");
    runQuery("COPY (SELECT 1 shop, 'sku0' sku, NULL::TIMESTAMP placed) TO '%s'".formatted(file))
        .expectExitCode(0);
    assertThat(
            runQuery("SELECT shop, price FROM Prices_Join_As_Of('%s', placed)".formatted(file))
                .expectExitCode(0)
                .getLines())
        .hasToString("[{\"shop\":1,\"price\":null}]");
  }

  @Test
  void joinRefusesEventsThatItCannotAnswer() {
    String events = "CREATE VIEW orders AS SELECT 1 shop, 'sku0' sku, TIMESTAMPTZ '%s' placed; ";
    String join = "FROM prices_join_as_of(orders, placed)";
    Map<String, String> messagesByScript =
        Map.of(
            "CREATE VIEW orders AS SELECT 1 shop, 'sku0' sku, unnest(['%s', '%s']::TIMESTAMPTZ[]) placed; "
                        .formatted(prices.getExpiredTime(), prices.getEnd())
                    + join,
                "retention",
            events.formatted("2200-01-01") + join, "future",
            "WITH orders AS (SELECT 1 shop, 'sku0' sku, now() placed) " + join,
                "not of a WITH clause",
            // The range is that of the view, but the statement reads its own clause.
            events.formatted(prices.getEnd())
                    + "WITH orders AS (SELECT 1 shop, 'sku0' sku, now() placed) "
                    + join,
                "outside the range");
    messagesByScript.forEach(
        (script, message) -> {
          CliRun run = runQuery(script);
          assertThat(run.exitCode()).as(script).isNotZero();
          assertThat(run.err()).contains(message);
        });
  }

  @Test
  void rangeOfOneInstantHasTheRowsAsOfIt() {
    Instant time = prices.getEnd();
    prices.getTable().upsertRow(Row.of("shop", 1).withValue("sku", "sku0").withValue("price", 5L));
    String query = "SELECT shop, sku, price FROM %s WHERE shop IN (1, 9) ORDER BY ALL";
    assertThat(runQuery(query.formatted(formatVersions(time, time))).expectExitCode(0).out())
        .isNotEmpty()
        .isEqualTo(runQuery(query.formatted("prices_as_of('" + time + "')")).out());
  }

  @Test
  void rangeIncludesUntieredChanges() {
    Instant start = Instant.now();
    prices.getTable().upsertRow(Row.of("shop", 77).withValue("sku", "new").withValue("price", 6L));
    assertThat(
            runQuery("SELECT price FROM prices_versions('" + start + "', now()) WHERE shop = 77")
                .expectExitCode(0)
                .getField("price"))
        .containsExactly("6");
  }

  @Test
  void refusesRangesThatItCannotAnswer() {
    assertRefused(formatVersions(prices.getExpiredTime(), prices.getEnd()), "retention");
    assertRefused(formatVersions(prices.getEnd(), prices.getStart()), "is after the end");
    assertRefused(
        formatVersions(prices.getStart(), Instant.parse("2200-01-01T00:00:00Z")), "future");
    assertRefused("prices_versions(now(), NULL)", "the time is NULL");
  }

  private static void assertRefused(String relation, String message) {
    CliRun run = runQuery("SELECT * FROM " + relation);
    assertThat(run.exitCode()).isNotZero();
    assertThat(run.err()).contains(message);
  }

  private static String formatVersions(Instant start, Instant end) {
    return "prices_versions('%s', '%s')".formatted(start, end);
  }

  private static CliRun runQuery(String query) {
    return CliRun.run("", "sql", query, "--server", cluster.getServers());
  }
}
