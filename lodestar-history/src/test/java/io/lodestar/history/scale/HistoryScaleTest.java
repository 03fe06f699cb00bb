package io.lodestar.history.scale;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.collect.Iterables;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.core.history.HistoryPlan;
import io.lodestar.core.history.HistoryPlan.BucketPlan;
import io.lodestar.core.history.OffsetRange;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.rpc.Json;
import io.lodestar.history.TestTable;
import io.lodestar.history.blob.MemoryFileIO;
import io.lodestar.history.commit.HistoryUpdate;
import io.lodestar.history.maintenance.CompactionPolicy;
import io.lodestar.history.metadata.ChangelogFile;
import io.lodestar.history.metadata.Compaction;
import io.lodestar.history.metadata.Head;
import io.lodestar.history.metadata.Segment;
import io.lodestar.history.plan.Planner;
import io.lodestar.history.plan.RangeIndex;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.StaticTableOperations;
import org.apache.iceberg.expressions.Expressions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compacts simulated tables by the real policy, plans reads of the result, and prints the figures.
 * {@code -Dhistory.days=547} gives 18 months, and needs a heap of 12 GiB. {@code -Dhistory.buckets}
 * and {@code -Dhistory.terabytes} select one case.
 */
class HistoryScaleTest {
  private static final int FULL_DAY_COUNT = 547;
  private static final int DAY_COUNT = Integer.getInteger("history.days", 4);
  private static final int LATENCY_MILLIS = Integer.getInteger("history.latencyMillis", 0);
  private static final int CLUSTER_SIZE = 60;

  /** The segments and files of the newest days, which do not grow with the history. */
  private static final int MAX_RECENT_SEGMENT_COUNT = 75;

  private static final int MAX_RECENT_FILE_COUNT = 10_000;

  private final MemoryFileIO io = new MemoryFileIO();

  /** {@code terabytes} is the size of the changelog after 18 months. */
  @ParameterizedTest
  @MethodSource("listCases")
  void metadataAndPlanningCostStayBounded(int bucketCount, String terabytes) {
    assumeTrue(
        Integer.getInteger("history.buckets", bucketCount) == bucketCount
            && System.getProperty("history.terabytes", terabytes).equals(terabytes));
    var traffic =
        new Traffic(
            bucketCount,
            CLUSTER_SIZE,
            (long) (Double.parseDouble(terabytes) * 1e12 / FULL_DAY_COUNT));
    var summary = new SummarizedTable(traffic);
    summary.runTicks((long) DAY_COUNT * Traffic.TICKS_PER_DAY);
    CommittedTable table = summary.commitSegments(io.openStore());
    Head head = table.getHead();
    long fileCount = head.segments().stream().mapToLong(s -> s.manifest().countFiles()).sum();
    long rangeCount = head.segments().stream().mapToLong(Segment::rangeCount).sum();
    System.out.printf(
        "%d buckets, %.3f TB: %d segments (at most %d), %d changelog files, %d ranges, head %d KB, write amplification %.2f%n",
        bucketCount,
        SimulatedTable.countBytes(head.segments()) / 1e12,
        head.segments().size(),
        summary.getMaxSegmentCount(),
        fileCount,
        rangeCount,
        io.getObjects().get(table.store.getLocation(table.getHeadName())).length / 1000,
        summary.getWriteAmplification());

    assertThat(Math.max(head.segments().size(), summary.getMaxSegmentCount()))
        .isLessThan(scaleLimit(1000, MAX_RECENT_SEGMENT_COUNT));
    assertThat(fileCount + estimateBaseFileCount(traffic))
        .isLessThan(scaleLimit(10_000_000, MAX_RECENT_FILE_COUNT + 2 * bucketCount));
    assertThat(summary.getWriteAmplification()).isLessThan(5.5);
    measurePlans(head);
  }

  static Stream<Arguments> listCases() {
    return Stream.of("2000", "0.02", "20")
        .limit(DAY_COUNT < FULL_DAY_COUNT ? 2 : 3)
        .flatMap(size -> Stream.of(Arguments.of(4000, size), Arguments.of(50_000, size)));
  }

  @Test
  void summaryAgreesWithRealCommits() {
    var traffic = new Traffic(600, CLUSTER_SIZE, 10L << 30);
    var summary = new SummarizedTable(traffic);
    var committed = new CommittedTable(traffic, io.openStore());
    summary.runTicks(600);
    committed.runTicks(600);

    assertThat(committed.getHead().segments()).anyMatch(segment -> segment.compactionLevel() == 2);
    assertThat(describeSegments(summary)).isEqualTo(describeSegments(committed));
    assertThat(summary.commitSegments(new MemoryFileIO().openStore()).getHead().tiered().offsets())
        .isEqualTo(committed.getHead().tiered().offsets());
  }

