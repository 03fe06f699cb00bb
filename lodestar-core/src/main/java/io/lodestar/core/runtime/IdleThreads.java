package io.lodestar.core.runtime;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.DoubleSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Schedules the threads of Linux's idle class. Linux gives such a thread a turn on a busy core now
 * and then, and ends it only at the next timer tick, so an event loop would wait for 4 ms. It also
 * gives them all equal shares, so a compaction would make a flush overdue. See
 * journal/thread-scheduling.md.
 */
public final class IdleThreads {
  private static final long YIELD_INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(200);
  private static final long PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private static final class State {
    final DoubleSupplier backlog;
    long lastYieldNanos = System.nanoTime();

    State(DoubleSupplier backlog) {
      this.backlog = backlog;
    }
  }

  private static final ThreadLocal<@Nullable State> STATE = new ThreadLocal<>();
  private static final BacklogArbiter ARBITER = new BacklogArbiter(System.nanoTime());

  private IdleThreads() {}

  /** Declares that the calling thread is in the idle class, and works off {@code backlog}. */
  public static void registerCurrentThread(DoubleSupplier backlog) {
    if (STATE.get() == null) {
      STATE.set(new State(backlog));
    }
  }

  /**
   * Long computations call this about every 100 µs. It does nothing on a thread that is not
   * registered, which a yield would cost its share of the core.
   */
  public static void yieldIfDue() {
    State state = STATE.get();
    if (state != null && System.nanoTime() - state.lastYieldNanos >= YIELD_INTERVAL_NANOS) {
      yieldCore();
      while (!ARBITER.tryRun(state.backlog.getAsDouble(), System.nanoTime())) {
        LockSupport.parkNanos(PAUSE_NANOS);
      }
      state.lastYieldNanos = System.nanoTime();
    }
  }

  @SuppressWarnings("ThreadPriorityCheck") // Only latency depends on it.
  private static void yieldCore() {
    Thread.yield();
  }
}
