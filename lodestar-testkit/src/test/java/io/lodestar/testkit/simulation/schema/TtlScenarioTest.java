package io.lodestar.testkit.simulation.schema;

import static io.lodestar.client.internal.ClientInternals.getContext;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.TableSpec;
import io.lodestar.client.Write;
import io.lodestar.client.internal.stream.OffsetFinder;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.schema.Schema;
import io.lodestar.core.schema.SchemaChange;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class TtlScenarioTest {
  private static final Map<String, String> SETTINGS =
      Map.of(
          "wal.retained-size", "0",
          "tiering.interval", "2s",
          "history.compaction-interval", "4s",
          "history.base-interval", "6s",
          "history.base-min-changes", "1");

  private final SchemaScenario scenario =
      new SchemaScenario(Long.getLong("firstSeed", 1), 3, SETTINGS, ExpiryObserver.COLUMNS, 2);
  private final ExpiryObserver observer = new ExpiryObserver(scenario);

  @Test
  void restartsAndWrongClocksNeitherHastenNorDelayAnExpiry() {
    setOption("ttl", "5m");
    runSeconds(2);
    observer.writeRows(0, 20);
    scenario.cluster.getNodes().forEach(node -> node.getHost().setClockOffset(Duration.ofDays(30)));
    for (int restart = 0; restart < 9; restart++) {
      SimulatedNode node = scenario.cluster.getNode(1 + restart % 3);
      node.kill();
      runSeconds(12);
      node.start();
      runSeconds(12);
    }

    observer.waitUntilEmpty(Duration.ofMinutes(5));

    assertThat(observer.getLifetimes())
        .hasSize(20)
        .allSatisfy(
            time -> assertThat(time).isBetween(Duration.ofSeconds(300), Duration.ofSeconds(363)));
  }

  @Test
  void existingRowsExpireFromABaseAtTheConfiguredRate() {
    scenario.await(
        scenario.admin.setTableOptionsAsync(scenario.getName(), Map.of("retention", "5s")));
    observer.writeRows(0, 1500);
    observer.writeRows(500, 2000);
    scenario.cluster.pollUntil(
        "only bases have the first rows",
        () ->
            scenario
                    .await(
                        new OffsetFinder(getContext(scenario.table))
                            .findEarliestOffsets(List.of(0)))
                    .getOffset(0)
                > 0);
    setOption("ttl-rate", "50");
    assertRefused("ttl", "10s", "deletes every row of table 'items'");
    setOption("ttl", "10s");

    runSeconds(10);
    assertThat(observer.getRowCount()).as("the TTL counts from its start").isEqualTo(2000);
    runSeconds(17);
    assertThat(observer.getRowCount()).isBetween(500, 1999);
    observer.waitUntilEmpty(Duration.ofSeconds(40));
    scenario.assertAuditPasses(scenario.table.getInfo());
  }

  @Test
  void shorterTtlNeedsConfirmationAndDeletesOnlyOlderRows() {
    setOption("ttl", "10m");
    observer.writeRows(0, 10);
    runSeconds(60);
    observer.writeRows(10, 20);
    assertRefused("ttl", "30s", "at once deletes the rows");

    setOption("ttl", "30s");
    runSeconds(5);

    assertThat(observer.getRowCount()).isEqualTo(10);
    observer.waitUntilEmpty(Duration.ofSeconds(35));
    assertThat(observer.getLifetimes()).allMatch(time -> time.toSeconds() >= 30);
  }

  @Test
  void longerTtlStopsAnExpiryThatIsUnderWay() {
    observer.writeRows(0, 1000);
    setOption("ttl-rate", "10");
    setOption("ttl", "2s");
    scenario.cluster.pollUntil("a row has expired", () -> observer.getRowCount() < 1000);

    scenario.await(scenario.admin.setTableOptionsAsync(scenario.getName(), Map.of("ttl", "100s")));
    runSeconds(1);
    int rowCount = observer.getRowCount();
    setOption("ttl-rate", "");
    runSeconds(60);

    assertThat(observer.getRowCount()).isEqualTo(rowCount).isGreaterThan(500);
    observer.waitUntilEmpty(Duration.ofSeconds(60));
  }

  @Test
  void removedTtlExpiresNothing() {
    setOption("ttl", "5s");
    observer.writeRows(0, 10);
    runSeconds(2);

    TableInfo info =
        scenario.await(
            scenario.admin.setTableOptionsAsync(scenario.getName(), Map.of("ttl", "forever")));
    runSeconds(20);

    assertThat(info.options()).isEmpty();
    assertThat(observer.getRowCount()).isEqualTo(10);
  }

  @Test
  void ttlOfARestoredTableStartsAtTheRestore() {
    setOption("ttl", "30s");
    observer.writeRows(0, 1);
    runSeconds(20);
    scenario.await(scenario.admin.restoreTableAsync("copy", scenario.getName(), null, 0));
    Table copy = scenario.await(scenario.client.openTableAsync("copy"));

    assertThat(copy.getInfo().options()).containsEntry("ttl", "30s");
    runSeconds(25);
    assertThat(observer.getRowCount()).isZero();
    assertThat(scenario.await(copy.lookupRowAsync(Row.of("id", 0)))).isPresent();
    runSeconds(15);
    assertThat(scenario.await(copy.lookupRowAsync(Row.of("id", 0)))).isEmpty();
  }

  @Test
  void bucketLogsNothingOnceItsRowsHaveExpired() {
    Table table =
        scenario.await(
            scenario.client.createTableAsync(
                TableSpec.of("holds", Schema.parse("id INT", "id"))
                    .withBucketCount(1)
                    .withOptions(Map.of("ttl", "2000ms"))));
    assertThat(table.getInfo().options()).containsEntry("ttl", "2s");
    scenario.await(table.writeAsync(Write.upsert(Row.of("id", 1))));
    runSeconds(20);
    long groupId = table.getInfo().getGroupId(0);
    var replica = scenario.cluster.getNode(1).findReplica(groupId).orElseThrow();
    long lastIndex = replica.getLastIndex();

    runSeconds(20);

    assertThat(scenario.await(table.lookupRowAsync(Row.of("id", 1)))).isEmpty();
    assertThat(replica.getLastIndex()).isEqualTo(lastIndex);
  }

  @Test
  void invalidOptionsChangeNothing() {
    assertRefused("ttl", "0", "below 1s");
    assertRefused("ttl", "15", "a duration such as");
    assertRefused("ttl", "6M", "ambiguous");
    assertRefused("ttl", "9999999d", "9999999d");
    assertRefused("ttl-rate", "0", "rows per second");
    assertThatThrownBy(
            () ->
                scenario.await(
                    scenario.admin.alterColumnsAsync(
                        scenario.getName(), new SchemaChange.SetTtl(1))))
        .hasStackTraceContaining("changes no column");
    assertThat(scenario.openSeparately().getSchema().hasEverHadTtl()).isFalse();
  }

  private void setOption(String name, String value) {
    scenario.await(
        scenario.admin.setTableOptionsAndExpireHistoryAsync(
            scenario.getName(), Map.of(name, value)));
  }

  private void assertRefused(String name, String value, String message) {
    assertThatThrownBy(
            () ->
                scenario.await(
                    scenario.admin.setTableOptionsAsync(scenario.getName(), Map.of(name, value))))
        .hasStackTraceContaining(message);
  }

  private void runSeconds(int seconds) {
    scenario.simulation.runFor(Duration.ofSeconds(seconds));
  }
}
