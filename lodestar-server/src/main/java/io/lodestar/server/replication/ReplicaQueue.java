package io.lodestar.server.replication;

import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Replicas that wait for one step of the host, each at most once, in order of arrival. */
final class ReplicaQueue {
  /** A host has one queue of each kind, with its own bit in {@link HostedReplica#queueFlags}. */
  enum Kind {
    PROCESS,
    READ,
    LEADER_APPLY,
    FOLLOWER_APPLY,
    APPLY_DELAY,
    SEAL,
    SEALED,
    SEND,
    NEXT_SYNC,
    CURRENT_SYNC,
    TICK
  }

  private final int flag;
  private final ArrayDeque<HostedReplica> waiting = new ArrayDeque<>();

  @SuppressWarnings("EnumOrdinal") // The bits never leave the process.
  ReplicaQueue(Kind kind) {
    flag = 1 << kind.ordinal();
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

  /** Moves the matching replicas ahead of the others, and keeps the order within both parts. */
  void moveToFront(Predicate<HostedReplica> isUrgent) {
    List<HostedReplica> urgent = waiting.stream().filter(isUrgent).toList();
    waiting.removeIf(isUrgent);
    urgent.reversed().forEach(waiting::addFirst);
  }

  boolean contains(HostedReplica replica) {
    return (replica.queueFlags & flag) != 0;
  }

  int size() {
    return waiting.size();
  }

  /**
   * Removes and visits the open replicas. Those that the action adds again wait for the next call.
   */
  void drain(Consumer<HostedReplica> action) {
    for (int remaining = waiting.size(); remaining > 0; remaining--) {
      visitFirst(action);
    }
  }

  /** Removes the first replica, and visits it if it is open. */
  void visitFirst(Consumer<HostedReplica> action) {
    HostedReplica replica = removeFirst();
    if (!replica.isClosed()) {
      action.accept(replica);
    }
  }

  HostedReplica removeFirst() {
    HostedReplica replica = waiting.remove();
    replica.queueFlags &= ~flag;
    return replica;
  }
}
