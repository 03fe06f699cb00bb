package io.lodestar.cli.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.client.ClientConfig;
import io.lodestar.client.Lodestar;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.TableSpec;
import io.lodestar.client.Write;
import io.lodestar.client.internal.ClientInternals;
import io.lodestar.client.internal.history.ClusterScanSource;
import io.lodestar.core.history.OffsetRange;
import io.lodestar.core.schema.Schema;
import io.lodestar.history.blob.BlobStore;
import io.lodestar.launcher.ProcessCluster;
import io.lodestar.parquet.ChangeSource;
import io.lodestar.parquet.ScanMemory;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(600)
class ScanTailMemoryIT {
  private static final int ROW_COUNT = 100;

  /** Several scans make the heap's other changes negligible. */
  private static final int SCAN_COUNT = 6;

  @Test
  void changesThatWereTieredAfterThePlanFitTheScanMemory(@TempDir Path directory)
      throws IOException {
    try (var cluster = ProcessCluster.start(directory, ProcessCluster.createTestSpec(1));
        Lodestar client =
            Lodestar.connectToCluster(
                ClientConfig.of(cluster.getServers()).withRequestTimeout(Duration.ofMinutes(3)))) {
      Table table =
          client.createTable(
              TableSpec.of("large", Schema.parse("id INT, value BYTES", "id"))
                  .withBucketCount(4)
                  .withReplicaCount(1));
      IntStream.range(0, ROW_COUNT)
          .mapToObj(id -> table.writeAsync(Write.upsert(createRow(id))))
          .toList()
          .forEach(result -> assertThat(result.join().isApplied()).isTrue());
      new BlobInspector(BlobStore.openDirectory(directory.resolve("blob")), table.getInfo())
          .awaitHead(
              "all rows are tiered",
              head -> Arrays.stream(head.tiered().offsets()).sum() == ROW_COUNT);
      var endOffsets = table.newScan().plan().getEndOffsets();
      List<OffsetRange> ranges =
          endOffsets.getOffsets().entrySet().stream()
              .map(entry -> new OffsetRange(entry.getKey(), 0, entry.getValue()))
              .toList();
      var source =
          new ClusterScanSource(
              ClientInternals.getContext(table), table.getSchema(), endOffsets, ScanMemory.MIN);

      long baselineBytes = measureLiveBytes();
      List<ChangeSource> tails =
          Stream.generate(() -> source.openHotLog(ranges, null)).limit(SCAN_COUNT).toList();
      for (int step = 0; step < 20; step++) {
        for (ChangeSource tail : tails) {
          assertThat(tail.readBatch()).isNotNull();
        }
        assertThat((measureLiveBytes() - baselineBytes) / SCAN_COUNT)
            .isLessThan(ScanMemory.MIN.getHotLogBytes());
      }
    }
  }

  private static Row createRow(int id) {
    byte[] value = new byte[1_000_000];
    new SplittableRandom(id).nextBytes(value);
    return Row.of("id", id).withValue("value", value);
  }

  private static long measureLiveBytes() {
    System.gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }
}
