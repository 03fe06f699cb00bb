package io.lodestar.raft;

import static com.google.common.base.Preconditions.checkState;

import io.lodestar.raft.Message.Append;
import io.lodestar.raft.Message.AppendAccepted;
import io.lodestar.raft.Message.AppendRejected;
import io.lodestar.raft.Message.InstallSnapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The sending side of replication: pipelined appends to the followers of one leader. */
final class Replicator {
  /** Counted for each entry besides its payload, so that empty entries are bounded too. */
  private static final int ENTRY_OVERHEAD_BYTES = 32;

  private final ReplicaState state;
  private Progress[] followers = new Progress[0];
  private long lastIndexAtTick;
  private boolean grewBeforeLastTick;
  private boolean closed;

  Replicator(ReplicaState state) {
    this.state = state;
    updateMembers(state.log.getLastIndex() + 1);
  }

  Progress[] getFollowers() {
    return followers;
  }

  @Nullable Progress findFollower(int nodeId) {
    for (Progress follower : followers) {
      if (follower.nodeId == nodeId) {
        return follower;
      }
    }
    return null;
  }

  /**
   * Follows the latest configuration. A removed node is sent nothing more, so no replica ever holds
   * its own uncommitted removal, which would keep it from campaigning with the best log.
   */
  void updateMembers(long nextIndexOfNewMembers) {
    Membership membership = state.membership;
    List<Progress> updated = new ArrayList<>();
    for (int nodeId : membership.removeLostNodes(membership.getLatest().listMembers())) {
      if (nodeId != state.selfId) {
        Progress follower = findFollower(nodeId);
        if (follower == null) {
          follower = new Progress(nodeId, nextIndexOfNewMembers);
        }
        follower.voter = membership.getVoters().contains(nodeId);
        updated.add(follower);
      }
    }
    followers = updated.toArray(Progress[]::new);
  }

  /** Returns the highest value that a quorum of voters has reached. */
  long getQuorumValue(long ownValue, ToLongFunction<Progress> getValue) {
    long highest = hasQuorum(ownValue, ownValue, getValue) ? ownValue : Long.MIN_VALUE;
    for (Progress follower : followers) {
      long value = follower.voter ? getValue.applyAsLong(follower) : Long.MIN_VALUE;
      if (value > highest && hasQuorum(value, ownValue, getValue)) {
        highest = value;
      }
    }
    return highest;
  }

  private boolean hasQuorum(long value, long ownValue, ToLongFunction<Progress> getValue) {
    int count = ownValue >= value ? 1 : 0;
    for (Progress follower : followers) {
      count += follower.voter && getValue.applyAsLong(follower) >= value ? 1 : 0;
    }
    return count >= state.membership.getQuorumSize();
  }

  void onAccepted(Progress follower, AppendAccepted accepted) {
    checkState(
        accepted.verifiedIndex() <= state.log.getLastIndex(),
        "group=%s: node=%s acknowledged index=%s, beyond the leader's log",
        state.groupId,
        follower.nodeId,
        accepted.verifiedIndex());
    follower.silentTicks = 0;
    follower.awaitingRecovery = false;
    follower.readiness = accepted.readiness();
    follower.acknowledgedCommitIndex =
        Math.max(follower.acknowledgedCommitIndex, accepted.commitIndex());
    follower.acknowledge(accepted.durableIndex());
    if (accepted.verifiedIndex() >= follower.nextIndex - 1) {
      follower.probing = false;
      follower.nextIndex = accepted.verifiedIndex() + 1;
    }
    state.flushNeeded |= !follower.probing && follower.nextIndex <= state.log.getLastIndex();
  }

  void onRejected(Progress follower, AppendRejected rejected) {
    follower.awaitingRecovery = false;
    if (follower.probing && rejected.previousIndex() != follower.nextIndex - 1) {
      return;
    }
    follower.silentTicks = 0;
    follower.matchIndex = Math.min(follower.matchIndex, rejected.hint().index());
    long previousIndex = state.findLastIndex(rejected.hint());
    // An empty follower needs no entry that a snapshot covers, even if this log still has it.
    LogStart start =
        previousIndex < state.log.getStartIndex() || previousIndex == 0 ? createLogStart() : null;
    if (start == null || start.snapshot().index() == 0) {
      follower.startProbe(previousIndex);
      state.flushNeeded = true;
      return;
    }
    long index = start.snapshot().index();
    byte[] payload =
        state.context.canSendEntries(follower.nodeId)
            ? state.context.exportSnapshot(start.snapshot().payload())
            : null;
    if (payload != null) {
      var exported =
          new LogStart(start.term(), start.configuration(), new Snapshot(index, payload));
      state.send(follower.nodeId, new InstallSnapshot(state.term, exported));
    }
    follower.startProbe(index);
    follower.probeDue = false;
  }

