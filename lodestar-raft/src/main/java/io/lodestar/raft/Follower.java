package io.lodestar.raft;

import static com.google.common.base.Preconditions.checkState;

import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.raft.Message.Append;
import io.lodestar.raft.Message.AppendAccepted;
import io.lodestar.raft.Message.AppendRejected;
import org.jspecify.annotations.Nullable;

/** The receiving side of replication, for the leader of the current term. */
final class Follower {
  private record DroppedEntry(long leaderTerm, long index, boolean mayUseReserve, int byteCount) {}

  private final ReplicaState state;

  /**
   * The end of the prefix that is known to equal the log of the leader of {@link #verifiedTerm}.
   */
  private long verifiedIndex;

  private long verifiedTerm = -1;

  /** The last command that was dropped for lack of space. */
  private @Nullable DroppedEntry dropped;

  private long acknowledgedIndex;
  private Readiness acknowledgedReadiness = Readiness.NONE;
  private boolean acknowledgmentRequested;

  Follower(ReplicaState state) {
    this.state = state;
  }

  void onAppend(int leaderId, Append append) {
    RaftLog log = state.log;
    long index = append.previousIndex();
    if (index > verifiedIndex && isDropping(append)) {
      state.recordLeaderCommit(append.commitIndex(), verifiedIndex);
      // A rejection would only make the leader send the dropped entries again.
      state.advanceCommitIndex(Math.min(append.commitIndex(), verifiedIndex));
      return;
    }
    // Entries up to the log start are committed, so they match.
    if (index > log.getLastIndex()
        || (index >= log.getStartIndex() && log.getTerm(index) != append.previousTerm())) {
      long hintIndex = state.findLastIndex(new TermAndIndex(append.previousTerm(), index));
      checkState(
          hintIndex >= log.getStartIndex(),
          "group=%s: the log of leader=%s conflicts with the committed startIndex=%s",
          state.groupId,
          leaderId,
          log.getStartIndex());
      state.lacksCommittedEntries |= append.commitIndex() > hintIndex;
      state.send(leaderId, new AppendRejected(state.term, index, state.getPosition(hintIndex)));
      return;
    }
    boolean appended = false;
    for (Entry entry : append.entries()) {
      index++;
      if (index > log.getLastIndex()
          || (index > log.getStartIndex() && log.getTerm(index) != entry.term())) {
        int byteCount = entry.payload().length;
        if (isDroppable(entry) && !hasSpace(append, index, mayUseReserve(entry), byteCount)) {
          dropped = new DroppedEntry(state.term, index, mayUseReserve(entry), byteCount);
          index--;
          break;
        }
        state.append(index, entry);
        appended = true;
      }
    }
    recordMatch(index);
    state.advanceCommitIndex(Math.min(append.commitIndex(), verifiedIndex));
    state.recordLeaderCommit(append.commitIndex(), verifiedIndex);
    // New entries are acknowledged after their sync.
    acknowledgmentRequested |= !appended;
  }

  void onSnapshot(LogStart start) {
    long index = start.snapshot().index();
    if (index > state.commitIndex) {
      if (index <= state.log.getLastIndex() && state.log.getTerm(index) == start.term()) {
        state.advanceCommitIndex(index);
      } else {
        state.reset(start);
      }
    }
    recordMatch(index);
    acknowledgmentRequested = true;
  }

  /** Forgets what is known to equal the leader's log. */
  void forgetMatch() {
    verifiedTerm = -1;
    dropped = null;
  }

  boolean needsAcknowledgment() {
    return verifiedTerm == state.term
        && state.leaderId != NodeInfo.NO_NODE
        && (acknowledgmentRequested
            || Math.min(verifiedIndex, state.durableIndex) > acknowledgedIndex
            || state.getReadiness() != acknowledgedReadiness);
  }

  void flush() {
    if (needsAcknowledgment()) {
      acknowledgmentRequested = false;
      acknowledgedIndex = Math.min(verifiedIndex, state.durableIndex);
      acknowledgedReadiness = state.getReadiness();
      state.send(
          state.leaderId,
          new AppendAccepted(
              state.term,
              verifiedIndex,
              acknowledgedIndex,
              state.commitIndex,
              acknowledgedReadiness));
    }
  }

  /** Refuses a handover, correcting the leader's assumption that this replica is ready. */
  void requestAcknowledgment() {
    acknowledgmentRequested = true;
  }

  /**
   * The command that starts an epoch is as small and rare as the configuration before it. Between
   * the two nothing is tiered or compacted, so waiting would free no space.
   */
  private boolean isDroppable(Entry entry) {
    return entry.type() == Entry.COMMAND && !state.context.startsEpoch(entry.payload());
  }

  /**
   * A leader must commit its term's first entry before any replica can apply, tier and compact the
   * entries before it.
   */
  private boolean mayUseReserve(Entry command) {
    return command.term() < state.term;
  }

  /** Returns whether a command may be appended. */
  private boolean hasSpace(Append append, long index, boolean mayUseReserve, int byteCount) {
    return !state.context.isOutOfSpace()
        || (index > append.commitIndex()
            && mayUseReserve
            && state.context.hasReserveFor(byteCount));
  }

  /** Returns true while the leader would resend the dropped entry without effect. */
  private boolean isDropping(Append append) {
    return dropped != null
        && dropped.leaderTerm() == state.term
        && dropped.index() > verifiedIndex
        && !hasSpace(append, dropped.index(), dropped.mayUseReserve(), dropped.byteCount());
  }

  private void recordMatch(long index) {
    if (verifiedTerm != state.term) {
      verifiedTerm = state.term;
      verifiedIndex = 0;
      acknowledgedIndex = 0;
    }
    verifiedIndex = Math.max(verifiedIndex, index);
    if (verifiedIndex > state.log.getLastIndex()) {
      throw state.createViolation(
          "verifiedIndex=%d exceeds lastIndex=%d", verifiedIndex, state.log.getLastIndex());
    }
  }
}
