package io.lodestar.bench.store;

import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** The {@link ClientThread} of a store whose clients have I/O threads of their own. */
final class ExecutorClientThread implements ClientThread {
  private final Supplier<StoreClient> connector;
  private final ScheduledThreadPoolExecutor executor;

  ExecutorClientThread(String name, Supplier<StoreClient> connector) {
    this.connector = connector;
    executor =
        new ScheduledThreadPoolExecutor(
            1,
            Thread.ofPlatform().name(name).daemon().factory(),
            new ThreadPoolExecutor.DiscardPolicy());
  }

  @Override
  public StoreClient connectClient() {
    return connector.get();
  }

  @Override
  public void execute(Runnable task) {
    executor.execute(task);
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    var _ = executor.schedule(task, delayNanos, TimeUnit.NANOSECONDS);
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }
}