  /**
   * Returns true while a reachable follower lacks an entry or the commit index, or is not ready.
   * Its readiness is polled, because an older acknowledgment may arrive after the newest.
   */
  boolean tick() {
    boolean hasGrown = state.log.getLastIndex() > lastIndexAtTick;
    boolean isBusy = hasGrown && grewBeforeLastTick;
    lastIndexAtTick = state.log.getLastIndex();
    grewBeforeLastTick = hasGrown;
    boolean active = false;
    for (Progress follower : followers) {
      if (!state.context.isReachable(follower.nodeId)) {
        follower.unreachableTicks++;
        continue;
      }
      follower.unreachableTicks = 0;
      follower.stalledTicks =
          follower.matchIndex < state.log.getLastIndex() ? follower.stalledTicks + 1 : 0;
      if (follower.probing
          || follower.matchIndex < state.log.getLastIndex()
          || follower.acknowledgedCommitIndex < state.commitIndex
          || follower.readiness != Readiness.READY) {
        active = true;
        // The commit index travels with the next entry, or with a tick if none is expected soon.
        boolean commitDue =
            !isBusy && !follower.probing && follower.sentCommitIndex < state.commitIndex;
        if (++follower.silentTicks >= state.options.retryTicks() || commitDue) {
          follower.silentTicks = 0;
          follower.probeDue = true;
        }
        state.flushNeeded |= follower.probeDue || follower.nextIndex <= state.log.getLastIndex();
      }
    }
    return active;
  }

  void flush() {
    for (Progress follower : followers) {
      if (follower.nextIndex <= state.log.getStartIndex()) {
        // Only a rejection of this probe sends a snapshot, so an absent follower costs none.
        follower.startProbe(state.log.getStartIndex());
      }
      sendCachedEntries(follower);
      if (follower.probeDue) {
        sendAppend(follower, List.of());
      }
    }
  }

  /** Makes disk reads that are still in progress send nothing. */
  void close() {
    closed = true;
  }

  private void sendCachedEntries(Progress follower) {
    long lastIndex = state.log.getLastIndex();
    while (follower.nextIndex <= lastIndex && canSendEntries(follower)) {
      List<Entry> entries = new ArrayList<>();
      long byteCount = 0;
      for (long index = follower.nextIndex; index <= lastIndex; index++) {
        Entry entry = state.log.getCachedEntry(index);
        if (entry == null) {
          break;
        }
        byteCount += getSize(entry);
        if (byteCount > state.options.maxAppendBytes() && !entries.isEmpty()) {
          break;
        }
        entries.add(entry);
      }
      if (entries.isEmpty() || isBacklog(follower, byteCount)) {
        loadEntries(follower);
      } else {
        sendAppend(follower, entries);
      }
    }
  }

  /**
   * Returns whether the next {@code byteCount} bytes are many and old, and no commit awaits them.
   */
  private boolean isBacklog(Progress follower, long byteCount) {
    // A voter that was merely late for a moment should catch up at once.
    return byteCount > state.options.maxAppendBytes() / (follower.voter ? 1 : 8)
        && follower.nextIndex < state.commitIndex
        && !isNeededForQuorum(follower);
  }

  private boolean canSendEntries(Progress follower) {
    return !follower.probing
        && !follower.loading
        && follower.getInflightBytes() < state.options.maxInflightBytes()
        && state.context.canSendEntries(follower.nodeId);
  }

  private void loadEntries(Progress follower) {
    long fromIndex = follower.nextIndex;
    follower.loading = true;
    state.log.loadEntries(
        follower.nodeId,
        fromIndex,
        state.options.maxAppendBytes(),
        isNeededForQuorum(follower),
        () -> !closed && state.context.canSendEntries(follower.nodeId),
        entries -> {
          follower.loading = false;
          state.flushNeeded = true;
          if (!closed
              && !entries.isEmpty()
              && follower.equals(findFollower(follower.nodeId))
              && !follower.probing
              && follower.nextIndex == fromIndex
              && fromIndex > state.log.getStartIndex()) {
            sendAppend(follower, entries);
          }
        });
  }

  private boolean isNeededForQuorum(Progress follower) {
    return follower.voter
        && getQuorumValue(
                1,
                other ->
                    !other.equals(follower)
                            && !other.probing
                            && !other.loading
                            && other.matchIndex >= state.commitIndex
                        ? 1
                        : 0)
            == 0;
  }

  private void sendAppend(Progress follower, List<Entry> entries) {
    long previousIndex = follower.nextIndex - 1;
    state.send(
        follower.nodeId,
        new Append(
            state.term,
            previousIndex,
            state.log.getTerm(previousIndex),
            state.commitIndex,
            entries));
    follower.probeDue = false;
    follower.sentCommitIndex = state.commitIndex;
    if (!entries.isEmpty()) {
      long byteCount = 0;
      for (Entry entry : entries) {
        byteCount += getSize(entry);
      }
      follower.recordAppend(entries.size(), byteCount);
    }
  }

  private LogStart createLogStart() {
    Snapshot snapshot = state.snapshotPending ? null : state.context.createSnapshot();
    if (snapshot == null || snapshot.index() > state.commitIndex) {
      return state.log.getStart();
    }
    long index = snapshot.index();
    checkState(
        index >= state.log.getStartIndex(),
        "group=%s: snapshot index=%s is below startIndex=%s",
        state.groupId,
        index,
        state.log.getStartIndex());
    return new LogStart(state.log.getTerm(index), state.membership.getAt(index), snapshot);
  }

  private static int getSize(Entry entry) {
    return entry.payload().length + ENTRY_OVERHEAD_BYTES;
  }
}
