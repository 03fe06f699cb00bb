package io.lodestar.bench.run;

import io.lodestar.bench.report.ServerCounter;
import io.lodestar.bench.workload.Fault;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** The servers under test. */
public interface Servers {
  /** Returns the comma-separated {@code HOST:PORT} addresses. */
  String getAddresses();

  /** Returns the provisioned cores of all servers, or 0 if unknown. */
  int getCoreCount();

  /** Returns the ids of the server processes that run on this machine, by node. */
  Map<Integer, Long> getProcessIds();

  /** Returns the cores of this machine on which the servers run. */
  default List<Integer> getLocalCores() {
    return getProcessIds().isEmpty()
        ? List.of()
        : IntStream.range(0, Runtime.getRuntime().availableProcessors()).boxed().toList();
  }

  /**
   * Returns the totals that a node reports since its start, or none if it does not answer. Blocks.
   */
  default Map<ServerCounter, Long> fetchCounters(int node) {
    return Map.of();
  }

  /** Returns whether the servers exist for this run alone. */
  default boolean isDedicated() {
    return false;
  }

  /** Returns whether the servers and this process have been given separate cores. */
  default boolean isPinned() {
    return false;
  }

  /** Returns the disk space that the servers have taken since their start, or 0 if unknown. */
  default long getUsedDiskBytes() {
    return 0;
  }

  /** Throws {@link IllegalStateException} if a server has crashed or the disk is nearly full. */
  default void checkHealth() {}

  /** Returns the node that leads the most buckets. */
  default int findBusiestNode() {
    throw new UnsupportedOperationException("faults need a cluster that the run has started");
  }

  /** Injects a fault, and returns the action that undoes it. */
  default Runnable beginFault(Fault.Action action, int node) {
    throw new UnsupportedOperationException("faults need a cluster that the run has started");
  }

  /** Returns the size of a node's indexes if all of them are complete. Blocks. */
  default OptionalLong fetchReadyIndexBytes(int node) {
    throw new UnsupportedOperationException("faults need a cluster that the run has started");
  }

  /** Servers that this process did not start. */
  record External(String addresses, int coreCount, List<Long> processIds) implements Servers {
    @Override
    public String getAddresses() {
      return addresses;
    }

    @Override
    public int getCoreCount() {
      return coreCount;
    }

    @Override
    public Map<Integer, Long> getProcessIds() {
      Map<Integer, Long> byNode = new TreeMap<>();
      processIds.forEach(id -> byNode.put(byNode.size() + 1, id));
      return byNode;
    }
  }
}
