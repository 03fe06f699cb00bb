package io.lodestar.storage.wal;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.CompressedPayload;
import io.lodestar.core.bytes.DeduplicatedBytes;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Turns one group's changes into records, and accounts for the records that it still needs. */
final class SharedGroupLog implements GroupLog {
  private final GroupState state;
  private final EntryIndex entries;
  private final SegmentLog log;
  private final EntryCache cache;
  private final EntryReader reader;
  private final Witness witness;
  private boolean isParticipationRecorded;
  private long sizeBytes;
  private int maxEntryBytes;

  /** Counts removals of a suffix, which invalidate the reads in progress. */
  private int truncationCount;

  // No entry before that index is in that segment. An erasure moves whole WALs, in many steps.
  private int movingSequence;
  private long firstUnmovedIndex;

  private boolean dropped;

  SharedGroupLog(
      GroupState state, SegmentLog log, EntryCache cache, EntryReader reader, Witness witness) {
    this.witness = witness;
    this.state = state;
    this.entries = state.entries;
    this.log = log;
    this.cache = cache;
    this.reader = reader;
    accountHardState(1);
    accountLogStart(1);
    accountEntries(entries.getFirstIndex(), entries.getEndIndex(), 1);
  }

  @Override
  public long getGroupId() {
    return state.groupId;
  }

  @Override
  public byte[] getHardState() {
    return state.hardState;
  }

  @Override
  public void setHardState(byte[] hardState) {
    long position =
        log.appendRecord(RecordFormat.HARD_STATE, state.groupId, takeSequence(), hardState);
    accountHardState(-1);
    state.hardState = hardState;
    state.hardStatePosition = position;
    accountHardState(1);
  }

  @Override
  public void recordParticipation() {
    if (!isParticipationRecorded) {
      isParticipationRecorded = true;
      witness.recordParticipation(state.groupId);
    }
  }

  @Override
  public long getStartIndex() {
    return state.startIndex;
  }

  @Override
  public long getStartTerm() {
    return state.startTerm;
  }

  @Override
  public byte[] getSnapshot() {
    return state.snapshot.toByteArray();
  }

  @Override
  public long getLastIndex() {
    return state.getLastIndex();
  }

  @Override
  public long getTerm(long index) {
    return index == state.startIndex ? state.startTerm : entries.getTerm(checkEntryIndex(index));
  }

  @Override
  public byte getType(long index) {
    return entries.getType(checkEntryIndex(index));
  }

  @Override
  public byte @Nullable [] getCachedPayload(long index) {
    return entries.getPayload(checkEntryIndex(index));
  }

  @Override
  public List<WalEntry> listControlEntries() {
    List<WalEntry> result = new ArrayList<>();
    for (long index = entries.getFirstIndex(); index < entries.getEndIndex(); index++) {
      byte[] payload = entries.getPayload(index);
      if (payload != null && entries.getType(index) != DATA_TYPE) {
        result.add(new WalEntry(index, entries.getTerm(index), entries.getType(index), payload));
      }
    }
    return result;
  }

  @Override
  public void append(
      long index, long term, byte type, byte[] payload, @Nullable CompressedPayload compressed) {
    checkArgument(
        payload.length <= MAX_PAYLOAD_BYTES,
        "payload of %s bytes exceeds the limit of %s",
        payload.length,
        MAX_PAYLOAD_BYTES);
    int storedTerm = checkTerm(term);
    if (index != getLastIndex() + 1) {
      removeSuffix(checkEntryIndex(index));
    }
    writeEntry(RecordFormat.ENTRY, index, storedTerm, type, payload, compressed);
  }

  @Override
  public @Nullable CompressedPayload copyLastCompressedPayload() {
    return log.copyCompressedPayload(entries.getPosition(checkEntryIndex(getLastIndex())));
  }

  @Override
  public void truncateSuffix(long fromIndex) {
    if (fromIndex <= getLastIndex()) {
      removeSuffix(checkEntryIndex(fromIndex));
      appendIndexedRecord(RecordFormat.TRUNCATE, fromIndex, 0, GroupState.EMPTY);
    }
  }

