package io.lodestar.server.bucket;

import io.lodestar.core.metadata.GroupIds;
import io.lodestar.core.runtime.EventLoop;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Counts one kind of request on one shard, and times a sample of them, because reading the clock
 * twice would be a noticeable part of a lookup's cost.
 */
public final class RequestMetrics {
  /** The upper bounds of the latency histogram, in microseconds. One more bucket is unbounded. */
  public static final List<Long> LATENCY_BOUNDS_MICROS =
      List.of(
          100L,
          200L,
          350L,
          500L,
          750L,
          1_000L,
          1_500L,
          2_000L,
          3_000L,
          5_000L,
          7_500L,
          10_000L,
          15_000L,
          20_000L,
          35_000L,
          50_000L,
          100_000L,
          250_000L,
          1_000_000L,
          5_000_000L);

  private static final long NOT_TIMED = Long.MIN_VALUE;
  private static final int SAMPLING_INTERVAL = 16;

  /** The totals since the node started. {@code latencyCounts} is not cumulative. */
  public record Totals(long count, long[] latencyCounts, long latencySumMicros) {
    public static Totals createEmpty() {
      return new Totals(0, new long[LATENCY_BOUNDS_MICROS.size() + 1], 0);
    }

    public Totals add(Totals other) {
      long[] sums = new long[latencyCounts.length];
      Arrays.setAll(sums, index -> latencyCounts[index] + other.latencyCounts[index]);
      return new Totals(count + other.count, sums, latencySumMicros + other.latencySumMicros);
    }
  }

  private final EventLoop loop;
  private final long[] latencyCounts = new long[LATENCY_BOUNDS_MICROS.size() + 1];
  private final Int2LongOpenHashMap countsByTable = new Int2LongOpenHashMap();
  private long latencySumMicros;
  private long startCount;
  private long expiredCount;

  public RequestMetrics(EventLoop loop) {
    this.loop = loop;
  }

  /** Returns the value to pass to {@link #finishRequest}. */
  long startRequest() {
    return startCount++ % SAMPLING_INTERVAL == 0 ? loop.getNanoTime() : NOT_TIMED;
  }

  void finishRequest(long groupId, long startNanos, int operationCount) {
    countsByTable.addTo(GroupIds.getTableId(groupId), operationCount);
    if (startNanos != NOT_TIMED) {
      long latencyMicros = TimeUnit.NANOSECONDS.toMicros(loop.getNanoTime() - startNanos);
      int index = Collections.binarySearch(LATENCY_BOUNDS_MICROS, latencyMicros);
      latencyCounts[index >= 0 ? index : -index - 1]++;
      latencySumMicros += latencyMicros;
    }
  }

  void countExpiry() {
    expiredCount++;
  }

  /** Returns how many requests have reached their deadlines in a queue of this shard. */
  public long getExpiredCount() {
    return expiredCount;
  }

  public Totals getTotals() {
    long count = countsByTable.values().longStream().sum();
    return new Totals(count, latencyCounts.clone(), latencySumMicros);
  }

  /** Returns a copy of the counts by table id. */
  public Map<Integer, Long> getCountsByTable() {
    return countsByTable.clone();
  }
}
