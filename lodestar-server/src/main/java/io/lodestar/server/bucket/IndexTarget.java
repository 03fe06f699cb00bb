package io.lodestar.server.bucket;

import io.lodestar.core.change.ChangeBatch;
import io.lodestar.storage.index.BucketIndex;
import io.lodestar.storage.index.engine.KeyRange;
import io.lodestar.storage.index.engine.StagingArea;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to bring a replica's index up to the end of its log. Used on the shard's loop. Once
 * {@link #isActive} is false, the other methods must not be called.
 */
public interface IndexTarget {
  /** The indexed offset while the index holds part of a checkpoint. */
  long INCOMPLETE = -1;

  Changelog getChangelog();

  /**
   * Returns false once the index has caught up, the replica was closed, or a newer attempt has
   * started.
   */
  boolean isActive();

  /** Returns the offset from which a replay makes the index exact, or {@link #INCOMPLETE}. */
  long getIndexedOffset();

  /**
   * Applies changes that start at the indexed offset. They may end beyond the log's applied end.
   */
  void applyChanges(ChangeBatch batch);

  /**
   * Empties the index and returns it, to be filled with the rows as of one offset. A restart before
   * {@link #finishCheckpoint} empties it again.
   */
  BucketIndex beginCheckpoint();

  /** Declares that the index now holds exactly the rows as of the exclusive {@code endOffset}. */
  void finishCheckpoint(long endOffset);

  StagingArea getStagingArea();

  void discardStagingArea();

  /**
   * Atomically replaces all rows with the staged ranges. Each is a snapshot at an offset from
   * {@code minOffset} to the log's end, and the indexed offset becomes {@code minOffset}. Until
   * {@code onDone} runs, only getters may be called.
   */
  void installSnapshot(long minOffset, Runnable onDone);

  /** Returns a range that must be repaired before the index is ready, or null. */
  @Nullable KeyRange findDamagedRange();

  /**
   * Like {@link #installSnapshot}, for staged ranges that cover the damaged {@code range} and are
   * not older than the indexed offset.
   */
  void repairRange(KeyRange range, Runnable onDone);
}
