package io.lodestar.bench.run;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import io.lodestar.bench.report.ServerCounter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * Reads the counters of the servers on this machine. What a killed process did after its last
 * reading is not counted.
 */
final class ServerCounters implements AutoCloseable {
  private static final Splitter FIELD_SPLITTER =
      Splitter.on(CharMatcher.anyOf(": \t")).omitEmptyStrings();
  private static final int SENT_BYTES_FIELD = 9;
  private static final int SENT_PACKETS_FIELD = 10;
  private static final int NETWORK_HEADER_LINE_COUNT = 2;
  private static final int DISK_NAME_FIELD = 2;
  private static final int READ_SECTORS_FIELD = 5;
  private static final int WRITTEN_SECTORS_FIELD = 9;
  private static final int SECTOR_LENGTH = 512;

  /** Stands for the machine among the process ids. */
  private static final long MACHINE_ID = 0;

  private record Source(long processId, ServerCounter counter) {}

  private final Servers servers;

  /** A node that is paused must not delay the sampling of the workers. */
  private final ExecutorService executor = Executors.newSingleThreadExecutor();

  private final Map<Source, Long> previousTotals = new HashMap<>();

  ServerCounters(Servers servers) {
    this.servers = servers;
  }

  /** Returns how much each counter that could be read has grown since the previous call. */
  CompletableFuture<Map<ServerCounter, Long>> readIncrements() {
    return CompletableFuture.supplyAsync(
        () -> {
          Map<ServerCounter, Long> increments = new EnumMap<>(ServerCounter.class);
          Map<Integer, Long> processIds = servers.getProcessIds();
          if (!processIds.isEmpty()) {
            addIncrements(MACHINE_ID, readNetworkTotals(), increments);
            addIncrements(MACHINE_ID, readDiskTotals(), increments);
          }
          processIds.values().forEach(id -> addIncrements(id, readProcessTotals(id), increments));
          processIds.forEach(
              (node, id) -> addIncrements(id, servers.fetchCounters(node), increments));
          return increments;
        },
        executor);
  }

  private void addIncrements(
      long processId, Map<ServerCounter, Long> totals, Map<ServerCounter, Long> increments) {
    totals.forEach(
        (counter, total) -> {
          Long previous = previousTotals.put(new Source(processId, counter), total);
          increments.merge(
              counter, Math.max(0, previous == null ? total : total - previous), Long::sum);
        });
  }

  private static Map<ServerCounter, Long> readProcessTotals(long processId) {
    Map<ServerCounter, Long> totals = new EnumMap<>(ServerCounter.class);
    ProcessHandle.of(processId)
        .flatMap(process -> process.info().totalCpuDuration())
        .ifPresent(cpuTime -> totals.put(ServerCounter.CPU_NANOS, cpuTime.toNanos()));
    return totals;
  }

  /** A process's own counter has the length of whole folios, however little of them it writes. */
  private static Map<ServerCounter, Long> readDiskTotals() {
    Map<ServerCounter, Long> totals = new EnumMap<>(ServerCounter.class);
    for (List<String> fields : readFields(Path.of("/proc/diskstats"))) {
      // Partitions and stacked devices would count a byte twice.
      if (Files.exists(Path.of("/sys/block", fields.get(DISK_NAME_FIELD), "device"))) {
        totals.merge(
            ServerCounter.DISK_READ_BYTES,
            SECTOR_LENGTH * Long.parseLong(fields.get(READ_SECTORS_FIELD)),
            Long::sum);
        totals.merge(
            ServerCounter.DISK_WRITTEN_BYTES,
            SECTOR_LENGTH * Long.parseLong(fields.get(WRITTEN_SECTORS_FIELD)),
            Long::sum);
      }
    }
    return totals;
  }

  private static Map<ServerCounter, Long> readNetworkTotals() {
    Map<ServerCounter, Long> totals = new EnumMap<>(ServerCounter.class);
    readFields(Path.of("/proc/net/dev")).stream()
        .skip(NETWORK_HEADER_LINE_COUNT)
        .forEach(
            fields -> {
              totals.merge(
                  ServerCounter.NETWORK_BYTES,
                  Long.valueOf(fields.get(SENT_BYTES_FIELD)),
                  Long::sum);
              totals.merge(
                  ServerCounter.PACKETS, Long.valueOf(fields.get(SENT_PACKETS_FIELD)), Long::sum);
            });
    return totals;
  }

  private static List<List<String>> readFields(Path file) {
    try {
      return Files.readAllLines(file).stream().map(FIELD_SPLITTER::splitToList).toList();
    } catch (IOException e) {
      // The process has exited, or the system has no /proc.
      return List.of();
    }
  }

  /** Waits for the pending readings. */
  @Override
  public void close() {
    executor.close();
  }
}
