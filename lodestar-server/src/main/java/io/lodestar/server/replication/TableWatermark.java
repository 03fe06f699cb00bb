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
  /** Its companion group holds the progress of erasure. */
  public static final long GROUP_ID = GroupIds.of(0, Integer.MAX_VALUE);

  private final Wal wal;
  private boolean hasEarlierDataLoss;

  public TableWatermark(Wal wal) {
    this.wal = wal;
  }

  /** Returns whether the WAL shows that it has never had a replica of the table. */
  public boolean isTableNew(int tableId) {
    HardState state = readState();
    return !state.dataLost() && tableId > state.commitIndex();
  }

  /** Reports that the node has lost data at some time, so a missing watermark is no first start. */
  public void markEarlierDataLoss() {
    hasEarlierDataLoss = true;
  }

  /**
   * Returns whether the node may have lost a replica of {@code groupId}. That is stored with the
   * group, because the watermark shows it only until the metadata is current.
   */
  public boolean recordPossibleLoss(long groupId) {
    GroupLog log = wal.getGroup(groupId);
    if (log != null && log.getHardState().length > 0) {
      return GroupStateCodec.decodeTombstone(log.getHardState()) == null
          && GroupStateCodec.decodeHardState(log.getHardState()).dataLost();
    }
    if (!hasEarlierDataLoss || !readState().dataLost()) {
      return false;
    }
    storeState(groupId, HardState.INITIAL);
    return true;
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
      storeState(GROUP_ID, state);
      wal.sync(() -> {});
    }
  }

  private void storeState(long groupId, HardState state) {
    GroupLog log = wal.getGroup(groupId);
    (log == null ? wal.createGroup(groupId) : log)
        .setHardState(GroupStateCodec.encodeHardState(state));
  }
}
