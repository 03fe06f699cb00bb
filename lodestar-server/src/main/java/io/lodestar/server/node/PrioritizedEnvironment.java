package io.lodestar.server.node;

import io.lodestar.core.runtime.Environment;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.core.runtime.IdleThreads;
import io.lodestar.core.runtime.Network;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.DoubleSupplier;
import java.util.stream.Stream;

/** Gives each thread of a server its {@link ThreadClass} and its cores. */
record PrioritizedEnvironment(Environment delegate, CorePinner cores) implements Environment {
  private static final double OVERDUE_BACKLOG = 0.9;
  private static final ThreadLocal<Boolean> IS_CONFIGURED = ThreadLocal.withInitial(() -> false);

  @Override
  public EventLoop newEventLoop(String name) {
    EventLoop loop = delegate.newEventLoop(name);
    loop.execute(() -> configureThread(name, ThreadClass.LATENCY_CRITICAL));
    return loop;
  }

  @Override
  public Executor newBlockingExecutor(String name, int threadCount) {
    return newExecutor(name, threadCount, ThreadClass.LATENCY_CRITICAL);
  }

  @Override
  public Executor newBackgroundExecutor(String name, int threadCount) {
    return newExecutor(name, threadCount, ThreadClass.BACKGROUND);
  }

  @Override
  public Executor newLowestPriorityExecutor(String name, int threadCount) {
    return newExecutor(name, threadCount, ThreadClass.LOWEST);
  }

  /** An unprivileged thread cannot regain weight, so each weight has its own threads. */
  @Override
  public Executor newBackgroundExecutor(String name, int threadCount, DoubleSupplier backlog) {
    Executor idle = newExecutor(name, threadCount, ThreadClass.IDLE);
    List<Executor> executors =
        Stream.of(ThreadClass.BACKGROUND, ThreadClass.BACKLOGGED, ThreadClass.OVERDUE)
            .map(threadClass -> newExecutor(name, threadCount, threadClass))
            .toList();
    return task -> {
      double currentBacklog = backlog.getAsDouble();
      if (!cores.isPinned()) {
        long index = (long) (currentBacklog * executors.size());
        executors.get(Math.clamp(index, 0, executors.size() - 1)).execute(task);
      } else if (currentBacklog < OVERDUE_BACKLOG) {
        // Any weight in between would delay the shards or crowd the few other cores.
        idle.execute(
            () -> {
              IdleThreads.registerCurrentThread(backlog);
              task.run();
            });
      } else {
        executors.getLast().execute(task);
      }
    };
  }

  @Override
  public Network getNetwork() {
    return delegate.getNetwork();
  }

  @Override
  public long getCpuDemandNanos() {
    return CpuDemand.getTotalNanos();
  }

  @Override
  public void halt(String reason, Throwable cause) {
    delegate.halt(reason, cause);
  }

  private Executor newExecutor(String name, int threadCount, ThreadClass threadClass) {
    Executor executor = delegate.newBlockingExecutor(name, threadCount);
    return task ->
        executor.execute(
            () -> {
              configureThread(name, threadClass);
              task.run();
            });
  }

  private void configureThread(String name, ThreadClass threadClass) {
    if (!IS_CONFIGURED.get()) {
      IS_CONFIGURED.set(true);
      cores.addThread(CpuAffinity.getCurrentThreadId(), name, threadClass);
      threadClass.assignToCurrentThread();
    }
  }
}
