package io.lodestar.bench.load;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;

/** The idle and stolen time of each core of this machine, as {@code /proc/stat} had them. */
public final class CoreTimes {
  private static final double TICK_NANOS = 10_000_000;
  private static final int IDLE_FIELD = 4;
  private static final int IOWAIT_FIELD = 5;
  private static final int STEAL_FIELD = 8;

  private record Ticks(long idle, long stolen) {}

  private final long nanos;
  private final Map<Integer, Ticks> ticksByCore = new HashMap<>();

  CoreTimes(long nanos, List<String> lines) {
    this.nanos = nanos;
    for (String line : lines) {
      List<String> fields = Splitter.on(' ').omitEmptyStrings().splitToList(line);
      if (fields.size() > STEAL_FIELD && fields.getFirst().matches("cpu\\d+")) {
        ticksByCore.put(
            Integer.parseInt(fields.getFirst().substring("cpu".length())),
            new Ticks(
                Long.parseLong(fields.get(IDLE_FIELD)) + Long.parseLong(fields.get(IOWAIT_FIELD)),
                Long.parseLong(fields.get(STEAL_FIELD))));
      }
    }
  }

  /** On a system without {@code /proc}, every ratio is 0. */
  public static CoreTimes readTimes() {
    try {
      return new CoreTimes(System.nanoTime(), Files.readAllLines(Path.of("/proc/stat")));
    } catch (IOException e) {
      return new CoreTimes(System.nanoTime(), List.of());
    }
  }

  /** Returns the share of the time since {@code start} that the host withheld from the cores. */
  public double computeStolenRatio(CoreTimes start, Collection<Integer> cores) {
    return computeRatio(start, cores, Ticks::stolen, 0);
  }

  /**
   * Returns the share of the time since {@code start} in which the cores ran any process. It is
   * derived from the idle time, which the kernel measures, while it only samples the busy time.
   */
  double computeBusyRatio(CoreTimes start, Collection<Integer> cores) {
    return 1 - computeRatio(start, cores, ticks -> ticks.idle() + ticks.stolen(), 1);
  }

  private double computeRatio(
      CoreTimes start,
      Collection<Integer> cores,
      ToLongFunction<Ticks> field,
      double unknownRatio) {
    long tickCount = 0;
    int coreCount = 0;
    for (int core : cores) {
      Ticks before = start.ticksByCore.get(core);
      Ticks after = ticksByCore.get(core);
      if (before != null && after != null) {
        tickCount += field.applyAsLong(after) - field.applyAsLong(before);
        coreCount++;
      }
    }
    return coreCount == 0
        ? unknownRatio
        : Math.clamp(tickCount * TICK_NANOS / coreCount / Math.max(1, nanos - start.nanos), 0, 1);
  }
}
