package io.lodestar.storage.wal;

import io.lodestar.core.bytes.Bytes;
import io.lodestar.core.bytes.MalformedDataException;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongAVLTreeSet;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.util.Arrays;
import java.util.Collection;

/**
 * Rebuilds the groups from their records. The oldest records of a group may be deleted, so its
 * state is complete only at the end, when the records that were moved have filled the holes.
 */
final class RecordReplayer {
  private final Long2ObjectOpenHashMap<GroupState> groups = new Long2ObjectOpenHashMap<>();

  /** Groups that lost a record. Their later records could build a log that never existed. */
  private final LongSortedSet damagedGroupIds = new LongAVLTreeSet();

  void replayRecord(byte[] array, int start, long position) {
    int type = RecordFormat.getType(array, start);
    long groupId = RecordFormat.getGroupId(array, start);
    if (type == RecordFormat.DROP_GROUP || type == RecordFormat.CREATE_GROUP) {
      groups.remove(groupId);
      damagedGroupIds.remove(groupId);
    }
    if (type == RecordFormat.DROP_GROUP || damagedGroupIds.contains(groupId)) {
      return;
    }
    int sequence = RecordFormat.getSequence(array, start);
    GroupState group = groups.get(groupId);
    if (group == null) {
      group = new GroupState(groupId, sequence);
      groups.put(groupId, group);
    }
    if (sequence != group.nextSequence++) {
      groups.remove(groupId);
      damagedGroupIds.add(groupId);
    } else if (type == RecordFormat.CREATE_GROUP) {
      group.hardStatePosition = position;
      group.logStartPosition = position;
    } else if (type == RecordFormat.HARD_STATE) {
      group.hardState = copyPayload(array, start, RecordFormat.HEADER_SIZE);
      group.hardStatePosition = position;
    } else {
      replayIndexedRecord(group, type, array, start, position);
    }
  }

  /** Ends the replay, and returns the groups that lost a record. */
  LongSortedSet removeDamagedGroups() {
    for (GroupState group : groups.values()) {
      if (!isComplete(group)) {
        damagedGroupIds.add(group.groupId);
      }
    }
    damagedGroupIds.forEach(groupId -> groups.remove(groupId));
    return damagedGroupIds;
  }

  Collection<GroupState> getGroups() {
    return groups.values();
  }

  private static void replayIndexedRecord(
      GroupState group, int type, byte[] array, int start, long position) {
    long index = RecordFormat.getIndex(array, start);
    int term = RecordFormat.getTerm(array, start);
    switch (type) {
      case RecordFormat.ENTRY, RecordFormat.MOVED_ENTRY -> {
        if (type == RecordFormat.ENTRY) {
          group.removeEntriesFrom(index);
          group.replayedLastIndex = index;
        } else {
          group.lastMovedIndex = Math.max(group.lastMovedIndex, index);
        }
        byte entryType = RecordFormat.getEntryType(array, start);
        int payloadLength = RecordFormat.getLength(array, start) - RecordFormat.INDEXED_HEADER_SIZE;
        group.entries.put(index, position, term, entryType, payloadLength);
        if (entryType != GroupLog.DATA_TYPE) {
          group.entries.setPayload(
              index, copyPayload(array, start, RecordFormat.INDEXED_HEADER_SIZE));
        }
      }
      case RecordFormat.TRUNCATE -> {
        group.removeEntriesFrom(index);
        group.replayedLastIndex = index - 1;
      }
      case RecordFormat.COMPACT, RecordFormat.RESET -> {
        if (type == RecordFormat.RESET) {
          group.removeEntriesFrom(1);
        }
        group.entries.removeBefore(index + 1);
        group.startIndex = index;
        group.startTerm = term;
        group.replayedLastIndex = Bytes.getLong(array, start + RecordFormat.INDEXED_HEADER_SIZE);
        group.snapshot = copyPayload(array, start, RecordFormat.LOG_START_HEADER_SIZE);
        group.logStartPosition = position;
      }
      default -> throw new MalformedDataException("unknown WAL record type " + type);
    }
  }

  private static boolean isComplete(GroupState group) {
    EntryIndex entries = group.entries;
    for (long index = entries.getFirstIndex(); index < entries.getEndIndex(); index++) {
      if (entries.getPosition(index) == 0) {
        return false;
      }
    }
    return group.hardStatePosition != 0
        && group.logStartPosition != 0
        && group.getLastIndex() == group.replayedLastIndex
        && (entries.isEmpty() || entries.getFirstIndex() == group.startIndex + 1);
  }

  private static byte[] copyPayload(byte[] array, int start, int headerSize) {
    return Arrays.copyOfRange(
        array, start + headerSize, start + RecordFormat.getLength(array, start));
  }
}
