package io.lodestar.bench.check;

import io.lodestar.bench.store.ReplicaSummary;
import io.lodestar.bench.store.StoreTable;
import io.lodestar.bench.workload.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/**
 * Compares the indexes of all replicas after the last write. Lookups read only the leaders'
 * indexes, so no other check notices a follower that does not apply its log.
 */
public final class ReplicaChecker {
  private static final int CONCURRENT_BUCKET_COUNT = 16;
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);

  private final TableChecker checker;
  private final StoreTable store;
  private final Workload.Checks options;

  /** Shared by all buckets, so that replicas which never catch up cost one timeout in total. */
  private final AtomicLong progressNanos = new AtomicLong();

  public ReplicaChecker(TableChecker checker, StoreTable store, Workload.Checks options) {
    this.checker = checker;
    this.store = store;
    this.options = options;
  }

  /**
   * Waits until the replicas have reached {@code endOffsets}, and reports those that differ.
   *
   * @return the number of replicas that were compared
   * @throws IllegalStateException if a replica remains unreadable
   */
  public int compareReplicas(long[] endOffsets) throws InterruptedException {
    List<Integer> buckets = new ArrayList<>(IntStream.range(0, endOffsets.length).boxed().toList());
    Collections.shuffle(buckets);
    int maxBucketCount =
        options.maxScannedBuckets() == 0 ? buckets.size() : options.maxScannedBuckets();
    List<Callable<Integer>> tasks =
        buckets.stream()
            .limit(maxBucketCount)
            .<Callable<Integer>>map(bucket -> () -> compareBucket(bucket, endOffsets[bucket]))
            .toList();
    progressNanos.set(System.nanoTime());
    try (ExecutorService executor = Executors.newFixedThreadPool(CONCURRENT_BUCKET_COUNT)) {
      int replicaCount = 0;
      for (Future<Integer> result : executor.invokeAll(tasks)) {
        replicaCount += result.get();
      }
      return replicaCount;
    } catch (ExecutionException e) {
      if (e.getCause() instanceof RuntimeException cause) {
        throw cause;
      }
      throw new IllegalStateException("the comparison of replicas failed: " + e.getCause(), e);
    }
  }

  private int compareBucket(int bucket, long endOffset) throws InterruptedException {
    long highestOffsetSum = -1;
    for (; ; Thread.sleep(RETRY_DELAY)) {
      List<ReplicaSummary> replicas;
      try {
        replicas = store.summarizeReplicas(bucket);
      } catch (RuntimeException e) {
        if (hasTimedOut()) {
          throw new IllegalStateException(
              "cannot compare the replicas of bucket " + bucket + ": " + e.getMessage(), e);
        }
        continue;
      }
      long offsetSum = replicas.stream().mapToLong(ReplicaSummary::endOffset).sum();
      if (offsetSum > highestOffsetSum && !hasTimedOut()) {
        highestOffsetSum = offsetSum;
        progressNanos.set(System.nanoTime());
      }
      // A write of unknown outcome can commit after endOffset was read.
      long expectedOffset =
          replicas.stream().mapToLong(ReplicaSummary::endOffset).reduce(endOffset, Math::max);
      boolean caughtUp = replicas.stream().allMatch(r -> r.endOffset() == expectedOffset);
      if (!caughtUp && !hasTimedOut()) {
        continue;
      }
      if (!caughtUp) {
        checker.addViolation(
            Promise.P1,
            "not all replicas of bucket %d reach offset %d: %s"
                .formatted(bucket, expectedOffset, replicas));
      } else if (replicas.stream().map(r -> List.of(r.rowCount(), r.digest())).distinct().count()
          > 1) {
        checker.addViolation(
            Promise.P1, "the indexes of bucket %d differ: %s".formatted(bucket, replicas));
      } else {
        progressNanos.set(System.nanoTime());
      }
      return replicas.size();
    }
  }

  private boolean hasTimedOut() {
    return System.nanoTime() - progressNanos.get() > options.timeout().toNanos();
  }
}
