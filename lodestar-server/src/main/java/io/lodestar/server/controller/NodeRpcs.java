package io.lodestar.server.controller;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.lodestar.core.admin.AdminRpcs;
import io.lodestar.core.admin.TablePlacement;
import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.rpc.Empty;
import io.lodestar.core.rpc.RpcClient;
import io.lodestar.core.rpc.RpcMethod;
import io.lodestar.core.runtime.Address;
import io.lodestar.core.security.Permission;
import io.lodestar.core.version.Release;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The calls between nodes that need no controller. */
public final class NodeRpcs {
  public static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  /**
   * What a node knows about itself and its cluster.
   *
   * @param node with id {@link NodeInfo#NO_NODE} if the node has not joined and asks for no id
   * @param clusterId null until the node has joined
   * @param configuredClusterId its setting {@code cluster.id}
   * @param delta the metadata after the caller's version, if there is any, and the node's is
   *     complete
   * @param metadataVersion 0 until the node has joined
   * @param deltaSources the complete nodes, if this one has newer metadata than the caller but
   *     cannot send it
   */
  public record Description(
      NodeInfo node,
      List<Address> seeds,
      @Nullable UUID clusterId,
      @Nullable UUID configuredClusterId,
      byte @Nullable [] delta,
      List<Integer> lostNodeIds,
      long metadataVersion,
      List<Address> deltaSources,
      Release release) {
    Description withDelta(byte @Nullable [] newDelta) {
      return new Description(
          node,
          seeds,
          clusterId,
          configuredClusterId,
          newDelta,
          lostNodeIds,
          metadataVersion,
          List.of(),
          release);
    }
  }

  /** Asks a complete node for the routing that a partial one lacks. */
  public record GetPlacement(int tableId, AdminRpcs.PlacementQuery query) {}

  /** {@code delta} is the newest metadata that the sender found, if the receiver lacks it. */
  public record MarkLost(List<Integer> nodeIds, byte @Nullable [] delta) {}

  /**
   * Served by a bucket's shard. Succeeds if a majority confirms it as leader, also after a drop.
   */
  public static final RpcMethod<AdminRpcs.ProbeBucket, Empty> CONFIRM_LEADER =
      RpcMethod.of("node.confirmLeader", AdminRpcs.ProbeBucket.class, Empty.class, Permission.NODE);

  /** Served from the moment a node listens. */
  public static final RpcMethod<ControllerRpcs.FetchMetadata, Description> DESCRIBE =
      RpcMethod.of(
          "node.describe", ControllerRpcs.FetchMetadata.class, Description.class, Permission.NODE);

  /** Has the receiver ask another member to describe itself. */
  public static final RpcMethod<NodeInfo, Description> DESCRIBE_PEER =
      RpcMethod.of("node.describePeer", NodeInfo.class, Description.class, Permission.NODE);

  public static final RpcMethod<ReportPages.Request, ControllerRpcs.FullReport> GET_REPORT =
      RpcMethod.of(
          "node.getReport",
          ReportPages.Request.class,
          ControllerRpcs.FullReport.class,
          Permission.NODE);

  public static final RpcMethod<MarkLost, Empty> MARK_LOST =
      RpcMethod.of("node.markLost", MarkLost.class, Empty.class, Permission.NODE);

  public static final RpcMethod<ControllerRpcs.MetadataUpdate, Empty> PUSH_METADATA =
      RpcMethod.of(
          "node.pushMetadata", ControllerRpcs.MetadataUpdate.class, Empty.class, Permission.NODE);

  /** Fails unless the receiver has the table's complete placement. */
  public static final RpcMethod<GetPlacement, TablePlacement> GET_PLACEMENT =
      RpcMethod.of("node.getPlacement", GetPlacement.class, TablePlacement.class, Permission.NODE);

  private NodeRpcs() {}

  public static CompletableFuture<Description> describeNode(
      RpcClient client, Address address, ControllerRpcs.FetchMetadata request) {
    return client.call(address, DESCRIBE, request, TIMEOUT_NANOS);
  }

  /** Sends {@code delta} once, and ignores the outcome. */
  public static void pushMetadata(RpcClient client, Address address, byte[] delta) {
    client.call(address, PUSH_METADATA, new ControllerRpcs.MetadataUpdate(delta), TIMEOUT_NANOS);
  }

  /**
   * Like {@link #describeNode}, and takes a delta that the node cannot send from one of its
   * sources, if that answers.
   */
  public static CompletableFuture<Description> describeNodeWithDelta(
      RpcClient client,
      RandomGenerator random,
      Address address,
      ControllerRpcs.FetchMetadata request) {
    return describeNode(client, address, request)
        .thenCompose(
            description -> {
              List<Address> sources = description.deltaSources();
              if (sources.isEmpty()) {
                return completedFuture(description);
              }
              return describeNode(client, sources.get(random.nextInt(sources.size())), request)
                  .handle(
                      (source, failure) ->
                          failure == null
                                  && Objects.equals(source.clusterId(), description.clusterId())
                              ? description.withDelta(source.delta())
                              : description);
            });
  }
}
