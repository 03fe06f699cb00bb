package io.lodestar.server.node;

import io.lodestar.core.runtime.Environment;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.core.runtime.Network;
import java.util.concurrent.Executor;

/** Gives each thread of a server its {@link ThreadClass}. */
record PrioritizedEnvironment(Environment delegate) implements Environment {
  @Override
  public EventLoop newEventLoop(String name) {
    EventLoop loop = delegate.newEventLoop(name);
    loop.execute(ThreadClass.LATENCY_CRITICAL::assignToCurrentThread);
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
  public Network getNetwork() {
    return delegate.getNetwork();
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
              threadClass.assignToCurrentThread();
              task.run();
            });
  }
}
