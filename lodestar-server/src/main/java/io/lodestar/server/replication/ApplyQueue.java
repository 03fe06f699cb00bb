package io.lodestar.server.replication;

import java.util.ArrayList;
import java.util.List;

/**
 * The replicas that have committed entries to apply. They are served round-robin, in passes over
 * the queue.
 */
final class ApplyQueue {
  private final ReplicaQueue replicas;

  private final SliceScheduler.Task task;

  private final List<Runnable> passCallbacks = new ArrayList<>();

  /** The replicas that the current pass has yet to visit. */
  private int remainingCount;

  ApplyQueue(SliceScheduler slices, ReplicaQueue.Kind kind, long maxDeferralNanos) {

    replicas = new ReplicaQueue(kind);
    task = slices.newTask(this::applyNext, maxDeferralNanos);
  }

  void add(HostedReplica replica) {
    replicas.add(replica);
    task.request();
  }

  /** Runs {@code callback} at the end of the current pass, or at once if there is none. */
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
      List<Runnable> callbacks = List.copyOf(passCallbacks);
      passCallbacks.clear();
      callbacks.forEach(Runnable::run);
    }
  }
}
