package io.lodestar.history.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.lodestar.core.history.HistoryPlan;
import io.lodestar.core.history.HistoryPlan.BucketPlan;
import io.lodestar.core.history.HistoryPlan.Slice;
import io.lodestar.core.history.OffsetRange;
import io.lodestar.history.TestTable;
import io.lodestar.history.blob.MemoryFileIO;
import io.lodestar.parquet.FileSlice;
import io.lodestar.parquet.TimeSearch;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

class PlannerTest {
  private static final int BUCKET_COUNT = 4;

  private static TestTable table;
  private static RangeIndex index;

  @BeforeAll
  static void createHistory() throws IOException {
    table =
        new TestTable(new MemoryFileIO().openStore(), BUCKET_COUNT, 3, Map.of("retention", "1h"));
    for (int round = 0; round < 110; round++) {
      table.tierChanges();
      if (round < 100) {
        table.runMaintenance();
      }
    }
    index = table.openIndex();
  }

  @Test
  void limitedPlansContinueWithoutGapOrOverlap() {
    for (int bucket = 0; bucket < BUCKET_COUNT; bucket++) {
      long offset = index.getHead().earliestOffsets()[bucket] + 1;
      while (offset < table.changes.get(bucket).size()) {
        var range = new OffsetRange(bucket, offset, Long.MAX_VALUE);
        BucketPlan plan = newPlanner().planChanges(List.of(range), 3).buckets().getFirst();
        assertThat(plan.changes()).hasSizeBetween(1, 3);
        for (Slice slice : plan.changes()) {
          assertThat(slice.startOffset()).isEqualTo(offset);
          offset = slice.endOffset();
        }
        assertThat(plan.endOffset()).isEqualTo(offset);
      }
    }
  }

  @Test
  void scanStartsAtNewestBaseAtOrBelowItsOffset() {
    long baseEnd = index.getHead().baseSummaries().get(0).endOffset();
    assertThat(planScan(baseEnd).startOffset()).isEqualTo(baseEnd);
    assertThat(planScan(baseEnd).base().getLast().endOffset()).isEqualTo(baseEnd);
    assertThat(planScan(baseEnd).changes()).isEmpty();
    assertThat(planScan(baseEnd - 1).startOffset()).isLessThan(baseEnd);
    assertThat(planScan(baseEnd - 1).endOffset()).isEqualTo(baseEnd - 1);
    assertThat(planScan(Long.MAX_VALUE).endOffset()).isEqualTo(table.changes.getFirst().size());
  }

  @Test
  void offsetsBelowEarliestAreExpired() {
    long earliest = index.getHead().earliestOffsets()[0];
    assertThat(planScan(earliest).expired()).isFalse();
    assertThat(planScan(earliest - 1).expired()).isTrue();
    var range = new OffsetRange(0, earliest - 1, Long.MAX_VALUE);
    assertThat(newPlanner().planChanges(List.of(range), 1).buckets().getFirst().expired()).isTrue();
  }

  @Test
  void everyTimeResolvesToFirstChangeAtOrAfterIt() throws IOException {
    List<TestTable.Change> changes = table.changes.get(1);
    for (TestTable.Change change : changes) {
      for (long time : new long[] {change.timestamp(), change.timestamp() + 1}) {
        long expected = changes.stream().filter(other -> other.timestamp() < time).count();
        HistoryPlan plan = newPlanner().planTime(List.of(1), time);
        BucketPlan bucket = plan.buckets().getFirst();
        assertThat(bucket.expired()).isEqualTo(expected < bucket.earliestOffset());
        if (!bucket.expired()) {
          assertThat(resolveOffset(plan, time)).isEqualTo(expected);
        }
      }
    }
  }

  @Test
  void planReadsNoIndexAgainIfTheIndexesExceedTheCache() throws IOException {
    assertThat(countMaxRequestsPerObject(/* cacheBytes= */ 4096))
        .as("the requests for one index")
        .isLessThanOrEqualTo(countMaxRequestsPerObject(/* cacheBytes= */ 64 << 20));
  }

  @Test
  void unknownBucketIsNamed() {
    assertThatThrownBy(() -> newPlanner().planScan(List.of(new OffsetRange(4, 0, 1)), 1))
        .hasMessage("bucket 4 is outside 0..3 of table 'stock'");
    assertThatThrownBy(() -> newPlanner().planTime(List.of(-1), 0))
        .hasMessageContaining("bucket -1");
  }

  /** Plans the changes of all buckets, starting with an empty cache. */
  private static int countMaxRequestsPerObject(long cacheBytes) throws IOException {
    var blobs = new MemoryFileIO();
    var tiered = new TestTable(blobs.openStore(), BUCKET_COUNT, 3, Map.of());
    for (int round = 0; round < 30; round++) {
      tiered.tierChanges();
    }
    var uncached = new RangeIndex(tiered.store.withPrivateCache(cacheBytes), tiered.getHead());
    Multiset<String> locations = HashMultiset.create();
    blobs.setFaultInjector(
        (operation, location) -> {
          locations.add(location);
          return false;
        });
    List<OffsetRange> ranges =
        IntStream.range(0, BUCKET_COUNT)
            .mapToObj(bucket -> new OffsetRange(bucket, 0, Long.MAX_VALUE))
            .toList();

    HistoryPlan plan =
        new Planner(uncached, name -> name, Duration.ofHours(1)).planChanges(ranges, 1000);

    assertThat(plan.buckets()).hasSize(BUCKET_COUNT);
    return locations.entrySet().stream().mapToInt(Multiset.Entry::getCount).max().orElseThrow();
  }

  private static long resolveOffset(HistoryPlan plan, long time) throws IOException {
    BucketPlan bucket = plan.buckets().getFirst();
    if (bucket.changes().isEmpty()) {
      return bucket.startOffset();
    }
    HistoryPlan.PlannedFile file = plan.files().getFirst();
    var slice =
        new FileSlice(
            table.store.getLocation(file.location()),
            file.length(),
            bucket.bucket(),
            bucket.startOffset(),
            bucket.endOffset());
    return TimeSearch.findOffset(index.createOpener(), slice, time);
  }

  private static BucketPlan planScan(long endOffset) {
    return newPlanner()
        .planScan(List.of(new OffsetRange(0, 0, endOffset)), 1000)
        .buckets()
        .getFirst();
  }

  private static Planner newPlanner() {
    return new Planner(index, name -> name, Duration.ofHours(1));
  }
}
