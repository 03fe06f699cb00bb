package io.lodestar.server.replication;

import io.lodestar.core.runtime.EventLoop;
import io.lodestar.server.replication.ReplicaQueue.Kind;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Runs a shard's rounds. A round visits each leader that has waiting writes, and lets it evaluate
 * and propose all of them together. Their entries then leave in one frame per peer and one WAL
 * write. See journal/rounds.md.
 */
final class RoundRunner {
  /** Leaders are prepared together up to this many writes, whose cache misses then overlap. */
  private static final int BATCH_WRITE_COUNT = 32;

  /** A hot group waits for the next round after this many entries, so that others get a turn. */
  private static final int MAX_VISIT_COUNT = 32;

  /**
   * From this duration of a round on, each group gets one entry. With large rows, a round would
   * otherwise last for seconds, in which the queued writes of other groups could not even expire.
   */
  private static final long LONG_ROUND_NANOS = 32_000_000;

  /** A longer round releases its entries in parts, so that replication overlaps evaluation. */
  private static final long MAX_HOLD_NANOS = 4_000_000;

  private final EventLoop loop;
  private final Consumer<HostedReplica> requeue;
  private final Consumer<HostedReplica> release;

  private final ReplicaQueue waiting = new ReplicaQueue(Kind.SEAL);
  private final ReplicaQueue held = new ReplicaQueue(Kind.SEALED);
  private final List<HostedReplica> batch = new ArrayList<>();

  /** The groups that got only one entry in a long round. They start the next one. */
  private final Set<HostedReplica> deprivedLeaders = new HashSet<>();

  /** The replicas at the head of {@link #waiting} that belong to the round in progress. */
  private int remainingCount;

  private int visitCount;

  private long roundStartNanos;
  private long holdStartNanos;
  private boolean sealing;

  /**
   * @param requeue takes a leader that has writes left for the next round
   * @param release sends and syncs the entries of a leader
   */
  RoundRunner(EventLoop loop, Consumer<HostedReplica> requeue, Consumer<HostedReplica> release) {
    this.loop = loop;
    this.requeue = requeue;
    this.release = release;
  }

  void add(HostedReplica leader) {
    waiting.add(leader);
  }

  /**
   * Returns whether {@code replica} has an entry of the round in progress, which releases it later.
   */
  boolean tryHold(HostedReplica replica) {
    if (sealing) {
      held.add(replica);
    }
    return held.contains(replica);
  }

  boolean hasWaitingLeaders() {
    return !waiting.isEmpty();
  }

  /** Starts a round of all waiting leaders, and returns their number. */
  int start() {
    if (!deprivedLeaders.isEmpty()) {
      waiting.moveToFront(deprivedLeaders::contains);
      deprivedLeaders.clear();
    }
    remainingCount = waiting.size();
    roundStartNanos = loop.getNanoTime();
    holdStartNanos = roundStartNanos;
    return remainingCount;
  }

  boolean isRunning() {
    return remainingCount > 0 || !batch.isEmpty();
  }

  /** Takes one step of the round in progress, and returns whether it continues. */
  boolean sealNextBatch() {
    if (batch.isEmpty()) {
      visitCount = 0;
      for (int writeCount = 0; remainingCount > 0 && writeCount < BATCH_WRITE_COUNT; ) {
        remainingCount--;
        HostedReplica leader = waiting.removeFirst();
        batch.add(leader);
        writeCount += Math.max(1, leader.prepareEntry());
      }
    } else {
      batch.forEach(HostedReplica::prepareEntry);
    }
    sealing = true;
    batch.removeIf(leader -> !leader.sealEntry());
    sealing = false;
    long nowNanos = loop.getNanoTime();
    if (++visitCount == MAX_VISIT_COUNT || nowNanos - roundStartNanos > LONG_ROUND_NANOS) {
      if (visitCount == 1) {
        deprivedLeaders.addAll(batch);
      }
      batch.forEach(requeue);
      batch.clear();
    }
    if (!isRunning() || nowNanos - holdStartNanos > MAX_HOLD_NANOS) {
      holdStartNanos = nowNanos;
      held.drain(release);
    }

    return isRunning();
  }
}
