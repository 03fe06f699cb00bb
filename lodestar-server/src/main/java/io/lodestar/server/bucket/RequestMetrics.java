package io.lodestar.server.bucket;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.core.trace.RequestStage;
import io.lodestar.core.trace.RequestTrace;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Counts one kind of request on one shard, and sums the traces of a sample of them. */
@SuppressWarnings("EnumOrdinal") // The sums are an array, which is never stored.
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

  private static final List<RequestStage> STAGES = List.of(RequestStage.values());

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

  private final Int2LongOpenHashMap countsByTable = new Int2LongOpenHashMap();
  private final Int2ObjectOpenHashMap<Histogram> latenciesByTable = new Int2ObjectOpenHashMap<>();
  private final long[] stageNanos = new long[STAGES.size()];
  private long expiredCount;
  private long expiredRowCount;

  void countOperations(long groupId, int operationCount) {
    countsByTable.addTo(GroupIds.getTableId(groupId), operationCount);
  }

  public void recordTrace(int tableId, RequestTrace trace) {
    Histogram histogram = latenciesByTable.computeIfAbsent(tableId, _ -> new Histogram());
    long latencyMicros = TimeUnit.NANOSECONDS.toMicros(trace.getTotalNanos());
    int index = Collections.binarySearch(LATENCY_BOUNDS_MICROS, latencyMicros);
    histogram.counts[index >= 0 ? index : -index - 1]++;
    histogram.sumMicros += latencyMicros;
    for (RequestStage stage : STAGES) {
      stageNanos[stage.ordinal()] += trace.getNanos(stage);
    }
  }

  /** Counts the deletes that a TTL has caused. */
  public void countExpiredRows(int rowCount) {
    expiredRowCount += rowCount;
  }

  public long getExpiredRowCount() {
    return expiredRowCount;
  }

  void countExpiry() {
    expiredCount++;
  }

  /** Returns how many requests have reached their deadlines in a queue of this shard. */
  public long getExpiredCount() {
    return expiredCount;
  }

  /** Returns a copy of the totals, by table id. */
  public Map<Integer, Totals> getTotalsByTable() {
    Map<Integer, Totals> totals = new HashMap<>();
    for (int tableId : Sets.union(countsByTable.keySet(), latenciesByTable.keySet())) {
      Histogram histogram = latenciesByTable.getOrDefault(tableId, new Histogram());
      totals.put(
          tableId,
          new Totals(countsByTable.get(tableId), histogram.counts.clone(), histogram.sumMicros));
    }
    return totals;
  }

  /** Returns the time that the sampled requests have spent in each stage. */
  public Map<RequestStage, Long> getStageNanos() {
    return Maps.toMap(STAGES, stage -> stageNanos[stage.ordinal()]);
  }

  private static final class Histogram {
    final long[] counts = new long[LATENCY_BOUNDS_MICROS.size() + 1];
    long sumMicros;
  }
}
