package io.lodestar.server.replication;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * The replicas that have committed entries to apply. They are served round-robin, in passes over
 * the queue.
 */
final class ApplyQueue {
  /** A callback ends in a socket write of 10 to 20 microseconds, which follows the slice. */
  private static final int CALLBACKS_PER_ITERATION = 6;

  private final ReplicaQueue replicas;
  private final SliceScheduler slices;
  private final SliceScheduler.Task task;
  private final SliceScheduler.Task callbackTask;
  private final List<Runnable> passCallbacks = new ArrayList<>();
  private final ArrayDeque<Runnable> dueCallbacks = new ArrayDeque<>();

  /** The replicas that the current pass has yet to visit. */
  private int remainingCount;

  ApplyQueue(SliceScheduler slices, ReplicaQueue.Kind kind, long maxDeferralNanos) {
    this.slices = slices;
    replicas = new ReplicaQueue(kind);
    task = slices.newTask(this::applyNext, maxDeferralNanos);
    callbackTask = slices.newTask(this::runDueCallbacks);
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

  private boolean runDueCallbacks() {
    // With thousands of clients, a fixed number per iteration would fall behind.
    int count = Math.max(CALLBACKS_PER_ITERATION, dueCallbacks.size() / 8);
    for (; count > 0 && !dueCallbacks.isEmpty(); count--) {
      dueCallbacks.remove().run();
    }
    slices.endSlice();
    return !dueCallbacks.isEmpty();
  }
}
