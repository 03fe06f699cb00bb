package io.lodestar.server.shard;

import static java.util.Objects.requireNonNull;

import io.lodestar.core.protocol.WriteRequestBatch;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.server.replication.AdmissionSteps;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides when the write frames that a shard has received reach their buckets: in slices, so that
 * lookups overtake them; in fair order among connections; and only while few bytes are between
 * evaluation and result. Replication is first in, first out, so a queue there would delay every
 * client alike. The frames of light connections bypass the order and the window, within a limit of
 * their own. See journal/admission.md.
 *
 * <p>Connections of low priority have a scheduler of their own. While the shard has other requests,
 * it only fills the window up to {@link #SHARED_WINDOW_BYTES}. See journal/priorities.md.
 */
final class WriteScheduler {
  /** A connection is light while its unanswered writes and its bursts cost no more than this. */
  private static final int MAX_LIGHT_BYTES = 16 << 10;

  /** The inverse of a light connection's highest rate, which is 250 kB/s. */
  private static final long LIGHT_NANOS_PER_BYTE = 4000;

  /** A connection is light again at most this long after its last frame. */
  private static final long MAX_RATE_DEBT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The limit on unanswered bypassing frames. The rest of the window stays with the fair queue. */
  static final long MAX_BYPASS_BYTES = WriteWindow.MIN_BYTES / 4;

  /** A slow bucket takes no more of the window than this. */
  private static final long MAX_BUCKET_SHARE_BYTES = WriteWindow.MIN_BYTES / 2;

  /** The frames of one turn share a response frame, and the client then sends larger frames. */
  private static final int TURN_BYTES = 96 << 10;

  /** The window does not bound entries, since a small write can change a large row. */
  private static final long MAX_BACKLOG_BYTES = 64 << 20;

  /** A bucket without a result for one to two intervals is stalled, and leaves the window. */
  private static final long STALL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** About one round of work, which is then all that a request of normal priority waits behind. */
  static final long SHARED_WINDOW_BYTES = 192 << 10;

  /** Low priority gets the whole window after this long without a request of normal priority. */
  private static final long IDLE_NANOS = TimeUnit.SECONDS.toNanos(2);

  private record Frame(
      Source source, List<WriteRequestBatch> batches, int cost, long arrivalNanos) {}

  /** The frames of one connection, in the order of their arrival. */
  final class Source extends FairQueue.Flow {
    private final ArrayDeque<Frame> frames = new ArrayDeque<>(2);
    private final Consumer<List<WriteRequestBatch>> evaluator;

    private long unansweredBytes;
    private long unansweredBypassBytes;
    private long queueingNanos;

    /** When the frames so far would have been sent at a light connection's highest rate. */
    private long rateDebtEndNanos = loop.getNanoTime();

    private Source(Consumer<List<WriteRequestBatch>> evaluator) {
      this.evaluator = evaluator;
    }

    /** Each of {@code batches} must reach {@link #finishBatch} after its evaluation has begun. */
    void addFrame(List<WriteRequestBatch> batches, int cost) {
      long nowNanos = loop.getNanoTime();
      long debtNanos = Math.max(0, rateDebtEndNanos - nowNanos) + cost * LIGHT_NANOS_PER_BYTE;
      rateDebtEndNanos = nowNanos + Math.min(debtNanos, MAX_RATE_DEBT_NANOS);
      unansweredBytes += cost;
      recordRequest(nowNanos);
      boolean isLight =
          normalScheduler == null
              && unansweredBytes <= MAX_LIGHT_BYTES
              && debtNanos <= MAX_LIGHT_BYTES * LIGHT_NANOS_PER_BYTE;
      if (isLight) {
        window.recordLightFrame(windowUsedBytes, nowNanos);
      }
      var frame = new Frame(this, batches, cost, nowNanos);
      if (isLight && frames.isEmpty() && bypassBytes + cost <= MAX_BYPASS_BYTES) {
        unansweredBypassBytes += cost;
        bypassBytes += cost;
        bypassFrames.addLast(frame);
      } else {
        frames.addLast(frame);
        if (frames.size() == 1) {
          sources.add(this, cost);
        }
      }
      requestStep.run();
    }

    /** Returns how long the last evaluated frame waited for its turn. */
    long getQueueingNanos() {
      return queueingNanos;
    }

    void finishBatch(WriteRequestBatch batch) {
      unansweredBytes -= batch.getCost();
      long releasedBytes = Math.min(batch.getCost(), unansweredBypassBytes);
      unansweredBypassBytes -= releasedBytes;
      bypassBytes -= releasedBytes;
      releaseWindow(batch);
    }
  }

  /** The request batches of one bucket that are between evaluation and result. */
  private final class BucketLoad {
    long byteCount;
    boolean progressed = true;
    boolean stalled;

    long getShareBytes() {
      if (stalled) {
        return 0;
      }
      return normalScheduler == null ? Math.min(byteCount, MAX_BUCKET_SHARE_BYTES) : byteCount;
    }
  }

  private final EventLoop loop;
  private final LongSupplier backlogBytes;
  private final Runnable requestStep;
  private final WriteWindow window;

  /** The scheduler to which this one yields, if it is that of low priority. */
  private final @Nullable WriteScheduler normalScheduler;

  private final FairQueue<Source> sources = new FairQueue<>();
  private final Long2ObjectOpenHashMap<BucketLoad> loads = new Long2ObjectOpenHashMap<>();

  /** These precede every frame of {@link #sources}, which keeps the order of each connection. */
  private final ArrayDeque<Frame> bypassFrames = new ArrayDeque<>();

  private long bypassBytes;

  /** The sum of the buckets' shares. */
  private long windowUsedBytes;

  /** The one request batch whose latency is being measured for {@link #window}. */
  private @Nullable WriteRequestBatch timedBatch;

  private long timedBatchStartNanos;

  /** The source whose turn continues with its next frame. It is not in {@link #sources}. */
  private @Nullable Source currentSource;

  private volatile long lastRequestNanos;
  private int turnBytes;
  private boolean stallCheckScheduled;

  /** {@code backlogBytes} returns the size of the entries that are proposed but not applied. */
  WriteScheduler(
      EventLoop loop,
      AdmissionSteps steps,
      LongSupplier backlogBytes,
      LongSupplier roundTripNanos) {
    this(loop, steps, backlogBytes, new WriteWindow(roundTripNanos), null);
  }

  private WriteScheduler(
      EventLoop loop,
      AdmissionSteps steps,
      LongSupplier backlogBytes,
      WriteWindow window,
      @Nullable WriteScheduler normalScheduler) {
    this.window = window;
    this.normalScheduler = normalScheduler;
    lastRequestNanos = loop.getNanoTime() - IDLE_NANOS;
    this.loop = loop;
    this.backlogBytes = backlogBytes;
    requestStep = steps.addStep(this::evaluateNextFrame);
  }

  WriteScheduler createLowPriorityScheduler(AdmissionSteps steps) {
    return new WriteScheduler(loop, steps, backlogBytes, new WriteWindow(() -> 0), this);
  }

  /** Notes a write or lookup of this scheduler's priority. Thread-safe. */
  void recordRequest(long nowNanos) {
    // A write for each frame would pass the cache line back and forth between the threads.
    if (nowNanos - lastRequestNanos > IDLE_NANOS / 1000) {
      lastRequestNanos = nowNanos;
    }
  }

  Source openSource(Consumer<List<WriteRequestBatch>> evaluator) {
    return new Source(evaluator);
  }

  @SuppressWarnings("ReferenceEquality")
  private void releaseWindow(WriteRequestBatch batch) {
    if (batch == timedBatch) {
      recordLatency();
    }
    BucketLoad load = requireNonNull(loads.get(batch.groupId()));
    windowUsedBytes -= load.getShareBytes();
    load.byteCount -= batch.getCost();
    load.progressed = true;
    load.stalled = false;
    windowUsedBytes += load.getShareBytes();
    if (canEvaluate()) {
      requestStep.run();
    }
  }

  private void recordLatency() {
    timedBatch = null;
    long nowNanos = loop.getNanoTime();
    window.recordLatency(nowNanos - timedBatchStartNanos, nowNanos);
  }

  private boolean canEvaluate() {
    boolean hasQueuedFrame = currentSource != null || !sources.isEmpty();
    return (!bypassFrames.isEmpty() || (hasQueuedFrame && hasWindowSpace()))
        && backlogBytes.getAsLong() <= MAX_BACKLOG_BYTES;
  }

  /** Low priority always gets one frame, so that it is never starved into timeouts. */
  private boolean hasWindowSpace() {
    if (normalScheduler == null
        || loop.getNanoTime() - normalScheduler.lastRequestNanos >= IDLE_NANOS) {
      return windowUsedBytes < window.getLimitBytes();
    }
    return windowUsedBytes == 0
        || (normalScheduler.sources.isEmpty()
            && windowUsedBytes + normalScheduler.windowUsedBytes < SHARED_WINDOW_BYTES);
  }

  private boolean evaluateNextFrame() {
    scheduleStallCheck();
    if (!canEvaluate()) {
      return false;
    }
    Frame frame = bypassFrames.isEmpty() ? removeQueuedFrame() : bypassFrames.removeFirst();
    long nowNanos = loop.getNanoTime();
    frame.source().queueingNanos = nowNanos - frame.arrivalNanos();
    if (timedBatch == null) {
      timedBatch = frame.batches().getFirst();
      timedBatchStartNanos = nowNanos;
    }
    for (WriteRequestBatch batch : frame.batches()) {
      BucketLoad load = loads.computeIfAbsent(batch.groupId(), _ -> new BucketLoad());
      windowUsedBytes -= load.getShareBytes();
      load.progressed |= load.byteCount == 0;
      load.byteCount += batch.getCost();
      windowUsedBytes += load.getShareBytes();
    }
    frame.source().evaluator.accept(frame.batches());
    return canEvaluate();
  }

  private Frame removeQueuedFrame() {
    Source source = currentSource != null ? currentSource : sources.remove();
    Frame frame = source.frames.removeFirst();
    if (currentSource != null) {
      sources.charge(source, frame.cost());
    }
    turnBytes += frame.cost();
    Frame next = source.frames.peekFirst();
    currentSource = next != null && turnBytes + next.cost() <= TURN_BYTES ? source : null;
    if (currentSource == null) {
      turnBytes = 0;
      if (next != null) {
        sources.add(source, next.cost());
      }
    }
    return frame;
  }

  private void scheduleStallCheck() {
    if (!stallCheckScheduled) {
      stallCheckScheduled = true;
      loop.schedule(STALL_INTERVAL_NANOS, this::checkStalls);
    }
  }

  private void checkStalls() {
    stallCheckScheduled = false;
    if (timedBatch != null && loop.getNanoTime() - timedBatchStartNanos >= STALL_INTERVAL_NANOS) {
      recordLatency();
    }
    loads.values().removeIf(load -> load.byteCount == 0 && !load.progressed);
    for (BucketLoad load : loads.values()) {
      if (!load.progressed) {
        windowUsedBytes -= load.getShareBytes();
        load.stalled = true;
      }
      load.progressed = false;
    }
    if (!sources.isEmpty() || !bypassFrames.isEmpty() || !loads.isEmpty()) {
      requestStep.run();
    }
  }
}
