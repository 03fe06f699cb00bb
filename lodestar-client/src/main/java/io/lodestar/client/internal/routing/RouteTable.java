package io.lodestar.client.internal.routing;

import static java.util.Objects.requireNonNull;

import io.lodestar.core.admin.AdminRpcs;
import io.lodestar.core.admin.TablePlacement;
import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.metadata.TableInfo;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The replicas and the presumed leaders of the buckets that a client has used. On the event loop
 * only.
 */
final class RouteTable {
  private static final class Route {
    List<Integer> replicas;

    /** The newest metadata version at which {@link #replicas} is known to hold. */
    long version;

    int leaderId;

    Route(List<Integer> replicas) {
      this.replicas = replicas;
      leaderId = replicas.get(0);
    }
  }

  private final int tableId;
  private final @Nullable Route[] routes;
  private final List<Integer> knownBuckets = new ArrayList<>();
  private final Int2ObjectLinkedOpenHashMap<NodeInfo> nodes = new Int2ObjectLinkedOpenHashMap<>();

  RouteTable(TableInfo table) {
    tableId = table.id();
    routes = new Route[table.bucketCount()];
  }

  boolean hasRoute(int bucket) {
    return routes[bucket] != null;
  }

  List<Integer> getKnownBuckets() {
    return Collections.unmodifiableList(knownBuckets);
  }

  Collection<NodeInfo> getNodes() {
    return Collections.unmodifiableCollection(nodes.values());
  }

  @Nullable NodeInfo findNode(int nodeId) {
    return nodes.get(nodeId);
  }

  List<Integer> getReplicas(int bucket) {
    return getRoute(bucket).replicas;
  }

  int getLeaderId(int bucket) {
    return getRoute(bucket).leaderId;
  }

  void setLeaderId(int bucket, int nodeId) {
    getRoute(bucket).leaderId = nodeId;
  }

  /** Returns the query for the changes of the known buckets. */
  AdminRpcs.PlacementQuery createRefreshQuery() {
    return new AdminRpcs.PlacementQuery(
        tableId,
        knownBuckets.stream().mapToLong(bucket -> getRoute(bucket).version).min().orElse(0),
        knownBuckets.size() == routes.length ? null : List.copyOf(knownBuckets));
  }

  /** Adds the answer to {@code query}. One from older metadata adds only unknown buckets. */
  void applyPlacement(AdminRpcs.PlacementQuery query, TablePlacement placement) {
    nodes.putAll(placement.nodes());
    placement
        .replicas()
        .forEach(
            (bucket, replicas) -> {
              Route route = routes[bucket];
              if (route == null) {
                route = new Route(replicas);
                routes[bucket] = route;
                knownBuckets.add(bucket);
              }
              if (placement.version() > route.version) {
                route.replicas = replicas;
                route.version = placement.version();
              }
            });
    if (placement.complete()) {
      for (int bucket : query.listBuckets(routes.length)) {
        Route route = routes[bucket];
        if (route != null && route.version >= query.baseVersion()) {
          route.version = Math.max(route.version, placement.version());
        }
      }
    }
  }

  private Route getRoute(int bucket) {
    return requireNonNull(routes[bucket], "the bucket's route is not loaded");
  }
}
