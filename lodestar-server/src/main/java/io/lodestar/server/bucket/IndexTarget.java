package io.lodestar.server.bucket;

import io.lodestar.core.change.ChangeBatch;
import io.lodestar.storage.index.RowBatch;
import io.lodestar.storage.index.engine.KeyRange;
import io.lodestar.storage.index.engine.StagingArea;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to bring a replica's index up to the end of its log. Used on the shard's loop. Once
 * {@link #isActive} is false, the other methods must not be called.
 */
public interface IndexTarget {
  /** The indexed offset while the rows are being replaced. */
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

  /** Empties the index, frees its files, and makes the indexed offset {@link #INCOMPLETE}. */
  void discardRows();

  /** Returns the position of an unfinished load, which each flush stores with the rows, or null. */
  @Nullable LoadProgress getLoadProgress();

  /**
   * Adds the rows that advance an {@link #INCOMPLETE} index to {@code progress}, which is null if
   * the load cannot resume. The load is complete when its next version equals its end offset, which
   * then becomes the indexed offset.
   */
  void loadRows(RowBatch rows, @Nullable LoadProgress progress);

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
