package io.lodestar.bench.store;

import java.util.concurrent.Executor;

/**
 * A thread that sends the requests of several clients. If it also runs their I/O, a request and its
 * result never pass between threads. Its tasks must not wait for a result.
 */
public interface ClientThread extends Executor, AutoCloseable {
  /** Opens a client with connections of its own. Call it from another thread. */
  StoreClient connectClient();

  /** Runs {@code task} on this thread after {@code delayNanos}. Call it from this thread. */
  void schedule(long delayNanos, Runnable task);

  /** Ends the thread. Close its clients first. */
  @Override
  void close();
}
