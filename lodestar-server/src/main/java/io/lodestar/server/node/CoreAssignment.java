package io.lodestar.server.node;

import io.lodestar.server.config.ServerConfig;
import io.lodestar.server.config.Settings;
import io.lodestar.storage.disk.SystemCalls;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/**
 * Gives each network thread and each shard a core, on which it never waits for a time slice to end.
 * The rest of those cores is for threads that always yield, and for work so far behind that
 * requests are about to wait for it. See journal/thread-scheduling.md.
 */
record CoreAssignment(
    List<Integer> networkCores, List<Integer> shardCores, List<Integer> otherCores) {
  static final String SHARD_LOOP_PREFIX = "shard-";
  static final String NETWORK_LOOP_PREFIX = "network-";

  private static final CoreAssignment UNPINNED =
      new CoreAssignment(List.of(), List.of(), List.of());

  static CoreAssignment choose(ServerConfig config) {
    return config.get(Settings.SHARDS_PINNED)
            && !config.get(Settings.WORKER)
            && SystemCalls.IS_SUPPORTED
        ? divide(
            sortByInterrupts(CpuAffinity.readAllowedCores(), DeviceInterrupts.readCounts()),
            config.getMachine().coreCount(),
            config.get(Settings.NETWORK_THREAD_COUNT),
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
   * The loops get the last cores, if that leaves a quarter. A {@code usableCoreCount} below the
   * allowed cores is a quota: other processes share them.
   */
  static CoreAssignment divide(
      List<Integer> allowedCores, int usableCoreCount, int networkThreadCount, int shardCount) {
    int coreCount = allowedCores.size();
    int otherCount = coreCount - networkThreadCount - shardCount;
    return usableCoreCount != coreCount || 4 * otherCount < coreCount
        ? UNPINNED
        : new CoreAssignment(
            allowedCores.subList(otherCount + shardCount, coreCount),
            allowedCores.subList(otherCount, otherCount + shardCount),
            allowedCores.subList(0, otherCount));
  }

  boolean isPinned() {
    return !shardCores.isEmpty();
  }

  /** Returns the cores that are not the ones on which lookups are answered. */
  List<Integer> listSharedCores() {
    return networkCores.isEmpty() ? otherCores : concatCores(List.of(otherCores, shardCores));
  }

  List<Integer> listAllCores() {
    return concatCores(List.of(otherCores, shardCores, networkCores));
  }

  private static List<Integer> concatCores(List<List<Integer>> coreLists) {
    return coreLists.stream().flatMap(List::stream).toList();
  }
}
