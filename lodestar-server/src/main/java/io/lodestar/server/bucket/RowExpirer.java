package io.lodestar.server.bucket;

import static com.google.common.base.Preconditions.checkState;

import io.lodestar.core.runtime.EventLoop;
import io.lodestar.server.bucket.evaluation.Evaluator;
import io.lodestar.server.bucket.log.EntryBuilder;
import io.lodestar.server.bucket.ttl.AgeLog;
import io.lodestar.server.bucket.ttl.ExpiryCandidates;
import io.lodestar.storage.wal.Wal;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Deletes a bucket's expired rows during one term of leadership. It checks each row's version
 * against the {@link AgeLog} and the current TTL in the entry that deletes it, so no candidate can
 * expire a row early.
 */
public final class RowExpirer {
  /** The work for one entry, which follows the clients' writes. */
  private static final int MAX_ENTRY_KEY_COUNT = 256;

  /** Leaves most of the loader's reads to the clients' writes. */
  private static final int MAX_PREFETCH_COUNT = 64;

  /**
   * Versions that have expired, and whose rows may still exist.
   *
   * @param writeRate the changes per second at the range's start, or 0 if that is unknown
   * @param overdueMillis how long ago its first versions were found to have expired
   */
  public record DueRange(long startOffset, long endOffset, long writeRate, long overdueMillis) {}

  /** The candidates that are being evaluated. */
  private static final class Step {
    final List<byte[]> keys;
    final long endOffset;
    final List<byte[]> heldKeys = new ArrayList<>();
    final CompletableFuture<Integer> deletedCount = new CompletableFuture<>();
    int keyIndex;
    int prefetchIndex;
    int changeCount;

    Step(List<byte[]> keys, long endOffset) {
      this.keys = keys;
      this.endOffset = endOffset;
    }
  }

  private final BucketLeader leader;
  private final EventLoop loop;
  private final Wal wal;
  private final AgeLog ages;
  private final EntryBuilder entry;
  private final Proposer proposer;
  private final RowLoader loader;
  private final AgeSampler sampler;

  /** No row has a version below this, except those of {@link #heldKeys}. */
  private long nextOffset;

  /** Expired rows that transactions held. They keep the logged cursor back, but no other row. */
  private List<byte[]> heldKeys = List.of();

  private @Nullable Step step;
  private boolean isClosed;

  RowExpirer(
      BucketLeader leader,
      BucketContext context,
      LogState state,
      EntryBuilder entry,
      Proposer proposer,
      RowLoader loader) {
    this.leader = leader;
    loop = context.loop();
    wal = context.wal();
    this.entry = entry;
    this.proposer = proposer;
    this.loader = loader;
    ages = state.getAges();
    sampler = new AgeSampler(loop, state, entry, proposer);
    nextOffset = ages.getCursorOffset();
  }

  /** Must be called about once a second. */
  public void logAge() {
    sampler.proposeDueRecord(getTtlMillis());
  }

  /** Returns null if nothing is due. The range is empty if only held rows remain. */
  public @Nullable DueRange findDueRange() {
    long endOffset = findExpiredEndOffset();
    if (endOffset < nextOffset && !heldKeys.isEmpty()) {
      // The TTL was raised, so these rows may not have expired any more.
      heldKeys = List.of();
      nextOffset = ages.getCursorOffset();
    }
    if (isClosed || (endOffset <= nextOffset && heldKeys.isEmpty())) {
      return null;
    }
    AgeLog.Sample oldest =
        ages.findSample(heldKeys.isEmpty() ? nextOffset : ages.getCursorOffset());
    AgeLog.Sample next = ages.findSample(nextOffset);
    return new DueRange(
        nextOffset,
        endOffset,
        next == null ? 0 : next.writeRate(),
        oldest == null ? 0 : sampler.getAgeMillis() - oldest.ageMillis() - getTtlMillis());
  }

  /**
   * Deletes the expired rows among the candidates of {@code range}, and gives their number once
   * those deletes are proposed. One call runs at a time.
   */
  public CompletableFuture<Integer> deleteRows(DueRange range, ExpiryCandidates candidates) {
    checkState(step == null, "the previous candidates are still being evaluated");
    if (isClosed || range.startOffset() != nextOffset) {
      return CompletableFuture.completedFuture(0);
    }
    List<byte[]> keys = new ArrayList<>(heldKeys);
    keys.addAll(candidates.keys());
    step = new Step(keys, candidates.endOffset());
    proposer.requestSeal();
    return step.deletedCount;
  }

  boolean needsEntry() {
    return step != null;
  }

  /** Returns whether it can continue at once, although no entry's commit will resume it. */
  boolean fillEntry(Evaluator.Target target) {
    Step current = step;
    if (current == null) {
      return false;
    } else if (wal.isFull() || current.endOffset > findExpiredEndOffset()) {
      // The WAL has filled, or the TTL was raised, since the candidates were read.
      endStep(current);
      return false;
    }
    int initialChangeCount = current.changeCount;
    loader.setLowPriority(true);
    boolean awaitsRow = !evaluateKeys(current, target);
    prefetchRows(current, target);
    loader.setLowPriority(false);
    if (current.keyIndex < current.keys.size()) {
      return !awaitsRow && current.changeCount == initialChangeCount;
    }
    nextOffset = current.endOffset;
    heldKeys = current.heldKeys;
    if (heldKeys.isEmpty()) {
      AgeLog.writeRecord(entry.getRecords(), sampler.getAgeMillis(), nextOffset, null);
    }
    endStep(current);
    return false;
  }

  void close() {
    isClosed = true;
    if (step != null) {
      endStep(step);
    }
  }

  /** Returns false if it ended at a row that must be read from disk. */
  private boolean evaluateKeys(Step current, Evaluator.Target target) {
    int endIndex = Math.min(current.keys.size(), current.keyIndex + MAX_ENTRY_KEY_COUNT);
    for (; current.keyIndex < endIndex && !proposer.isEntryFull(); current.keyIndex++) {
      byte[] key = current.keys.get(current.keyIndex);
      switch (leader.getEvaluator().expireRow(target, key, current.endOffset)) {
        case AWAITS_ROW -> {
          return false;
        }
        case HELD -> current.heldKeys.add(key);
        case DELETED -> current.changeCount++;
        case NOT_EXPIRED -> {}
      }
      loader.invalidate(key, 0, key.length);
      loader.discardExcessRows();
    }
    return true;
  }

  private void prefetchRows(Step current, Evaluator.Target target) {
    int endIndex = Math.min(current.keys.size(), current.keyIndex + MAX_PREFETCH_COUNT);
    current.prefetchIndex = Math.max(current.prefetchIndex, current.keyIndex);
    loader.setPrefetching(true);
    while (current.prefetchIndex < endIndex && !loader.isFull()) {
      leader.getEvaluator().prefetchRow(target, current.keys.get(current.prefetchIndex++));
    }
    loader.setPrefetching(false);
  }

  private void endStep(Step current) {
    step = null;
    // An entry is being built, which the caller's continuation must not see.
    loop.execute(() -> current.deletedCount.complete(current.changeCount));
  }

  private long findExpiredEndOffset() {
    long ttlMillis = getTtlMillis();
    return ttlMillis == 0 ? 0 : ages.findEndOffsetBefore(sampler.getAgeMillis() - ttlMillis);
  }

  private long getTtlMillis() {
    return leader.getEvaluator().getSchema().getTtlMillis();
  }
}
