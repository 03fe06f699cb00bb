package io.lodestar.bench.run;

import io.lodestar.bench.load.Metrics;
import io.lodestar.bench.load.RunClock;
import io.lodestar.bench.load.Sample;
import io.lodestar.bench.report.Measurements;
import io.lodestar.bench.report.RunRecord.ServerUsage;
import io.lodestar.bench.report.RunRecord.TimelinePoint;
import io.lodestar.bench.report.RunRecord.Window;
import io.lodestar.bench.report.ServerCounter;
import io.lodestar.bench.workload.Workload;
import io.lodestar.core.usage.CoreTimes;
import io.lodestar.core.usage.NodeUsage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Samples workers and servers once a second during the load, and prints the progress. */
final class LoadObserver {
  private static final int SECONDS_PER_POINT = 5;

  private record UsageReading(
      Measurements interval, CompletableFuture<Map<Integer, NodeUsage>> increments) {}

  private record CounterReading(
      Measurements interval, CompletableFuture<Map<ServerCounter, Long>> increments) {}

  private final Workload workload;
  private final Servers servers;
  private final WorkerGroup workers;
  private final RunClock clock;
  private final Consumer<String> progress;
  private final ServerMonitor serverMonitor = new ServerMonitor();
  private final List<Measurements> intervals = new ArrayList<>();
  private final List<Window> windows = new ArrayList<>();
  private final List<CounterReading> counterReadings = new ArrayList<>();
  private final List<UsageReading> usageReadings = new ArrayList<>();
  private final List<TimelinePoint> timeline = new ArrayList<>();

  LoadObserver(
      Workload workload,
      Servers servers,
      WorkerGroup workers,
      RunClock clock,
      Consumer<String> progress) {
    this.workload = workload;
    this.servers = servers;
    this.workers = workers;
    this.clock = clock;
    this.progress = progress;
  }

  /** Returns at the end of the measurement, which begins at {@code zeroNanos}. */
  void observeLoad(
      long zeroNanos, HistoryLagMonitor historyLag, Supplier<Map<Integer, NodeUsage>> fetchUsages)
      throws InterruptedException {
    try (var counters = new ServerCounters(servers);
        var usages = new NodeUsageReader(fetchUsages)) {
      observeSeconds(zeroNanos, historyLag, counters, usages);
    } finally {
      counterReadings.forEach(
          reading -> reading.interval().addServerCounts(reading.increments().join()));
      usageReadings.forEach(
          reading -> reading.interval().addNodeUsages(reading.increments().join()));
    }
  }

  private void observeSeconds(
      long zeroNanos, HistoryLagMonitor historyLag, ServerCounters counters, NodeUsageReader usages)
      throws InterruptedException {
    long warmupSeconds = workload.warmup().toSeconds();
    long endSecond = workload.duration().toSeconds();
    long previousNanos = zeroNanos - TimeUnit.SECONDS.toNanos(warmupSeconds);
    List<Integer> serverCores = servers.getLocalCores();
    clock.sleepUntil(previousNanos);
    serverMonitor.measureUsage(servers.getProcessIds());
    var unused = counters.readIncrements();
    var unusedUsages = usages.readIncrements();
    CoreTimes coreTimes = CoreTimes.readTimes();
    Measurements point = new Measurements();
    for (long second = 1 - warmupSeconds; second <= endSecond; second++) {
      clock.sleepUntil(zeroNanos + TimeUnit.SECONDS.toNanos(second));
      long nowNanos = clock.getNanos();
      List<Sample> samples = workers.takeSamples();
      Measurements latest = new Measurements();
      latest.addSamples(samples, (nowNanos - previousNanos) / 1e9);
      latest.addHistoryLag(historyLag.getLagSeconds());
      CoreTimes previousTimes = coreTimes;
      coreTimes = CoreTimes.readTimes();
      latest.setStolenRatio(coreTimes.computeStolenRatio(previousTimes, serverCores));
      previousNanos = nowNanos;
      point.addMeasurements(latest);
      if (second > 0) {
        if ((second - 1) % workload.interval().toSeconds() == 0) {
          intervals.add(new Measurements());
        }
        intervals.getLast().addMeasurements(latest);
        addToWindow(second, latest);
      }
      boolean endsPoint = second % SECONDS_PER_POINT == 0 || second == endSecond;
      if (endsPoint || (second > 0 && second % workload.interval().toSeconds() == 0)) {
        var increments = counters.readIncrements();
        var usageIncrements = usages.readIncrements();
        if (second > 0) {
          usageReadings.add(new UsageReading(intervals.getLast(), usageIncrements));
          counterReadings.add(new CounterReading(intervals.getLast(), increments));
        }
      }
      if (endsPoint) {
        List<ServerUsage> usage = serverMonitor.measureUsage(servers.getProcessIds());
        timeline.add(new TimelinePoint(second, point, usage, servers.getUsedDiskBytes()));
        progress.accept(formatPoint(timeline.getLast(), samples));
        point = new Measurements();
      }
      servers.checkHealth();
      // One after another, so that no second has the cost of all.
      long turn = Math.floorMod(second, workload.interval().toSeconds());
      workers.takeCheckpoints(index -> index % workload.interval().toSeconds() == turn);
    }
  }

