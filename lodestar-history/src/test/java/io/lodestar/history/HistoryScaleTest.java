package io.lodestar.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.core.history.HistoryPlan;
import io.lodestar.core.history.HistoryPlan.BucketPlan;
import io.lodestar.core.history.OffsetRange;
import io.lodestar.core.rpc.Json;
import io.lodestar.history.blob.MemoryFileIO;
import io.lodestar.history.metadata.Head;
import io.lodestar.history.metadata.Segment;
import io.lodestar.history.metadata.TableStore;
import io.lodestar.history.plan.Planner;
import io.lodestar.history.plan.RangeIndex;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.StaticTableOperations;
import org.apache.iceberg.expressions.Expressions;
import org.junit.jupiter.api.Test;

/**
 * Plans reads of simulated metadata with the real commit code and planner, and prints the figures.
 * {@code -Dhistory.days=547 -Dhistory.commits=600 -Dhistory.latencyMillis=20} gives 2 PB, and needs
 * a heap of 12 GiB.
 */
class HistoryScaleTest {
  private static final int DAY_COUNT = Integer.getInteger("history.days", 3);
  private static final int COMMIT_COUNT = Integer.getInteger("history.commits", 20);
  private static final int LATENCY_MILLIS = Integer.getInteger("history.latencyMillis", 0);
  private static final List<Integer> BUCKETS =
      IntStream.range(0, SimulatedHistory.BUCKET_COUNT).boxed().toList();

  private final MemoryFileIO io = new MemoryFileIO();
  private final SimulatedHistory history = new SimulatedHistory(io.openStore());

  @Test
  void metadataAndPlanningCostStayBounded() {
    history.commitDays(DAY_COUNT);
    history.collectGarbage();
    long bytesBefore = countStoredBytes();
    long startNanos = System.nanoTime();
    history.commitTieredFiles(COMMIT_COUNT);
    System.out.printf(
        "tiering commit: %d ms and %d KB on average%n",
        (System.nanoTime() - startNanos) / COMMIT_COUNT / 1_000_000,
        (countStoredBytes() - bytesBefore) / COMMIT_COUNT / 1000);
    history.collectGarbage();

    Head head = history.getCommit().head();
    TableStore store =
        TestTable.createReader(io.openStore()).getStore().getTable(head.table().uuid());
    var fileCounts = new TreeMap<String, Integer>();
    store.forEachReachable(
        history.getCommit().headName(),
        name -> fileCounts.merge(name.substring(0, name.indexOf('/')), 1, Integer::sum));
    System.out.printf(
        "%d TB of changelog, files %s, %d segments, head %d KB, all metadata %d MB%n",
        head.segments().stream().mapToLong(Segment::byteCount).sum() / 1_000_000_000_000L,
        fileCounts,
        head.segments().size(),
        io.getObjects().get(store.getLocation(history.getCommit().headName())).length / 1000,
        countStoredBytes() / 1_000_000);
    assertThat(fileCounts.values().stream().mapToInt(count -> count).sum())
        .isLessThan(10_000_000 / 547 * DAY_COUNT);
    assertThat(head.segments()).hasSizeLessThan(DAY_COUNT / 2 + 40);

    var random = new SplittableRandom(2);
    for (int trial = 0; trial < 5; trial++) {
      int bucket = random.nextInt(SimulatedHistory.BUCKET_COUNT);
      long offset = random.nextLong(head.tiered().offsets()[bucket]);
      long from =
          SimulatedHistory.START_MICROS
              + random.nextLong((DAY_COUNT - 1) * SimulatedHistory.DAY_MICROS);
      long to = from + SimulatedHistory.DAY_MICROS;
      assertThat(measureRequests("seek", index -> planSeek(index, bucket, offset))).isLessThan(30);
      assertThat(measureRequests("one day", index -> planTimeRange(index, from, to)))
          .isLessThan(40);
      measureRequests("one day through Iceberg", index -> planWithIceberg(index, from, to));
    }
    measureRequests("current rows", HistoryScaleTest::planCurrentRows);
  }

