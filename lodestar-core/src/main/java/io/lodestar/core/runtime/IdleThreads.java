package io.lodestar.core.runtime;

import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Lets the threads of Linux's idle class return a busy core early. Linux gives such a thread a turn
 * now and then, and ends it only at the next timer tick, so an event loop would wait for 4 ms. See
 * journal/thread-scheduling.md.
 */
public final class IdleThreads {
  private static final long YIELD_INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(200);

  private static final class State {
    long lastYieldNanos = System.nanoTime();
  }

  private static final ThreadLocal<@Nullable State> STATE = new ThreadLocal<>();

  private IdleThreads() {}

  public static void registerCurrentThread() {
    STATE.set(new State());
  }

  /**
   * Long computations call this about every 100 µs. It does nothing on a thread that is not
   * registered, which a yield would cost its share of the core.
   */
  public static void yieldIfDue() {
    State state = STATE.get();
    if (state != null && System.nanoTime() - state.lastYieldNanos >= YIELD_INTERVAL_NANOS) {
      yieldCore();
      state.lastYieldNanos = System.nanoTime();
    }
  }

  @SuppressWarnings("ThreadPriorityCheck") // Only latency depends on it.
  private static void yieldCore() {
    Thread.yield();
  }
}
