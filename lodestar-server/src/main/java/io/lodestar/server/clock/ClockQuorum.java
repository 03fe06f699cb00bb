package io.lodestar.server.clock;

import io.lodestar.core.metadata.NodeInfo;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/** The reference nodes, whose wall clocks decide the cluster time by majority. */
record ClockQuorum(List<NodeInfo> nodes) {
  static final long MAX_SPREAD_MICROS = TimeUnit.MILLISECONDS.toMicros(250);

  /** Keeps a node's calls and connections independent of the cluster's size. */
  private static final int MAX_NODE_COUNT = 7;

  /** Takes the lowest ids of each rack in turn from {@code members}, which are sorted by id. */
  static ClockQuorum selectNodes(List<NodeInfo> members) {
    Map<String, Integer> countsByRack = new HashMap<>();
    Map<NodeInfo, Integer> ranks = new HashMap<>();
    members.forEach(node -> ranks.put(node, countsByRack.merge(node.rack(), 1, Integer::sum)));
    return new ClockQuorum(
        members.stream()
            .sorted(Comparator.comparingInt(node -> ranks.getOrDefault(node, 0)))
            .limit(MAX_NODE_COUNT)
            .toList());
  }

  /** Returns the median of a majority that agrees, and so includes a right clock. */
  OptionalLong findAgreedOffset(long[] sortedOffsetsMicros) {
    int count = getMajorityCount();
    for (int start = 0; start + count <= sortedOffsetsMicros.length; start++) {
      if (sortedOffsetsMicros[start + count - 1] - sortedOffsetsMicros[start]
          <= MAX_SPREAD_MICROS) {
        return OptionalLong.of(sortedOffsetsMicros[start + count / 2]);
      }
    }
    return OptionalLong.empty();
  }

  /** Returns the greatest offset that a majority, and so a right clock, has reached. */
  OptionalLong findMinOffset(long[] sortedOffsetsMicros) {
    int index = sortedOffsetsMicros.length - getMajorityCount();
    return index < 0 ? OptionalLong.empty() : OptionalLong.of(sortedOffsetsMicros[index]);
  }

  private int getMajorityCount() {
    return nodes.size() / 2 + 1;
  }
}
