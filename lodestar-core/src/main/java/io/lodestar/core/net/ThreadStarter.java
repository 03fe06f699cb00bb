package io.lodestar.core.net;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** A thread that keeps its creator's scheduling priority, and passes it to those that it starts. */
final class ThreadStarter {
  private final ExecutorService executor =
      Executors.newSingleThreadExecutor(new DefaultThreadFactory("starter", /* daemon= */ true));

  ThreadStarter() {
    runAndWait(() -> {});
  }

  /** The wait keeps the caller's submissions in order. */
  void runAndWait(Runnable submission) {
    CompletableFuture.runAsync(submission, executor).join();
  }
}
