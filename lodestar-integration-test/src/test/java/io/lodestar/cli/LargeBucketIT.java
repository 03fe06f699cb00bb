package io.lodestar.cli;

import static io.lodestar.client.internal.ClientInternals.getContext;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lodestar.client.Lodestar;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.TableSpec;
import io.lodestar.client.Write;
import io.lodestar.client.history.ScanPlan;
import io.lodestar.client.history.ScanSplit;
import io.lodestar.client.internal.history.KeyLocator;
import io.lodestar.client.internal.routing.ClientContext;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.history.HistoryRpcs;
import io.lodestar.core.history.OffsetRange;
import io.lodestar.core.row.InList;
import io.lodestar.core.schema.Schema;
import io.lodestar.launcher.Polling;
import io.lodestar.launcher.ProcessCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One bucket that is large enough to be divided, and to be searched by key. */
class LargeBucketIT {
  private static final int ROW_COUNT = 600_000;

  private static ProcessCluster cluster;
  private static Lodestar client;
  private static Table table;
  private static Instant middleTime;

  /** The key "rare" changes first, in the middle, last, and once more after all is tiered. */
  @BeforeAll
  static void writeBucket(@TempDir Path directory) {
    cluster = ProcessCluster.start(directory, ProcessCluster.createTestSpec(1));
    client = Lodestar.connectToCluster(cluster.getServers());
    table =
        client.createTable(
            TableSpec.of("large", Schema.parse("k STRING, v INT", "k"))
                .withBucketCount(1)
                .withReplicaCount(1));
    for (int start = 0; start < ROW_COUNT; start += 50_000) {
      if (start % (ROW_COUNT / 2) == 0) {
        middleTime = Instant.now();
        table.upsertRow(Row.of("k", "rare").withValue("v", -start));
      }
      IntStream.range(start, start + 50_000)
          .mapToObj(
              key -> table.writeAsync(Write.upsert(Row.of("k", "k" + key).withValue("v", key))))
          .toList()
          .forEach(CompletableFuture::join);
    }
    table.deleteRow(Row.of("k", "rare"));
    ClientContext context = getContext(client);
    var reference = HistoryRpcs.TableReference.of(table.getInfo());
    Polling.waitUntil(
        "the bucket is tiered",
        Duration.ofMinutes(1),
        () ->
            context.await(() -> context.call(HistoryRpcs.GET_OFFSETS, reference)).tieredOffsets()[0]
                == ROW_COUNT + 3);
    table.upsertRow(Row.of("k", "rare").withValue("v", 1));
  }

  @AfterAll
  static void stopCluster() {
    client.close();
    cluster.close();
  }

  @Test
  void severalThreadsReadOneBucket() {
    ScanPlan plan = table.newScan().plan();
    var sum = new LongAdder();
    plan.readSplits(
        2,
        reader -> {
          while (reader.next()) {
            sum.add(reader.getRowReader().getInt(1));
          }
        });

    assertThat(plan.getSplits(2))
        .hasSize(2)
        .allSatisfy(split -> assertThat(ScanSplit.fromBytes(split.toBytes())).isEqualTo(split));
    assertThat(sum.sum()).isEqualTo(1 + (long) ROW_COUNT * (ROW_COUNT - 1) / 2);
  }

  @Test
  void changelogOfAKeySkipsTheChangesInBetween() {
    assertThat(
            KeyLocator.findRanges(
                table,
                List.of(InList.of(table.getSchema(), "k", List.of("rare"))),
                List.of(new OffsetRange(0, 0, ROW_COUNT + 3))))
        .extracting(OffsetRange::countChanges)
        .containsExactly(1L, 1L, 1L);
    assertThat(queryOperations("large_changelog"))
        .containsExactly("insert", "update", "delete", "insert");
    assertThat(queryOperations("large_changelog_since('" + middleTime + "')"))
        .containsExactly("update", "delete", "insert");
  }

  @Test
  void refusesSplitOfFormatVersion2() {
    var bytes = new ByteWriter();
    bytes.writeByte(2);
    bytes.writeLong(table.getInfo().uuid().getMostSignificantBits());
    bytes.writeLong(table.getInfo().uuid().getLeastSignificantBits());
    // Column 1; the filter "column 1 IS NOT NULL"; versions 2 and 3 of bucket 0; no epochs.
    bytes.writeBytes(new byte[] {1, 1, 1, 1, 7, 0, 1, 0, 2, 4, 0});

    assertThatThrownBy(() -> ScanSplit.fromBytes(bytes.toByteArray()))
        .hasMessageContaining("the split has format version 2");
  }

  private static List<String> queryOperations(String relation) {
    return CliRun.run(
            "",
            "sql",
            "SELECT _op FROM " + relation + " WHERE k = 'rare' ORDER BY _offset",
            "--server=" + cluster.getServers())
        .expectExitCode(0)
        .getField("_op");
  }
}