  /** Runs {@code planning} with an empty cache, and returns its number of blob requests. */
  @CanIgnoreReturnValue
  private int measureRequests(String label, ToLongFunction<RangeIndex> planning) {
    var requestCount = new AtomicInteger();
    Set<String> openedFiles = ConcurrentHashMap.newKeySet();
    io.setFaultInjector(
        (_, location) -> {
          // Avro reads one stream in many small pieces, which S3 serves with one request.
          if (!location.endsWith(".avro") || openedFiles.add(location)) {
            requestCount.incrementAndGet();
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(LATENCY_MILLIS));
          }
          return false;
        });
    long startNanos = System.nanoTime();
    long resultCount =
        planning.applyAsLong(TestTable.createReader(io.openStore()).openIndex(history.table));
    System.out.printf(
        "%s: %d ms, %d requests, %d slices or files%n",
        label, (System.nanoTime() - startNanos) / 1_000_000, requestCount.get(), resultCount);
    assertThat(resultCount).isPositive();
    return requestCount.get();
  }

  private static long planSeek(RangeIndex index, int bucket, long offset) {
    var range = new OffsetRange(bucket, offset, Long.MAX_VALUE);
    BucketPlan plan = newPlanner(index).planChanges(List.of(range), 1).buckets().getFirst();
    assertThat(plan.changes().getFirst().startOffset()).isEqualTo(offset);
    return plan.changes().size();
  }

  private static long planTimeRange(RangeIndex index, long from, long to) {
    List<BucketPlan> starts = planAll(BUCKETS, rest -> newPlanner(index).planTime(rest, from));
    List<BucketPlan> ends = planAll(BUCKETS, rest -> newPlanner(index).planTime(rest, to));
    List<OffsetRange> ranges =
        BUCKETS.stream()
            .map(b -> new OffsetRange(b, starts.get(b).startOffset(), ends.get(b).endOffset()))
            .toList();
    List<BucketPlan> plans = planAll(ranges, rest -> newPlanner(index).planChanges(rest, 1000));
    assertThat(plans).allMatch(plan -> plan.endOffset() == ranges.get(plan.bucket()).endOffset());
    return plans.stream().mapToLong(plan -> plan.changes().size()).sum();
  }

  private static long planCurrentRows(RangeIndex index) {
    List<OffsetRange> ranges =
        BUCKETS.stream().map(bucket -> new OffsetRange(bucket, 0, Long.MAX_VALUE)).toList();
    return planAll(ranges, rest -> newPlanner(index).planScan(rest, 1000)).stream()
        .mapToLong(plan -> plan.base().size() + plan.changes().size())
        .sum();
  }

  private long planWithIceberg(RangeIndex index, long from, long to) {
    String location = index.getStore().getLocation(index.getHead().changelogTable().metadataFile());
    return Iterables.size(
        new BaseTable(new StaticTableOperations(location, io), "large")
            .newScan()
            .filter(Expressions.greaterThanOrEqual("_timestamp", from))
            .filter(Expressions.lessThan("_timestamp", to))
            .planFiles());
  }

  /** Repeats a call as a client does, with the JSON encoding of each response. */
  private static <T> List<BucketPlan> planAll(
      List<T> requests, Function<List<T>, HistoryPlan> call) {
    List<BucketPlan> plans = new ArrayList<>();
    while (plans.size() < requests.size()) {
      HistoryPlan plan = call.apply(requests.subList(plans.size(), requests.size()));
      plans.addAll(Json.decode(Json.encode(plan), HistoryPlan.class).buckets());
    }
    return plans;
  }

  private static Planner newPlanner(RangeIndex index) {
    return Planner.createSigning(index, Duration.ofHours(1));
  }

  private long countStoredBytes() {
    return io.getObjects().values().stream().mapToLong(content -> content.length).sum();
  }
}
