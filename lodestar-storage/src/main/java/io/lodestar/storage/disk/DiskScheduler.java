package io.lodestar.storage.disk;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import io.lodestar.core.runtime.CpuDemandMeter;
import io.lodestar.core.runtime.Environment;
import io.lodestar.core.runtime.EventLoop;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.DoubleSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Divides the time of a node's disk among the {@link IoClass}es. Thread-safe.
 *
 * <p>A device serves requests in order, so a foreground request waits for what was submitted before
 * it. Background work therefore comes in small requests, which take turns. While a foreground class
 * is active, each background queue gets its share of the time; otherwise it runs at full speed.
 * While WAL syncs are {@linkplain SyncCongestion queueing}, it nearly stops.
 *
 * <p>Only the time for which a request blocks counts as the device's. Background threads run on
 * what other threads leave of a core, so a request can take many times that.
 *
 * <p>A queue's <em>backlog</em>, from 0 to 1, raises its shares and its threads' CPU weight. At 1
 * it never waits. See journal/disk-scheduler.md.
 */
public final class DiskScheduler {
  /** The length that a background request should not exceed by much. */
  public static final int REQUEST_LENGTH = 256 << 10;

  /** A foreground class counts as active for this long after its last request. */
  private static final long ACTIVITY_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** No queue waits longer for its turn, even behind a request that hangs. */
  private static final long MAX_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** The pause between two requests of a queue without a backlog, on a congested device. */
  private static final long CONGESTED_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** A backlog can rise during such a pause, and nothing reports that. */
  private static final long BACKLOG_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  /** Blocking I/O of bounded length. */
  public interface Request {
    void run() throws IOException;
  }

  private static final ThreadLocal<@Nullable Queue> THREAD_QUEUE = new ThreadLocal<>();
  private static final ThreadLocal<Boolean> IS_IN_FOREGROUND_TASK =
      ThreadLocal.withInitial(() -> false);

  private final Environment environment;
  private final Disk disk;
  private final EventLoop loop;
  private final FileDeleter deleter;
  private final SyncCongestion congestion;
  private final CpuDemandMeter cpuDemand;
  private final Map<IoClass, Activity> activities = new EnumMap<>(IoClass.class);

  /** The queues with a running or a waiting request. */
  private final List<Queue> busyQueues = new ArrayList<>();

  private boolean hasTimer;
  private long timerNanos;

  public DiskScheduler(Environment environment, Disk disk) {
    this.environment = environment;
    this.disk = disk;
    cpuDemand = new CpuDemandMeter(environment);
    loop = environment.newEventLoop("disk-scheduler");
    for (IoClass ioClass : IoClass.values()) {
      activities.put(ioClass, new Activity(ioClass, loop.getNanoTime() - ACTIVITY_TIMEOUT_NANOS));
    }
    congestion = new SyncCongestion(loop.getNanoTime());
    deleter = new FileDeleter(disk, this);
  }

  public Disk getDisk() {
    return disk;
  }

  public FileDeleter getDeleter() {
    return deleter;
  }

  /** Returns an executor that passes its tasks to {@code threads} at once. */
  public Executor newForegroundQueue(IoClass ioClass, Executor threads) {
    checkArgument(ioClass.isForeground, "ioClass=%s is not a foreground class", ioClass);
    Activity activity = requireNonNull(activities.get(ioClass));
    return task -> {
      activity.pendingCount.incrementAndGet();
      long submitNanos = ioClass == IoClass.WAL_SYNC ? loop.getNanoTime() : 0;
      threads.execute(
          () -> {
            IS_IN_FOREGROUND_TASK.set(true);
            try {
              task.run();
            } finally {
              IS_IN_FOREGROUND_TASK.set(false);
              long nowNanos = loop.getNanoTime();
              if (ioClass == IoClass.WAL_SYNC) {
                congestion.recordSync(
                    Math.max(0, nowNanos - submitNanos - cpuDemand.takeNanos()), nowNanos);
              }
              activity.lastEndNanos = nowNanos;
              activity.pendingCount.decrementAndGet();
            }
          });
    };
  }

