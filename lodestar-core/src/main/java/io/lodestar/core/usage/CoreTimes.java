package io.lodestar.core.usage;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The time in which each core of this machine ran no process, as {@code /proc/stat} had it. */
public final class CoreTimes {
  /** Why a core ran no process. */
  public enum State {
    IDLE(4),
    /** Idle while a thread that last ran on the core waited for a disk. */
    IO_WAIT(5),
    /** Withheld by the host of a virtual machine. */
    STOLEN(8);

    private final int fieldIndex;

    State(int fieldIndex) {
      this.fieldIndex = fieldIndex;
    }
  }

  private static final long TICK_NANOS = 10_000_000;

  private final long nanos;
  private final Map<Integer, List<String>> fieldsByCore = new HashMap<>();

  CoreTimes(long nanos, List<String> lines) {
    this.nanos = nanos;
    for (String line : lines) {
      List<String> fields = Splitter.on(' ').omitEmptyStrings().splitToList(line);
      if (fields.size() > State.STOLEN.fieldIndex && fields.get(0).matches("cpu\\d+")) {
        fieldsByCore.put(Integer.parseInt(fields.get(0).substring("cpu".length())), fields);
      }
    }
  }

  /** On a system without {@code /proc}, every time and ratio is 0. */
  public static CoreTimes readTimes() {
    try {
      return new CoreTimes(System.nanoTime(), Files.readAllLines(Path.of("/proc/stat")));
    } catch (IOException e) {
      return new CoreTimes(System.nanoTime(), List.of());
    }
  }

  /** Returns the time that {@code cores} have spent in {@code states} since the boot. */
  public long sumNanos(Collection<Integer> cores, State... states) {
    return cores.stream()
        .filter(fieldsByCore::containsKey)
        .map(fieldsByCore::get)
        .flatMap(fields -> Arrays.stream(states).map(state -> fields.get(state.fieldIndex)))
        .mapToLong(ticks -> TICK_NANOS * Long.parseLong(ticks))
        .sum();
  }

  /** Returns the share of the time since {@code start} that the host withheld from the cores. */
  public double computeStolenRatio(CoreTimes start, Collection<Integer> cores) {
    return computeRatio(start, cores, 0, State.STOLEN);
  }

  /**
   * Returns the share of the time since {@code start} in which the cores ran any process. It is
   * derived from the idle time, which the kernel measures, while it only samples the busy time.
   */
  public double computeBusyRatio(CoreTimes start, Collection<Integer> cores) {
    return 1 - computeRatio(start, cores, 1, State.values());
  }

  private double computeRatio(
      CoreTimes start, Collection<Integer> cores, double unknownRatio, State... states) {
    List<Integer> knownCores =
        cores.stream()
            .filter(core -> fieldsByCore.containsKey(core) && start.fieldsByCore.containsKey(core))
            .toList();
    if (knownCores.isEmpty()) {
      return unknownRatio;
    }
    double stateNanos =
        (double) (sumNanos(knownCores, states) - start.sumNanos(knownCores, states));
    double ratio = stateNanos / knownCores.size() / (double) Math.max(1, nanos - start.nanos);
    return Math.max(0, Math.min(1, ratio));
  }
}
