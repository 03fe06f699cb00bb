package io.lodestar.history.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.core.history.HistoryPlan;
import io.lodestar.core.history.HistoryRpcs;
import io.lodestar.core.history.OffsetRange;
import io.lodestar.core.history.VersionRange;
import io.lodestar.core.stream.DecodedBlock;
import io.lodestar.history.HistoryReader;
import io.lodestar.history.RequestRounds;
import io.lodestar.history.TestTable;
import io.lodestar.history.blob.MemoryFileIO;
import io.lodestar.history.metadata.HistoryStore;
import io.lodestar.history.metadata.MarkerTracker;
import io.lodestar.parquet.AsOfReader;
import io.lodestar.parquet.BlockReader;
import io.lodestar.parquet.FetchBudget;
import io.lodestar.parquet.FileOpener;
import io.lodestar.parquet.PlanSlices;
import io.lodestar.parquet.RowSelection;
import io.lodestar.parquet.ScanMemory;
import io.lodestar.parquet.ScanSource;
import io.lodestar.parquet.TimeSearch;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Counts the sequential blob requests of whole queries, as a node and a client make them. A query
 * waits for one request latency per round.
 */
class RequestDepthTest {
  private static final int BUCKET_COUNT = 100;
  private static final int MAX_ROUND_COUNT = 15;
  private static final List<Integer> ALL_BUCKETS =
      IntStream.range(0, BUCKET_COUNT).boxed().toList();
  private static final MemoryFileIO FILES = new MemoryFileIO();

  private static TestTable table;

  private final RequestRounds rounds = new RequestRounds();
  private final HistoryStore store =
      new HistoryStore(FILES.openRemoteStore(rounds), HistoryStore.DEFAULT_CACHE_BYTES);
  private long nowNanos;
  private final HistoryReader node =
      new HistoryReader(store, new MarkerTracker(store, () -> nowNanos, Duration.ofHours(1)));

  /** Leaves compacted files, bases and expired history, and then 150 files as they were tiered. */
  @BeforeAll
  static void createHistory() throws IOException {
    table = new TestTable(FILES.openStore(), BUCKET_COUNT, 5, Map.of("retention", "1h"));
    for (int round = 0; round < 250; round++) {
      table.tierChanges();
      if (round < 100 && round % 10 == 9) {
        table.runMaintenance();
      }
    }
  }

