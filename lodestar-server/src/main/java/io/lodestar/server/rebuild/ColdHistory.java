package io.lodestar.server.rebuild;

import io.lodestar.core.runtime.EventLoop;
import io.lodestar.history.HistoryReader;
import io.lodestar.server.concurrent.Futures;
import java.io.Closeable;
import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gives an event loop access to the blocking readers of cold history. */
public record ColdHistory(HistoryReader reader, Executor executor, EventLoop loop) {
  private static final Logger LOG = LoggerFactory.getLogger(ColdHistory.class);

  /**
   * Runs {@code task} on the executor, and completes on the loop. A file that it cannot read is
   * reported for repair.
   */
  public <T> CompletableFuture<T> callBlocking(Callable<T> task) {
    return Futures.callBlocking(
        executor,
        loop,
        () -> {
          try {
            return task.call();
          } catch (IOException e) {
            reader.getStore().reportReadFailure(e);
            throw e;
          }
        });
  }

  /** Closes a reader that has no call in progress. */
  public void closeReader(Closeable resource) {
    executor.execute(
        () -> {
          try {
            resource.close();
          } catch (IOException e) {
            LOG.debug("Cannot close a history reader", e);
          }
        });
  }
}
