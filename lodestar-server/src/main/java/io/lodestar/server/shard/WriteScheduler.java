package io.lodestar.server.shard;

import static java.util.Objects.requireNonNull;

import io.lodestar.core.protocol.WriteRun;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.server.replication.SliceScheduler;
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
 * client alike. See journal/admission.md.
 */
final class WriteScheduler {
  /** Enough for a shard's highest rate on a slow disk or network. */
  static final long WIDE_WINDOW_BYTES = 6 << 20;

  /**
   * Applies once a light connection has found more than this ahead of it: about 20 ms of a
   * saturated shard's work.
   */
  static final long NARROW_WINDOW_BYTES = 1 << 20;

  /** A connection is light if it sends no more than this while none of its writes is unanswered. */
  private static final int MAX_LIGHT_FRAME_BYTES = 16 << 10;

  private static final long NARROW_DURATION_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** A slow bucket takes no more of the window than this. */
  private static final long MAX_BUCKET_SHARE_BYTES = NARROW_WINDOW_BYTES / 4;

  /** The frames of one turn share a response frame, and the client then sends larger frames. */
  private static final int TURN_BYTES = 96 << 10;

  /** The window does not bound entries, since a small write can change a large row. */
  private static final long MAX_BACKLOG_BYTES = 64 << 20;

  /** A bucket without a result for one to two intervals is stalled, and leaves the window. */
  private static final long STALL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private record Frame(List<WriteRun> runs, int cost, long arrivalNanos) {}

  /** The frames of one connection, in the order of their arrival. */
  final class Source extends FairQueue.Flow {
    private final ArrayDeque<Frame> frames = new ArrayDeque<>(2);
    private final Consumer<List<WriteRun>> evaluator;

    private long unansweredBytes;
    private long queueingNanos;

    private Source(Consumer<List<WriteRun>> evaluator) {
      this.evaluator = evaluator;
    }

    /** Each of {@code runs} must reach {@link #finishRun} after its evaluation has begun. */
    void addFrame(List<WriteRun> runs, int cost) {
      if (unansweredBytes == 0
          && cost <= MAX_LIGHT_FRAME_BYTES
          && windowUsedBytes >= NARROW_WINDOW_BYTES) {
        windowBytes = NARROW_WINDOW_BYTES;
        hasLightFrame = true;
      }
      unansweredBytes += cost;
      frames.addLast(new Frame(runs, cost, loop.getNanoTime()));
      if (frames.size() == 1) {
        sources.add(this, cost);
      }
      task.request();
    }

    /** Returns how long the last evaluated frame waited for its turn. */
    long getQueueingNanos() {
      return queueingNanos;
    }

    void finishRun(WriteRun run) {
      unansweredBytes -= run.getCost();
      releaseWindow(run);
    }
  }

  /** The runs of one bucket that are between evaluation and result. */
  private static final class BucketLoad {
    long byteCount;
    boolean progressed = true;
    boolean stalled;

    long getShareBytes() {
      return stalled ? 0 : Math.min(byteCount, MAX_BUCKET_SHARE_BYTES);
    }
  }

  private final EventLoop loop;
  private final LongSupplier backlogBytes;
  private final SliceScheduler.Task task;
  private final FairQueue<Source> sources = new FairQueue<>();
  private final Long2ObjectOpenHashMap<BucketLoad> loads = new Long2ObjectOpenHashMap<>();

  /** The sum of the buckets' shares. */
  private long windowUsedBytes;

  private long windowBytes = WIDE_WINDOW_BYTES;
  private boolean hasLightFrame;
  private long lastLightFrameNanos;

  /** The source whose turn continues with its next frame. It is not in {@link #sources}. */
  private @Nullable Source currentSource;

  private int turnBytes;
  private boolean stallCheckScheduled;

  /** {@code backlogBytes} returns the size of the entries that are proposed but not applied. */
  WriteScheduler(EventLoop loop, SliceScheduler slices, LongSupplier backlogBytes) {
    this.loop = loop;
    this.backlogBytes = backlogBytes;
    task = slices.newTask(this::evaluateNextFrame);
  }

  Source openSource(Consumer<List<WriteRun>> evaluator) {
    return new Source(evaluator);
  }

  private void releaseWindow(WriteRun run) {
    BucketLoad load = requireNonNull(loads.get(run.groupId()));
    windowUsedBytes -= load.getShareBytes();
    load.byteCount -= run.getCost();
    load.progressed = true;
    load.stalled = false;
    windowUsedBytes += load.getShareBytes();
    if (canEvaluate()) {
      task.request();
    }
  }

  private boolean canEvaluate() {
    return (currentSource != null || !sources.isEmpty())
        && windowUsedBytes < windowBytes
        && backlogBytes.getAsLong() <= MAX_BACKLOG_BYTES;
  }

  private boolean evaluateNextFrame() {
    scheduleStallCheck();
    if (!canEvaluate()) {
      return false;
    }
    Source source = currentSource != null ? currentSource : sources.remove();
    Frame frame = source.frames.removeFirst();
    source.queueingNanos = loop.getNanoTime() - frame.arrivalNanos();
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
    for (WriteRun run : frame.runs()) {
      BucketLoad load = loads.computeIfAbsent(run.groupId(), _ -> new BucketLoad());
      windowUsedBytes -= load.getShareBytes();
      load.progressed |= load.byteCount == 0;
      load.byteCount += run.getCost();
      windowUsedBytes += load.getShareBytes();
    }
    source.evaluator.accept(frame.runs());
    return canEvaluate();
  }

  private void scheduleStallCheck() {
    if (!stallCheckScheduled) {
      stallCheckScheduled = true;
      loop.schedule(STALL_INTERVAL_NANOS, this::checkStalls);
    }
  }

  private void checkStalls() {
    stallCheckScheduled = false;
    if (hasLightFrame) {
      hasLightFrame = false;
      lastLightFrameNanos = loop.getNanoTime();
    } else if (loop.getNanoTime() - lastLightFrameNanos > NARROW_DURATION_NANOS) {
      windowBytes = WIDE_WINDOW_BYTES;
    }
    loads.values().removeIf(load -> load.byteCount == 0 && !load.progressed);
    for (BucketLoad load : loads.values()) {
      if (!load.progressed) {
        windowUsedBytes -= load.getShareBytes();
        load.stalled = true;
      }
      load.progressed = false;
    }
    if (!sources.isEmpty() || !loads.isEmpty()) {
      task.request();
    }
  }
}
