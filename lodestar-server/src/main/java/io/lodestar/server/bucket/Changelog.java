package io.lodestar.server.bucket;

import io.lodestar.core.change.ChangeBatch;
import io.lodestar.core.history.TermLog;
import io.lodestar.core.history.UnreliableTimes;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.schema.Schema;
import io.lodestar.server.bucket.epoch.Epoch;
import io.lodestar.server.bucket.transaction.CutOutcome;
import io.lodestar.server.clock.ClusterClock;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * The committed changes of one local replica, for streams, tiering, rebuilds and audits. Every
 * method is called on the shard's loop. A callback runs there exactly once, possibly during the
 * call.
 */
public interface Changelog {
  /** The result of a callback when this replica cannot prove that it leads. */
  long NOT_LEADER = -1;

  /** The result of {@link #findOffset} when the change may be below the hot start offset. */
  long BELOW_HOT_LOG = -2;

  /** The result of {@link #advanceTimestamp} when no majority of clocks confirms the time. */
  long UNVERIFIED = -3;

  /** Returns the table, with a schema that decodes every change up to {@link #getEndOffset}. */
  TableInfo getTable();

  /**
   * Returns the table's schema without the widenings that the log lacks. Rows in an index must not
   * have later ones, because a peer that copies them may not know those.
   */
  Schema getLoggedSchema();

  int getBucket();

  /** Returns the current epoch. Tiering and stream readers carry it, to notice a new one. */
  Epoch getEpoch();

  /** Returns the terms of the last changes. The result changes only when a term or epoch starts. */
  TermLog getTerms();

  default long getGroupId() {
    return getTable().getGroupId(getBucket());
  }

  /** Returns whether the table was dropped. The replica then exists only to tier its changes. */
  boolean isDropped();

  /** Returns whether this replica is in the leader role. A quorum has not confirmed that. */
  boolean isLeader();

  /**
   * Returns whether this replica should tier its applied changes. An elected leader does so before
   * it serves, since its followers may need the space to take its uncommitted entries.
   */
  default boolean canTier() {
    return isLeader();
  }

  /**
   * Returns whether this replica leads with a log that history contradicts, or has yet to confirm.
   * It serves no reader.
   */
  default boolean isBlockedByHistory() {
    return false;
  }

  /**
   * Returns whether this replica may serve streams as a follower: it keeps up with a live leader,
   * and its log is known to continue history. It must be polled several times a second.
   */
  default boolean canStreamAsFollower() {
    return false;
  }

  /** Returns the node id of the leader, or {@code NodeInfo.NO_NODE}. */
  int getLeaderId();

  /**
   * Returns whether an election is in progress. If so, {@code request} runs when it has ended, or
   * after a short timeout.
   */
  boolean deferDuringElection(Runnable request);

  /**
   * Returns the first offset that {@link #readChanges} can return. Everything below it is tiered.
   */
  long getHotStartOffset();

  /** Returns the exclusive end of the changes that this replica has applied. */
  long getEndOffset();

  /** Returns the timestamp of the last applied entry. No later change has an earlier one. */
  long getLastTimestampMicros();

  /** Returns whether any logged or proposed entry is not part of this changelog yet. */
  boolean hasUnappliedEntries();

  /** Reads the clock from which a leader takes its timestamps. */
  ClusterClock.Reading readTime();

  /** Returns the times that the timestamps of the applied changes cannot resolve. */
  UnreliableTimes getUnreliableTimes();

  /** Returns whether this replica leads, and has checked those times against the cluster time. */
  boolean canResolveTimes();

  /** Returns the greatest value passed to {@link #advanceTieredOffset}, or the hot start offset. */
  long getTieredOffset();

  /** Returns an estimate of the encoded size of the changes from {@code offset} to the end. */
  long estimateBytesFrom(long offset);

  /** Like {@link #estimateBytesFrom}, for the hot changes later than {@code timestampMicros}. */
  long estimateBytesAfter(long timestampMicros);

  /** Returns how far {@link #readChanges} can exceed its limit, since it reads whole entries. */
  int getMaxEntryBytes();

  /** Returns what decides how much of the log counts as tiered. */
  HistoryGuard getHistoryGuard();

  /** Allows the deletion of the log below {@code offset}, once its commit marker is durable. */
  void advanceTieredOffset(long offset);

  /**
   * Reads contiguous batches that start exactly at {@code fromOffset} and end at an entry boundary,
   * about {@code maxBytes} in all. The result is empty if {@code fromOffset} is at or above the end
   * offset, is (or has meanwhile fallen) below the hot start offset, or the replica was closed.
   */
  void readChanges(long fromOffset, int maxBytes, Consumer<List<ChangeBatch>> callback);

  /**
   * Gives an end offset that covers every write acknowledged before this call, or {@link
   * #NOT_LEADER}.
   */
  void confirmEndOffset(LongConsumer callback);

  /** Returns the committed cut number, or {@code StreamRpcs.NO_CUT_NUMBER}. */
  long getCutNumber();

  /** Returns the end offset at the first prepare, or {@code StreamRpcs.NO_PREPARE_OFFSET}. */
  long getFirstPrepareOffset();

  /** Returns the tables of this bucket's past and present coordinators and participants. */
  Set<Integer> getLinkedTableIds();

  /** Moves the bucket past a cut, and gives its end offset in that cut. */
  void recordCut(long cutNumber, Consumer<CutOutcome> callback);

  /**
   * Gives the offset of the first applied change whose timestamp is at least {@code
   * timestampMicros}, the end offset if there is none, or {@link #BELOW_HOT_LOG}. Gives {@link
   * #NOT_LEADER} if the replica is closed during the search.
   */
  void findOffset(long timestampMicros, LongConsumer callback);

  /**
   * Makes sure that an entry with the current time is committed if the last one is not after {@code
   * timestampMicros}, then gives {@link #getLastTimestampMicros} or {@link #NOT_LEADER}. A result
   * above {@code timestampMicros} means that the changes up to that time are final; any other means
   * that the time is still in the future. A leader that cannot tell gives {@link #UNVERIFIED}.
   */
  void advanceTimestamp(long timestampMicros, LongConsumer callback);
}