  /** Returns whether the calling thread runs a task of {@link #newForegroundQueue}. */
  static boolean isInForegroundTask() {
    return IS_IN_FOREGROUND_TASK.get();
  }

  /** Records a request of a foreground class that uses no thread. */
  public void recordForegroundRequest(IoClass ioClass) {
    requireNonNull(activities.get(ioClass)).lastEndNanos = loop.getNanoTime();
  }

  /**
   * Returns an executor whose tasks are one request each, and run one at a time, in order.
   *
   * @param backlog is called on any thread, and must not block or take a lock
   */
  public Executor newBackgroundQueue(String name, IoClass ioClass, DoubleSupplier backlog) {
    var queue = new Queue(ioClass, backlog);
    Executor thread = environment.newBackgroundExecutor(name, 1, backlog);
    return task ->
        submitRequest(
            queue,
            () ->
                thread.execute(
                    () -> {
                      try {
                        task.run();
                      } finally {
                        completeRequest(queue, cpuDemand.takeNanos());
                      }
                    }));
  }

  /** Returns an executor for long tasks, each of which calls {@link #runRequest} many times. */
  public Executor newBackgroundExecutor(
      String name, int threadCount, IoClass ioClass, DoubleSupplier backlog) {
    Executor threads = environment.newBackgroundExecutor(name, threadCount, backlog);
    // A ThreadLocal would keep a whole simulation reachable from the thread that ran it.
    Map<Thread, Queue> queues = Collections.synchronizedMap(new WeakHashMap<>());
    return task ->
        threads.execute(
            () -> {
              THREAD_QUEUE.set(
                  queues.computeIfAbsent(Thread.currentThread(), _ -> new Queue(ioClass, backlog)));
              try {
                task.run();
              } finally {
                THREAD_QUEUE.remove();
              }
            });
  }

  /**
   * Runs {@code request} on the calling thread. A task of {@link #newBackgroundExecutor} first
   * blocks until its turn, which the simulator does not support.
   */
  public static void runRequest(Request request) throws IOException {
    Queue queue = THREAD_QUEUE.get();
    if (queue == null) {
      request.run();
    } else {
      queue.runBlocking(request);
    }
  }

  private synchronized void submitRequest(Queue queue, Runnable start) {
    if (!queue.isRunning && queue.waiting.isEmpty()) {
      busyQueues.add(queue);
      queue.waitStartNanos = loop.getNanoTime();
    }
    queue.waiting.add(start);
    if (!queue.isRunning) {
      dispatchRequests();
    }
  }

  private synchronized void completeRequest(Queue queue, long cpuDemandNanos) {
    queue.isRunning = false;
    queue.lastEndNanos = loop.getNanoTime();
    queue.recordDuration(queue.lastEndNanos - queue.lastStartNanos, cpuDemandNanos);
    queue.waitStartNanos = queue.lastEndNanos;
    if (queue.waiting.isEmpty()) {
      busyQueues.remove(queue);
    }
    dispatchRequests();
  }

  private void dispatchRequests() {
    long nowNanos = loop.getNanoTime();
    int foregroundShares = 0;
    for (Activity activity : activities.values()) {
      foregroundShares += activity.isActive(nowNanos) ? activity.ioClass.shares : 0;
    }
    // Requests overlap only as far as the queues' fractions of the time add up to more than 1.
    double totalFraction = 0;
    double runningFraction = 0;
    for (Queue queue : busyQueues) {
      queue.updateIdleRatio(foregroundShares);
      totalFraction += 1 / (1 + queue.idleRatio);
      runningFraction += queue.isRunning ? queue.deviceFraction : 0;
    }
    while (true) {
      Queue next = null;
      long minDelayNanos = Long.MAX_VALUE;
      for (Queue queue : busyQueues) {
        long delayNanos = queue.computeDelayNanos(nowNanos, runningFraction < totalFraction);
        if (delayNanos < minDelayNanos) {
          next = queue;
          minDelayNanos = delayNanos;
        }
      }
      if (next == null) {
        return;
      }
      if (minDelayNanos > 0) {
        setTimer(nowNanos + minDelayNanos);
        return;
      }
      runningFraction += next.deviceFraction;
      next.isRunning = true;
      next.lastStartNanos = nowNanos;
      next.waiting.remove().run();
    }
  }

