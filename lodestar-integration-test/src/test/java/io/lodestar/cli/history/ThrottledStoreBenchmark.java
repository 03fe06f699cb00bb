package io.lodestar.cli.history;

import static io.lodestar.cli.history.MockS3Server.NO_FAULT;
import static io.lodestar.cli.history.MockS3Server.SLOW_DOWN;
import static io.lodestar.client.internal.ClientInternals.getContext;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Multisets;
import com.google.common.hash.Hashing;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.client.Lodestar;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.TableSpec;
import io.lodestar.client.Write;
import io.lodestar.client.WriteResult;
import io.lodestar.client.internal.stream.OffsetFinder;
import io.lodestar.client.stream.ChangeStream;
import io.lodestar.client.stream.StreamEnd;
import io.lodestar.client.stream.StreamOptions;
import io.lodestar.core.schema.Schema;
import io.lodestar.launcher.ClusterSpec;
import io.lodestar.launcher.Polling;
import io.lodestar.launcher.ProcessCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Reads cold history from an S3 service that throttles, and checks every change. Each reader has
 * its own client, as a process would. Run it with {@code bin/test -Dquick -pl
 * lodestar-integration-test -am -Dtest=None -Dit.test=ThrottledStoreBenchmark -DargLine=-Xmx8g}; 40
 * readers hold 100 MB each.
 */
class ThrottledStoreBenchmark {
  private static final Duration TIMEOUT = Duration.ofMinutes(5);
  private static final int RATE = Integer.getInteger("rate", 100);

  /** The id of the row that each acknowledged write has inserted. */
  private final Map<WriteResult, Long> idsByResult = new ConcurrentHashMap<>();

  private final MockS3Server s3 = new MockS3Server();
  private volatile long rowCount;

  @Test
  void readersFinishUnderRateLimit(@TempDir Path directory) {
    try (s3;
        ProcessCluster cluster = ProcessCluster.start(directory, createSpec(1));
        Lodestar client = Lodestar.connectToCluster(cluster.getServers())) {
      loadColdTable(client, 1, 600, 12, 10_000);
      s3.setFaultInjector(
          MockS3Server.limitRate(
              RATE, request -> Set.of("GET", "HEAD").contains(request.operation())));

      long startNanos = startMeasurement();
      CompletableFuture<?> readers = startReaders(cluster, Integer.getInteger("readers", 4));
      readers.handle((_, _) -> true).join();
      printRequests(startNanos);
      readers.join();
    }
  }

  @Test
  void readsAndCommitsContinueIfHalfOfAllRequestsAreThrottled(@TempDir Path directory) {
    try (s3;
        ProcessCluster cluster = ProcessCluster.start(directory, createSpec(1));
        Lodestar client = Lodestar.connectToCluster(cluster.getServers())) {
      Table table = loadColdTable(client, 1, 64, 12, 4000);
      s3.setFaultInjector(_ -> ThreadLocalRandom.current().nextBoolean() ? SLOW_DOWN : NO_FAULT);

      long startNanos = startMeasurement();
      while (countSeconds(startNanos) < 120) {
        writeRows(table, 1);
        long readNanos = System.nanoTime();
        try (Lodestar scanner = Lodestar.connectToCluster(cluster.getServers())) {
          var scannedCount = new AtomicLong();
          scanner.openTable("stock").newScan().forEachRow(_ -> scannedCount.incrementAndGet());
          assertThat(scannedCount).hasValue(rowCount);
        }
        System.out.printf("A scan took %.1f s%n", countSeconds(readNanos));
        startReaders(cluster, 1).join();
      }
      printRequests(startNanos);
      assertThat(measureLagSeconds(table)).isLessThan(60);
    }
  }

  /**
   * A day is 24 hourly compactions, here of 5 s each, and the files tiered since. All requests of
   * nodes and readers share one limit, and writes continue.
   */
  @Test
  void fortyReadersCatchUpOnOneDay(@TempDir Path directory) {
    ClusterSpec spec = createSpec(3).withSetting("history.compaction-interval", "5s");
    try (s3;
        ProcessCluster cluster = ProcessCluster.start(directory, spec);
        Lodestar client = Lodestar.connectToCluster(cluster.getServers())) {
      Table table = loadColdTable(client, 3, 64, 120, 10_000);
      s3.setFaultInjector(MockS3Server.limitRate(RATE, _ -> true));

      long startNanos = startMeasurement();
      CompletableFuture<?> readers = startReaders(cluster, Integer.getInteger("readers", 40));
      double maxLagSeconds = 0;
      while (!readers.isDone()) {
        writeRows(table, 1000);
        maxLagSeconds = Math.max(maxLagSeconds, measureLagSeconds(table));
      }
      printRequests(startNanos);
      System.out.printf("History lagged by up to %.0f s%n", maxLagSeconds);
      readers.join();
    }
  }

