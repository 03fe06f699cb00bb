package io.lodestar.server.replication;

import io.lodestar.core.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/** The replicas that have committed entries to apply. They take turns, in passes over the queue. */
final class ApplyQueue {
  /** A callback ends in a socket write of 10 to 20 microseconds, which follows the slice. */
  private static final int CALLBACKS_PER_ITERATION = 6;

  private final ReplicaQueue replicas;
  private final SlicedTask task;
  private final PacedTask callbackTask;
  private final List<Runnable> passCallbacks = new ArrayList<>();
  private final ArrayDeque<Runnable> dueCallbacks = new ArrayDeque<>();

  /** The replicas that the current pass has yet to visit. */
  private int remainingCount;

  ApplyQueue(EventLoop loop, ReplicaQueue.Kind kind) {
    replicas = new ReplicaQueue(kind);
    task = new SlicedTask(loop, this::applyNext);
    callbackTask = new PacedTask(loop, 0, 1, this::runDueCallbacks);
  }

  void add(HostedReplica replica) {
    replicas.add(replica);
    task.request();
  }

  /** Runs {@code callback} in a later task, and not before the end of the current pass. */
  void runAfterPass(Runnable callback) {
    passCallbacks.add(callback);
    releaseCallbacksBetweenPasses();
  }

  private boolean applyNext() {
    if (replicas.isEmpty()) {
      return false;
    }
    if (remainingCount == 0) {
      remainingCount = replicas.size();
    }
    replicas.visitFirst(HostedReplica::applyEntries);
    remainingCount--;
    releaseCallbacksBetweenPasses();
    return !replicas.isEmpty();
  }

  private void releaseCallbacksBetweenPasses() {
    if (remainingCount == 0 && !passCallbacks.isEmpty()) {
      dueCallbacks.addAll(passCallbacks);
      passCallbacks.clear();
      callbackTask.request();
    }
  }

  private void runDueCallbacks() {
    // With thousands of clients, a fixed number per iteration would fall behind.
    int count = Math.max(CALLBACKS_PER_ITERATION, dueCallbacks.size() / 8);
    for (; count > 0 && !dueCallbacks.isEmpty(); count--) {
      dueCallbacks.remove().run();
    }
    if (!dueCallbacks.isEmpty()) {
      callbackTask.request();
    }
  }
}
