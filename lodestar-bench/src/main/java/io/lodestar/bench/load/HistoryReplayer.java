package io.lodestar.bench.load;

import static java.util.Objects.requireNonNull;

import io.lodestar.bench.check.ReaderChecker;
import io.lodestar.bench.store.BucketOffsets;
import io.lodestar.bench.store.Change;
import io.lodestar.bench.store.ChangeStream;
import io.lodestar.bench.store.DigestBatch;
import io.lodestar.bench.store.StoreTable;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/** Replays the cold history of one table again and again, on one thread, at a limited rate. */
final class HistoryReplayer {
  private final RunContext context;
  private final String name;
  private final StoreTable store;
  private final ReaderChecker checker;
  private final long windowMask;
  private final double changesPerSecond;
  private final LongAdder reportedCount;
  private final DigestBatch batch = new DigestBatch(/* writeIdColumn= */ -1);
  private long changeCount;
  private long dueNanos;
  private volatile boolean stopped;

  /** A {@code changesPerSecond} of 0 sets no limit. */
  HistoryReplayer(
      RunContext context,
      RunContext.Table table,
      String name,
      StoreTable store,
      ReaderChecker checker,
      double changesPerSecond) {
    this.context = context;
    this.name = name;
    this.store = store;
    this.checker = checker;
    this.changesPerSecond = changesPerSecond;
    windowMask = table.checker().getWindowSize() - 1L;
    reportedCount = context.metrics().getCounter(Metrics.HISTORY_CHANGES_PREFIX + name);
  }

  void replayRepeatedly(long startNanos) throws InterruptedException {
    context.clock().sleepUntil(startNanos);
    dueNanos = startNanos;
    while (!stopped) {
      Map<Integer, Long> startOffsets = new TreeMap<>();
      try {
        Map<Integer, Long> endOffsets = new TreeMap<>();
        List<BucketOffsets> offsets = store.getBucketOffsets();
        for (int bucket = 0; bucket < offsets.size(); bucket++) {
          // Only whole windows can be compared with other readers.
          long startOffset = (offsets.get(bucket).earliestOffset() + windowMask) & ~windowMask;
          long endOffset = offsets.get(bucket).tieredOffset() & ~windowMask;
          if (startOffset < endOffset) {
            startOffsets.put(bucket, startOffset);
            endOffsets.put(bucket, endOffset);
          }
        }
        if (startOffsets.isEmpty()) {
          Thread.sleep(LiveReader.RETRY_DELAY);
        } else {
          replayOnce(startOffsets, endOffsets, startNanos);
        }
      } catch (RuntimeException e) {
        if (!hasExpired(startOffsets.keySet())) {
          context.metrics().recordError(Metrics.FAILED_READS, name + ": " + e);
          Thread.sleep(LiveReader.RETRY_DELAY);
        }
      }
    }
  }

  private void replayOnce(
      Map<Integer, Long> startOffsets, Map<Integer, Long> endOffsets, long startNanos)
      throws InterruptedException {
    long expectedCount = changeCount;
    for (Map.Entry<Integer, Long> end : endOffsets.entrySet()) {
      long startOffset = requireNonNull(startOffsets.get(end.getKey()));
      checker.seekToWindow(end.getKey(), startOffset);
      expectedCount += end.getValue() - startOffset;
    }
    Consumer<Change> consumer =
        change -> {
          checker.checkChange(change);
          changeCount++;
        };
    try (ChangeStream stream =
        store.openHistoryStream(startOffsets, endOffsets, checker.getColumns())) {
      while (changeCount < expectedCount && !stopped) {
        long previousCount = changeCount;
        batch.clear();
        stream.pollDigests(LiveReader.POLL_TIMEOUT, consumer, batch);
        checker.checkBatch(batch);
        changeCount += batch.getChangeCount();
        reportedCount.add(changeCount - previousCount);
        if (changesPerSecond > 0) {
          waitForSchedule(changeCount - previousCount, startNanos);
        }
      }
    }
  }

  /** The reader makes up for any delay, except for those during the warm-up's rising rate. */
  private void waitForSchedule(long readCount, long startNanos) throws InterruptedException {
    long nowNanos = context.clock().getNanos();
    double factor = context.workload().getWarmupFactor(nowNanos - startNanos);
    dueNanos += (long) (readCount * 1e9 / (changesPerSecond * factor));
    if (factor < 1) {
      dueNanos = Math.max(dueNanos, nowNanos);
    }
    context.clock().sleepUntil(dueNanos);
  }

  /** Returns whether retention has overtaken the reader, which makes a read fail by design. */
  private boolean hasExpired(Set<Integer> buckets) {
    try {
      List<BucketOffsets> offsets = store.getBucketOffsets();
      return buckets.stream()
          .anyMatch(bucket -> offsets.get(bucket).earliestOffset() > checker.getPosition(bucket));
    } catch (RuntimeException e) {
      return false;
    }
  }

  void stop() {
    stopped = true;
  }
}
