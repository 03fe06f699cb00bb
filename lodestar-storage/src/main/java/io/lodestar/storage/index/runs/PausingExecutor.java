package io.lodestar.storage.index.runs;

import io.lodestar.core.runtime.EventLoop;
import java.util.concurrent.Executor;

/** An executor with the clock and the timers of an event loop. Thread-safe. */
record PausingExecutor(EventLoop loop, Executor delegate) implements Executor {
  @Override
  public void execute(Runnable task) {
    delegate.execute(task);
  }

  void executeAfter(long pauseNanos, Runnable task) {
    if (pauseNanos > 0) {
      loop.execute(() -> loop.schedule(pauseNanos, () -> execute(task)));
    } else {
      execute(task);
    }
  }

  long getNanoTime() {
    return loop.getNanoTime();
  }
}
