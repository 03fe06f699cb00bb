package io.lodestar.testkit.simulation.schema;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.client.Row;
import io.lodestar.client.Write;
import io.lodestar.server.bucket.Bucket;
import java.time.Duration;
import java.util.HexFormat;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Row expiry with too little memory for the index, and too little space for the WAL. */
class TtlResourceScenarioTest {
  private static final int ROW_COUNT = 3000;

  private SchemaScenario scenario;

  @Test
  void rowsThatAreOnlyOnDiskExpireBesideWrites() {
    writeLargeRows(Map.of("index.memory", "512KiB"));
    assertThat(getBucket().getReadyIndex().isResident()).isFalse();
    var observer = new ExpiryObserver(scenario);
    setTtl();

    for (int id = 0; id < ROW_COUNT; id += 10) {
      var unused = observer.writeRow(id);
      scenario.simulation.runFor(Duration.ofMillis(20));
    }

    observer.waitUntilEmpty(Duration.ofSeconds(60));
    assertThat(observer.getLifetimes())
        .hasSizeGreaterThan(ROW_COUNT)
        .allMatch(time -> time.toSeconds() >= 2);
    scenario.assertAuditPasses(scenario.table.getInfo());
  }

  @Test
  void expiryWaitsWhileTheWalIsFull() {
    writeLargeRows(Map.of("wal.max-size", "2MiB", "wal.retained-size", "0"));
    setTtl();
    scenario.simulation.runFor(Duration.ofSeconds(30));
    assertThat(getBucket().getEndOffset()).isStrictlyBetween((long) ROW_COUNT, 2L * ROW_COUNT);

    scenario.cluster.getBlobs().setFaultInjector((_, _) -> false);

    scenario.cluster.pollUntil(
        "all rows expire", () -> getBucket().getEndOffset() == 2 * ROW_COUNT);
  }

  /** Nothing is tiered while {@code settings} limit the WAL. */
  private void writeLargeRows(Map<String, String> settings) {
    scenario = new SchemaScenario(1, 3, settings, ExpiryObserver.COLUMNS + ", note STRING", 1);
    boolean failsUploads = settings.containsKey("wal.max-size");
    scenario
        .cluster
        .getBlobs()
        .setFaultInjector((_, name) -> failsUploads && name.endsWith(".parquet"));
    IntStream.range(0, ROW_COUNT)
        .mapToObj(
            id -> {
              byte[] bytes = new byte[200];
              scenario.simulation.getRandom().nextBytes(bytes);
              return scenario.table.writeAsync(
                  Write.upsert(
                      Row.of("id", id)
                          .withValue("written", scenario.simulation.getNanoTime())
                          .withValue("note", HexFormat.of().formatHex(bytes))));
            })
        .toList()
        .forEach(scenario::await);
  }

  private void setTtl() {
    scenario.await(
        scenario.admin.setTableOptionsAndExpireHistoryAsync(
            scenario.getName(), Map.of("ttl", "2s")));
  }

  private Bucket getBucket() {
    return scenario.cluster.getNode(1).listBuckets().getFirst();
  }
}
