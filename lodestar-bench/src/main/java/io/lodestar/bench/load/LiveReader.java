package io.lodestar.bench.load;

import static com.google.common.base.Preconditions.checkState;

import io.lodestar.bench.check.ReaderChecker;
import io.lodestar.bench.check.StreamVerifier;
import io.lodestar.bench.generator.WriteIds;
import io.lodestar.bench.store.Change;
import io.lodestar.bench.store.ChangeStream;
import io.lodestar.bench.store.DigestBatch;
import io.lodestar.bench.store.StoreTable;
import io.lodestar.bench.workload.Fault;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.HdrHistogram.Recorder;
import org.jspecify.annotations.Nullable;

/** Follows some buckets of one table on one thread, and measures delivery latency. */
final class LiveReader {
  static final Duration POLL_TIMEOUT = Duration.ofMillis(100);
  static final Duration RETRY_DELAY = Duration.ofMillis(200);

  /** One change in 16 is timed: timing would cost as much as decoding a change. */
  private static final int TIMED_CHANGE_MASK = 15;

  private final RunContext context;
  private final RunContext.Table table;
  private final String name;
  private final StoreTable store;
  private final int[] buckets;
  private final ReaderChecker checker;
  private final @Nullable StreamVerifier verifier;
  private final @Nullable Recorder deliveryLatency;
  private final int writeIdColumn;
  private boolean subscribesToAll;
  private long polledCount;
  private long digestedCount;
  private long faultOriginNanos;
  private volatile boolean stopped;

  /** With a {@code verifier}, {@code checker} is that verifier's. */
  LiveReader(
      RunContext context,
      RunContext.Table table,
      String name,
      StoreTable store,
      int[] buckets,
      ReaderChecker checker,
      @Nullable StreamVerifier verifier,
      boolean measuresDelivery) {
    this.context = context;
    this.table = table;
    this.name = name;
    this.store = store;
    this.buckets = buckets;
    this.checker = checker;
    this.verifier = verifier;
    writeIdColumn = table.model().getWriteIdColumn();
    // An increment keeps the write id, and so the time, of an earlier write.
    deliveryLatency =
        measuresDelivery && table.model().getIncrementKind() == null
            ? context.metrics().createRecorder(Metrics.DELIVERY_LATENCY_PREFIX + name)
            : null;
  }

  void followChanges() throws InterruptedException {
    LongAdder changeCount = context.metrics().getCounter(Metrics.LIVE_CHANGES);
    Consumer<Change> consumer = this::acceptChange;
    var checkedBuckets = new BitSet();
    Arrays.stream(buckets).forEach(checkedBuckets::set);
    IntPredicate isChecked = checkedBuckets::get;
    var batch = new DigestBatch(writeIdColumn);
    while (!stopped) {
      try (ChangeStream stream = store.openStream(findStartOffsets(), checker.getColumns())) {
        while (!stopped) {
          if (verifier == null) {
            waitWhilePaused();
            batch.clear();
            stream.pollDigests(POLL_TIMEOUT, consumer, batch);
            acceptBatch(batch);
          } else {
            stream.pollBuckets(POLL_TIMEOUT, isChecked, consumer);
          }
          changeCount.add(polledCount);
          polledCount = 0;
        }
      } catch (RuntimeException e) {
        context.metrics().recordError(Metrics.FAILED_READS, name + ": " + e);
        Thread.sleep(RETRY_DELAY);
      }
    }
  }

  /**
   * Makes a verifier thread subscribe to every bucket, and skip those of the other threads. A
   * server encodes changes once per distinct set of buckets, so a set of its own would double that
   * work.
   */
  void subscribeToAllBuckets() {
    subscribesToAll = true;
  }

  /** Sets the time from which the workload's faults count. */
  void setFaultOrigin(long nanos) {
    faultOriginNanos = nanos;
  }

  private void waitWhilePaused() throws InterruptedException {
    for (Fault fault : context.workload().faults()) {
      long startNanos = faultOriginNanos + fault.at().toNanos();
      if (fault.action() == Fault.Action.PAUSE_READERS
          && context.clock().getNanos() >= startNanos) {
        context.clock().sleepUntil(startNanos + fault.duration().toNanos());
      }
    }
  }

  private Map<Integer, Long> findStartOffsets() {
    Map<Integer, Long> offsets = new TreeMap<>();
    if (subscribesToAll) {
      long[] endOffsets = store.getEndOffsets();
      IntStream.range(0, endOffsets.length)
          .forEach(bucket -> offsets.put(bucket, endOffsets[bucket]));
    }
    Arrays.stream(buckets).forEach(bucket -> offsets.put(bucket, checker.getPosition(bucket)));
    return offsets;
  }

  private void acceptChange(Change change) {
    if (verifier == null) {
      checker.checkChange(change);
    } else {
      verifier.verifyChange(change);
    }
    polledCount++;
    if ((change.getOffset() & TIMED_CHANGE_MASK) == 0) {
      long writeId = change.getRow().getLong(writeIdColumn);
      recordDelivery(writeId, change.getType() == Change.Type.DELETE, context.clock().getNanos());
    }
  }

  private void acceptBatch(DigestBatch batch) {
    checker.checkBatch(batch);
    long nowNanos = context.clock().getNanos();
    for (int index = (int) (-digestedCount & TIMED_CHANGE_MASK);
        index < batch.getChangeCount();
        index += TIMED_CHANGE_MASK + 1) {
      recordDelivery(batch.getWriteId(index), batch.isDelete(index), nowNanos);
    }
    digestedCount += batch.getChangeCount();
    polledCount += batch.getChangeCount();
  }

  private void recordDelivery(long writeId, boolean isDelete, long nowNanos) {
    // A deleted row holds the write id of an earlier write.
    if (deliveryLatency != null
        && !isDelete
        && WriteIds.getOperationIndex(writeId) != WriteIds.PRELOAD_OPERATION) {
      long scheduledMicros = WriteIds.getScheduledMicros(writeId);
      long latencyMicros = Math.max(0, nowNanos / 1000 - scheduledMicros);
      deliveryLatency.recordValue(latencyMicros);
      context.metrics().getDeliveryTimeline().recordLatency(1000 * scheduledMicros, latencyMicros);
    }
  }

  /**
   * Waits until the reader has reached {@code endOffsets}, which is indexed by table and bucket.
   */
  void waitForOffsets(long[][] endOffsets) throws InterruptedException {
    long[] expected = endOffsets[table.index()];
    LongSupplier backlog =
        () ->
            Arrays.stream(buckets)
                .mapToLong(bucket -> Math.max(0, expected[bucket] - checker.getPosition(bucket)))
                .sum();
    checkState(
        ProgressWaiter.waitUntilZero(backlog, context.workload().checks().timeout()),
        "%s stopped %s changes before the end of table %s",
        name,
        backlog.getAsLong(),
        table.getName());
  }

  void markPreloadEnd(long[][] endOffsets) {
    checker.markPreloadEnd(endOffsets[table.index()]);
  }

  boolean isVerifier() {
    return verifier != null;
  }

  void stop() {
    stopped = true;
  }

  /** Call it after the reader's thread has ended. */
  void completeFinalWindows(long[][] endOffsets) {
    checker.completeFinalWindows(endOffsets[table.index()]);
  }
}
