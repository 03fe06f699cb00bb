package io.lodestar.bench.report;

import com.google.common.collect.Maps;
import io.lodestar.bench.load.Metrics;
import io.lodestar.bench.load.Sample;
import io.lodestar.bench.load.StageHistogram;
import io.lodestar.core.usage.NodeUsage;
import java.nio.ByteBuffer;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import org.HdrHistogram.Histogram;

/** The merged samples of all processes over some period. */
public final class Measurements {
  private static final List<String> FAILURE_COUNTERS =
      List.of(
          Metrics.REJECTED_WRITES,
          Metrics.UNKNOWN_WRITES,
          Metrics.FAILED_LOOKUPS,
          Metrics.UNSENT_REQUESTS,
          Metrics.FAILED_READS);

  private final Map<String, Histogram> histograms = new TreeMap<>();
  private final Map<String, Long> counters = new TreeMap<>();
  private final Map<ServerCounter, Long> serverCounts = new EnumMap<>(ServerCounter.class);
  private final Map<String, Double> coreSetCpuSeconds = new TreeMap<>();
  private final Map<String, StageHistogram> stages = new TreeMap<>();
  private final Map<Integer, NodeUsage> nodeUsages = new TreeMap<>();
  private double seconds;
  private double stolenSeconds;
  private double processCpuSeconds;
  private double busiestThreadCpuSeconds;
  private double historyLagSeconds;

  /** Adds one sample of each process, which together cover {@code elapsedSeconds}. */
  public void addSamples(List<Sample> samples, double elapsedSeconds) {
    addLatencies(samples);
    for (Sample sample : samples) {
      sample.counters().forEach((name, count) -> counters.merge(name, count, Long::sum));
    }
    seconds += elapsedSeconds;
    processCpuSeconds += elapsedSeconds * findMax(samples, Sample::processCpuRatio);
    busiestThreadCpuSeconds += elapsedSeconds * findMax(samples, Sample::busiestThreadCpuRatio);
    Map<String, Double> coreSetRatios = new TreeMap<>();
    for (Sample sample : samples) {
      sample
          .coreSetCpuRatios()
          .forEach((name, ratio) -> coreSetRatios.merge(name, ratio, Math::max));
    }
    coreSetRatios.forEach(
        (name, ratio) -> coreSetCpuSeconds.merge(name, elapsedSeconds * ratio, Double::sum));
  }

  /** Sets the share of the server cores' time that the host stole during the samples so far. */
  public void setStolenRatio(double ratio) {
    stolenSeconds = ratio * seconds;
  }

  public void addServerCounts(Map<ServerCounter, Long> increments) {
    increments.forEach((counter, increment) -> serverCounts.merge(counter, increment, Long::sum));
  }

  public void addNodeUsages(Map<Integer, NodeUsage> increments) {
    increments.forEach((node, usage) -> nodeUsages.merge(node, usage, NodeUsage::add));
  }

  /** Adds latencies without throughput, for requests that complete after the period. */
  public void addLatencies(List<Sample> samples) {
    for (Sample sample : samples) {
      addStages(sample.stages());
      sample
          .histograms()
          .forEach(
              (name, encoded) ->
                  getHistogram(name)
                      .add(Histogram.decodeFromByteBuffer(ByteBuffer.wrap(encoded), 0)));
    }
  }

  /** Adds only the failures, for requests that end after the period. */
  public void addFailures(List<Sample> samples) {
    for (Sample sample : samples) {
      for (String name : FAILURE_COUNTERS) {
        counters.merge(name, sample.counters().getOrDefault(name, 0L), Long::sum);
      }
    }
  }

  public void addMeasurements(Measurements other) {
    other.histograms.forEach((name, histogram) -> getHistogram(name).add(histogram));
    other.counters.forEach((name, count) -> counters.merge(name, count, Long::sum));
    other.coreSetCpuSeconds.forEach(
        (name, cpuSeconds) -> coreSetCpuSeconds.merge(name, cpuSeconds, Double::sum));
    addServerCounts(other.serverCounts);
    addStages(other.stages);
    addNodeUsages(other.nodeUsages);
    stolenSeconds += other.stolenSeconds;
    seconds += other.seconds;
    processCpuSeconds += other.processCpuSeconds;
    busiestThreadCpuSeconds += other.busiestThreadCpuSeconds;
    addHistoryLag(other.historyLagSeconds);
  }

