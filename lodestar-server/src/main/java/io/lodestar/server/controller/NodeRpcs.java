package io.lodestar.server.controller;

import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.rpc.Empty;
import io.lodestar.core.rpc.RpcClient;
import io.lodestar.core.rpc.RpcMethod;
import io.lodestar.core.runtime.Address;
import io.lodestar.core.security.Permission;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The calls between nodes that need no controller. */
public final class NodeRpcs {
  public static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  /**
   * What a node knows about itself and its cluster.
   *
   * @param node with id {@link NodeInfo#NO_NODE} if the node has not joined and asks for no id
   * @param clusterId null until the node has joined
   * @param delta the metadata after the caller's version, if there is any
   * @param metadataVersion 0 until the node has joined
   */
  public record Description(
      NodeInfo node,
      List<Address> seeds,
      @Nullable UUID clusterId,
      byte @Nullable [] delta,
      List<Integer> lostNodeIds,
      long metadataVersion) {}

  /** {@code delta} is the newest metadata that the sender found, if the receiver lacks it. */
  public record MarkLost(int nodeId, byte @Nullable [] delta) {}

  /** Served from the moment a node listens. */
  public static final RpcMethod<ControllerRpcs.FetchMetadata, Description> DESCRIBE =
      RpcMethod.of(
          "node.describe", ControllerRpcs.FetchMetadata.class, Description.class, Permission.NODE);

  /** Has the receiver ask another member to describe itself. */
  public static final RpcMethod<NodeInfo, Description> DESCRIBE_PEER =
      RpcMethod.of("node.describePeer", NodeInfo.class, Description.class, Permission.NODE);

  public static final RpcMethod<Empty, ControllerRpcs.FullReport> GET_REPORT =
      RpcMethod.of("node.getReport", Empty.class, ControllerRpcs.FullReport.class, Permission.NODE);

  public static final RpcMethod<MarkLost, Empty> MARK_LOST =
      RpcMethod.of("node.markLost", MarkLost.class, Empty.class, Permission.NODE);

  public static final RpcMethod<ControllerRpcs.MetadataUpdate, Empty> PUSH_METADATA =
      RpcMethod.of(
          "node.pushMetadata", ControllerRpcs.MetadataUpdate.class, Empty.class, Permission.NODE);

  /** Answers once the node has received the delta itself. */
  public static final RpcMethod<ControllerRpcs.DeltaId, ControllerRpcs.MetadataUpdate> GET_DELTA =
      RpcMethod.of(
          "node.getDelta",
          ControllerRpcs.DeltaId.class,
          ControllerRpcs.MetadataUpdate.class,
          Permission.NODE);

  private NodeRpcs() {}

  public static CompletableFuture<Description> describeNode(
      RpcClient client, Address address, long knownVersion) {
    return client.call(
        address, DESCRIBE, new ControllerRpcs.FetchMetadata(knownVersion), TIMEOUT_NANOS);
  }
}