  @BeforeEach
  void delayRequests() {
    // This store reads a whole object in two steps, its length and its content. S3 needs one.
    ThreadLocal<String> previous = new ThreadLocal<>();
    FILES.setFaultInjector(
        (_, location) -> {
          boolean isSecondStep = location.equals(previous.get()) && !location.endsWith(".parquet");
          previous.set(isSecondStep ? null : location);
          if (!isSecondStep) {
            rounds.awaitResponse();
          }
          return false;
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 10, BUCKET_COUNT})
  void scanAsOfATimeOnANodeWithAnEmptyCache(int bucketCount) throws Exception {
    assertRounds(
        "scan of " + bucketCount + " buckets", () -> scanAsOf(ALL_BUCKETS.subList(0, bucketCount)));
  }

  @Test
  void scanAfterCommitsThatTheNodeHasNotSeen() throws Exception {
    assertThat(rounds.countRounds(() -> node.openIndex(table.info)))
        .as("the first listing, marker and head")
        .isEqualTo(4);
    for (int commit = 0; commit < 20; commit++) {
      table.tierChanges();
      nowNanos += TimeUnit.SECONDS.toNanos(5);
    }
    assertRounds("scan after 20 commits", () -> scanAsOf(ALL_BUCKETS));
  }

  @Test
  void changesOfOneBucket() throws Exception {
    assertRounds(
        "changes of one bucket",
        () -> {
          long startOffset = node.openIndex(table.info).getHead().earliestOffsets()[7];
          HistoryPlan plan =
              createPlanner(node.openIndex(table.info))
                  .planChanges(List.of(new OffsetRange(7, startOffset, Long.MAX_VALUE)), 5000);
          long changeCount = 0;
          var block = new DecodedBlock();
          try (var reader =
              new BlockReader(
                  createOpener(),
                  null,
                  PlanSlices.getChanges(plan, plan.buckets().getFirst()),
                  FetchBudget.forStream(4))) {
            while (reader.readBlock(block)) {
              changeCount += block.getRanges().stream().mapToLong(OffsetRange::countChanges).sum();
            }
          }
          return assertThat(changeCount).isEqualTo(table.changes.get(7).size() - startOffset);
        });
  }

  private void assertRounds(String label, Callable<?> query) throws Exception {
    int roundCount = rounds.countRounds(query);
    System.out.println(
        label + ": " + rounds.getRequestCount() + " requests in " + roundCount + " rounds");
    assertThat(rounds.getRequestCount()).isGreaterThan(10 * MAX_ROUND_COUNT);
    assertThat(roundCount).isBetween(5, MAX_ROUND_COUNT);
  }

  private Object scanAsOf(List<Integer> buckets) throws IOException {
    long time = table.nowMicros - TimeUnit.MINUTES.toMicros(10) - 9000;
    SortedMap<Integer, Long> endOffsets = new TreeMap<>();
    while (endOffsets.size() < buckets.size()) {
      HistoryPlan plan =
          createPlanner(node.openIndex(table.info))
              .planTime(buckets.subList(endOffsets.size(), buckets.size()), time);
      plan.buckets().forEach(bucket -> endOffsets.put(bucket.bucket(), bucket.startOffset()));
      endOffsets.putAll(
          TimeSearch.findOffsets(
              createOpener(),
              plan.buckets().stream()
                  .flatMap(bucket -> PlanSlices.getChanges(plan, bucket).stream())
                  .toList(),
              time));
    }
    List<List<VersionRange>> splits =
        new ScanSplitter(node.openRecentIndex(table.info, _ -> true)).splitScan(endOffsets, 4);
    List<CompletableFuture<Map<Integer, Integer>>> reads =
        splits.stream()
            .map(split -> CompletableFuture.supplyAsync(() -> countRows(split), rounds))
            .toList();
    Map<Integer, Integer> rowCounts = new TreeMap<>();
    reads.forEach(read -> rowCounts.putAll(read.join()));
    for (int bucket : buckets) {
      int endOffset =
          (int)
              table.changes.get(bucket).stream()
                  .filter(change -> change.timestamp() < time)
                  .count();
      assertThat(endOffsets.get(bucket)).isEqualTo(endOffset);
      assertThat(rowCounts.get(bucket)).isEqualTo(table.replayChanges(bucket, endOffset).size());
    }
    return rowCounts;
  }

  private Map<Integer, Integer> countRows(List<VersionRange> split) {
    ScanSource source =
        ranges -> {
          HistoryPlan plan =
              createPlanner(node.openRecentIndex(table.info, _ -> true))
                  .planScan(
                      ranges.stream()
                          .map(range -> new OffsetRange(range.bucket(), 0, range.endOffset()))
                          .toList(),
                      HistoryRpcs.MAX_SLICE_COUNT);
          return plan.buckets().stream()
              .map(bucket -> PlanSlices.getHistory(plan, bucket, bucket.endOffset()))
              .toList();
        };
    Map<Integer, Integer> rowCounts = new TreeMap<>();
    try (var rows =
        new AsOfReader(
            createOpener(),
            RowSelection.selectAll(TestTable.SCHEMA),
            split,
            source,
            ScanMemory.DEFAULT)) {
      while (rows.next()) {
        rowCounts.merge(rows.getBucket(), 1, Integer::sum);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return rowCounts;
  }

  private FileOpener createOpener() {
    return store.getTable(table.info.uuid()).createOpener();
  }

  private static Planner createPlanner(RangeIndex index) {
    return Planner.createSigning(index, Duration.ofHours(1));
  }
}
