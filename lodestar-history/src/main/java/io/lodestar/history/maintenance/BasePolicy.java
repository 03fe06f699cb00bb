package io.lodestar.history.maintenance;

import io.lodestar.history.HistoryOptions;
import io.lodestar.history.Retention;
import io.lodestar.history.metadata.BaseSummary;
import io.lodestar.history.metadata.Head;
import io.lodestar.history.metadata.Segment;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Chooses the buckets that get a new base: those whose changes since the last one have as many rows
 * and as many bytes as that. Bases so write less than tiering does. See journal/base-policy.md.
 */
public final class BasePolicy {
  /** The cost budget: a bucket's refreshes by age rewrite this many rows per base interval. */
  private static final long ROWS_PER_INTERVAL = 50_000;

  /** A larger base is never refreshed by age, which would cost many times its changes. */
  private static final long MAX_REFRESHED_ROW_COUNT = 1_000_000;

  /** Small buckets share a task, and so a commit, up to this many rows and changes. */
  private static final long ROWS_PER_TASK = 10_000_000;

  private static final int MAX_BUCKETS_PER_TASK = 256;

  /** The buckets' thresholds are spread over this fraction above the least. */
  private static final double MAX_STAGGER = 0.5;

  private BasePolicy() {}

  /**
   * Returns the buckets of at most {@code maxTaskCount} tasks, oldest base first. Does no I/O.
   *
   * @param isBusy tells the buckets whose base is being written
   */
  public static List<List<Integer>> selectBuckets(
      Head head, HistoryOptions options, long nowMicros, IntPredicate isBusy, int maxTaskCount) {
    Retention retention = Retention.of(head.table());
    List<BaseSummary> bases = head.baseSummaries();
    double changesPerByte = computeChangesPerByte(head);
    List<Integer> dueBuckets =
        IntStream.range(0, bases.size())
            .filter(bucket -> isDue(head, bucket, options, retention, nowMicros, changesPerByte))
            .filter(isBusy.negate())
            .boxed()
            .sorted(Comparator.comparingLong(bucket -> bases.get(bucket).createdMicros()))
            .toList();
    return divideBuckets(head, dueBuckets, maxTaskCount);
  }

  /** Divides a prefix of {@code dueBuckets} into at most {@code maxTaskCount} tasks. */
  static List<List<Integer>> divideBuckets(Head head, List<Integer> dueBuckets, int maxTaskCount) {
    List<List<Integer>> tasks = new ArrayList<>();
    long rowCount = 0;
    for (int bucket : dueBuckets) {
      if (tasks.isEmpty()
          || rowCount >= ROWS_PER_TASK
          || tasks.getLast().size() == MAX_BUCKETS_PER_TASK) {
        if (tasks.size() >= maxTaskCount) {
          break;
        }
        tasks.add(new ArrayList<>());
        rowCount = 0;
      }
      tasks.getLast().add(bucket);
      rowCount += countInputRows(head, bucket);
    }
    return tasks;
  }

  /** Returns the rows and changes that writing a new base of {@code bucket} reads. */
  static long countInputRows(Head head, int bucket) {
    return head.baseSummaries().get(bucket).rowCount() + countNewChanges(head, bucket);
  }

  private static boolean isDue(
      Head head,
      int bucket,
      HistoryOptions options,
      Retention retention,
      long nowMicros,
      double changesPerByte) {
    BaseSummary base = head.baseSummaries().get(bucket);
    long changeCount = countNewChanges(head, bucket);
    // A base from a time when the clocks were ahead must not delay the next one.
    long ageMicros = Math.abs(nowMicros - base.createdMicros());
    long intervalCount = Math.max(1, base.rowCount() / ROWS_PER_INTERVAL);
    boolean isRefreshDue =
        base.rowCount() <= MAX_REFRESHED_ROW_COUNT
            && ageMicros / intervalCount >= TimeUnit.MICROSECONDS.convert(options.baseInterval());
    // Buckets grow at the same rate, and with one threshold would all become due at once.
    double staggerFactor = 1 + MAX_STAGGER * bucket / head.baseSummaries().size();
    double minChangeCount =
        Math.max(
            (double) Math.max(base.rowCount(), options.baseMinChanges()),
            base.byteCount() * changesPerByte);
    return changeCount >= staggerFactor * minChangeCount
        || (changeCount > 0 && (isRefreshDue || ageMicros >= retention.getGranularityMicros()));
  }

  /** The updates of hot keys compress several times better than the rows of a base. */
  private static double computeChangesPerByte(Head head) {
    long changeCount =
        head.segments().stream().mapToLong(segment -> segment.manifest().countRows()).sum();
    long byteCount = head.segments().stream().mapToLong(Segment::byteCount).sum();
    return (double) changeCount / Math.max(1, byteCount);
  }

  private static long countNewChanges(Head head, int bucket) {
    return head.tiered().offsets()[bucket] - head.baseSummaries().get(bucket).endOffset();
  }
}
