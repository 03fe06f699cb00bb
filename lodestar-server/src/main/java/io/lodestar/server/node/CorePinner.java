package io.lodestar.server.node;

import static io.lodestar.server.node.CoreAssignment.NETWORK_LOOP_PREFIX;
import static io.lodestar.server.node.CoreAssignment.SHARD_LOOP_PREFIX;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps each thread on its cores of a {@link CoreAssignment}, for as long as the node has those
 * cores to itself. Beside other processes, the threads without a core of their own would starve
 * while the shards' cores idle. Thread-safe. See journal/thread-scheduling.md.
 */
final class CorePinner {
  private static final Logger LOG = LoggerFactory.getLogger(CorePinner.class);

  /** The kernel's own threads and interrupts take about 0.03 of a busy node's cores. */
  private static final double MAX_PINNED_FOREIGN_RATIO = 0.15;

  private static final double MIN_UNPINNED_FOREIGN_RATIO = 0.08;

  private final CoreAssignment cores;
  private final Function<String, List<Long>> threadLister;
  private final BiConsumer<Long, List<Integer>> affinitySetter;
  private final Map<Long, List<Integer>> coresByThreadId = new HashMap<>();
  private volatile boolean isPinned;
  private boolean isStarting = true;

  /**
   * @param threadLister returns the ids of the threads whose names have a prefix
   */
  CorePinner(
      CoreAssignment cores,
      Function<String, List<Long>> threadLister,
      BiConsumer<Long, List<Integer>> affinitySetter) {
    this.cores = cores;
    this.threadLister = threadLister;
    this.affinitySetter = affinitySetter;
    if (cores.isPinned()) {
      for (String namePrefix : List.of("Shenandoah", "C1 Compiler", "C2 Compiler")) {
        threadLister.apply(namePrefix).forEach(id -> coresByThreadId.put(id, cores.otherCores()));
      }
      isPinned = true;
      LOG.info(
          "Shards run on the cores {}, and network threads on {}",
          cores.shardCores(),
          cores.networkCores());
    }
  }

  boolean isPinned() {
    return isPinned;
  }

  /**
   * Until this call, all threads may use all cores. Recovery and the compiler would otherwise queue
   * on the few other cores, beside idle ones.
   */
  synchronized void endStartup() {
    isStarting = false;
    if (isPinned) {
      setPinned(true);
    }
  }

  /** A new thread would otherwise keep the cores of the one that has started it. */
  synchronized void addThread(long threadId, String poolName, ThreadClass threadClass) {
    if (cores.isPinned()) {
      coresByThreadId.put(threadId, chooseCores(poolName, threadClass));
      setAffinity(threadId);
    }
  }

  /**
   * @param foreignRatio the recent share of the node's cores that other processes and the host took
   */
  synchronized void recordForeignLoad(double foreignRatio) {
    coresByThreadId.keySet().retainAll(threadLister.apply(""));
    if (isPinned
        ? foreignRatio > MAX_PINNED_FOREIGN_RATIO
        : foreignRatio < MIN_UNPINNED_FOREIGN_RATIO) {
      setPinned(!isPinned);
      LOG.info(
          "{} the threads, because other processes and the host take {}% of the node's cores",
          isPinned ? "Pinned" : "Unpinned", Math.round(100 * foreignRatio));
    }
  }

  private void setPinned(boolean shouldPin) {
    isPinned = shouldPin;
    threadLister.apply("").forEach(this::setAffinity);
  }

  /** Unknown threads are HTTP's, whose rate one core would halve, so they may use the shards'. */
  private void setAffinity(long threadId) {
    affinitySetter.accept(
        threadId,
        isPinned && !isStarting
            ? coresByThreadId.getOrDefault(threadId, cores.listSharedCores())
            : cores.listAllCores());
  }

  private List<Integer> chooseCores(String poolName, ThreadClass threadClass) {
    if (threadClass == ThreadClass.IDLE || threadClass == ThreadClass.OVERDUE) {
      return cores.listAllCores();
    }
    return findLoopCore(poolName, SHARD_LOOP_PREFIX, cores.shardCores())
        .or(() -> findLoopCore(poolName, NETWORK_LOOP_PREFIX, cores.networkCores()))
        .map(List::of)
        .orElse(cores.otherCores());
  }

  private static Optional<Integer> findLoopCore(
      String loopName, String prefix, List<Integer> loopCores) {
    return loopName.startsWith(prefix)
        ? loopCores.stream().skip(Integer.parseInt(loopName.substring(prefix.length()))).findFirst()
        : Optional.empty();
  }
}
