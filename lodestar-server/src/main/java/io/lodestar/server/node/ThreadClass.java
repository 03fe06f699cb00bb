package io.lodestar.server.node;

import io.lodestar.storage.disk.SystemCalls;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How Linux schedules a server thread. By default, a woken event loop waits until a merge or a
 * compression has used up its time slice of several milliseconds, which is the whole latency budget
 * of a lookup. No class needs a privilege; on other systems they do nothing. See
 * journal/thread-scheduling.md.
 */
enum ThreadClass {
  /** A short slice, with which the thread preempts others on waking (Linux 6.12 and later). */
  LATENCY_CRITICAL(/* policy= */ 0, /* niceIncrement= */ 0, /* sliceNanos= */ 300_000),

  /**
   * {@code SCHED_BATCH}, which never preempts, with a tenth of the weight. On a single core it
   * keeps the whole weight: batching lets the event loops use all of that core at any load, and
   * tiering would fall minutes behind.
   */
  BACKGROUND(
      /* policy= */ 3,
      /* niceIncrement= */ Runtime.getRuntime().availableProcessors() == 1 ? 0 : 10,
      /* sliceNanos= */ 0),

  /**
   * {@code SCHED_IDLE}, which any other thread preempts at once. Other processes would starve it,
   * so it is only for a node that has its cores to itself, and for work that is not behind.
   */
  IDLE(/* policy= */ 5, /* niceIncrement= */ 0, /* sliceNanos= */ 0),
  /** A thread of a large background pool. 64 of them together have the weight of one loop. */
  LOWEST(/* policy= */ 3, /* niceIncrement= */ 19, /* sliceNanos= */ 0),

  /** Background work that is falling behind, with a third of the weight. */
  BACKLOGGED(/* policy= */ 3, BACKGROUND.niceIncrement / 2, /* sliceNanos= */ 0),

  /** Background work for which requests will soon wait, with the whole weight. */
  OVERDUE(/* policy= */ 3, /* niceIncrement= */ 0, /* sliceNanos= */ 0);

  private static final Logger LOG = LoggerFactory.getLogger(ThreadClass.class);

  // The layout of struct sched_attr.
  private static final int ATTRIBUTES_LENGTH = 48;
  private static final int POLICY_OFFSET = 4;
  private static final int NICE_OFFSET = 16;
  private static final int RUNTIME_OFFSET = 24;
  private static final int MAX_NICE = 19;

  private static final int SCHED_SETATTR = SystemCalls.selectConstant(314, 274);
  private static final int SCHED_GETATTR = SystemCalls.selectConstant(315, 275);

  private final int policy;
  private final int niceIncrement;
  private final long sliceNanos;

  ThreadClass(int policy, int niceIncrement, long sliceNanos) {
    this.policy = policy;
    this.niceIncrement = niceIncrement;
    this.sliceNanos = sliceNanos;
  }

  void assignToCurrentThread() {
    assignToThread(0);
  }

  void assignToThreads(String namePrefix) {
    listThreadIds(namePrefix).forEach(this::assignToThread);
  }

  /** Finds the threads by their native names, so that those of the JVM itself are included. */
  static List<Long> listThreadIds(String namePrefix) {
    List<Long> threadIds = new ArrayList<>();
    try (DirectoryStream<Path> tasks = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
      for (Path task : tasks) {
        if (namePrefix.isEmpty() || Files.readString(task.resolve("comm")).startsWith(namePrefix)) {
          threadIds.add(Long.parseLong(task.getFileName().toString()));
        }
      }
    } catch (IOException e) {
      LOG.debug("Cannot list the threads with namePrefix={}", namePrefix, e);
    }
    return threadIds;
  }

  private void assignToThread(long threadId) {
    if (!SystemCalls.IS_SUPPORTED) {
      return;
    }
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment attributes = arena.allocate(ATTRIBUTES_LENGTH, Long.BYTES);
      // Relative to the main thread, so that an operator's own nice value is kept.
      long status =
          SystemCalls.invokeCall(
              SCHED_GETATTR,
              ProcessHandle.current().pid(),
              attributes.address(),
              ATTRIBUTES_LENGTH,
              0,
              0);
      if (status == 0) {
        attributes.set(ValueLayout.JAVA_INT, POLICY_OFFSET, policy);
        attributes.set(
            ValueLayout.JAVA_INT,
            NICE_OFFSET,
            Math.min(attributes.get(ValueLayout.JAVA_INT, NICE_OFFSET) + niceIncrement, MAX_NICE));
        attributes.set(ValueLayout.JAVA_LONG, RUNTIME_OFFSET, sliceNanos);
        status = SystemCalls.invokeCall(SCHED_SETATTR, threadId, attributes.address(), 0, 0, 0);
      }
      if (status != 0) {
        LOG.debug("The kernel refused the scheduling class {}", this);
      }
    }
  }
}
