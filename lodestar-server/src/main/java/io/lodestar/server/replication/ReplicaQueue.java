package io.lodestar.server.replication;

import java.util.ArrayDeque;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Replicas that wait for one step of the host, each at most once, in order of arrival. */
final class ReplicaQueue {
  private final int flag;
  private final ArrayDeque<HostedReplica> waiting = new ArrayDeque<>();

  /** {@code bit} is this queue's own bit in {@link HostedReplica#queueFlags}. */
  ReplicaQueue(int bit) {
    flag = 1 << bit;
  }

  boolean isEmpty() {
    return waiting.isEmpty();
  }

  void add(HostedReplica replica) {
    if ((replica.queueFlags & flag) == 0) {
      replica.queueFlags |= flag;
      waiting.add(replica);
    }
  }

  int size() {
    return waiting.size();
  }

  /**
   * Removes and visits the open replicas. Those that the action adds again wait for the next call.
   */
  void drain(Consumer<HostedReplica> action) {
    drainWhile(() -> true, action);
  }

  /** Like {@link #drain}, but leaves the rest waiting once {@code condition} is false. */
  void drainWhile(BooleanSupplier condition, Consumer<HostedReplica> action) {
    for (int remaining = waiting.size(); remaining > 0 && condition.getAsBoolean(); remaining--) {
      HostedReplica replica = waiting.remove();
      replica.queueFlags &= ~flag;
      if (!replica.isClosed()) {
        action.accept(replica);
      }
    }
  }
}
