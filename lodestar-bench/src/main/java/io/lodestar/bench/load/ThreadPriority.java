package io.lodestar.bench.load;

import io.lodestar.storage.disk.SystemCalls;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;

/**
 * The Linux priority of a thread that shares its cores with the collector and the compiler. Among a
 * hundred readers of equal priority those starve, which makes the readers slower still.
 */
enum ThreadPriority {
  LIVE_READER(10),

  /** Replays and queries of history, which have no latency limit and use every core they get. */
  HISTORY_READER(19);

  private static final int GETPRIORITY = SystemCalls.selectConstant(140, 141);
  private static final int SETPRIORITY = SystemCalls.selectConstant(141, 140);

  private static final int SCHED_SETSCHEDULER = SystemCalls.selectConstant(144, 119);
  private static final int SCHED_FIFO = 1;
  private static final int SCHED_RESET_ON_FORK = 0x4000_0000;

  /** The system call returns this minus the nice value. */
  private static final int NICE_ORIGIN = 20;

  private final int nice;

  ThreadPriority(int nice) {
    this.nice = nice;
  }

  /** Threads that the current thread starts later inherit the priority. It is never raised. */
  void assignToCurrentThread() {
    if (SystemCalls.IS_SUPPORTED
        && NICE_ORIGIN - SystemCalls.invokeCall(GETPRIORITY, 0, 0, 0, 0, 0) < nice) {
      SystemCalls.invokeCall(SETPRIORITY, 0, 0, nice, 0, 0);
    }
  }

  /**
   * Lets the current thread preempt all ordinary ones. It does nothing without {@code
   * CAP_SYS_NICE}, and the dispatch lag then shows any wait for a core.
   */
  static void assignRealTimeToCurrentThread() {
    if (SystemCalls.IS_SUPPORTED) {
      try (Arena arena = Arena.ofConfined()) {
        MemorySegment priority = arena.allocateFrom(ValueLayout.JAVA_INT, 1);
        SystemCalls.invokeCall(
            SCHED_SETSCHEDULER, 0, SCHED_FIFO | SCHED_RESET_ON_FORK, priority.address(), 0, 0);
      }
    }
  }
}
