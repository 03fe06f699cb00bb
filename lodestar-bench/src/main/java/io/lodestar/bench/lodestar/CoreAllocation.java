package io.lodestar.bench.lodestar;

import static com.google.common.base.Preconditions.checkState;

import io.lodestar.bench.workload.ClusterLayout;
import io.lodestar.server.node.CpuAffinity;
import java.util.List;

/** Divides the machine's cores between the nodes of a local cluster and the load generator. */
record CoreAllocation(List<Integer> cores, int nodeCount, int coresPerNode) {
  static CoreAllocation createAllocation(ClusterLayout layout) {
    String list = layout.cores();
    return new CoreAllocation(
        list == null ? CpuAffinity.readAllowedCores() : CpuAffinity.parseCoreList(list),
        layout.nodes(),
        layout.coresPerNode());
  }

  /** Returns whether the nodes get cores of their own, which must leave one for the generator. */
  boolean isPinned() {
    return coresPerNode > 0 && nodeCount * coresPerNode < cores.size();
  }

  int getServerCoreCount() {
    return isPinned() ? nodeCount * coresPerNode : Runtime.getRuntime().availableProcessors();
  }

  List<Integer> listServerCores() {
    return isPinned() ? cores.subList(0, nodeCount * coresPerNode) : CpuAffinity.readAllowedCores();
  }

  String getNodeCores(int nodeId) {
    return CpuAffinity.formatCoreList(
        cores.subList((nodeId - 1) * coresPerNode, nodeId * coresPerNode));
  }

  /** Moves all threads of this process to the cores that no node has. */
  void pinGenerator() {
    checkState(
        CpuAffinity.pinProcess(cores.subList(nodeCount * coresPerNode, cores.size())),
        "cannot pin the generator to its cores");
  }
}
