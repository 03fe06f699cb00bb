package io.lodestar.server.replication;

import io.lodestar.core.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;

/** The replicas that have committed entries to apply. They take turns, in passes over the queue. */
final class ApplyQueue {
  private final ReplicaQueue replicas;
  private final SlicedTask task;
  private List<Runnable> passCallbacks = new ArrayList<>();

  /** The replicas that the current pass has yet to visit. */
  private int remainingCount;

  ApplyQueue(EventLoop loop, ReplicaQueue.Kind kind) {
    replicas = new ReplicaQueue(kind);
    task = new SlicedTask(loop, this::applyNext);
  }

  void add(HostedReplica replica) {
    replicas.add(replica);
    task.request();
  }

  /** Runs {@code callback} at the end of the current pass, or at once between two passes. */
  void runAfterPass(Runnable callback) {
    if (remainingCount == 0) {
      callback.run();
    } else {
      passCallbacks.add(callback);
    }
  }

  private boolean applyNext() {
    if (replicas.isEmpty()) {
      return false;
    }
    if (remainingCount == 0) {
      remainingCount = replicas.size();
    }
    replicas.visitFirst(HostedReplica::applyEntries);
    if (--remainingCount == 0 && !passCallbacks.isEmpty()) {
      List<Runnable> callbacks = passCallbacks;
      passCallbacks = new ArrayList<>();
      callbacks.forEach(Runnable::run);
    }
    return !replicas.isEmpty();
  }
}