  private ClusterSpec createSpec(int nodeCount) {
    return ClusterSpec.ofNodes(nodeCount)
        .withSettings(s3.getSettings())
        .withSettings(
            Map.of("tiering.interval", "1s", "wal.segment-size", "1MiB", "wal.retained-size", "0"))
        .withJvmOptions(
            List.of("-Xmx1g", "-XX:ActiveProcessorCount=4", "-Daws.disableEc2Metadata=true"));
  }

  @CanIgnoreReturnValue
  private Table loadColdTable(
      Lodestar client, int replicaCount, int bucketCount, int roundCount, int roundRowCount) {
    Table table =
        client.createTable(
            TableSpec.of("stock", Schema.parse("id BIGINT, note STRING", "id"))
                .withBucketCount(bucketCount)
                .withReplicaCount(replicaCount));
    for (int round = 0; round < roundCount; round++) {
      writeRows(table, roundRowCount);
      Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(1));
    }
    var finder = new OffsetFinder(getContext(table));
    List<Integer> buckets = IntStream.range(0, bucketCount).boxed().toList();
    Polling.waitUntil(
        "the hot log is empty",
        TIMEOUT,
        () ->
            finder.findStatuses(buckets, TIMEOUT).join().values().stream()
                .allMatch(status -> status.hotStartOffset() == status.endOffset()));
    s3.setLatency(Duration.ofMillis(20));
    return table;
  }

  private void writeRows(Table table, int count) {
    LongStream.range(rowCount, rowCount + count)
        .mapToObj(
            id ->
                table
                    .writeAsync(Write.upsert(Row.of("id", id).withValue("note", createNote(id))))
                    .thenAccept(result -> idsByResult.put(result, id)))
        .toList()
        .forEach(CompletableFuture::join);
    rowCount = idsByResult.size();
  }

  /** Waits until the leaders know that all acknowledged writes are in history. */
  private double measureLagSeconds(Table table) {
    long startNanos = System.nanoTime();
    var finder = new OffsetFinder(getContext(table));
    List<Integer> buckets = IntStream.range(0, table.getInfo().bucketCount()).boxed().toList();
    Polling.waitUntil(
        "all changes are tiered",
        TIMEOUT,
        () ->
            finder.findStatuses(buckets, TIMEOUT).join().values().stream()
                .allMatch(status -> status.tieredOffset() == status.endOffset()));
    return countSeconds(startNanos);
  }

  private CompletableFuture<?> startReaders(ProcessCluster cluster, int count) {
    return CompletableFuture.allOf(
        IntStream.range(0, count)
            .mapToObj(
                _ ->
                    CompletableFuture.runAsync(
                        () -> readAllChanges(cluster), Thread.ofPlatform()::start))
            .toArray(CompletableFuture<?>[]::new));
  }

  private void readAllChanges(ProcessCluster cluster) {
    long startNanos = System.nanoTime();
    long minCount = rowCount;
    try (Lodestar client = Lodestar.connectToCluster(cluster.getServers());
        ChangeStream stream =
            client
                .openTable("stock")
                .openStream(StreamOptions.DEFAULT.withEnd(StreamEnd.CURRENT))) {
      Map<Integer, Long> positions = new TreeMap<>();
      stream.forEachChange(
          change -> {
            long expectedOffset = positions.merge(change.bucket(), 1L, Long::sum) - 1;
            long id = (Long) change.after().getValue("id");
            // A write in progress has no entry yet.
            Long expectedId =
                id < minCount
                    ? idsByResult.get(new WriteResult.Applied(change.bucket(), expectedOffset))
                    : (Long) id;
            if (change.offset() != expectedOffset
                || !Long.valueOf(id).equals(expectedId)
                || !createNote(id).equals(change.after().getValue("note"))) {
              throw new AssertionError(
                  change + "; expected offset " + expectedOffset + " and id " + expectedId);
            }
          });
      assertThat(positions.values().stream().mapToLong(Long::longValue).sum())
          .isGreaterThanOrEqualTo(minCount);
    }
    System.out.printf("A reader took %.1f s%n", countSeconds(startNanos));
  }

  private long startMeasurement() {
    s3.getOutcomes().clear();
    return System.nanoTime();
  }

  private void printRequests(long startNanos) {
    System.out.printf(
        "In %.0f s: %s%n",
        countSeconds(startNanos), Multisets.copyHighestCountFirst(s3.getOutcomes()));
  }

  private static String createNote(long id) {
    return Hashing.sha512().hashLong(id).toString().substring(0, 100);
  }

  private static double countSeconds(long startNanos) {
    return (System.nanoTime() - startNanos) / 1e9;
  }
}
