package io.lodestar.client.internal.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.core.admin.AdminRpcs;
import io.lodestar.core.admin.TablePlacement;
import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.runtime.Address;
import io.lodestar.core.schema.Schema;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class RouteTableTest {
  private static final TableInfo TABLE =
      new TableInfo(1, new UUID(0, 0), "t", Schema.parse("id INT", "id"), 3, 1, Map.of());

  private final RouteTable routes = new RouteTable(TABLE);

  @Test
  void answerFromOlderMetadataAddsUnknownBucketsAndIsRefreshedFromItsVersion() {
    routes.applyPlacement(createQuery(0, 0), createPlacement(9, Map.of(0, 1), true));
    routes.applyPlacement(createQuery(0, 0, 1), createPlacement(5, Map.of(0, 2, 1, 2), true));

    assertThat(routes.getReplicas(0)).containsExactly(1);
    assertThat(routes.getReplicas(1)).containsExactly(2);
    assertThat(routes.createRefreshQuery()).isEqualTo(createQuery(5, 0, 1));
  }

  @Test
  void onlyCompleteAnswerConfirmsAbsentBuckets() {
    routes.applyPlacement(createQuery(0, 0, 1), createPlacement(5, Map.of(0, 1, 1, 1), true));

    routes.applyPlacement(routes.createRefreshQuery(), createPlacement(7, Map.of(0, 2), false));
    assertThat(routes.getReplicas(0)).containsExactly(2);
    assertThat(routes.createRefreshQuery().baseVersion()).isEqualTo(5);

    routes.applyPlacement(routes.createRefreshQuery(), createPlacement(7, Map.of(), true));
    assertThat(routes.createRefreshQuery().baseVersion()).isEqualTo(7);
  }

  @Test
  void refreshDoesNotConfirmBucketThatWasLoadedMeanwhile() {
    routes.applyPlacement(createQuery(0, 0), createPlacement(9, Map.of(0, 1), true));
    AdminRpcs.PlacementQuery refresh = routes.createRefreshQuery();
    routes.applyPlacement(createQuery(0, 1), createPlacement(9, Map.of(1, 1), true));

    routes.applyPlacement(refresh, createPlacement(12, Map.of(), true));

    assertThat(routes.createRefreshQuery()).isEqualTo(createQuery(9, 0, 1));
  }

  private static AdminRpcs.PlacementQuery createQuery(long baseVersion, Integer... buckets) {
    return new AdminRpcs.PlacementQuery(TABLE.id(), baseVersion, List.of(buckets));
  }

  private static TablePlacement createPlacement(
      long version, Map<Integer, Integer> nodeIdsByBucket, boolean complete) {
    SortedMap<Integer, List<Integer>> replicas = new TreeMap<>();
    SortedMap<Integer, NodeInfo> nodes = new TreeMap<>();
    nodeIdsByBucket.forEach(
        (bucket, nodeId) -> {
          replicas.put(bucket, List.of(nodeId));
          nodes.put(nodeId, new NodeInfo(nodeId, new Address("node", nodeId), "", 1));
        });
    return new TablePlacement(version, replicas, nodes, complete);
  }
}
