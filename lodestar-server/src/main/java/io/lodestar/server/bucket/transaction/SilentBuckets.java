package io.lodestar.server.bucket.transaction;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Tells a shard's coordinators which participants are silent, and not only slow. A leader answers a
 * repeated message at once, so a bucket is silent if it has answered the shard nothing since a
 * repetition. The transactions that need it wait here, and share one probe.
 *
 * <p>Time is counted in sweeps, so that a pause of this shard makes no other bucket silent.
 */
final class SilentBuckets {
  private static final int SILENCE_SWEEP_COUNT = 6;
  private static final int SWEEPS_PER_PROBE = 2;
  private static final int RETENTION_SWEEP_COUNT = 400;

  /** For a link whose round trip exceeds the first timeout. */
  private static final int MAX_DOUBLING_COUNT = 4;

  private static final class UnansweredBucket {
    final SequencedSet<CoordinatedTransaction> waiters = new LinkedHashSet<>(0);
    int sweepCount;
  }

  private final Long2ObjectMap<UnansweredBucket> buckets = new Long2ObjectLinkedOpenHashMap<>(0);
  private final AttemptLimiter limiter;

  SilentBuckets(AttemptLimiter limiter) {
    this.limiter = limiter;
  }

  void recordRepetition(long groupId) {
    buckets.computeIfAbsent(groupId, _ -> new UnansweredBucket());
  }

  /** Any answer of {@code groupId} returns the transactions that wait for it to the limiter. */
  void recordAnswer(long groupId) {
    UnansweredBucket bucket = buckets.isEmpty() ? null : buckets.remove(groupId);
    if (bucket != null) {
      for (CoordinatedTransaction transaction : bucket.waiters) {
        transaction.suspectParts.clear();
        limiter.enter(transaction);
      }
    }
  }

  /** Returns the first part whose bucket is silent, or -1. */
  int findSilentPart(CoordinatedTransaction transaction, boolean isAwaitedOnly) {
    if (buckets.isEmpty()) {
      return -1;
    }
    int minSweepCount =
        SILENCE_SWEEP_COUNT
            << (isAwaitedOnly ? Math.min(transaction.timeoutCount, MAX_DOUBLING_COUNT) : 0);
    for (int part = 0; part < transaction.groupIds.length; part++) {
      UnansweredBucket bucket = buckets.get(transaction.groupIds[part]);
      if (bucket != null
          && bucket.sweepCount >= minSweepCount
          && (!isAwaitedOnly || transaction.awaitedParts.get(part))) {
        return part;
      }
    }
    return -1;
  }

  /** {@code part} is a result of {@link #findSilentPart}. */
  void addWaiter(CoordinatedTransaction transaction, int part) {
    transaction.phase = CoordinatedTransaction.Phase.AWAITING_BUCKET;
    transaction.suspectParts.clear();
    transaction.suspectParts.set(part);
    getWaiters(transaction).add(transaction);
  }

  void removeWaiter(CoordinatedTransaction transaction) {
    if (transaction.phase == CoordinatedTransaction.Phase.AWAITING_BUCKET) {
      getWaiters(transaction).remove(transaction);
    }
  }

  void sweep() {
    buckets
        .values()
        .removeIf(
            bucket -> ++bucket.sweepCount > RETENTION_SWEEP_COUNT && bucket.waiters.isEmpty());
    for (UnansweredBucket bucket : buckets.values().toArray(UnansweredBucket[]::new)) {
      if (bucket.sweepCount % SWEEPS_PER_PROBE == 0 && !bucket.waiters.isEmpty()) {
        CoordinatedTransaction first = bucket.waiters.getFirst();
        first.coordinator.probeSilentBucket(first);
      }
    }
  }

  private SequencedSet<CoordinatedTransaction> getWaiters(CoordinatedTransaction transaction) {
    long groupId = transaction.groupIds[transaction.suspectParts.nextSetBit(0)];
    return requireNonNull(buckets.get(groupId)).waiters;
  }
}
