package io.lodestar.core.usage;

import io.lodestar.core.rpc.Empty;
import io.lodestar.core.rpc.RpcMethod;
import io.lodestar.core.security.Permission;
import java.util.Map;
import java.util.TreeMap;

/**
 * The totals of one node over {@code elapsedNanos}.
 *
 * @param startMillis the wall-clock time at which the process started, which identifies it
 * @param cpuNanos by thread group
 * @param runQueueNanos by thread group, the time that its threads were runnable and had no core
 * @param coreNanos summed over the {@code coreCount} cores that the node may use
 */
public record NodeUsage(
    long startMillis,
    long elapsedNanos,
    int coreCount,
    Map<String, Long> cpuNanos,
    Map<String, Long> runQueueNanos,
    Map<CoreTimes.State, Long> coreNanos,
    Map<MachineCounter, Long> machineTotals) {

  /** Served by every node. The threads' totals and the elapsed time start with its process. */
  public static final RpcMethod<Empty, NodeUsage> GET_USAGE =
      RpcMethod.of("node.getUsage", Empty.class, NodeUsage.class, Permission.MONITOR);

  public NodeUsage add(NodeUsage other) {
    return combine(other, 1);
  }

  /** Returns the usage since an {@code earlier} reading of the same process. */
  public NodeUsage subtract(NodeUsage earlier) {
    return combine(earlier, -1);
  }

  private NodeUsage combine(NodeUsage other, int sign) {
    return new NodeUsage(
        startMillis,
        elapsedNanos + sign * other.elapsedNanos,
        coreCount,
        combine(cpuNanos, other.cpuNanos, sign),
        combine(runQueueNanos, other.runQueueNanos, sign),
        combine(coreNanos, other.coreNanos, sign),
        combine(machineTotals, other.machineTotals, sign));
  }

  private static <K> Map<K, Long> combine(Map<K, Long> left, Map<K, Long> right, int sign) {
    Map<K, Long> sums = new TreeMap<>(left);
    right.forEach((key, total) -> sums.merge(key, sign * total, Long::sum));
    return sums;
  }
}
