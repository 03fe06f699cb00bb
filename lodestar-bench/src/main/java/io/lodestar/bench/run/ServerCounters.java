package io.lodestar.bench.run;

import com.google.common.collect.Maps;
import io.lodestar.bench.report.ServerCounter;
import io.lodestar.core.usage.MachineCounter;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * Reads the counters of the servers on this machine. What a killed process did after its last
 * reading is not counted.
 */
final class ServerCounters implements AutoCloseable {
  private static final Map<MachineCounter, ServerCounter> MACHINE_COUNTERS =
      Map.of(
          MachineCounter.DISK_READ_BYTES, ServerCounter.DISK_READ_BYTES,
          MachineCounter.DISK_WRITTEN_BYTES, ServerCounter.DISK_WRITTEN_BYTES,
          MachineCounter.SENT_BYTES, ServerCounter.NETWORK_BYTES,
          MachineCounter.SENT_PACKETS, ServerCounter.PACKETS);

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

            addIncrements(MACHINE_ID, readMachineTotals(), increments);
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

  private static Map<ServerCounter, Long> readMachineTotals() {
    Map<ServerCounter, Long> totals = new EnumMap<>(ServerCounter.class);
    Maps.filterKeys(MachineCounter.readTotals(), MACHINE_COUNTERS::containsKey)
        .forEach((counter, total) -> totals.put(MACHINE_COUNTERS.get(counter), total));
    return totals;
  }

  /** Waits for the pending readings. */
  @Override
  public void close() {
    executor.close();
  }
}
