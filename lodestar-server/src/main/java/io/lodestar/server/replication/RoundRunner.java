package io.lodestar.server.replication;

import io.lodestar.core.runtime.EventLoop;
import io.lodestar.server.replication.ReplicaQueue.Kind;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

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
  private final SealPacer pacer;
  private final LongSupplier roundTripNanos;
  private final LongSupplier totalReadCount;
  private final Runnable requestFlush;
  private final Consumer<HostedReplica> release;
  private final SliceScheduler.Task task;
  private final ReplicaQueue waiting = new ReplicaQueue(Kind.SEAL);
  private final ReplicaQueue held = new ReplicaQueue(Kind.SEALED);
  private final List<HostedReplica> batch = new ArrayList<>();

  /** The groups that got only one entry in a long round. They start the next one. */
  private final Set<HostedReplica> deprivedLeaders = new HashSet<>();

  /** The replicas at the head of {@link #waiting} that belong to the round in progress. */
  private int remainingCount;

  private int visitCount;
  private long readCountAtRoundStart;
  private long roundStartNanos;
  private long holdStartNanos;
  private boolean sealing;

  /**
   * @param totalReadCount the disk reads that writes have requested
   * @param requestFlush asks for a call of {@link #startIfDue}
   * @param release sends and syncs the entries of a replica
   */
  RoundRunner(
      EventLoop loop,
      SliceScheduler slices,
      long intervalNanos,
      LongSupplier roundTripNanos,
      LongSupplier totalReadCount,
      Runnable requestFlush,
      Consumer<HostedReplica> release) {
    this.loop = loop;
    this.roundTripNanos = roundTripNanos;
    this.totalReadCount = totalReadCount;
    this.requestFlush = requestFlush;
    this.release = release;
    pacer = new SealPacer(loop, intervalNanos, requestFlush);
    task = slices.newTask(this::sealNextBatch);
  }

  void add(HostedReplica leader) {
    waiting.add(leader);
    pacer.recordRequest();
    if (isDue()) {
      requestFlush.run();
    }
  }

  /** Releases the new entry of {@code leader}: at once, unless it belongs to a round. */
  void onProposed(HostedReplica leader) {
    if (sealing) {
      held.add(leader);
    } else {
      release.accept(leader);
    }
  }

  /** Thread-safe. */
  boolean isScheduled() {
    return pacer.isTimerSet();
  }

  boolean isDue() {
    return !isRunning() && !waiting.isEmpty() && pacer.isDue();
  }

  /** Runs the first slice of a round in this call, so that a few writes wait for no other task. */
  void startIfDue() {
    if (isDue()) {
      if (!deprivedLeaders.isEmpty()) {
        waiting.moveToFront(deprivedLeaders::contains);
        deprivedLeaders.clear();
      }
      remainingCount = waiting.size();
      long readCount = totalReadCount.getAsLong() - readCountAtRoundStart;
      readCountAtRoundStart += readCount;
      pacer.recordRound(remainingCount, readCount, roundTripNanos.getAsLong());
      roundStartNanos = loop.getNanoTime();
      holdStartNanos = roundStartNanos;
      task.runSlice();
    }
  }

  private boolean isRunning() {
    return remainingCount > 0 || !batch.isEmpty();
  }

  private boolean sealNextBatch() {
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
      batch.forEach(this::add);
      batch.clear();
    }
    if (!isRunning() || nowNanos - holdStartNanos > MAX_HOLD_NANOS) {
      holdStartNanos = nowNanos;
      held.drain(release);
    }
    if (isDue()) {
      requestFlush.run();
    }
    return isRunning();
  }
}
