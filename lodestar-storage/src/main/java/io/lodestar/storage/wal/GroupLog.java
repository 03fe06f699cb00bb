package io.lodestar.storage.wal;

import io.lodestar.core.bytes.CompressedPayload;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One Raft group's part of a {@link Wal}: an opaque hard state, a log start with an opaque
 * snapshot, and the entries {@code getStartIndex() + 1} to {@code getLastIndex()}. Byte arrays are
 * retained, not copied.
 */
public interface GroupLog {
  /** The type of ordinary entries. Entries of other types must be rare: they stay in memory. */
  byte DATA_TYPE = 0;

  /** The largest payload of an entry. */
  int MAX_PAYLOAD_BYTES = 31 << 20;

  long getGroupId();

  byte[] getHardState();

  void setHardState(byte[] hardState);

  /** Returns the index of the last entry that was compacted, or 0. */
  long getStartIndex();

  long getStartTerm();

  byte[] getSnapshot();

  /** Returns the index of the last entry, or the start index if there is none. */
  long getLastIndex();

  /** Returns the term of an index from the start index to the last index. */
  long getTerm(long index);

  /** Returns the type of an entry after the start index. */
  byte getType(long index);

  /** Returns the payload of an entry after the start index, or null if it is only on disk. */
  byte @Nullable [] getCachedPayload(long index);

  /** Returns the entries whose type is not {@link #DATA_TYPE}, in order. */
  List<WalEntry> listControlEntries();

  /** Appends an entry. An {@code index} at or below the last index replaces that suffix. */
  default void append(long index, long term, byte type, byte[] payload) {
    append(index, term, type, payload, null);
  }

  /**
   * Stores {@code compressed} instead of compressing the payload, if this WAL has the same codec.
   */
  void append(
      long index, long term, byte type, byte[] payload, @Nullable CompressedPayload compressed);

  /** Returns the compressed form of the entry that was just appended, or null if it has none. */
  @Nullable CompressedPayload copyLastCompressedPayload();

  /** Removes the entries from {@code fromIndex} on. */
  void truncateSuffix(long fromIndex);

  /** Removes the entries up to and including {@code index}, which becomes the log start. */
  void compact(long index, byte[] snapshot);

  /** Removes all entries and sets the log start. */
  void reset(long index, long term, byte[] snapshot);

  /**
   * Reads the entries from {@code fromIndex} to {@code toIndex} inclusive, from memory or disk. The
   * result ends at the last index and after about {@code maxBytes}, but has at least one entry. It
   * is empty if {@code fromIndex} is not in the log. No entry in it has been overwritten.
   */
  void readEntries(long fromIndex, long toIndex, int maxBytes, Consumer<List<WalEntry>> callback);

  /**
   * Like {@link #readEntries}, on threads that neither queue behind those reads nor yield to other
   * work, because a group may be unavailable until a replica has caught up.
   */
  void readEntriesForCatchUp(
      long fromIndex, long toIndex, int maxBytes, Consumer<List<WalEntry>> callback);

  /**
   * Returns the last index that is older than the newest {@code retainedBytes} of the WAL, or the
   * start index. Compacting every group to this index frees the older segments.
   */
  long getLastExpiredIndex(long retainedBytes);

  /**
   * Records, with the sync of the next change, that the group relies on this log. See {@link
   * Wal#getOutdatedGroupIds}.
   */
  void recordParticipation();

  /** Returns the bytes that the entries occupy in the WAL. */
  long getSizeBytes();

  /** Returns the length of the longest record of an entry since the WAL was opened. */
  int getMaxEntryBytes();

  /** Returns the size of the entries that {@link #readEntries} would read with these arguments. */
  long countReadBytes(long fromIndex, long toIndex, int maxBytes);
}
