package io.lodestar.server.replication;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Replicas that wait for one step of the host, each at most once, in order of arrival. */
final class ReplicaQueue {
  private final int flag;
  private List<HostedReplica> waiting = new ArrayList<>();
  private List<HostedReplica> spare = new ArrayList<>();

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
    List<HostedReplica> batch = waiting;
    waiting = spare;
    spare = batch;
    for (HostedReplica replica : batch) {
      replica.queueFlags &= ~flag;
      if (!replica.isClosed()) {
        action.accept(replica);
      }
    }
    batch.clear();
  }
}