  /** Earlier releases compacted once, into files of full size but with small ranges. */
  @Test
  void smallRangesOfFinalSegmentsAreJoined() {
    var traffic = new Traffic(6000, CLUSTER_SIZE, 3L << 40);
    var table = new CommittedTable(traffic, io.openStore());
    for (int round = 1; round <= 8; round++) {
      List<ChangelogFile> files =
          traffic.createDailyFiles(round * 6L - 6, round * 6L, table.newNames());
      table.commitUpdate(new HistoryUpdate.AppendFiles(files));
      table.finishCompaction(new Compaction(0, List.of(table.getHead().segments().getLast()), 0));
    }
    assertThat(table.getHead().segments()).singleElement().matches(s -> s.rangeCount() >= 40_000);

    CompactionPolicy.selectCompactions(
            table.getHead(), SimulatedTable.OPTIONS, Traffic.START_MICROS)
        .forEach(table::finishCompaction);

    assertThat(table.getHead().segments()).singleElement().matches(s -> s.rangeCount() < 6100);
    assertThat(
            CompactionPolicy.selectCompactions(
                table.getHead(), SimulatedTable.OPTIONS, Traffic.START_MICROS))
        .isEmpty();
  }

  private static List<String> describeSegments(SimulatedTable table) {
    return table.getHead().segments().stream()
        .map(
            segment ->
                "%s level %d/%d at %d: %d files, %d ranges"
                    .formatted(
                        segment.compacted() ? "compacted" : "tiered",
                        segment.compactionLevel(),
                        segment.level(),
                        segment.createdMicros(),
                        segment.manifest().countFiles(),
                        segment.rangeCount()))
        .toList();
  }

  /** Returns the share of {@code fullLimit} for the simulated days. */
  private static int scaleLimit(int fullLimit, int constantPart) {
    return constantPart + (int) ((long) (fullLimit - constantPart) * DAY_COUNT / FULL_DAY_COUNT);
  }

  /** Buckets get their bases independently, so a few with the same rates stand for all. */
  private static long estimateBaseFileCount(Traffic traffic) {
    int sampleCount = 8;
    int factor = traffic.bucketCount() / sampleCount;
    var sample = new Traffic(sampleCount, CLUSTER_SIZE, traffic.bytesPerDay() / factor);
    var table = new CommittedTable(sample, new MemoryFileIO().openStore());
    // 2 PB of changes belong to a trillion rows.
    long rowsPerBucket = sample.bytesPerDay() * FULL_DAY_COUNT / 2000 / sampleCount;
    long byteCount = table.runBasePolicy(DAY_COUNT, rowsPerBucket, Traffic.BYTES_PER_CHANGE);
    long fileCount =
        table.store.readBasePage(table.getHead(), 0).bases().stream()
            .mapToLong(base -> base.files().size())
            .sum();
    System.out.printf(
        "%d base files; %.2f bytes of bases written per byte of changelog%n",
        fileCount * factor,
        (double) byteCount / SimulatedTable.countBytes(table.getHead().segments()));
    return fileCount * factor;
  }

  private void measurePlans(Head head) {
    TableInfo table = head.table();
    var random = new SplittableRandom(2);
    long day = Traffic.DAY_MICROS;
    for (int trial = DAY_COUNT < FULL_DAY_COUNT ? 1 : 3; trial > 0; trial--) {
      int bucket = random.nextInt(table.bucketCount());
      long offset = random.nextLong(head.tiered().offsets()[bucket]);
      long from = Traffic.START_MICROS + random.nextLong((DAY_COUNT - 3) * day);
      assertThat(measureRequests("seek", table, index -> planSeek(index, bucket, offset)))
          .isLessThan(30);
      assertThat(measureRequests("one day", table, index -> planTimeRange(index, from, from + day)))
          .isLessThan(40);
      measureRequests(
          "one day through Iceberg", table, index -> planWithIceberg(index, from, from + day));
    }
    long end = Traffic.START_MICROS + DAY_COUNT * day;
    assertThat(
            measureRequests("the last day", table, index -> planTimeRange(index, end - day, end)))
        .isLessThan(2 * MAX_RECENT_SEGMENT_COUNT);
  }

  /** Runs {@code planning} with an empty cache, and returns its number of blob requests. */
  @CanIgnoreReturnValue
  private int measureRequests(String label, TableInfo table, ToLongFunction<RangeIndex> planning) {
    var requestCount = new AtomicInteger();
    Set<String> openedFiles = ConcurrentHashMap.newKeySet();
    io.setFaultInjector(
        (_, location) -> {
          // Avro reads one stream in many small pieces, which S3 serves with one request.
          if (!location.endsWith(".avro") || openedFiles.add(location)) {
            // A plan whose indexes exceed the cache would otherwise run for hours.
            assertThat(requestCount.incrementAndGet()).as(label).isLessThan(1000);
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(LATENCY_MILLIS));
          }
          return false;
        });
    long startNanos = System.nanoTime();
    long resultCount =
        planning.applyAsLong(TestTable.createReader(io.openStore()).openIndex(table));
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
    List<Integer> buckets =
        IntStream.range(0, index.getHead().table().bucketCount()).boxed().toList();
    List<BucketPlan> starts = planAll(buckets, rest -> newPlanner(index).planTime(rest, from));
    List<BucketPlan> ends = planAll(buckets, rest -> newPlanner(index).planTime(rest, to));
    List<OffsetRange> ranges =
        buckets.stream()
            .map(b -> new OffsetRange(b, starts.get(b).startOffset(), ends.get(b).endOffset()))
            .toList();
    List<BucketPlan> plans = planAll(ranges, rest -> newPlanner(index).planChanges(rest, 1000));
    assertThat(plans).allMatch(plan -> plan.endOffset() == ranges.get(plan.bucket()).endOffset());
    return plans.stream().mapToLong(plan -> plan.changes().size()).sum();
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
}
