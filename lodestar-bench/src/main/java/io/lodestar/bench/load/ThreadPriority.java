package io.lodestar.bench.load;

import io.lodestar.storage.disk.SystemCalls;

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
}
