package io.lodestar.bench.load;

import com.google.common.base.Throwables;
import io.lodestar.core.usage.CoreTimes;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Starts the threads of a process, keeps their first failure, and measures their CPU time. */
final class WorkerThreads {
  /** The body of a thread. */
  interface Task {
    void run() throws InterruptedException;
  }

  /** The CPU use since the previous measurement; see {@link Sample}. */
  record CpuUse(
      double processRatio, double busiestThreadRatio, Map<String, Double> coreSetRatios) {}

  private final Set<Thread> threads = ConcurrentHashMap.newKeySet();
  private final Map<Thread, Long> monitoredCpuNanos = new ConcurrentHashMap<>();
  private final AtomicReference<@Nullable String> failure = new AtomicReference<>();

  /** Read before any thread is pinned, which changes what it would get. */
  private final int coreCount = Runtime.getRuntime().availableProcessors();

  private long measuredAtNanos = System.nanoTime();
  private long processCpuNanos;
  private CoreTimes coreTimes = CoreTimes.readTimes();
  private volatile Map<String, List<Integer>> coreSets = Map.of();

  Thread startThread(String name, Task task) {
    Thread thread =
        Thread.ofPlatform()
            .name(name)
            .daemon()
            .unstarted(
                () -> {
                  try {
                    task.run();
                  } catch (InterruptedException e) {
                    Thread.currentThread().interrupt();
                  } catch (RuntimeException | Error e) {
                    recordFailure(name, e);
                  } finally {
                    threads.remove(Thread.currentThread());
                    monitoredCpuNanos.remove(Thread.currentThread());
                  }
                });
    threads.add(thread);
    thread.start();
    return thread;
  }

  /** Starts a thread that distorts the measurement if it needs a whole core. */
  Thread startMonitoredThread(String name, Task task) {
    return startThread(
        name,
        () -> {
          monitorCurrentThread();
          task.run();
        });
  }

  /**
   * Measures each of {@code coreSets} from now on, and enables thread priorities. Call it only if
   * no other process uses these cores, or that would take them.
   */
  void setExclusiveCores(Map<String, List<Integer>> coreSets) {
    this.coreSets = coreSets;
  }

  void lowerPriority(ThreadPriority priority) {
    if (!coreSets.isEmpty()) {
      priority.assignToCurrentThread();
    }
  }

  void monitorCurrentThread() {
    monitoredCpuNanos.put(
        Thread.currentThread(), ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime());
  }

  private void recordFailure(String threadName, Throwable error) {
    // A failed precondition describes itself; anything else is a bug and needs its stack trace.
    String reason =
        error instanceof IllegalStateException
            ? error.getMessage()
            : Throwables.getStackTraceAsString(error);
    failure.compareAndSet(null, threadName + ": " + reason);
  }

  int getCoreCount() {
    return coreCount;
  }

  @Nullable String getFailure() {
    return failure.get();
  }

  CpuUse measureCpuUse() {
    long nowNanos = System.nanoTime();
    double elapsedNanos = (double) Math.max(1, nowNanos - measuredAtNanos);
    measuredAtNanos = nowNanos;
    long busiestNanos = 0;
    for (Thread thread : List.copyOf(monitoredCpuNanos.keySet())) {
      long cpuNanos = ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId());
      Long previous = monitoredCpuNanos.replace(thread, cpuNanos);
      busiestNanos = Math.max(busiestNanos, previous == null ? 0 : cpuNanos - previous);
    }
    long previousCpuNanos = processCpuNanos;
    processCpuNanos =
        ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toNanos();
    CoreTimes previousTimes = coreTimes;
    coreTimes = CoreTimes.readTimes();
    Map<String, Double> coreSetRatios = new TreeMap<>();
    coreSets.forEach(
        (name, cores) -> coreSetRatios.put(name, coreTimes.computeBusyRatio(previousTimes, cores)));
    return new CpuUse(
        (processCpuNanos - previousCpuNanos) / (elapsedNanos * coreCount),
        busiestNanos / elapsedNanos,
        coreSetRatios);
  }

  void interruptAll() {
    threads.forEach(Thread::interrupt);
  }
}
