package io.lodestar.server.bucket;

import io.lodestar.core.runtime.EventLoop;
import io.lodestar.server.clock.ClusterClock;
import java.util.ArrayDeque;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Measures the age of a replica's oldest change that is not tiered, on the monotonic clock. */
public final class HistoryLagMeter {
  /** Samples are at least this fraction of the lag apart, so their count is logarithmic in it. */
  private static final int SAMPLES_PER_LAG = 64;

  private static final long MIN_SAMPLE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The changes from {@code startOffset} on were applied at {@code nanos} or later. */
  private record Sample(long startOffset, long nanos) {}

  private final EventLoop loop;
  private final ClusterClock clock;
  private final Changelog changelog;

  /** The samples after {@link #oldest}. */
  private final ArrayDeque<Sample> samples = new ArrayDeque<>();

  private Sample oldest;
  private long nextSampleNanos;
  private long leadershipStartOffset;
  private @Nullable Sample firstOwnChange;
  private boolean tieredOffsetReported;
  private long cachedOffset = -1;
  private long cachedTimestampMicros;

  HistoryLagMeter(BucketContext context, Changelog changelog) {
    loop = context.loop();
    clock = context.clock();
    this.changelog = changelog;
    nextSampleNanos = loop.getNanoTime();
    oldest = new Sample(0, nextSampleNanos);
  }

  /** Completes on the shard's loop. */
  public CompletableFuture<Long> measureLagMillis() {
    long lagMillis = getMinLagMillis();
    long offset = changelog.getTieredOffset();
    // Another leader's change can be older than this process, or have arrived late.
    return offset >= changelog.getEndOffset()
            || offset < changelog.getHotStartOffset()
            || isOwnChange(offset)
        ? CompletableFuture.completedFuture(lagMillis)
        : readAgeMillis(offset).thenApply(ageMillis -> Math.max(lagMillis, ageMillis));
  }

  /** Returns the lag as far as it is known without reading the log. */
  public long getMinLagMillis() {
    discardTieredSamples();
    long offset = changelog.getTieredOffset();
    if (offset >= changelog.getEndOffset()) {
      return 0;
    }
    return Math.max(
        TimeUnit.NANOSECONDS.toMillis(loop.getNanoTime() - oldest.nanos()),
        offset == cachedOffset ? getAgeMillis(cachedTimestampMicros) : 0);
  }

  /** Returns false while the changes that look untiered may have been tiered before a restart. */
  public boolean isTieredOffsetKnown() {
    return tieredOffsetReported || isOwnChange(changelog.getTieredOffset());
  }

  /** Returns the age of this leader's first change, or 0. It is the lag if none is tiered. */
  public long getOwnChangesAgeMillis() {
    return firstOwnChange == null || !changelog.isLeader()
        ? 0
        : TimeUnit.NANOSECONDS.toMillis(loop.getNanoTime() - firstOwnChange.nanos());
  }

  /** Returns whether the measured lag lacks the age of another leader's change. */
  public boolean isLagLowerBound() {
    long offset = changelog.getTieredOffset();
    return offset < changelog.getEndOffset()
        && !isOwnChange(offset)
        && (offset != cachedOffset || findAgeMillis(cachedTimestampMicros).isEmpty());
  }

  void onTieredOffsetReported() {
    tieredOffsetReported = true;
    discardTieredSamples();
  }

  void markLeadershipStart() {
    leadershipStartOffset = changelog.getEndOffset();
    firstOwnChange = null;
    cachedOffset = -1;
  }

  void recordChanges(long startOffset, long nowNanos) {
    if (firstOwnChange == null && isOwnChange(startOffset)) {
      firstOwnChange = new Sample(startOffset, nowNanos);
    }
    if (nowNanos - nextSampleNanos >= 0) {
      // A new epoch can lower the end offset.
      while (!samples.isEmpty() && samples.getLast().startOffset() >= startOffset) {
        samples.removeLast();
      }
      samples.addLast(new Sample(startOffset, nowNanos));
      discardTieredSamples();
      nextSampleNanos =
          nowNanos
              + Math.max(MIN_SAMPLE_INTERVAL_NANOS, (nowNanos - oldest.nanos()) / SAMPLES_PER_LAG);
    }
  }

  private boolean isOwnChange(long offset) {
    return changelog.isLeader() && offset >= leadershipStartOffset;
  }

  private void discardTieredSamples() {
    while (!samples.isEmpty() && samples.getFirst().startOffset() <= changelog.getTieredOffset()) {
      oldest = samples.removeFirst();
      // The long interval of a past outage must not age later changes.
      nextSampleNanos = oldest.nanos();
    }
  }

  private CompletableFuture<Long> readAgeMillis(long offset) {
    if (offset == cachedOffset) {
      return CompletableFuture.completedFuture(getAgeMillis(cachedTimestampMicros));
    }
    var result = new CompletableFuture<Long>();
    changelog.readChanges(
        offset,
        1,
        batches -> {
          if (batches.isEmpty()) {
            result.complete(0L);
          } else {
            cachedOffset = offset;
            cachedTimestampMicros = batches.getFirst().timestampMicros();
            result.complete(getAgeMillis(cachedTimestampMicros));
          }
        });
    return result;
  }

  private long getAgeMillis(long timestampMicros) {
    return findAgeMillis(timestampMicros).orElse(0);
  }

  /** Is empty unless both the timestamp and the current time come from a majority of clocks. */
  private OptionalLong findAgeMillis(long timestampMicros) {
    ClusterClock.Reading now = clock.readTime();
    return now.verified() && changelog.getUnreliableTimes().findRange(timestampMicros).isEmpty()
        ? OptionalLong.of(TimeUnit.MICROSECONDS.toMillis(now.micros() - timestampMicros))
        : OptionalLong.empty();
  }
}
