package io.lodestar.server.catalog;

import com.google.common.collect.Comparators;
import io.lodestar.client.ErrorCode;
import io.lodestar.client.LodestarException;
import io.lodestar.client.internal.routing.TableContext;
import io.lodestar.client.internal.stream.OffsetFinder;
import io.lodestar.core.row.Timestamps;
import io.lodestar.history.metadata.Frontier;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Keeps an engine from taking history for the current table while tiering is stalled. */
public final class LagCheck {
  private static final Duration PROMISED_LAG = Duration.ofMinutes(5);

  private LagCheck() {}

  /** Returns the time before which a current result must have every change. */
  static long computeCutoffMicros(Duration tieringInterval, long nowMicros) {
    Duration maxLag = Comparators.max(PROMISED_LAG, tieringInterval.multipliedBy(2));
    return nowMicros - TimeUnit.MICROSECONDS.convert(maxLag);
  }

  /**
   * Fails with {@link LodestarException} unless {@code tiered} is within the promised lag. History
   * alone cannot tell an idle bucket from a stalled one, so the leaders of the buckets without a
   * recent change are asked.
   */
  public static CompletableFuture<Void> verifyLag(
      TableContext table, Frontier tiered, Duration tieringInterval, long nowMicros) {
    long cutoffMicros = computeCutoffMicros(tieringInterval, nowMicros);
    Map<Integer, Long> tieredOffsets = new TreeMap<>();
    for (int bucket = 0; bucket < tiered.offsets().length; bucket++) {
      if (tiered.timestamps()[bucket] < cutoffMicros) {
        tieredOffsets.put(bucket, tiered.offsets()[bucket]);
      }
    }
    return new OffsetFinder(table)
        .findLaggingBuckets(tieredOffsets, cutoffMicros)
        .thenAccept(
            buckets -> {
              if (!buckets.isEmpty()) {
                throw new LodestarException(
                    ErrorCode.UNAVAILABLE,
                    "bucket %d has untiered changes from before %s"
                        .formatted(buckets.getFirst(), Timestamps.toInstant(cutoffMicros)));
              }
            });
  }
}
