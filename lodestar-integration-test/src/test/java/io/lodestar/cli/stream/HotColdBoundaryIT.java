package io.lodestar.cli.stream;

import static io.lodestar.client.internal.ClientInternals.getContext;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lodestar.client.ClientConfig;
import io.lodestar.client.Lodestar;
import io.lodestar.client.Table;
import io.lodestar.client.TableSpec;
import io.lodestar.client.internal.stream.OffsetFinder;
import io.lodestar.client.stream.Change;
import io.lodestar.client.stream.ChangeStream;
import io.lodestar.client.stream.StreamEnd;
import io.lodestar.client.stream.StreamOptions;
import io.lodestar.client.stream.StreamStart;
import io.lodestar.core.schema.Column;
import io.lodestar.launcher.Polling;
import io.lodestar.launcher.ProcessCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Streams on real processes whose hot log holds only the last second or two. */
@Timeout(300)
class HotColdBoundaryIT {
  private static final List<Integer> BUCKETS = IntStream.range(0, 6).boxed().toList();
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final int READER_COUNT = 8;

  private ProcessCluster cluster;
  private Lodestar client;
  private Table table;
  private OffsetFinder finder;
  private CounterWorkload workload;

  /** Set once the writer has stopped. */
  private volatile Map<Integer, Long> finalOffsets;

  @BeforeEach
  void startCluster(@TempDir Path directory) {
    cluster =
        ProcessCluster.start(
            directory,
            ProcessCluster.createTestSpec(3)
                .withSetting("wal.segment-size", "64KiB")
                .withSetting("wal.retained-size", "0"));
    client =
        Lodestar.connectToCluster(
            ClientConfig.of(cluster.getServers()).withRequestTimeout(TIMEOUT));
    table =
        client.createTable(
            TableSpec.of("counters", CounterWorkload.SCHEMA).withBucketCount(BUCKETS.size()));
    finder = new OffsetFinder(getContext(table));
    workload = new CounterWorkload(table);
  }

  @AfterEach
  void stopCluster() {
    client.close();
    cluster.close();
  }

  @Test
  void readersStartAndStallAroundTheBoundaryWhileLeadersChange() throws Exception {
    ExecutorService threads = Executors.newCachedThreadPool();
    try {
      List<Future<CounterWorkload.Checker>> readers = new ArrayList<>();
      for (int seed = 0; seed < READER_COUNT; seed++) {
        var random = new SplittableRandom(seed);
        readers.add(threads.submit(() -> readWithStalls(random)));
      }
      Future<?> faults = threads.submit(this::injectFaults);
      while (!faults.isDone()) {
        workload.runWrites(200);
        Thread.sleep(50);
      }
      faults.get();
      finalOffsets = finder.findEndOffsets(BUCKETS).get().getOffsets();

      for (var reader : readers) {
        assertThat(reader.get().checkAcknowledgments()).isEqualTo(workload.getChangeCount());
      }
      awaitEmptyHotLog();
      assertThat(countChanges(StreamOptions.DEFAULT)).isEqualTo(workload.getChangeCount());
    } finally {
      threads.shutdownNow();
    }
  }

  @Test
  void startsByTimeAndProjectsOnBothSidesOfTheBoundary() throws Exception {
    workload.runWrites(1000);
    long firstCount = workload.getChangeCount();
    Thread.sleep(5);
    Instant time = Instant.now();
    workload.runWrites(1000);
    StreamOptions fromTime = StreamOptions.DEFAULT.withStart(new StreamStart.AtTime(time));
    assertThat(countChanges(fromTime)).isEqualTo(workload.getChangeCount() - firstCount);

    awaitEmptyHotLog();
    workload.runWrites(1000);
    assertThat(countChanges(fromTime)).isEqualTo(workload.getChangeCount() - firstCount);
    assertThat(countChanges(StreamOptions.DEFAULT.withColumns(List.of("write_id", "id"))))
        .isEqualTo(workload.getChangeCount());
    assertThat(countChanges(StreamOptions.DEFAULT.withStart(StreamStart.LATEST))).isZero();
  }

  @Test
  void readerWithAnOldSchemaSeesAnAddedColumnInHistoryAndFailsWhenTheTableIsDropped() {
    try (Lodestar other = Lodestar.connectToCluster(cluster.getServers())) {
      other.getAdmin().addColumn("counters", Column.parse("note STRING"));
      other
          .openTable("counters")
          .upsertRow(io.lodestar.client.Row.of("id", 1).withValue("note", "added"));
      awaitEmptyHotLog();
      try (ChangeStream stream = table.openStream(StreamOptions.DEFAULT)) {
        assertThat(stream.nextChange(TIMEOUT).after().getValue("note")).isEqualTo("added");
        other.getAdmin().dropTable("counters");
        assertThatThrownBy(() -> stream.nextChange(TIMEOUT))
            .hasMessage("table 'counters' was dropped");
      }
    }
  }

  private Void injectFaults() throws InterruptedException {
    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      Thread.sleep(2000);
      if (nodeId == 2) {
        cluster.pauseNode(nodeId);
        Thread.sleep(3000);
        cluster.resumeNode(nodeId);
      } else {
        cluster.killNode(nodeId);
        Thread.sleep(2000);
        cluster.startAll();
      }
    }
    return null;
  }

  /** Reads everything through a series of streams, each of which resumes after a stall. */
  private CounterWorkload.Checker readWithStalls(RandomGenerator random)
      throws InterruptedException {
    var checker = workload.new Checker(BUCKETS.stream().collect(Collectors.toMap(b -> b, _ -> 0L)));
    while (!checker.getPositions().equals(finalOffsets)) {
      StreamOptions options =
          StreamOptions.DEFAULT
              .withStart(new StreamStart.AtOffsets(checker.getPositions()))
              .withPreferHistory(random.nextInt(4) == 0);
      try (ChangeStream stream = table.openStream(options)) {
        int remainingCount = finalOffsets != null ? Integer.MAX_VALUE : random.nextInt(8000);
        while (remainingCount > 0 && !checker.getPositions().equals(finalOffsets)) {
          Change change = stream.nextChange(Duration.ofMillis(100));
          if (change != null) {
            checker.checkChange(change);
            remainingCount--;
          }
        }
        assertThat(stream.getPositions().getOffsets()).isEqualTo(checker.getPositions());
      }
      Thread.sleep(finalOffsets != null ? 0 : random.nextInt(3000));
    }
    return checker;
  }

  private long countChanges(StreamOptions options) {
    try (ChangeStream stream = table.openStream(options.withEnd(StreamEnd.CURRENT))) {
      var checker = workload.new Checker(stream.getStartOffsets().getOffsets());
      stream.forEachChange(checker::checkChange);
      return checker.checkAcknowledgments();
    }
  }

  private void awaitEmptyHotLog() {
    Polling.waitUntil(
        "every change has left the hot log",
        TIMEOUT,
        () ->
            finder.findStatuses(BUCKETS, TIMEOUT).join().values().stream()
                    .filter(status -> status.hotStartOffset() == status.endOffset())
                    .count()
                == BUCKETS.size());
  }
}
