package io.lodestar.storage.wal;

import io.lodestar.core.bytes.DeduplicatedBytes;

/**
 * What the WAL holds for one group, and where. Replay builds it, and the running log updates it.
 */
final class GroupState {
  static final byte[] EMPTY = new byte[0];

  final long groupId;
  final EntryIndex entries = new EntryIndex();

  /** The sequence number of the group's next record. */
  int nextSequence;

  byte[] hardState = EMPTY;

  /** 0 during replay, until the record is found. */
  long hardStatePosition;

  long startIndex;
  int startTerm;
  DeduplicatedBytes snapshot = DeduplicatedBytes.EMPTY;

  /** 0 during replay, until the record is found. */
  long logStartPosition;

  /** The entries after this index were never moved, so their positions ascend. */
  long lastMovedIndex;

  /** The last index according to the replayed records. It reveals entries that are missing. */
  long replayedLastIndex;

  GroupState(long groupId, int nextSequence) {
    this.groupId = groupId;
    this.nextSequence = nextSequence;
  }

  long getLastIndex() {
    return entries.isEmpty() ? startIndex : entries.getEndIndex() - 1;
  }

  void removeEntriesFrom(long index) {
    entries.removeFrom(index);
    lastMovedIndex = Math.min(lastMovedIndex, index - 1);
  }
}