  /** Adds the second that ends at {@code second}, unless it is within a fault's recovery time. */
  private void addToWindow(long second, Measurements latest) {
    Duration recoveryTime = workload.limits().recoveryTime();
    Duration end = Duration.ofSeconds(second);
    if (recoveryTime == null
        || workload.faults().stream()
            .map(fault -> end.minus(fault.at()))
            .anyMatch(elapsed -> elapsed.isPositive() && elapsed.compareTo(recoveryTime) <= 0)) {
      return;
    }
    boolean extendsLast =
        !windows.isEmpty()
            && windows.getLast().endSecond() == second - 1
            && second - windows.getLast().startSecond() <= workload.limits().window().toSeconds();
    Window window =
        extendsLast ? windows.removeLast() : new Window(second - 1, second, new Measurements());
    window.measurements().addMeasurements(latest);
    windows.add(new Window(window.startSecond(), second, window.measurements()));
  }

  /** Adds what was scheduled within the measurement, but completed after it. */
  void addLateResults(List<Sample> samples) {
    intervals.getLast().addLatencies(samples);
    intervals.getLast().addFailures(samples);
    if (!windows.isEmpty() && windows.getLast().endSecond() == workload.duration().toSeconds()) {
      windows.getLast().measurements().addLatencies(samples);
      windows.getLast().measurements().addFailures(samples);
    }
  }

  List<Measurements> getIntervals() {
    return intervals;
  }

  List<Window> getWindows() {
    return windows;
  }

  List<TimelinePoint> getTimeline() {
    return timeline;
  }

  private static String formatPoint(TimelinePoint point, List<Sample> samples) {
    Measurements period = point.measurements();
    String serverUse =
        point.servers().isEmpty()
            ? ""
            : " | servers %.1f cores %.1f GiB"
                .formatted(
                    point.servers().stream().mapToDouble(ServerUsage::cpuCores).sum(),
                    point.servers().stream().mapToDouble(ServerUsage::residentBytes).sum()
                        / (1 << 30));
    return ("%4d s | %,9.0f writes/s p99 %6.1f ms | %,8.0f lookups/s p99 %5.1f ms"
            + " | delivery p99 %6.1f ms | lag %3.0f s | failed %d | violations %d"
            + " | generator %2.0f%%%s | dispatch p99 %.1f ms | stolen %.1f%%")
        .formatted(
            point.second(),
            period.toRate((double) period.getWriteCount()),
            period.getPercentileMillis(Metrics.WRITE_LATENCY, 99),
            period.toRate((double) period.getLookupCount()),
            period.getPercentileMillis(Metrics.LOOKUP_LATENCY, 99),
            period.getSlowestDeliveryMillis(99),
            period.getHistoryLagSeconds(),
            period.getFailureCount(),
            samples.stream().mapToLong(Sample::violationCount).sum(),
            100 * Math.max(period.getGeneratorCpuRatio(), period.getBusiestCoreSetCpuRatio()),
            serverUse,
            period.getPercentileMillis(Metrics.DISPATCH_LAG, 99),
            100 * period.getStolenRatio());
  }
}
