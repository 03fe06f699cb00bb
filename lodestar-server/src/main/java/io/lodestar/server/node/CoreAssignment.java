package io.lodestar.server.node;

import io.lodestar.server.config.ServerConfig;
import io.lodestar.server.config.Settings;
import io.lodestar.storage.disk.SystemCalls;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reserves a core for each loop that owns clients' sockets, on which it never waits for a time
 * slice to end. The rest of that core is for threads that always yield to it, and for work so far
 * behind that requests are about to wait for it. See journal/thread-scheduling.md.
 *
 * @param loopPrefix followed by an index, it names the loops that get {@code reservedCores}
 */
record CoreAssignment(String loopPrefix, List<Integer> reservedCores, List<Integer> otherCores) {
  static final String SHARD_LOOP_PREFIX = "shard-";
  static final String NETWORK_LOOP_PREFIX = "network-";

  private static final Logger LOG = LoggerFactory.getLogger(CoreAssignment.class);
  private static final CoreAssignment UNPINNED = new CoreAssignment("", List.of(), List.of());

  static CoreAssignment choose(ServerConfig config) {
    int networkThreadCount = config.get(Settings.NETWORK_THREAD_COUNT);
    return config.get(Settings.SHARDS_PINNED)
            && !config.get(Settings.WORKER)
            && SystemCalls.IS_SUPPORTED
        ? divide(
            sortByInterrupts(CpuAffinity.readAllowedCores(), DeviceInterrupts.readCounts()),
            config.getMachine().coreCount(),
            networkThreadCount > 0 ? NETWORK_LOOP_PREFIX : SHARD_LOOP_PREFIX,
            networkThreadCount > 0 ? networkThreadCount : config.get(Settings.SHARD_COUNT))
        : UNPINNED;
  }

  /** Puts the most interrupted cores first. A disk's only queue can take a quarter of its core. */
  static List<Integer> sortByInterrupts(List<Integer> cores, Map<Integer, Long> interruptCounts) {
    return cores.stream()
        .sorted(Comparator.comparingLong(core -> -interruptCounts.getOrDefault(core, 0L)))
        .toList();
  }

  /**
   * The loops get the last cores. A {@code usableCoreCount} below the allowed cores is a quota:
   * other processes share them.
   */
  static CoreAssignment divide(
      List<Integer> allowedCores, int usableCoreCount, String loopPrefix, int loopCount) {
    int otherCount = allowedCores.size() - loopCount;
    return usableCoreCount != allowedCores.size() || otherCount < loopCount
        ? UNPINNED
        : new CoreAssignment(
            loopPrefix,
            allowedCores.subList(otherCount, allowedCores.size()),
            allowedCores.subList(0, otherCount));
  }

  boolean isPinned() {
    return !reservedCores.isEmpty();
  }

  /** Moves the existing threads off the reserved cores. */
  void pinProcess() {
    if (isPinned() && CpuAffinity.pinProcess(otherCores)) {
      LOG.info("The cores {} are reserved for the threads {}*", reservedCores, loopPrefix);
      // A failover invalidates compiled code, whose recompilation would take the other cores.
      ThreadClass.BACKLOGGED.assignToThreads("C2 Compiler");
    }
  }

  void pinLoopThread(String loopName) {
    if (isPinned() && loopName.startsWith(loopPrefix)) {
      int index = Integer.parseInt(loopName.substring(loopPrefix.length()));
      if (index < reservedCores.size()) {
        CpuAffinity.pinCurrentThread(List.of(reservedCores.get(index)));
      }
    }
  }

  /** A thread would otherwise inherit the cores of the one that has started it. */
  void pinThread(ThreadClass threadClass) {
    if (isPinned()) {
      CpuAffinity.pinCurrentThread(
          threadClass == ThreadClass.IDLE || threadClass == ThreadClass.OVERDUE
              ? Stream.concat(otherCores.stream(), reservedCores.stream()).toList()
              : otherCores);
    }
  }
}
