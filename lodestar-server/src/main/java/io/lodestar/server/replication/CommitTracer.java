package io.lodestar.server.replication;

import io.lodestar.core.runtime.EventLoop;
import io.lodestar.core.trace.RequestStage;
import io.lodestar.core.trace.RequestTrace;
import io.lodestar.raft.RaftReplica;
import java.util.ArrayList;
import java.util.List;

/**
 * Ends the stages of one leader's traced writes as their entries are sent, synced and committed.
 */
final class CommitTracer {
  private static final class TracedEntry {
    final long index;
    final RequestTrace trace;
    RequestStage stage = RequestStage.ROUND;

    TracedEntry(long index, RequestTrace trace) {
      this.index = index;
      this.trace = trace;
    }

    void endStageIfCurrent(RequestStage current, RequestStage next, long nowNanos) {
      if (stage == current) {
        trace.endStage(current, nowNanos);
        stage = next;
      }
    }
  }

  private final List<TracedEntry> entries = new ArrayList<>();

  void addEntry(long index, RequestTrace trace) {
    entries.add(new TracedEntry(index, trace));
  }

  /** Returns whether any entry is still uncommitted. */
  boolean updateStages(EventLoop loop, RaftReplica raft, boolean isFlushed) {
    long nowNanos = loop.getNanoTime();
    for (TracedEntry entry : entries) {
      if (isFlushed) {
        entry.endStageIfCurrent(RequestStage.ROUND, RequestStage.FSYNC, nowNanos);
      }
      if (entry.index <= raft.getDurableIndex()) {
        entry.endStageIfCurrent(RequestStage.FSYNC, RequestStage.PEERS, nowNanos);
      }
      if (entry.index <= raft.getCommitIndex()) {
        entry.endStageIfCurrent(RequestStage.PEERS, RequestStage.APPLY, nowNanos);
      }
    }
    entries.removeIf(entry -> entry.index <= raft.getCommitIndex());
    return !entries.isEmpty();
  }
}
