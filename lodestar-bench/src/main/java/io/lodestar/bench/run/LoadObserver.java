package io.lodestar.bench.run;

import io.lodestar.bench.load.Metrics;
import io.lodestar.bench.load.RunClock;
import io.lodestar.bench.load.Sample;
import io.lodestar.bench.report.Measurements;
import io.lodestar.bench.report.RunRecord.ServerUsage;
import io.lodestar.bench.report.RunRecord.TimelinePoint;
import io.lodestar.bench.workload.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Samples workers and servers once a second during the load, and prints the progress. */
final class LoadObserver {
  private static final int SECONDS_PER_POINT = 5;

  private final Workload workload;
  private final Servers servers;
  private final WorkerGroup workers;
  private final RunClock clock;
  private final Consumer<String> progress;
  private final ServerMonitor serverMonitor = new ServerMonitor();
  private final List<Measurements> intervals = new ArrayList<>();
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
  void observeLoad(long zeroNanos, HistoryLagMonitor historyLag) throws InterruptedException {
    long warmupSeconds = workload.warmup().toSeconds();
    long endSecond = workload.duration().toSeconds();
    long previousNanos = zeroNanos - TimeUnit.SECONDS.toNanos(warmupSeconds);
    clock.sleepUntil(previousNanos);
    serverMonitor.measureUsage(servers.getProcessIds());
    Measurements point = new Measurements();
    for (long second = 1 - warmupSeconds; second <= endSecond; second++) {
      clock.sleepUntil(zeroNanos + TimeUnit.SECONDS.toNanos(second));
      long nowNanos = clock.getNanos();
      List<Sample> samples = workers.takeSamples();
      Measurements latest = new Measurements();
      latest.addSamples(samples, (nowNanos - previousNanos) / 1e9);
      latest.addHistoryLag(historyLag.getLagSeconds());
      previousNanos = nowNanos;
      point.addMeasurements(latest);
      if (second > 0) {
        if ((second - 1) % workload.interval().toSeconds() == 0) {
          intervals.add(new Measurements());
        }
        intervals.getLast().addMeasurements(latest);
      }
      if (second % SECONDS_PER_POINT == 0 || second == endSecond) {
        List<ServerUsage> usage = serverMonitor.measureUsage(servers.getProcessIds());
        timeline.add(new TimelinePoint(second, point, usage, servers.getUsedDiskBytes()));
        progress.accept(formatPoint(timeline.getLast(), samples));
        point = new Measurements();
      }
      servers.checkHealth();
    }
  }

  List<Measurements> getIntervals() {
    return intervals;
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
            + " | generator %2.0f%%%s | dispatch p99 %.1f ms")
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
            100 * period.getGeneratorCpuRatio(),
            serverUse,
            period.getPercentileMillis(Metrics.DISPATCH_LAG, 99));
  }
}
