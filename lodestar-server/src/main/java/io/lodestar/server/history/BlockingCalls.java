package io.lodestar.server.history;

import io.lodestar.core.runtime.EventLoop;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Moves blocking work off an event loop. */
public final class BlockingCalls {
  private BlockingCalls() {}

  /** Runs {@code work} on {@code executor}, and completes the result on {@code loop}. */
  public static <T> CompletableFuture<T> run(Executor executor, EventLoop loop, Callable<T> work) {
    var result = new CompletableFuture<T>();
    executor.execute(
        () -> {
          try {
            T value = work.call();
            loop.execute(() -> result.complete(value));
          } catch (Exception e) {
            loop.execute(() -> result.completeExceptionally(e));
          }
        });
    return result;
  }
}