  @Override
  public void compact(long index, byte[] snapshot) {
    int term = (int) getTerm(index);
    accountEntries(state.startIndex + 1, index + 1, -1);
    entries.removeBefore(index + 1);
    writeLogStart(RecordFormat.COMPACT, index, term, snapshot);
  }

  @Override
  public void reset(long index, long term, byte[] snapshot) {
    int storedTerm = checkTerm(term);
    removeSuffix(state.startIndex + 1);
    state.lastMovedIndex = 0;
    writeLogStart(RecordFormat.RESET, index, storedTerm, snapshot);
  }

  @Override
  public void readEntries(
      long fromIndex, long toIndex, int maxBytes, Consumer<List<WalEntry>> callback) {
    startRead(fromIndex, toIndex, maxBytes, /* isCatchUp= */ false, callback);
  }

  @Override
  public void readEntriesForCatchUp(
      long fromIndex, long toIndex, int maxBytes, Consumer<List<WalEntry>> callback) {
    startRead(fromIndex, toIndex, maxBytes, /* isCatchUp= */ true, callback);
  }

  @Override
  public long countReadBytes(long fromIndex, long toIndex, int maxBytes) {
    long byteCount = 0;
    for (int i = countReadEntries(fromIndex, toIndex, maxBytes) - 1; i >= 0; i--) {
      byteCount += entries.getRecordLength(fromIndex + i);
    }
    return byteCount;
  }

  private int countReadEntries(long fromIndex, long toIndex, int maxBytes) {
    int count = 0;
    long byteCount = 0;
    for (long index = fromIndex; index <= toIndex && entries.contains(index); index++) {
      byteCount += entries.getRecordLength(index);
      if (count > 0 && byteCount > maxBytes) {
        break;
      }
      count++;
    }
    return count;
  }

  private void startRead(
      long fromIndex,
      long toIndex,
      int maxBytes,
      boolean isCatchUp,
      Consumer<List<WalEntry>> callback) {
    int count = countReadEntries(fromIndex, toIndex, maxBytes);
    int initialTruncationCount = truncationCount;
    reader.readEntries(
        state.groupId,
        entries,
        fromIndex,
        count,
        isCatchUp,
        result -> {
          if (truncationCount == initialTruncationCount) {
            callback.accept(result);
          } else {
            startRead(fromIndex, toIndex, maxBytes, isCatchUp, callback);
          }
        });
  }

