package io.lodestar.server.tiering;

import io.lodestar.core.rpc.Empty;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Limits the files that are open at once, and so tiering's memory. Used on the control loop. */
final class JobQueue {
  private final int maxActiveCount;
  private final ArrayDeque<Runnable> waiting = new ArrayDeque<>();
  private int activeCount;

  JobQueue(int maxActiveCount) {
    this.maxActiveCount = maxActiveCount;
  }

  int getMaxActiveCount() {
    return maxActiveCount;
  }

  /** Starts {@code job} when its turn comes. Its result must complete on the control loop. */
  <T> CompletableFuture<T> submitJob(Supplier<CompletableFuture<T>> job) {
    var turn = new CompletableFuture<Empty>();
    CompletableFuture<T> result =
        turn.thenCompose(_ -> job.get())
            .whenComplete(
                (_, _) -> {
                  activeCount--;
                  startJobs();
                });
    waiting.add(() -> turn.complete(Empty.INSTANCE));
    startJobs();
    return result;
  }

  private void startJobs() {
    while (activeCount < maxActiveCount && !waiting.isEmpty()) {
      activeCount++;
      waiting.remove().run();
    }
  }
}
