package io.lodestar.server.node;

import io.lodestar.server.config.ServerConfig;
import io.lodestar.server.config.Settings;
import io.lodestar.storage.disk.SystemCalls;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives each shard a core to itself, where it keeps its CPU caches and never waits in a run queue.
 * See journal/thread-scheduling.md.
 */
record CoreAssignment(List<Integer> shardCores, List<Integer> otherCores) {
  private static final Logger LOG = LoggerFactory.getLogger(CoreAssignment.class);
  private static final CoreAssignment UNPINNED = new CoreAssignment(List.of(), List.of());

  static CoreAssignment choose(ServerConfig config) {
    return config.get(Settings.SHARDS_PINNED)
            && !config.get(Settings.WORKER)
            && SystemCalls.IS_SUPPORTED
        ? divide(
            sortByInterrupts(CpuAffinity.readAllowedCores(), DeviceInterrupts.readCounts()),
            config.getMachine().coreCount(),
            config.get(Settings.SHARD_COUNT))
        : UNPINNED;
  }

  /** Puts the most interrupted cores first. A disk's only queue can take a quarter of its core. */
  static List<Integer> sortByInterrupts(List<Integer> cores, Map<Integer, Long> interruptCounts) {
    return cores.stream()
        .sorted(Comparator.comparingLong(core -> -interruptCounts.getOrDefault(core, 0L)))
        .toList();
  }

  /**
   * Shards get the last cores. A {@code usableCoreCount} below the allowed cores is a quota: other
   * processes share them.
   */
  static CoreAssignment divide(List<Integer> allowedCores, int usableCoreCount, int shardCount) {
    int otherCount = allowedCores.size() - shardCount;
    return usableCoreCount != allowedCores.size() || otherCount < shardCount
        ? UNPINNED
        : new CoreAssignment(
            allowedCores.subList(otherCount, allowedCores.size()),
            allowedCores.subList(0, otherCount));
  }

  /** Moves the existing threads off the shards' cores. */
  void pinProcess() {
    if (!shardCores.isEmpty() && CpuAffinity.pinProcess(otherCores)) {
      LOG.info("Shards run on the cores {}", shardCores);
      // A failover invalidates compiled code, whose recompilation would take the other cores.
      ThreadClass.BACKLOGGED.assignToThreads("C2 Compiler");
    }
  }

  void pinShardThread(int shardIndex) {
    if (shardIndex < shardCores.size()) {
      CpuAffinity.pinCurrentThread(List.of(shardCores.get(shardIndex)));
    }
  }

  /** A thread that a shard has started would otherwise inherit its core. */
  void pinOtherThread() {
    if (!shardCores.isEmpty()) {
      CpuAffinity.pinCurrentThread(otherCores);
    }
  }
}
