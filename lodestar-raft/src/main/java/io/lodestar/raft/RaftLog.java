package io.lodestar.raft;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A replica's storage. Changes are visible at once, and a crash keeps a prefix of those made since
 * the last {@linkplain RaftReplica#completeSync completed sync}.
 */
public interface RaftLog {
  HardState getHardState();

  void setHardState(HardState hardState);

  LogStart getStart();

  /** Returns the index of the last discarded entry, or 0. */
  long getStartIndex();

  /** Returns the index of the last entry, or the start index if there is none. */
  long getLastIndex();

  /** Returns the term of an index from the start index to the last index. */
  long getTerm(long index);

  /** Returns the configurations in the entries after the start, in order. */
  List<Configuration> listConfigurations();

  /** Returns an entry after the start index, or null if it is not in memory. */
  @Nullable Entry getCachedEntry(long index);

  /**
   * Reads about {@code maxBytes} of entries, and later runs the callback with at least one, or with
   * none if {@code fromIndex} is no longer in the log. The read may wait for memory, and yields
   * none if {@code isNeeded} is false by then.
   *
   * @param isUrgent whether commits wait for these entries; other reads are paced, and run the
   *     callback once the network to {@code nodeId} has room
   */
  void loadEntries(
      int nodeId,
      long fromIndex,
      int maxBytes,
      boolean isUrgent,
      BooleanSupplier isNeeded,
      Consumer<List<Entry>> callback);

  /** Appends an entry. An {@code index} at or below the last index replaces that suffix. */
  void append(long index, Entry entry);

  /** Discards the entries up to {@code start} and keeps the later ones. */
  void compact(LogStart start);

  /** Discards all entries. */
  void reset(LogStart start);
}
