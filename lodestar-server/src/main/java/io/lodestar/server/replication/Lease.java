package io.lodestar.server.replication;

import io.lodestar.core.runtime.EventLoop;
import io.lodestar.raft.RaftReplica;
import io.lodestar.raft.ReadListener;
import io.lodestar.server.config.LeaseMode;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * A replica's lease. A confirmation round that began at time t proves that no successor had been
 * elected by t, and a successor waits longer than a lease before it serves. Votes are unaffected,
 * so nothing has to survive a restart.
 */
final class Lease {
  private static final long DURATION_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final long RENEWAL_AGE_NANOS = DURATION_NANOS / 4;

  /** Allows for clocks whose rates differ by a quarter. */
  private static final long SUCCESSOR_DELAY_NANOS = DURATION_NANOS * 5 / 4;

  private final LeaseMode mode;
  private final EventLoop loop;
  private final RaftReplica raft;
  private final Runnable wake;
  private final ArrayDeque<ReadListener> admittedReads = new ArrayDeque<>();
  private long leasedTerm;
  private long startNanos;
  private boolean renewing;
  private long delayedTerm;
  private long servableTerm;

  Lease(LeaseMode mode, EventLoop loop, RaftReplica raft, Runnable wake) {
    this.mode = mode;
    this.loop = loop;
    this.raft = raft;
    this.wake = wake;
  }

  /** Returns whether this elected leader may serve, and otherwise wakes it when it may. */
  boolean hasPredecessorExpired() {
    long term = raft.getTerm();
    if (mode != LeaseMode.OFF && delayedTerm != term) {
      delayedTerm = term;
      loop.schedule(
          SUCCESSOR_DELAY_NANOS,
          () -> {
            servableTerm = term;
            wake.run();
          });
    }
    return mode == LeaseMode.OFF || servableTerm == term;
  }

  /** Takes a serving leader's read, or returns false if it needs a confirmation round. */
  boolean tryAdmitRead(ReadListener listener) {
    if (mode != LeaseMode.USE) {
      return false;
    }
    long nowNanos = loop.getNanoTime();
    long ageNanos = leasedTerm == raft.getTerm() ? nowNanos - startNanos : Long.MAX_VALUE;
    if (ageNanos >= RENEWAL_AGE_NANOS && !renewing) {
      startRenewal(raft.getTerm(), nowNanos);
    }
    return ageNanos < DURATION_NANOS && admittedReads.add(listener);
  }

  /** The applied state is current enough: nothing is acknowledged or streamed before it applies. */
  void deliverReads() {
    if (mode != LeaseMode.USE) {
      return;
    }
    for (int remaining = admittedReads.size(); remaining > 0; remaining--) {
      ReadListener listener = admittedReads.remove();
      if (raft.isLeader() && raft.getTerm() == leasedTerm) {
        listener.onConfirmed(raft.getAppliedIndex());
      } else {
        listener.onRefused();
      }
    }
  }

  private void startRenewal(long term, long requestNanos) {
    renewing = true;
    raft.requestRead(
        new ReadListener() {
          @Override
          public void onConfirmed(long readIndex) {
            renewing = false;
            leasedTerm = term;
            startNanos = requestNanos;
          }

          @Override
          public void onRefused() {
            renewing = false;
          }
        });
  }
}
