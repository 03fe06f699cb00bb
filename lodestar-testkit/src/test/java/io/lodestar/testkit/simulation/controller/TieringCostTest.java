package io.lodestar.testkit.simulation.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.TableSpec;
import io.lodestar.client.Write;
import io.lodestar.client.WriteResult;
import io.lodestar.core.schema.Schema;
import io.lodestar.history.blob.MemoryFileIO;
import io.lodestar.history.blob.MemoryFileIO.Operation;
import io.lodestar.server.bucket.Bucket;
import io.lodestar.server.bucket.Changelog;
import io.lodestar.storage.disk.MemoryDisk;
import io.lodestar.testkit.simulation.Simulation;
import io.lodestar.testkit.simulation.cluster.BlobChecker;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What tiering reads from the WAL when the changes of one interval exceed its buffer. */
class TieringCostTest {
  private static final Logger LOG = LoggerFactory.getLogger(TieringCostTest.class);
  private static final int BUCKET_COUNT = 48;
  private static final int WRITES_PER_STEP = 10;
  private static final Duration STEP = Duration.ofMillis(20);

  /** An update has two images, so a change has about 2 kB, and a node leads 330 kB/s. */
  private static final int VALUE_BYTES = 1000;

  private static final int KEY_COUNT = 480;

  private final Simulation simulation = new Simulation(1);

  /** The buffer holds about 8 s of changes. */
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          simulation,
          3,
          Map.of(
              "tiering.interval", "20s",
              "memory.budget", "24MiB",
              "index.memory", "16MiB",
              "wal.segment-size", "4MiB"));

  private final SimulatedAdmin admin = new SimulatedAdmin(cluster);
  private final Table table =
      admin.await(
          admin
              .getClient()
              .createTableAsync(
                  TableSpec.of("notes", Schema.parse("id BIGINT, note STRING", "id"))
                      .withBucketCount(BUCKET_COUNT)));

  private long writeCount;
  private long walReadCount;
  private long initialReadBytes;

  @Test
  void roundStartsBeforeBufferOverflows() {
    cluster.awaitHealthy();
    startCounting();
    writeRows(Duration.ofSeconds(45));
    awaitAllTiered();

    logCosts();
    assertThat(walReadCount).isLessThan(writeCount / 100);
    new BlobChecker(cluster, table.getInfo()).checkHistory();
  }

  @Test
  void backlogOfBlobOutageIsReadInOneSequentialPass() {
    cluster.awaitHealthy();
    cluster.getBlobs().setFaultInjector((operation, _) -> operation == Operation.WRITE);
    writeRows(Duration.ofSeconds(50));
    cluster.getBlobs().setFaultInjector(MemoryFileIO.FaultInjector.NONE);
    startCounting();
    long[] outageEndOffsets = new long[BUCKET_COUNT];
    listChangelogs().forEach(log -> outageEndOffsets[log.getBucket()] = log.getEndOffset());
    writeRows(Duration.ofSeconds(20));

    logCosts();
    assertThat(listChangelogs())
        .allMatch(log -> log.getTieredOffset() >= outageEndOffsets[log.getBucket()]);
    assertThat(walReadCount).isPositive().isLessThan(writeCount / 10);
    // Each of the three WALs has every change.
    long changeBytes = listChangelogs().mapToLong(log -> log.estimateBytesFrom(0)).sum();
    assertThat(countReadBytes() - initialReadBytes).isLessThan(changeBytes);
    awaitAllTiered();
    new BlobChecker(cluster, table.getInfo()).checkHistory();
  }

  private void startCounting() {
    initialReadBytes = countReadBytes();
    for (SimulatedNode node : cluster.getNodes()) {
      node.setDiskFault(
          (operation, path) -> {
            if (operation == MemoryDisk.Operation.READ && path.toString().contains("/wal")) {
              walReadCount++;
            }
          });
    }
  }

  private long countReadBytes() {
    return cluster.getNodes().stream().mapToLong(node -> node.getDisk().getReadBytes()).sum();
  }

  private void logCosts() {
    LOG.warn(
        "{} writes of {} bytes on all replicas: {} WAL reads, {} bytes read, {} changelog files",
        writeCount,
        listChangelogs().mapToLong(log -> log.estimateBytesFrom(0)).sum(),
        walReadCount,
        countReadBytes() - initialReadBytes,
        cluster.getBlobs().getObjects().keySet().stream()
            .filter(name -> name.endsWith(".parquet"))
            .count());
  }

  private void writeRows(Duration duration) {
    List<CompletableFuture<WriteResult>> results = new ArrayList<>();
    byte[] value = new byte[VALUE_BYTES / 2];
    for (long step = duration.dividedBy(STEP); step > 0; step--) {
      for (int count = 0; count < WRITES_PER_STEP; count++) {
        simulation.getRandom().nextBytes(value);
        Row row =
            Row.of("id", simulation.getRandom().nextLong(KEY_COUNT))
                .withValue("note", HexFormat.of().formatHex(value));
        results.add(table.writeAsync(Write.upsert(row)));
        writeCount++;
      }
      simulation.runFor(STEP);
    }
    results.forEach(admin::await);
  }

  private void awaitAllTiered() {
    cluster.pollUntil(
        "all changes are tiered",
        () -> listChangelogs().allMatch(log -> log.getTieredOffset() == log.getEndOffset()));
  }

  private Stream<Changelog> listChangelogs() {
    return cluster.getNodes().stream()
        .flatMap(node -> node.listBuckets().stream())
        .map(Bucket::getChangelog);
  }
}
