package io.lodestar.server.node;

import io.lodestar.core.usage.CoreTimes;
import java.time.Duration;
import java.util.List;

/** Measures how much of some cores other processes use, or the host of a VM withholds. */
final class ForeignLoadMeter {
  private final List<Integer> cores;
  private CoreTimes lastCoreTimes = CoreTimes.readTimes();
  private long lastSampleNanos = System.nanoTime();
  private long lastProcessNanos = readProcessNanos();

  ForeignLoadMeter(List<Integer> cores) {
    this.cores = cores;
  }

  /** Returns their share of the cores' time since the last call. */
  double takeRatio() {
    CoreTimes coreTimes = CoreTimes.readTimes();
    long nowNanos = System.nanoTime();
    long processNanos = readProcessNanos();
    double ownRatio =
        (double) (processNanos - lastProcessNanos)
            / (double) (nowNanos - lastSampleNanos)
            / cores.size();
    double ratio =
        coreTimes.computeBusyRatio(lastCoreTimes, cores)
            + coreTimes.computeStolenRatio(lastCoreTimes, cores)
            - ownRatio;
    lastCoreTimes = coreTimes;
    lastSampleNanos = nowNanos;
    lastProcessNanos = processNanos;
    return Math.max(0, ratio);
  }

  private static long readProcessNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toNanos();
  }
}
