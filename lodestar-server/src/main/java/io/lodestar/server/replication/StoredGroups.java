package io.lodestar.server.replication;

import io.lodestar.core.metadata.GroupIds;
import io.lodestar.raft.Configuration;
import io.lodestar.raft.HardState;
import io.lodestar.raft.Incarnations;
import io.lodestar.raft.Message.RecoveryResponse;
import io.lodestar.raft.TermAndIndex;
import io.lodestar.server.replication.GroupStateCodec.Tombstone;
import io.lodestar.storage.wal.GroupLog;
import io.lodestar.storage.wal.Wal;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Creates, marks and removes the groups in a WAL. */
final class StoredGroups {
  private final Wal wal;

  StoredGroups(Wal wal) {
    this.wal = wal;
  }

  /** Marks every replica as recovering, unless the WAL has proved that it is current. */
  void markRecoveringIfStale() {
    if (wal.isCurrent()) {
      return;
    }
    for (GroupLog log : wal.listGroups()) {
      if (!GroupIds.isCompanion(log.getGroupId())
          && GroupStateCodec.decodeTombstone(log.getHardState()) == null) {
        HardState state = GroupStateCodec.decodeHardState(log.getHardState());
        log.setHardState(
            GroupStateCodec.encodeHardState(state.markRecovering(hasLostData(log.getGroupId()))));
      }
    }
    wal.markCurrent();
    wal.sync(() -> {});
  }

  /** Records that a later disk of this node may have opened tables that this WAL never had. */
  void markWatermarkLost() {
    GroupLog log = wal.getGroup(TableWatermark.GROUP_ID);
    if (log != null) {
      HardState state = GroupStateCodec.decodeHardState(log.getHardState());
      log.setHardState(GroupStateCodec.encodeHardState(state.markRecovering(true)));
    }
  }

  private boolean hasLostData(long groupId) {
    Set<Long> outdatedIds = wal.getOutdatedGroupIds();
    return wal.hasLostData()
        || outdatedIds.contains(groupId)
        || (groupId == TableWatermark.GROUP_ID && !outdatedIds.isEmpty());
  }

  /** Returns the log of a replica, creating an empty one in place of none or of a tombstone. */
  GroupLog openLog(long groupId) {
    GroupLog log = wal.getGroup(groupId);
    if (log != null && GroupStateCodec.decodeTombstone(log.getHardState()) == null) {
      return log;
    }
    wal.dropGroup(groupId);
    return wal.createGroup(groupId);
  }

  /** Lists the groups of which anything is stored, in ascending order. */
  List<Long> listGroupIds() {
    return wal.listGroups().stream()
        .map(GroupLog::getGroupId)
        .map(id -> GroupIds.isCompanion(id) ? GroupIds.getCompanion(id) : id)
        .filter(id -> id != TableWatermark.GROUP_ID)
        .distinct()
        .sorted()
        .toList();
  }

  /** Returns the state at the log start, which is empty if there is none. */
  byte[] readLogStart(long groupId) {
    GroupLog log = wal.getGroup(groupId);
    return log == null
        ? new byte[0]
        : GroupStateCodec.decodeLogStart(log.getStartIndex(), log.getStartTerm(), log.getSnapshot())
            .snapshot()
            .payload();
  }

  void delete(long groupId) {
    if (wal.getGroup(groupId) != null || wal.getGroup(GroupIds.getCompanion(groupId)) != null) {
      wal.dropGroup(groupId);
      wal.dropGroup(GroupIds.getCompanion(groupId));
      wal.sync(() -> {});
    }
  }

  void replaceWithTombstone(long groupId) {
    GroupLog log = wal.getGroup(groupId);
    if (log == null) {
      delete(groupId);
      return;
    }
    if (GroupStateCodec.decodeTombstone(log.getHardState()) == null) {
      HardState hardState = GroupStateCodec.decodeHardState(log.getHardState());
      List<Configuration> configurations = new ArrayList<>(WalRaftLog.listConfigurations(log));
      configurations.addFirst(WalRaftLog.decodeStart(log).configuration());
      Configuration latest = configurations.removeLast();
      boolean isCommitted = configurations.isEmpty() || hardState.commitIndex() >= latest.index();
      var tombstone =
          new Tombstone(hardState.term(), isCommitted ? latest : configurations.getLast(), latest);
      log.setHardState(GroupStateCodec.encodeTombstone(tombstone));
    }
    if (log.getLastIndex() > 0) {
      log.reset(0, 0, new byte[0]);
      wal.sync(() -> {});
    }
    wal.dropGroup(GroupIds.getCompanion(groupId));
  }

  /**
   * Returns a tombstone's answer to a recovering replica, or null if there is no tombstone. It has
   * no log end: the remaining voters held every committed entry when the removal committed.
   */
  @Nullable RecoveryResponse answerFromTombstone(long groupId, long nonce, Set<Integer> lostNodes) {
    GroupLog log = wal.getGroup(groupId);
    Tombstone tombstone = log == null ? null : GroupStateCodec.decodeTombstone(log.getHardState());
    return tombstone == null
        ? null
        : new RecoveryResponse(
            tombstone.term(),
            nonce,
            TermAndIndex.EMPTY,
            false,
            tombstone.committed(),
            tombstone.latest(),
            List.copyOf(lostNodes),
            /* recreatedVersion= */ 0,
            Incarnations.NONE,
            /* knowsIncarnations= */ false,
            /* mayBeBackup= */ false);
  }
}