  @Override
  public long getLastExpiredIndex(long retainedBytes) {
    long lastMovedIndex = Math.max(state.startIndex, state.lastMovedIndex);
    long low = lastMovedIndex;
    for (long high = getLastIndex(); low < high; ) {
      long middle = (low + high + 1) >>> 1;
      if (isExpired(middle, retainedBytes)) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    boolean hasRecentlyMovedPrefix =
        low == lastMovedIndex
            && low > state.startIndex
            && !isExpired(state.startIndex + 1, retainedBytes);
    return hasRecentlyMovedPrefix ? state.startIndex : low;
  }

  @Override
  public long getSizeBytes() {
    return sizeBytes;
  }

  @Override
  public int getMaxEntryBytes() {
    return maxEntryBytes;
  }

  void drop() {
    removeSuffix(state.startIndex + 1);
    accountHardState(-1);
    accountLogStart(-1);
    log.appendRecord(RecordFormat.DROP_GROUP, state.groupId, takeSequence(), GroupState.EMPTY);
    dropped = true;
  }

  /** Copies the hard state and the log start to the end of the WAL, if they are in the segment. */
  void moveState(int segmentSequence) {
    if (WalSegment.getSequence(state.hardStatePosition) == segmentSequence) {
      setHardState(state.hardState);
    }
    if (WalSegment.getSequence(state.logStartPosition) == segmentSequence) {
      compact(state.startIndex, getSnapshot());
    }
  }

  /**
   * Starts to copy a run of entries from the oldest segment to the end of the WAL. Returns its
   * size, or 0 if the group has no entry there, in which case {@code callback} never runs.
   */
  int moveEntries(int segmentSequence, int maxBytes, Runnable callback) {
    long fromIndex =
        Math.max(state.startIndex + 1, segmentSequence == movingSequence ? firstUnmovedIndex : 0);
    while (fromIndex <= state.lastMovedIndex && !isInSegment(fromIndex, segmentSequence)) {
      fromIndex++;
    }
    movingSequence = segmentSequence;
    firstUnmovedIndex = fromIndex;
    long endIndex = fromIndex;
    int byteCount = 0;
    while (byteCount < maxBytes && isInSegment(endIndex, segmentSequence)) {
      byteCount += entries.getRecordLength(endIndex++);
    }
    if (byteCount > 0) {
      readEntries(
          fromIndex,
          endIndex - 1,
          byteCount,
          result -> {
            result.forEach(entry -> moveEntry(entry, segmentSequence));
            callback.run();
          });
    }
    return byteCount;
  }

  private void moveEntry(WalEntry entry, int segmentSequence) {
    long index = entry.index();
    if (isInSegment(index, segmentSequence)) {
      accountEntries(index, index + 1, -1);
      writeEntry(
          RecordFormat.MOVED_ENTRY, index, (int) entry.term(), entry.type(), entry.payload(), null);
      state.lastMovedIndex = Math.max(state.lastMovedIndex, index);
    }
  }

  private boolean isInSegment(long index, int segmentSequence) {
    return entries.contains(index)
        && WalSegment.getSequence(entries.getPosition(index)) == segmentSequence;
  }

  private boolean isExpired(long index, long retainedBytes) {
    return log.getBytesAfter(entries.getPosition(index)) > retainedBytes;
  }

  private void writeEntry(
      int recordType,
      long index,
      int term,
      byte type,
      byte[] payload,
      @Nullable CompressedPayload compressed) {
    long position =
        log.appendIndexedRecord(
            recordType, state.groupId, takeSequence(), index, term, type, payload, compressed);
    entries.put(
        index, position, term, type, payload.length, (int) (log.getEndPosition() - position));
    cache.addPayload(entries, index, payload);
    accountEntries(index, index + 1, 1);
  }

  private void writeLogStart(int recordType, long index, int term, byte[] snapshot) {
    var payload = new ByteWriter(Long.BYTES + snapshot.length);
    payload.writeLong(entries.isEmpty() ? index : getLastIndex());
    payload.writeBytes(snapshot);
    long position = appendIndexedRecord(recordType, index, term, payload.getArray());
    accountLogStart(-1);
    state.startIndex = index;
    state.startTerm = term;
    state.snapshot = new DeduplicatedBytes(snapshot);
    state.logStartPosition = position;
    accountLogStart(1);
  }

  private long appendIndexedRecord(int recordType, long index, int term, byte[] payload) {
    return log.appendIndexedRecord(
        recordType, state.groupId, takeSequence(), index, term, DATA_TYPE, payload, null);
  }

  private void removeSuffix(long fromIndex) {
    accountEntries(fromIndex, getLastIndex() + 1, -1);
    state.removeEntriesFrom(fromIndex);
    truncationCount++;
  }

  private void accountEntries(long fromIndex, long endIndex, int sign) {
    for (long index = fromIndex; index < endIndex; index++) {
      int byteCount = sign * entries.getRecordLength(index);
      log.addLiveBytes(entries.getPosition(index), sign * entries.getStoredLength(index));
      sizeBytes += byteCount;
      maxEntryBytes = Math.max(maxEntryBytes, byteCount);
    }
  }

  private void accountHardState(int sign) {
    log.addLiveBytes(
        state.hardStatePosition, sign * (RecordFormat.HEADER_SIZE + state.hardState.length));
  }

  private void accountLogStart(int sign) {
    log.addLiveBytes(
        state.logStartPosition,
        sign * (RecordFormat.LOG_START_HEADER_SIZE + state.snapshot.getLength()));
  }

  private int takeSequence() {
    checkState(!dropped, "group %s was dropped", state.groupId);
    return state.nextSequence++;
  }

  private long checkEntryIndex(long index) {
    if (!entries.contains(index)) {
      throw new IllegalArgumentException(
          "index=%d of group %d is outside %d..%d"
              .formatted(index, state.groupId, state.startIndex + 1, getLastIndex()));
    }
    return index;
  }

  private static int checkTerm(long term) {
    checkArgument(term >= 0 && term <= Integer.MAX_VALUE, "term=%s is outside 0..2^31-1", term);
    return (int) term;
  }
}
