package io.lodestar.server.node;

import io.lodestar.storage.disk.SystemCalls;
import java.util.List;

/**
 * Makes a killed process close its sockets before it frees its memory, so that peers and clients
 * fail over without waiting for that. See journal/fault-latency.md.
 *
 * <p>On Linux, the last thread to exit frees the memory, and only then releases its file table. The
 * threads started here have empty file tables of their own, and exit last on their cores.
 */
final class ExitThreads {
  private static final int CLOSE_RANGE = 436;
  private static final int CLOSE_RANGE_UNSHARE = 2;
  private static final long MAX_DESCRIPTOR = 0xffff_ffffL;
  private static final int PPOLL = SystemCalls.selectConstant(271, 73);
  private static final int GETPID = SystemCalls.selectConstant(39, 172);

  /**
   * The JVM specializes a method handle after 127 calls. That loads classes, which crashes the
   * process if it happens on a thread without descriptors.
   */
  private static final int WARM_UP_CALL_COUNT = 256;

  private ExitThreads() {}

  /** Starts one thread on each of {@code cores}. */
  static void startThreads(List<Integer> cores) {
    if (SystemCalls.IS_SUPPORTED) {
      for (int i = 0; i < WARM_UP_CALL_COUNT; i++) {
        SystemCalls.invokeCall(GETPID, 0, 0, 0, 0, 0);
      }
      for (int core : cores) {
        Thread.ofPlatform().name("exit-" + core).daemon().start(() -> awaitExit(core));
      }
    }
  }

  private static void awaitExit(int core) {
    CpuAffinity.pinCurrentThread(List.of(core));
    ThreadClass.LAST.assignToCurrentThread();
    // Without descriptors this thread can neither log nor load a class.
    if (SystemCalls.invokeCall(CLOSE_RANGE, 0, MAX_DESCRIPTOR, CLOSE_RANGE_UNSHARE, 0, 0) == 0) {
      while (true) {
        SystemCalls.invokeCall(PPOLL, 0, 0, 0, 0, 0);
      }
    }
  }
}
