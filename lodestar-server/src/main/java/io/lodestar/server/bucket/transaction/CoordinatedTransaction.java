package io.lodestar.server.bucket.transaction;

import static java.util.Objects.requireNonNull;

import io.lodestar.core.metadata.GroupIds;
import io.lodestar.core.protocol.TransactionPart;
import io.lodestar.core.protocol.WriteRequestBatch;
import io.lodestar.server.bucket.request.Responder;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArraySet;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A transaction at its coordinator's leader, through all of its attempts. */
final class CoordinatedTransaction {
  enum Phase {
    /** It waits for the {@link AttemptLimiter}. */
    QUEUED,
    BACKING_OFF,
    /** It waits in {@link SilentBuckets}. */
    AWAITING_BUCKET,
    PROBING,
    PREPARING,
    /** The decision is being logged. */
    DECIDING,
    COMMITTING,
    /** The result is being logged. */
    ENDING
  }

  /** The client's request. */
  static final class Request {
    final WriteRequestBatch batch;
    final List<TransactionPart> parts;
    final Seniority seniority;
    Responder responder;

    Request(
        Responder responder,
        WriteRequestBatch batch,
        List<TransactionPart> parts,
        Seniority seniority) {
      this.responder = responder;
      this.batch = batch;
      this.parts = parts;
      this.seniority = seniority;
    }
  }

  final TransactionCoordinator coordinator;

  /** Orders the transactions of a shard by their arrival. */
  final long sequence;

  /** Ascending. The other arrays and sets use its indexes. */
  final long[] groupIds;

  /** See {@link TransactionMessage.Prepare}. */
  final long[] tableIds;

  final long[] prepareIndexes;
  final long[] offsets;
  final long startNanos;

  /** The parts whose answers the current phase lacks. */
  final BitSet awaitedParts = new BitSet();

  /** The parts that have had a conflict, which a retry probes first, or the one that is silent. */
  final BitSet suspectParts = new BitSet();

  /** Null once it is answered, or if an earlier leader has logged the decision. */
  @Nullable Request request;

  @Nullable CommitDecision decision;
  AttemptId attempt;
  Phase phase = Phase.QUEUED;
  long cutNumber;
  long voteDigest;
  long phaseStartNanos;
  long admissionNanos;
  long nextRepetitionNanos;
  boolean hasRepeated;
  int timeoutCount;

  /** Whether the {@link AttemptLimiter} counts it. */
  boolean isLimited;

  CoordinatedTransaction(
      TransactionCoordinator coordinator,
      long sequence,
      AttemptId attempt,
      long[] groupIds,
      long startNanos) {
    this.coordinator = coordinator;
    this.sequence = sequence;
    this.attempt = attempt;
    this.groupIds = groupIds;
    this.startNanos = startNanos;
    tableIds = listTableIds(groupIds);
    prepareIndexes = new long[groupIds.length];
    offsets = new long[groupIds.length];
  }

  /** With two tables, the coordinator's records link both, and a drop of either leaves no pair. */
  private static long[] listTableIds(long[] groupIds) {
    var tableIds = new LongArraySet(2);
    for (long groupId : groupIds) {
      tableIds.add(GroupIds.getTableId(groupId));
    }
    return tableIds.size() > 2 ? tableIds.toLongArray() : LongArrays.EMPTY_ARRAY;
  }

  void setDecision(CommitDecision newDecision) {
    decision = newDecision;
    voteDigest = newDecision.computeVoteDigest();
  }

  Request getRequest() {
    return requireNonNull(request);
  }

  boolean isUndecided() {
    return phase == Phase.QUEUED
        || phase == Phase.BACKING_OFF
        || phase == Phase.AWAITING_BUCKET
        || phase == Phase.PROBING
        || phase == Phase.PREPARING;
  }

  long[] listLostGroupIds() {
    LongList lostGroupIds = new LongArrayList(0);
    for (int part = 0; part < offsets.length; part++) {
      if (offsets[part] == TransactionMessage.Resolved.LOST) {
        lostGroupIds.add(groupIds[part]);
      }
    }
    return lostGroupIds.toLongArray();
  }

  /** Returns the part of {@code groupId} if its answer is awaited, and otherwise -1. */
  int findAwaitedPart(long groupId) {
    int part = Arrays.binarySearch(groupIds, groupId);
    return part >= 0 && awaitedParts.get(part) ? part : -1;
  }
}
