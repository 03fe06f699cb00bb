package io.lodestar.storage.wal;

import java.util.List;
import java.util.Set;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The logs of all Raft groups of a shard, in shared segment files with one group commit. It is used
 * only on the shard's event loop, and callbacks run there, never during the call that takes them.
 *
 * <p>Every change is visible at once and durable after {@link #sync}. A crash keeps a prefix of the
 * unsynced changes. A failed fsync, or a checksum mismatch on a read, halts the process.
 */
public interface Wal {
  /** Returns the log of {@code groupId}, or null if there is none. */
  @Nullable GroupLog getGroup(long groupId);

  /** Returns a copy of the list of groups, ordered by id. */
  List<GroupLog> listGroups();

  /** Creates a log with no entries, log start (0, 0), an empty snapshot and empty hard state. */
  GroupLog createGroup(long groupId);

  /** Deletes a log, if it exists. Its {@link GroupLog} must not be changed afterwards. */
  void dropGroup(long groupId);

  /**
   * Runs {@code callback} once all earlier changes are durable and in the witness. Callbacks run in
   * order. A flush starts at once, or when the one in progress ends.
   */
  void sync(Runnable callback);

  /**
   * Returns whether the witness and the checksums proved that this WAL holds everything that it
   * ever reported as synced. If not, groups may be missing or older than they were, also older than
   * their state machines. The caller then marks every group as recovering in its hard state, and
   * calls {@link #markCurrent}.
   */
  boolean isCurrent();

  /**
   * Returns whether recovery found damage, or a witness that contradicts this WAL. Unlike after a
   * reboot, which only leaves it unproven, synced changes are then known to be missing.
   */
  boolean hasLostData();

  /**
   * Returns the groups in which the node has taken part with another WAL since it did with this
   * one, which has therefore lost their data. It is empty if the WAL was proven current.
   */
  Set<Long> getOutdatedGroupIds();

  /** Writes a new witness with the next sync, after the changes made so far are durable. */
  void markCurrent();

  /** Returns the bytes in the segments that are not yet deleted. */
  long getSizeBytes();

  /** Returns the bytes that are not yet durable. The caller stops appending to bound them. */
  long getUnsyncedBytes();

  SpacePressure getSpacePressure();

  /**
   * Returns whether new writes must be refused. Changes are still accepted, since compaction needs
   * them to free space.
   */
  default boolean isFull() {
    return getSpacePressure().isAtLeast(SpacePressure.MAX_SIZE);
  }

  /** Returns why {@link #isFull} holds, with the value and its limit. */
  String describeSpaceLimit();

  /** Returns whether {@code byteCount} more bytes would leave enough of the reserve to compact. */
  boolean hasReserveFor(int byteCount);

  /** Returns for how long the current flush has been in progress, or 0 if none is. */
  long getStallNanos();

  /** Returns how long the last flush waited for the disk, as opposed to the loop or a core. */
  long getLastSyncNanos();

  /**
   * Starts to delete every file that holds a record which is obsolete now, or the current symbols.
   * Unless the result is expedited, the segments go only once they are no longer needed.
   */
  WalErasure startErasure();

  /** Keeps the entries of {@code groupIds} out of the new symbols that spread to other nodes. */
  void setErasableGroups(LongPredicate groupIds);

  /** Makes later segments wait for new symbols. */
  void discardSymbols();

  /** Syncs, closes the files and runs {@code callback}. No other call may follow. */
  void close(Runnable callback);
}
