package io.lodestar.server.replication;

import io.lodestar.raft.Configuration;
import io.lodestar.raft.Snapshot;
import org.jspecify.annotations.Nullable;

/**
 * What a replica's committed entries are applied to: a bucket or the controller. All methods run on
 * the shard's loop, never inside a call to {@link Replica}, and may call any method of it.
 */
public interface StateMachine {
  /**
   * Returns the index of the last entry that the state reflects, or 0. Called once, on opening. If
   * the log does not cover that index, {@link #installSnapshot} follows with the log's start.
   */
  long getAppliedIndex();

  /**
   * Applies a proposed payload that is committed and fsynced locally. Indexes increase, but skip
   * the entries that Raft itself appends. The payload may be retained and must not be modified.
   */
  void apply(long index, byte[] payload);

  /**
   * Like {@link #apply} while {@link #isOutOfSpace}, so that the entry can be tiered and discarded.
   * It defers the work that needs space, and {@link #isReady} is false until that is done.
   */
  default void applyWithoutSpace(long index, byte[] payload) {
    apply(index, payload);
  }

  /**
   * Returns false to pause {@link #apply} until {@link Replica#onStateMachineChanged}. A new leader
   * that {@link #isOutOfSpace} still applies the few entries that keep it from serving, and a
   * longer backlog goes to {@link #applyWithoutSpace}.
   */
  default boolean canApply() {
    return true;
  }

  /**
   * Allows {@link Replica#propose}. Every entry in the log has been applied by now, and until
   * {@link #onLeadershipLost} the applied entries are exactly the proposed ones, in order.
   */
  void onLeadershipGained(long term);

  /** Ends leadership. Proposals that are not yet applied may still commit, or never. */
  void onLeadershipLost();

  /** Reports a new value of {@link Replica#getLeaderId}. */
  default void onLeaderChanged(int leaderId) {}

  /** Reports a new value of {@link Replica#getCommittedConfiguration}. */
  default void onConfigurationCommitted(Configuration configuration) {}

  /**
   * Starts to load what {@link #sealEntry} will read into the CPU cache, and returns the number of
   * those writes. Several leaders are prepared in a row, so that their cache misses overlap.
   */
  default int prepareEntry() {
    return 0;
  }

  /**
   * Proposes one entry of the waiting writes, and returns whether more could be proposed at once.
   * Called on the leader in the round that follows {@link Replica#requestSeal}.
   */
  default boolean sealEntry() {
    return false;
  }

  /**
   * Returns a snapshot for a follower that is empty or needs entries before the log start, at an
   * index between the log start and the applied index. Null sends the one last given to {@link
   * Replica#compactLog} or {@link #installSnapshot}.
   */
  default @Nullable Snapshot createSnapshot() {
    return null;
  }

  /**
   * Returns the snapshot {@code stored} at the log start, with all that it leaves on this disk, or
   * null while that is being read. The follower then asks again.
   */
  default byte @Nullable [] exportSnapshot(byte[] stored) {
    return stored;
  }

  /**
   * Replaces the whole state; {@link #apply} continues after {@code index}. The snapshot is already
   * durable in the WAL. Index 0 with an empty payload means the empty state.
   */
  void installSnapshot(long index, byte[] payload);

  /**
   * Returns false while the state cannot serve requests, such as during an index rebuild. The
   * replica still votes, but hands over leadership, and no live voter is removed meanwhile. Call
   * {@link Replica#onStateMachineChanged} when the value changes.
   */
  default boolean isReady() {
    return true;
  }

  /** Returns true while writes would wait if this replica led. No move completes meanwhile. */
  default boolean wouldDelayWrites() {
    return false;
  }

  /**
   * Returns true while nothing can be applied until the disk has free space. A follower then stops
   * appending, because its log would take that space, and a leader hands over. Call {@link
   * Replica#onStateMachineChanged} when it ends.
   */
  default boolean isOutOfSpace() {
    return false;
  }

  /**
   * Returns true once the group is being deleted. Its last entries may use the WAL's reserve,
   * because they are what frees its space.
   */
  default boolean isDropped() {
    return false;
  }

  /** Returns whether {@code payload} starts an epoch, for which it may use the WAL's reserve. */
  default boolean startsEpoch(byte[] payload) {
    return false;
  }

  /** Reports that another replica {@link #isDropped}. */
  default void markDropped() {}
}
