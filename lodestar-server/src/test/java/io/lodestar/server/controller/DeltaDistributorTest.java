package io.lodestar.server.controller;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.runtime.Address;
import io.lodestar.server.controller.ControllerRpcs.HeartbeatResponse;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DeltaDistributorTest {
  private final List<NodeInfo> nodes =
      IntStream.rangeClosed(1, 1000)
          .mapToObj(id -> new NodeInfo(id, new Address("host" + id, 7400), "", 1))
          .toList();
  private final ClusterMetadata metadata = ClusterMetadata.createInitial(new UUID(0, 1), nodes);
  private final DeltaDistributor distributor = new DeltaDistributor(new DeltaCache());

  @Test
  void boundsCopiesThatAnyNodeSends() {
    Map<Address, Integer> childCounts = new HashMap<>();
    int directCount = 0;
    for (NodeInfo node : nodes) {
      HeartbeatResponse response = sendHeartbeat(node, true);
      Address source = requireNonNull(response.referral()).source();
      if (source == null) {
        assertThat(response.delta()).isNotNull();
        directCount++;
      } else {
        assertThat(response.delta()).isNull();
        assertThat(childCounts).as("the source has asked earlier").containsKey(source);
        childCounts.merge(source, 1, Integer::sum);
      }
      childCounts.put(node.address(), 0);
    }

    assertThat(directCount).isEqualTo(DeltaDistributor.FAN_OUT);
    assertThat(childCounts.values()).allMatch(count -> count <= DeltaDistributor.FAN_OUT);
  }

  @Test
  void includesDeltaAfterFailedReferral() {
    nodes.forEach(node -> sendHeartbeat(node, true));

    assertThat(sendHeartbeat(nodes.getLast(), false).delta()).isNotNull();
  }

  private HeartbeatResponse sendHeartbeat(NodeInfo node, boolean acceptsReferral) {
    var report =
        new ControllerRpcs.NodeReport(
            node, 0, 0, 0, 0, 0, false, List.of(), List.of(), List.of(), ServiceReport.HEALTHY);
    return distributor.createResponse(
        metadata,
        new ControllerRpcs.Heartbeat(
            metadata.clusterId(), report, 0, 1, List.of(), List.of(), 0, acceptsReferral),
        true);
  }
}
