package io.lodestar.server.monitoring;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import io.lodestar.core.usage.CoreTimes;
import io.lodestar.core.usage.MachineCounter;
import io.lodestar.core.usage.NodeUsage;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.RuntimeMXBean;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * Reads the scheduler's counters of this process's threads, which include those of the JVM itself.
 * A thread that exits keeps what it had at the last reading. Blocks, and is thread-safe.
 */
final class UsageSampler {
  private static final String OTHER_GROUP = "other";

  /** The first matching prefix decides. Linux keeps 15 characters of a thread's name. */
  private static final ImmutableMap<String, String> GROUPS_BY_NAME_PREFIX =
      ImmutableMap.<String, String>builder()
          .put("shard-", "shards")
          .put("network-", "network")
          .put("wal-", "wal")
          .put("index-flush", "index_flushes")
          .put("index-merge", "index_merges")
          .put("index-", "index_reads")
          .put("stream-", "streams")
          .put("tiering", "tiering")
          .put("history-", "history")
          .put("audit", "audit")
          .put("control", "control")
          .put("http", "http")
          .put("C1 Compiler", "compiler")
          .put("C2 Compiler", "compiler")
          .put("Shenandoah", "collector")
          .buildOrThrow();

  private record ThreadTimes(String group, long cpuNanos, long runQueueNanos) {}

  private final Path taskDirectory;
  private final List<Integer> cores;
  private final Map<String, Long> cpuNanos = new TreeMap<>();
  private final Map<String, Long> runQueueNanos = new TreeMap<>();
  private Map<Path, ThreadTimes> previousTimes = Map.of();

  UsageSampler(Path taskDirectory, List<Integer> cores) {
    this.taskDirectory = taskDirectory;
    this.cores = cores;
  }

  synchronized NodeUsage sampleUsage() {
    Map<Path, ThreadTimes> times = readThreadTimes();
    times.forEach(
        (task, current) -> {
          ThreadTimes previous = previousTimes.get(task);
          // A new thread can reuse the id of one that has exited.
          if (previous == null || previous.cpuNanos() > current.cpuNanos()) {
            previous = new ThreadTimes(current.group(), 0, 0);
          }
          cpuNanos.merge(current.group(), current.cpuNanos() - previous.cpuNanos(), Long::sum);
          runQueueNanos.merge(
              current.group(),
              Math.max(0, current.runQueueNanos() - previous.runQueueNanos()),
              Long::sum);
        });
    previousTimes = times;
    CoreTimes coreTimes = CoreTimes.readTimes();
    RuntimeMXBean runtime = ManagementFactory.getRuntimeMXBean();
    return new NodeUsage(
        runtime.getStartTime(),
        TimeUnit.MILLISECONDS.toNanos(runtime.getUptime()),
        cores.size(),
        new TreeMap<>(cpuNanos),
        new TreeMap<>(runQueueNanos),
        Maps.toMap(List.of(CoreTimes.State.values()), state -> coreTimes.sumNanos(cores, state)),
        MachineCounter.readTotals());
  }

  private Map<Path, ThreadTimes> readThreadTimes() {
    Map<Path, ThreadTimes> times = new HashMap<>();
    try (DirectoryStream<Path> tasks = Files.newDirectoryStream(taskDirectory)) {
      for (Path task : tasks) {
        try {
          List<String> fields =
              Splitter.on(' ').splitToList(Files.readString(task.resolve("schedstat")));
          times.put(
              task,
              new ThreadTimes(
                  findGroup(Files.readString(task.resolve("comm"))),
                  Long.parseLong(fields.get(0)),
                  Long.parseLong(fields.get(1))));
        } catch (IOException e) {
          // The thread has exited.
        }
      }
    } catch (IOException e) {
      // The system has no /proc, or the process no free descriptor.
      return previousTimes;
    }
    return times;
  }

  private static String findGroup(String threadName) {
    return GROUPS_BY_NAME_PREFIX.entrySet().stream()
        .filter(entry -> threadName.startsWith(entry.getKey()))
        .map(Map.Entry::getValue)
        .findFirst()
        .orElse(OTHER_GROUP);
  }
}
