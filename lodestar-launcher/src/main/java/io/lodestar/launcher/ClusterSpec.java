package io.lodestar.launcher;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * How the nodes of a {@link LocalCluster} are started.
 *
 * @param firstPort the port of node 1, which the others follow; 0 picks free ports
 * @param settings server settings of all nodes
 * @param nodeSettings server settings by node id, which override {@code settings}
 * @param jvmOptions added after the default options of a server
 * @param cpuLists by node id, in the syntax of {@code taskset -c}
 */
public record ClusterSpec(
    int nodeCount,
    int firstPort,
    Map<String, String> settings,
    Map<Integer, Map<String, String>> nodeSettings,
    List<String> jvmOptions,
    Map<Integer, String> cpuLists) {
  public static final int MAX_NODE_COUNT = 200;

  public ClusterSpec {
    checkArgument(
        nodeCount >= 1 && nodeCount <= MAX_NODE_COUNT,
        "the node count %s is outside 1..%s",
        nodeCount,
        MAX_NODE_COUNT);
    checkArgument(
        firstPort >= 0 && firstPort <= 65536 - nodeCount,
        "port %s is outside 0..%s",
        firstPort,
        65536 - nodeCount);
  }

  /** Returns {@code nodeCount} nodes on free ports, with default settings. */
  public static ClusterSpec ofNodes(int nodeCount) {
    return new ClusterSpec(nodeCount, 0, Map.of(), Map.of(), List.of(), Map.of());
  }

  public ClusterSpec withNodeCount(int count) {
    return new ClusterSpec(count, firstPort, settings, nodeSettings, jvmOptions, cpuLists);
  }

  public ClusterSpec withFirstPort(int port) {
    return new ClusterSpec(nodeCount, port, settings, nodeSettings, jvmOptions, cpuLists);
  }

  public ClusterSpec withSetting(String name, String value) {
    return withSettings(Map.of(name, value));
  }

  /** Adds settings, replacing those with the same name. */
  public ClusterSpec withSettings(Map<String, String> added) {
    return new ClusterSpec(
        nodeCount, firstPort, merge(settings, added), nodeSettings, jvmOptions, cpuLists);
  }

  public ClusterSpec withNodeSetting(int nodeId, String name, String value) {
    var merged = merge(nodeSettings.getOrDefault(nodeId, Map.of()), Map.of(name, value));
    return new ClusterSpec(
        nodeCount,
        firstPort,
        settings,
        merge(nodeSettings, Map.of(nodeId, merged)),
        jvmOptions,
        cpuLists);
  }

  public ClusterSpec withJvmOptions(List<String> added) {
    List<String> merged = Stream.concat(jvmOptions.stream(), added.stream()).toList();
    return new ClusterSpec(nodeCount, firstPort, settings, nodeSettings, merged, cpuLists);
  }

  /** Pins a node to cores such as {@code 16-19}. */
  public ClusterSpec withCpuList(int nodeId, String cpuList) {
    var merged = merge(cpuLists, Map.of(nodeId, cpuList));
    return new ClusterSpec(nodeCount, firstPort, settings, nodeSettings, jvmOptions, merged);
  }

  private static <K, V> Map<K, V> merge(Map<K, V> base, Map<K, V> overrides) {
    Map<K, V> merged = new TreeMap<>(base);
    merged.putAll(overrides);
    return merged;
  }
}
