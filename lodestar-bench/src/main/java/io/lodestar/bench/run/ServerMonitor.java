package io.lodestar.bench.run;

import io.lodestar.bench.report.RunRecord.ServerUsage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Measures the CPU, memory, threads and descriptors of server processes, from {@code /proc}. */
final class ServerMonitor {
  private static final Pattern RESIDENT_KIB = Pattern.compile("VmRSS:\\s+(\\d+)");
  private static final Pattern THREAD_COUNT = Pattern.compile("Threads:\\s+(\\d+)");

  private final Map<Long, Duration> cpuTimes = new HashMap<>();
  private long measuredAtNanos = System.nanoTime();

  /** Returns the usage of the processes that are alive. CPU use is since the previous call. */
  List<ServerUsage> measureUsage(Map<Integer, Long> processIds) {
    long nowNanos = System.nanoTime();
    double elapsedNanos = (double) (nowNanos - measuredAtNanos);
    measuredAtNanos = nowNanos;
    List<ServerUsage> usages = new ArrayList<>();
    processIds.forEach(
        (node, pid) -> measureProcess(node, pid, elapsedNanos).ifPresent(usages::add));
    return usages;
  }

  private Optional<ServerUsage> measureProcess(int node, long pid, double elapsedNanos) {
    Path directory = Path.of("/proc", Long.toString(pid));
    try (Stream<Path> descriptors = Files.list(directory.resolve("fd"))) {
      String status = Files.readString(directory.resolve("status"));
      Duration previous = cpuTimes.getOrDefault(pid, Duration.ZERO);
      Duration cpuTime =
          ProcessHandle.of(pid)
              .flatMap(process -> process.info().totalCpuDuration())
              .orElse(previous);
      cpuTimes.put(pid, cpuTime);
      return Optional.of(
          new ServerUsage(
              node,
              Math.round(100.0 * cpuTime.minus(previous).toNanos() / elapsedNanos) / 100.0,
              findNumber(RESIDENT_KIB, status) << 10,
              findNumber(THREAD_COUNT, status),
              descriptors.count()));
    } catch (IOException | UncheckedIOException e) {
      // The process has exited, or the system has no /proc.
      return Optional.empty();
    }
  }

  private static long findNumber(Pattern pattern, String text) {
    Matcher matcher = pattern.matcher(text);
    return matcher.find() ? Long.parseLong(matcher.group(1)) : 0;
  }
}
