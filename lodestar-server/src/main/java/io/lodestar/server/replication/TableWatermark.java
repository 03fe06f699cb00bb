package io.lodestar.server.replication;

import io.lodestar.core.metadata.GroupIds;
import io.lodestar.raft.HardState;
import io.lodestar.storage.wal.GroupLog;
import io.lodestar.storage.wal.Wal;

/**
 * Records in a shard's WAL the newest table whose replicas the shard has opened. A replica of a
 * later table that the WAL lacks has never been stored, so it has neither voted nor acknowledged.
 *
 * <p>The id is the commit index in the hard state of a reserved group, so a WAL that is not proven
 * current marks it like a replica. Runs on the shard's loop.
 */
public final class TableWatermark {
  static final long GROUP_ID = GroupIds.of(0, Integer.MAX_VALUE);

  private final Wal wal;

  public TableWatermark(Wal wal) {
    this.wal = wal;
  }

  /** Returns whether the WAL shows that it has never had a replica of the table. */
  public boolean isTableNew(int tableId) {
    HardState state = readState();
    return !state.dataLost() && tableId > state.commitIndex();
  }

  /** Passes that proof to {@code replica}, whose table {@link #isTableNew}. */
  public void markFirstIncarnation(Replica replica) {
    if (readState().unproven()) {
      replica.markUnprovenFirstIncarnation();
    } else {
      replica.markFirstIncarnation();
    }
  }

  /** Records that the replicas of the tables up to {@code lastTableId} have been opened. */
  public void recordOpenedTables(int lastTableId) {
    HardState state = readState();
    if (!state.dataLost()) {
      writeState(lastTableId, state.unproven());
    }
  }

  /** Records that the tables after {@code lastTableId} are younger than this process. */
  public void recordEarlierTables(int lastTableId) {
    writeState(lastTableId, /* isUnproven= */ false);
  }

  /** Takes an operator's word that the disk is the original. */
  public void confirmDisk() {
    if (readState().unproven()) {
      writeState(0, /* isUnproven= */ false);
    }
  }

  private HardState readState() {
    GroupLog log = wal.getGroup(GROUP_ID);
    return log == null ? HardState.INITIAL : GroupStateCodec.decodeHardState(log.getHardState());
  }

  private void writeState(int minTableId, boolean isUnproven) {
    HardState stored = readState();
    var state =
        new HardState(
            0,
            HardState.NO_VOTE,
            isUnproven,
            false,
            isUnproven,
            Math.max(minTableId, stored.commitIndex()));
    if (!state.equals(stored)) {
      GroupLog log = wal.getGroup(GROUP_ID);
      (log == null ? wal.createGroup(GROUP_ID) : log)
          .setHardState(GroupStateCodec.encodeHardState(state));
      wal.sync(() -> {});
    }
  }
}
