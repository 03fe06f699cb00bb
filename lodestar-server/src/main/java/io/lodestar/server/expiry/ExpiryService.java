package io.lodestar.server.expiry;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.core.schema.TtlOptions;
import io.lodestar.server.bucket.Bucket;
import io.lodestar.server.bucket.RowExpirer;
import io.lodestar.server.bucket.RowExpirer.DueRange;
import io.lodestar.server.concurrent.SlotQueue;
import io.lodestar.server.rebuild.ColdHistory;
import io.lodestar.server.shard.Shard;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Expires the rows of the buckets that one shard leads. A bucket works in steps: it reads the keys
 * of some expired versions, has its leader delete their rows, and pauses to keep its rate.
 */
public final class ExpiryService {
  /** The steps that run at once on the hot log. As many read history, which may be down. */
  public static final int STEP_COUNT = 4;

  private static final Logger LOG = LoggerFactory.getLogger(ExpiryService.class);
  private static final long POLL_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final int STEP_SECONDS = 15;
  private static final int MAX_STEP_KEY_COUNT = 32_768;

  /** Lets a bucket catch up while it is written at its earlier rate. */
  private static final double WRITE_RATE_FACTOR = 1.5;

  private final Shard shard;
  private final EventLoop loop;
  private final ColdHistory history;
  private final SlotQueue hotSlots = new SlotQueue(STEP_COUNT);
  private final SlotQueue coldSlots = new SlotQueue(STEP_COUNT);

  /** Those with a step that runs or is scheduled. */
  private final Set<RowExpirer> activeExpirers = new HashSet<>();

  public ExpiryService(Shard shard, ColdHistory history) {
    this.shard = shard;
    this.history = history;
    loop = shard.getLoop();
  }

  public void schedulePoll() {
    loop.schedule(POLL_INTERVAL_NANOS, this::pollBuckets);
  }

  private void pollBuckets() {
    if (shard.isClosed()) {
      return;
    }
    for (Bucket bucket : shard.getBuckets()) {
      RowExpirer expirer = findExpirer(bucket);
      if (expirer != null) {
        expirer.logAge();
        DueRange range = expirer.findDueRange();
        if (range != null) {
          startSteps(bucket, expirer, range);
        }
      }
    }
    schedulePoll();
  }

  /** The random delay keeps all buckets of a table from taking their first step at once. */
  private void startSteps(Bucket bucket, RowExpirer expirer, DueRange range) {
    if (activeExpirers.add(expirer)) {
      double rate = computeRate(bucket.getTable(), range);
      long keyCount = Math.min(range.endOffset() - range.startOffset(), getStepKeyCount(rate));
      loop.schedule(
          (long) (loop.getRandom().nextDouble() * getPauseNanos(keyCount, rate)),
          () -> enqueueStep(bucket, expirer));
    }
  }

  private void enqueueStep(Bucket bucket, RowExpirer expirer) {
    DueRange range = expirer.equals(findExpirer(bucket)) ? expirer.findDueRange() : null;
    if (range == null) {
      activeExpirers.remove(expirer);
      return;
    }
    long startNanos = loop.getNanoTime();
    double rate = computeRate(bucket.getTable(), range);
    boolean isCold =
        CandidateReader.isCold(bucket.getChangelog(), range.startOffset(), range.endOffset());
    (isCold ? coldSlots : hotSlots)
        .submitTask(loop, () -> 0, () -> runStep(bucket, expirer, range, rate))
        .whenComplete(
            (pauseNanos, failure) -> {
              if (failure != null) {
                LOG.warn(
                    "Cannot read the expired keys of bucket {}: {}", bucket, failure.toString());
              }
              long delayNanos =
                  failure != null
                      ? RETRY_DELAY_NANOS
                      : startNanos + pauseNanos - loop.getNanoTime();
              loop.schedule(Math.max(0, delayNanos), () -> enqueueStep(bucket, expirer));
            });
  }

  /** Gives the least time from this step's start to that of the next. */
  private CompletableFuture<Long> runStep(
      Bucket bucket, RowExpirer expirer, DueRange range, double rate) {
    if (!expirer.equals(findExpirer(bucket))) {
      return completedFuture(0L);
    }
    return new CandidateReader(
            bucket.getChangelog(),
            history,
            range.startOffset(),
            range.endOffset(),
            getStepKeyCount(rate))
        .readCandidates()
        .thenCompose(
            candidates ->
                expirer
                    .deleteRows(range, candidates)
                    .thenApply(
                        deletedCount -> {
                          shard.getWriteMetrics().countExpiredRows(deletedCount);
                          return candidates.endOffset() == range.startOffset()
                              ? POLL_INTERVAL_NANOS
                              : getPauseNanos(candidates.keys().size(), rate);
                        }));
  }

  /** Deletes need space in the WAL, like any write. */
  private @Nullable RowExpirer findExpirer(Bucket bucket) {
    RowExpirer expirer = bucket.findRowExpirer();
    return expirer == null || shard.refusesWrites() ? null : expirer;
  }

  /** Returns the keys per second that a bucket may examine. */
  private static double computeRate(TableInfo table, DueRange range) {
    return (double) TtlOptions.getRate(table.options()) / table.bucketCount()
        + WRITE_RATE_FACTOR * range.writeRate();
  }

  private static int getStepKeyCount(double rate) {
    return Math.clamp((long) (STEP_SECONDS * rate), 1, MAX_STEP_KEY_COUNT);
  }

  private static long getPauseNanos(long keyCount, double rate) {
    return (long) (keyCount / rate * TimeUnit.SECONDS.toNanos(1));
  }
}