  public void addHistoryLag(double lagSeconds) {
    historyLagSeconds = Math.max(historyLagSeconds, lagSeconds);
  }

  public double getSeconds() {
    return seconds;
  }

  public long getCount(String counterName) {
    return counters.getOrDefault(counterName, 0L);
  }

  /** Returns the writes that were answered, whether or not they changed a row. */
  public long getWriteCount() {
    return getCount(Metrics.APPLIED_WRITES)
        + getCount(Metrics.CONDITION_FAILED_WRITES)
        + getCount(Metrics.NOT_FOUND_WRITES);
  }

  public long getLookupCount() {
    return getCount(Metrics.FOUND_LOOKUPS) + getCount(Metrics.ABSENT_LOOKUPS);
  }

  public long getFailureCount() {
    return FAILURE_COUNTERS.stream().mapToLong(this::getCount).sum();
  }

  public double getFailedRatio() {
    return (double) getFailureCount()
        / Math.max(1, getFailureCount() + getWriteCount() + getLookupCount());
  }

  public double toRate(double count) {
    return seconds == 0 ? 0 : count / seconds;
  }

  public long getRecordedCount(String histogramName) {
    return getHistogram(histogramName).getTotalCount();
  }

  public double getPercentileMillis(String histogramName, double percentile) {
    return getHistogram(histogramName).getValueAtPercentile(percentile) / 1000.0;
  }

  /** Returns the percentile of the reader for which it is highest. */
  public double getSlowestDeliveryMillis(double percentile) {
    return getDeliveryMillisByReader(percentile).values().stream().reduce(0.0, Math::max);
  }

  Map<String, Double> getDeliveryMillisByReader(double percentile) {
    Map<String, Double> millisByReader = new TreeMap<>();
    for (String name : histograms.keySet()) {
      if (name.startsWith(Metrics.DELIVERY_LATENCY_PREFIX)) {
        millisByReader.put(
            name.substring(Metrics.DELIVERY_LATENCY_PREFIX.length()),
            getPercentileMillis(name, percentile));
      }
    }
    return millisByReader;
  }

  /** Returns the changes per second of the slowest reader of cold history, or 0 without one. */
  public double getSlowestHistoryReadRate() {
    return counters.keySet().stream()
        .filter(name -> name.startsWith(Metrics.HISTORY_CHANGES_PREFIX))
        .mapToDouble(name -> toRate((double) getCount(name)))
        .min()
        .orElse(0);
  }

  public double getHistoryLagSeconds() {
    return historyLagSeconds;
  }

  /** Returns the average CPU use of the busiest generator process, as a share of its cores. */
  public double getGeneratorCpuRatio() {
    return toRate(processCpuSeconds);
  }

  public double getBusiestThreadCpuRatio() {
    return toRate(busiestThreadCpuSeconds);
  }

  public double getBusiestCoreSetCpuRatio() {
    return getCoreSetCpuRatios().values().stream().reduce(0.0, Math::max);
  }

  public double getStolenRatio() {
    return toRate(stolenSeconds);
  }

  Map<String, Double> getCoreSetCpuRatios() {
    return Maps.transformValues(coreSetCpuSeconds, this::toRate);
  }

  /** Returns the counters that could be read. */
  Map<ServerCounter, Long> getServerCounts() {
    return serverCounts;
  }

  Map<String, Long> getCounters() {
    return counters;
  }

  /** Returns the stages of the traced requests, by their kind. */
  Map<String, StageHistogram> getStages() {
    return stages;
  }

  Map<Integer, NodeUsage> getNodeUsages() {
    return nodeUsages;
  }

  private void addStages(Map<String, StageHistogram> addends) {
    addends.forEach(
        (kind, histogram) ->
            stages
                .computeIfAbsent(kind, _ -> StageHistogram.createEmpty())
                .addHistogram(histogram));
  }

  private Histogram getHistogram(String name) {
    return histograms.computeIfAbsent(name, _ -> new Histogram(Metrics.SIGNIFICANT_DIGITS));
  }

  private static double findMax(List<Sample> samples, ToDoubleFunction<Sample> field) {
    return samples.stream().mapToDouble(field).max().orElse(0);
  }
}
