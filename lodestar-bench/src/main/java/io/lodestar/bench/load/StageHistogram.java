package io.lodestar.bench.load;

import io.lodestar.core.trace.RequestStage;
import io.lodestar.core.trace.RequestTrace;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Sums the stages of traced requests by their total latency. Percentiles of each stage alone would
 * not say what the slow requests waited for.
 *
 * @param sumsByBin for each bin of latency, the nanoseconds of each stage and then the count
 */
@SuppressWarnings("EnumOrdinal") // The sums are an array, which is never stored.
public record StageHistogram(NavigableMap<Integer, long[]> sumsByBin) {
  private static final RequestStage[] STAGES = RequestStage.values();
  private static final int COUNT_INDEX = STAGES.length;

  /** The latencies in one bin differ by at most this factor. */
  private static final double BIN_RATIO = 1.05;

  public static StageHistogram createEmpty() {
    return new StageHistogram(new TreeMap<>());
  }

  /** What {@code latencyNanos} has beyond the trace is the generator's, and counts as client. */
  public void addTrace(RequestTrace trace, long latencyNanos) {
    long totalNanos = Math.max(latencyNanos, trace.getTotalNanos());
    long[] sums = getSums((int) (Math.log1p((double) totalNanos) / Math.log(BIN_RATIO)));
    for (RequestStage stage : STAGES) {
      sums[stage.ordinal()] += trace.getNanos(stage);
    }
    sums[RequestStage.CLIENT.ordinal()] += totalNanos - trace.getTotalNanos();
    sums[COUNT_INDEX]++;
  }

  public void addHistogram(StageHistogram other) {
    other.sumsByBin.forEach(
        (bin, addends) -> {
          long[] sums = getSums(bin);
          Arrays.setAll(sums, index -> sums[index] + addends[index]);
        });
  }

  public long countTraces() {
    return sumsByBin.values().stream().mapToLong(sums -> sums[COUNT_INDEX]).sum();
  }

  /** Returns the mean of each stage that occurred, over the requests between two quantiles. */
  public Map<RequestStage, Double> computeMeanMillis(double minQuantile, double maxQuantile) {
    double minRank = minQuantile * (double) countTraces();
    double maxRank = maxQuantile * (double) countTraces();
    Map<RequestStage, Double> means = new EnumMap<>(RequestStage.class);
    double rank = 0;
    for (long[] sums : sumsByBin.values()) {
      double count = (double) sums[COUNT_INDEX];
      double selectedCount = Math.min(maxRank, rank + count) - Math.max(minRank, rank);
      rank += count;
      for (RequestStage stage : STAGES) {
        if (selectedCount > 0 && sums[stage.ordinal()] > 0) {
          double binMeanMillis = (double) sums[stage.ordinal()] / count / 1e6;
          means.merge(stage, binMeanMillis * selectedCount / (maxRank - minRank), Double::sum);
        }
      }
    }
    return means;
  }

  private long[] getSums(int bin) {
    return sumsByBin.computeIfAbsent(bin, _ -> new long[COUNT_INDEX + 1]);
  }
}
