package io.lodestar.testkit.simulation;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.core.version.Release;
import java.time.Duration;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Simulated time and the processes that live in it. Everything runs on the calling thread, inside
 * the {@code run} methods, in an order that depends only on the seed.
 *
 * <p>With the system property {@code simulation.trace} set to true, the thread's name shows the
 * simulated time and the current process, and so does every log line.
 */
public final class Simulation {
  private static final boolean TRACE = Boolean.getBoolean("simulation.trace");

  /** An action at a simulated time. It belongs to {@code process}, if that is not null. */
  static final class Event implements Comparable<Event>, EventLoop.Timer {
    private final long timeNanos;
    private final long sequence;
    private final @Nullable SimulatedProcess process;
    private @Nullable Runnable action;

    /** The loop of {@link #process} that runs the action, if it is known. */
    @Nullable EventLoop loop;

    private Event(
        long timeNanos, long sequence, @Nullable SimulatedProcess process, Runnable action) {
      this.timeNanos = timeNanos;
      this.sequence = sequence;
      this.process = process;
      this.action = action;
    }

    @Override
    public void cancel() {
      action = null;
    }

    @Override
    public int compareTo(Event other) {
      int order = Long.compare(timeNanos, other.timeNanos);
      return order != 0 ? order : Long.compare(sequence, other.sequence);
    }

    void run() {
      if (action != null) {
        action.run();
      }
    }
  }

  private final SplittableRandom random;
  private final SimulatedNetwork network;
  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private long nowNanos;
  private long nextSequence;
  private long fingerprint;
  private @Nullable SimulatedProcess currentProcess;
  private @Nullable AssertionError failure;

  public Simulation(long seed) {
    random = new SplittableRandom(seed);
    network = new SimulatedNetwork(this, random.split());
  }

  public SplittableRandom getRandom() {
    return random;
  }

  public SimulatedNetwork getNetwork() {
    return network;
  }

  /** Returns the process whose event is running, or null. */
  public @Nullable SimulatedProcess getCurrentProcess() {
    return currentProcess;
  }

  public long getNanoTime() {
    return nowNanos;
  }

  /** Returns what a right wall clock shows. */
  public long getTrueTimeMicros() {
    return SimulatedProcess.START_TIME_MICROS + nowNanos / 1000;
  }

  /** Returns a hash of the times of all events so far, which two runs of one seed share. */
  public long getFingerprint() {
    return fingerprint;
  }

  /**
   * Starts a process on {@code host}, which is also the host name of the addresses it listens on.
   */
  public SimulatedProcess startProcess(String host) {
    return startProcess(host, Release.CURRENT);
  }

  /** Starts a process that negotiates and finalizes as {@code release} would. */
  public SimulatedProcess startProcess(String host, Release release) {
    return new SimulatedProcess(this, network.getHost(host), random.split(), release);
  }

  /** Runs {@code action} after {@code delay}, outside any process. */
  public void schedule(Duration delay, Runnable action) {
    addEvent(nowNanos + delay.toNanos(), null, action);
  }

  public void runFor(Duration duration) {
    long deadlineNanos = nowNanos + duration.toNanos();
    while (runNextEvent(deadlineNanos)) {}
  }

  /**
   * Runs until {@code condition} holds after an event, and fails if it takes over {@code timeout}.
   */
  public void runUntil(String description, Duration timeout, BooleanSupplier condition) {
    long deadlineNanos = nowNanos + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      if (!runNextEvent(deadlineNanos)) {
        throw new AssertionError("timed out after " + timeout + " waiting until " + description);
      }
    }
  }

  /** Runs until {@code future} completes, and returns its value like {@code join}. */
  @CanIgnoreReturnValue
  public <T> T await(String description, Duration timeout, CompletableFuture<T> future) {
    runUntil(description, timeout, future::isDone);
    return future.join();
  }

  /** Fails the current {@code run} call after this event, even if a future catches exceptions. */
  public void fail(String message, @Nullable Throwable cause) {
    if (failure == null) {
      failure = new AssertionError("at %.6f s: %s".formatted(nowNanos / 1e9, message), cause);
    }
  }

  @CanIgnoreReturnValue
  Event addEvent(long timeNanos, @Nullable SimulatedProcess process, Runnable action) {
    var event = new Event(timeNanos, nextSequence++, process, action);
    events.add(event);
    return event;
  }

  @CanIgnoreReturnValue
  Event addLoopEvent(
      long timeNanos, SimulatedProcess process, @Nullable EventLoop loop, Runnable action) {
    Event event = addEvent(timeNanos, process, action);
    event.loop = loop;
    return event;
  }

  /** Queues overdue events again. They keep their times, and so precede all others in order. */
  void requeueEvents(List<Event> overdueEvents) {
    events.addAll(overdueEvents);
  }

  private boolean runNextEvent(long deadlineNanos) {
    if (failure != null) {
      throw failure;
    }
    Event event = events.peek();
    if (event == null || event.timeNanos > deadlineNanos) {
      nowNanos = deadlineNanos;
      return false;
    }
    events.remove();
    if (event.action == null) {
      return true;
    }
    nowNanos = Math.max(nowNanos, event.timeNanos);
    fingerprint = 31 * fingerprint + nowNanos;
    if (TRACE) {
      Thread.currentThread()
          .setName(
              "%.6f %s".formatted(nowNanos / 1e9, event.process == null ? "-" : event.process));
    }
    currentProcess = event.process;
    if (event.process == null) {
      event.run();
    } else {
      event.process.runEvent(event);
    }
    if (failure != null) {
      throw failure;
    }
    return true;
  }
}