  private void setTimer(long deadlineNanos) {
    if (!hasTimer || deadlineNanos - timerNanos < 0) {
      hasTimer = true;
      timerNanos = deadlineNanos;
      loop.execute(
          () -> loop.schedule(deadlineNanos - loop.getNanoTime(), () -> onTimer(deadlineNanos)));
    }
  }

  private synchronized void onTimer(long deadlineNanos) {
    if (hasTimer && timerNanos == deadlineNanos) {
      hasTimer = false;
      dispatchRequests();
    }
  }

  /** The recent requests of a foreground class. */
  private static final class Activity {
    final IoClass ioClass;
    final AtomicInteger pendingCount = new AtomicInteger();
    volatile long lastEndNanos;

    Activity(IoClass ioClass, long lastEndNanos) {
      this.ioClass = ioClass;
      this.lastEndNanos = lastEndNanos;
    }

    boolean isActive(long nowNanos) {
      return pendingCount.get() > 0 || nowNanos - lastEndNanos < ACTIVITY_TIMEOUT_NANOS;
    }
  }

  /** A sequence of background requests. Guarded by the scheduler's lock. */
  private final class Queue {
    final IoClass ioClass;
    final DoubleSupplier backlog;

    /** Each element starts a request without blocking. */
    final ArrayDeque<Runnable> waiting = new ArrayDeque<>();

    boolean isRunning;
    long waitStartNanos;
    long lastStartNanos;
    long lastEndNanos = loop.getNanoTime();
    long lastDeviceNanos;

    /** The part of a recent request's duration for which it has blocked, as a moving average. */
    double deviceFraction = 1;

    /** The time that the queue leaves to others, as a multiple of the time that it takes. */
    double idleRatio;

    long congestedPauseNanos;

    Queue(IoClass ioClass, DoubleSupplier backlog) {
      checkArgument(!ioClass.isForeground, "ioClass=%s is not a background class", ioClass);
      this.ioClass = ioClass;
      this.backlog = backlog;
    }

    void recordDuration(long durationNanos, long cpuDemandNanos) {
      lastDeviceNanos = Math.max(0, durationNanos - cpuDemandNanos);
      if (durationNanos > 0) {
        deviceFraction += ((double) lastDeviceNanos / (double) durationNanos - deviceFraction) / 8;
      }
    }

    void updateIdleRatio(int foregroundShares) {
      double slack = 1 - Math.clamp(backlog.getAsDouble(), 0, 1);
      idleRatio = slack * slack * foregroundShares / ioClass.shares;
      congestedPauseNanos = (long) (slack * slack * CONGESTED_PAUSE_NANOS);
    }

    /** Returns the time until the next request is due, which is negative if it is overdue. */
    long computeDelayNanos(long nowNanos, boolean hasFreeSlot) {
      if (isRunning) {
        return Long.MAX_VALUE;
      }
      long maxDelayNanos = waitStartNanos - nowNanos + MAX_WAIT_NANOS;
      long delayNanos = lastEndNanos - nowNanos + (long) (idleRatio * (double) lastDeviceNanos);
      long turnNanos =
          hasFreeSlot || idleRatio == 0 ? Math.min(delayNanos, maxDelayNanos) : maxDelayNanos;
      long pauseNanos =
          Math.min(
              congestion.getRemainingNanos(nowNanos),
              lastEndNanos - nowNanos + congestedPauseNanos);
      return pauseNanos > 0
          ? Math.max(turnNanos, Math.min(pauseNanos, BACKLOG_POLL_NANOS))
          : turnNanos;
    }

    void runBlocking(Request request) throws IOException {
      var turn = new CompletableFuture<Boolean>();
      cpuDemand.takeNanos();
      submitRequest(this, () -> turn.complete(true));
      turn.join();
      try {
        request.run();
      } finally {
        completeRequest(this, cpuDemand.takeNanos());
      }
    }
  }
}
