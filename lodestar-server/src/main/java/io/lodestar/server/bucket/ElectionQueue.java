package io.lodestar.server.bucket;

import io.lodestar.core.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * The requests that wait for the result of a bucket's election. If they were refused, the retries
 * of all clients would saturate the shards that elect. See journal/fault-latency.md.
 */
final class ElectionQueue {
  /** A replica that takes longer may be partitioned, so its clients must try the others. */
  private static final long TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final EventLoop loop;
  private List<Runnable> requests = new ArrayList<>();
  private EventLoop.Timer timer = () -> {};
  private boolean accepting = true;

  ElectionQueue(EventLoop loop) {
    this.loop = loop;
  }

  /** Returns false from a timeout until the next leader is known. */
  boolean isAccepting() {
    return accepting;
  }

  void addRequest(Runnable request) {
    if (requests.isEmpty()) {
      timer = loop.schedule(TIMEOUT_NANOS, this::abortWait);
    }
    requests.add(request);
  }

  void onLeaderElected() {
    abortWait();
    accepting = true;
  }

  /** Runs the requests in their order, and accepts no further ones. */
  void abortWait() {
    accepting = false;
    timer.cancel();
    List<Runnable> released = requests;
    requests = new ArrayList<>();
    released.forEach(Runnable::run);
  }
}
