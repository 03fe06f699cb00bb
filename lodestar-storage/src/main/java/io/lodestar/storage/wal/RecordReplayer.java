package io.lodestar.storage.wal;

import io.lodestar.core.bytes.Bytes;
import io.lodestar.core.bytes.DeduplicatedBytes;
import io.lodestar.core.bytes.MalformedDataException;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongAVLTreeSet;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Rebuilds the groups from their records. The oldest records of a group may be deleted, so its
 * state is complete only at the end, when the records that were moved have filled the holes.
 */
final class RecordReplayer {
  /** {@code payload} is null for a data entry, which stays on disk. */
  private record ReplayedEntry(
      long position,
      int term,
      byte type,
      int payloadLength,
      int storedLength,
      byte @Nullable [] payload) {
    static ReplayedEntry decode(byte[] array, int start, long position) {
      byte type = RecordFormat.getEntryType(array, start);
      int storedLength = RecordFormat.getLength(array, start);
      int bodyLength = storedLength - RecordFormat.INDEXED_HEADER_SIZE;
      return new ReplayedEntry(
          position,
          RecordFormat.getTerm(array, start),
          type,
          RecordFormat.isCompressed(array, start)
              ? EntryCodec.readPayloadLength(
                  array, start + RecordFormat.INDEXED_HEADER_SIZE, bodyLength)
              : bodyLength,
          storedLength,
          type == GroupLog.DATA_TYPE
              ? null
              : copyPayload(array, start, RecordFormat.INDEXED_HEADER_SIZE));
    }

    void addTo(GroupState group, long index) {
      group.entries.put(index, position, term, type, payloadLength, storedLength);
      group.entries.setPayload(index, payload);
    }
  }

  /**
   * Moved entries whose originals were deleted. They join their group at the end, so that memory
   * depends on the number of records and not on the indexes in them.
   */
  private final Map<GroupState, NavigableMap<Long, ReplayedEntry>> detachedEntries =
      new HashMap<>();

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
      if (!attachEntries(group) || !isComplete(group)) {
        damagedGroupIds.add(group.groupId);
      }
    }
    damagedGroupIds.forEach(groupId -> groups.remove(groupId));
    return damagedGroupIds;
  }

  Collection<GroupState> getGroups() {
    return groups.values();
  }

  private void replayIndexedRecord(
      GroupState group, int type, byte[] array, int start, long position) {
    boolean isLogStart = type == RecordFormat.COMPACT || type == RecordFormat.RESET;
    int minLength =
        isLogStart ? RecordFormat.LOG_START_HEADER_SIZE : RecordFormat.INDEXED_HEADER_SIZE;
    if (RecordFormat.getLength(array, start) < minLength) {
      throw new MalformedDataException(
          "a record of type " + type + " is shorter than " + minLength + " bytes");
    }
    long index = RecordFormat.getIndex(array, start);
    int term = RecordFormat.getTerm(array, start);
    if (index < 0 || term < 0) {
      throw new MalformedDataException("index=" + index + " or term=" + term + " is negative");
    }
    switch (type) {
      case RecordFormat.ENTRY -> {
        removeEntriesFrom(group, index);
        if (!group.entries.isEmpty() && index != group.entries.getEndIndex()) {
          throw new MalformedDataException(
              "index=" + index + " does not follow " + group.getLastIndex());
        }
        group.replayedLastIndex = index;
        ReplayedEntry.decode(array, start, position).addTo(group, index);
      }
      case RecordFormat.MOVED_ENTRY -> {
        group.lastMovedIndex = Math.max(group.lastMovedIndex, index);
        ReplayedEntry entry = ReplayedEntry.decode(array, start, position);
        if (group.entries.contains(index)) {
          entry.addTo(group, index);
        } else {
          getDetachedEntries(group).put(index, entry);
        }
      }
      case RecordFormat.TRUNCATE -> {
        removeEntriesFrom(group, index);
        group.replayedLastIndex = index - 1;
      }
      case RecordFormat.COMPACT, RecordFormat.RESET -> {
        if (type == RecordFormat.RESET) {
          removeEntriesFrom(group, 1);
        }
        group.entries.removeBefore(index + 1);
        getDetachedEntries(group).headMap(index, true).clear();
        group.startIndex = index;
        group.startTerm = term;
        group.replayedLastIndex = Bytes.getLong(array, start + RecordFormat.INDEXED_HEADER_SIZE);
        group.snapshot =
            new DeduplicatedBytes(copyPayload(array, start, RecordFormat.LOG_START_HEADER_SIZE));
        group.logStartPosition = position;
      }
      default -> throw new MalformedDataException("unknown WAL record type " + type);
    }
  }

  private NavigableMap<Long, ReplayedEntry> getDetachedEntries(GroupState group) {
    return detachedEntries.computeIfAbsent(group, _ -> new TreeMap<>());
  }

  private void removeEntriesFrom(GroupState group, long index) {
    group.removeEntriesFrom(index);
    NavigableMap<Long, ReplayedEntry> detached = detachedEntries.get(group);
    while (detached != null && !detached.isEmpty() && detached.lastKey() >= index) {
      detached.pollLastEntry();
    }
  }

  /** Prepends the detached entries to the group's others, and returns false if there is a gap. */
  private boolean attachEntries(GroupState group) {
    for (var entry : getDetachedEntries(group).descendingMap().entrySet()) {
      if (!group.entries.isEmpty() && entry.getKey() != group.entries.getFirstIndex() - 1) {
        return false;
      }
      entry.getValue().addTo(group, entry.getKey());
    }
    return true;
  }

  private static boolean isComplete(GroupState group) {
    EntryIndex entries = group.entries;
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
