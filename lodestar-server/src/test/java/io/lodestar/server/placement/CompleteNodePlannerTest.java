package io.lodestar.server.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.admin.NodeState;
import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.runtime.Address;
import io.lodestar.server.controller.MetadataEditor;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CompleteNodePlannerTest {
  private static final int NODE_COUNT = 30;
  private static final int TARGET_COUNT = 9;

  private final Set<Integer> liveNodes =
      IntStream.rangeClosed(1, NODE_COUNT).boxed().collect(Collectors.toCollection(HashSet::new));
  private final Set<Integer> failedNodes = new HashSet<>();

  @Test
  void reducesClusterOfEarlierReleaseToTargetCount() {
    ClusterMetadata settled = planUntilSettled(createCluster(NODE_COUNT));

    assertThat(countByRack(settled).values()).containsExactly(3L, 3L, 3L);
  }

  @Test
  void spreadsFirstNodesOverRacks() {
    ClusterMetadata settled = planUntilSettled(createCluster(TARGET_COUNT));

    assertThat(countByRack(settled).values()).containsExactly(3L, 3L, 3L);
  }

  @Test
  void replacesNodeOnlyOnceItHasFailed() {
    ClusterMetadata settled = planUntilSettled(createCluster(NODE_COUNT));
    int nodeId = settled.listCompleteNodes().getLast().id();

    liveNodes.remove(nodeId);
    assertThat(planUntilSettled(settled)).isEqualTo(settled);
    failedNodes.add(nodeId);
    assertThat(planUntilSettled(settled).listCompleteNodes()).hasSize(TARGET_COUNT + 1);
  }

  /**
   * Returns three racks of consecutive ids, in which the first {@code completeCount} nodes are
   * complete.
   */
  private static ClusterMetadata createCluster(int completeCount) {
    List<NodeInfo> nodes =
        IntStream.rangeClosed(1, NODE_COUNT)
            .mapToObj(
                id -> new NodeInfo(id, new Address("node" + id, 7400), "rack" + (id - 1) / 10, 1))
            .toList();
    var editor =
        new MetadataEditor(ClusterMetadata.createInitial(new UUID(0, 0), nodes.subList(0, 3)));
    for (NodeInfo node : nodes) {
      editor.putNode(node, NodeState.ACTIVE);
      editor.setPartial(node.id(), node.id() > completeCount);
    }
    return editor.build();
  }

  private ClusterMetadata planUntilSettled(ClusterMetadata initial) {
    ClusterMetadata metadata = initial;
    for (int round = 0; round < NODE_COUNT; round++) {
      var editor = new MetadataEditor(metadata);
      CompleteNodePlanner.planChanges(metadata, liveNodes, failedNodes, TARGET_COUNT)
          .forEach(editor::setPartial);
      metadata = editor.build();
      assertThat(metadata.listCompleteNodes()).hasSizeGreaterThanOrEqualTo(TARGET_COUNT);
    }
    assertThat(CompleteNodePlanner.planChanges(metadata, liveNodes, failedNodes, TARGET_COUNT))
        .isEmpty();
    return metadata;
  }

  private static Map<String, Long> countByRack(ClusterMetadata metadata) {
    return metadata.listCompleteNodes().stream()
        .collect(Collectors.groupingBy(NodeInfo::rack, Collectors.counting()));
  }
}
