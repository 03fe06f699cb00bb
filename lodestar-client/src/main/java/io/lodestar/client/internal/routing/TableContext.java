package io.lodestar.client.internal.routing;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.lodestar.client.ErrorCode;
import io.lodestar.client.LodestarException;
import io.lodestar.client.internal.stream.ReturnedRows;
import io.lodestar.core.admin.AdminRpcs;
import io.lodestar.core.admin.MetadataVersions;
import io.lodestar.core.admin.TableRouting;
import io.lodestar.core.memory.MemoryGate;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.rpc.Empty;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One client's view of a table: its definition, its replicas, and each bucket's presumed leader,
 * which writes, lookups and streams correct together. Only {@link #getClient}, {@link #getFailure},
 * {@link #getInfo}, {@link #getDefinition}, {@link #fetchShards} and {@link #refreshInfo} may be
 * called off the event loop.
 */
public final class TableContext {
  private final ClientContext client;
  private volatile @Nullable MemoryGate coldReadGate;
  private final TableDefinition definition;
  private final TableRefresher refresher;
  private final RouteTable routes;
  private final RouteLoader loader;
  private final ReturnedRows returnedRows = new ReturnedRows();

  /** The newest version that a routing had. {@link #routedInfo} is the definition in it. */
  private long metadataVersion;

  private TableInfo routedInfo;
  private int[] bufferedBytesByQueue = {};

  TableContext(ClientContext client, TableRouting routing, boolean isBoundToName) {
    this.client = client;
    metadataVersion = routing.version();
    routedInfo = routing.table();
    routes = new RouteTable(routing.table());
    loader = new RouteLoader(client, this);
    definition =
        new TableDefinition(
            client.getLoop(), routing.table(), isBoundToName, () -> client.removeTable(this));
    refresher = new TableRefresher(client, this, definition);
  }

  public ClientContext getClient() {
    return client;
  }

  /**
   * Returns two counters per bucket, for the part of the client's buffer that its writes and its
   * lookups hold. The caller must hold the lock of that buffer, on any thread.
   */
  public int[] getBufferedBytesByQueue() {
    if (bufferedBytesByQueue.length == 0) {
      bufferedBytesByQueue = new int[2 * getInfo().bucketCount()];
    }
    return bufferedBytesByQueue;
  }

  public @Nullable MemoryGate getColdReadGate() {
    return coldReadGate;
  }

  /**
   * Makes later streams read history with one worker each, within the memory of {@code gate}, which
   * the client's event loop then owns.
   */
  public void setColdReadGate(MemoryGate gate) {
    coldReadGate = gate;
  }

  public ReturnedRows getReturnedRows() {
    return returnedRows;
  }

  public TableDefinition getDefinition() {
    return definition;
  }

  public TableInfo getInfo() {
    return definition.getInfo();
  }

  /** Returns why this view can never be used again, or null. */
  public @Nullable LodestarException getFailure() {
    return definition.getFailure();
  }

  /**
   * Returns whether the replicas of {@code bucket} are known, which the methods about its nodes
   * require.
   */
  public boolean hasRoute(int bucket) {
    return routes.hasRoute(bucket);
  }

  /**
   * Fetches the replicas of {@code bucket}. Completes when the caller should check {@link
   * #hasRoute} again.
   */
  public CompletableFuture<Empty> requestRoute(int bucket) {
    return loader.requestRoute(bucket);
  }

  /** Returns the shards that host {@code bucket}, the preferred leader first. */
  public CompletableFuture<List<ShardAddress>> fetchShards(int bucket) {
    long deadlineNanos =
        client.getLoop().getNanoTime() + client.getConfig().requestTimeout().toNanos();
    return CompletableFuture.supplyAsync(() -> pollShards(bucket, deadlineNanos), client.getLoop())
        .thenCompose(Function.identity());
  }

  /** Returns the node ids of a bucket's replicas, the preferred leader first. */
  public List<Integer> getReplicas(int bucket) {
    return routes.getReplicas(bucket);
  }

  /** Returns the number of nodes that are known to have replicas of the table. */
  public int getNodeCount() {
    return routes.getNodes().size();
  }

  public int getLeaderId(int bucket) {
    return routes.getLeaderId(bucket);
  }

  /** Returns the shard that probably leads {@code bucket}. */
  public ShardAddress getLeader(int bucket) {
    return getShard(bucket, routes.getLeaderId(bucket));
  }

  /** Returns the shard of the first replica in the client's rack, or null if it has none. */
  public @Nullable ShardAddress findRackReplica(int bucket) {
    String rack = getClient().getConfig().rack();
    for (int nodeId : rack.isEmpty() ? List.<Integer>of() : getReplicas(bucket)) {
      if (requireNonNull(routes.findNode(nodeId)).rack().equals(rack)) {
        return getShard(bucket, nodeId);
      }
    }
    return null;
  }

  /** Returns the shard that hosts {@code bucket} on one of {@link #getReplicas}. */
  public ShardAddress getShard(int bucket, int nodeId) {
    NodeInfo node = requireNonNull(routes.findNode(nodeId));
    return new ShardAddress(
        nodeId, node.address(), GroupIds.getShard(getInfo().getGroupId(bucket), node.shardCount()));
  }

  /**
   * Records that {@code nodeId} refused as a non-leader or was unreachable. Unless the presumed
   * leader has moved on already, it becomes {@code leaderHint}, or the next replica for {@link
   * NodeInfo#NO_NODE}.
   */
  public void reportNotLeader(int bucket, int nodeId, int leaderHint) {
    if (routes.getLeaderId(bucket) != nodeId) {
      return;
    }
    List<Integer> replicas = getReplicas(bucket);
    if (leaderHint != NodeInfo.NO_NODE && !replicas.contains(leaderHint)) {
      requestRoutingRefresh();
    }
    boolean usableHint = leaderHint != nodeId && routes.findNode(leaderHint) != null;
    routes.setLeaderId(
        bucket,
        usableHint ? leaderHint : replicas.get((replicas.indexOf(nodeId) + 1) % replicas.size()));
  }

  /** Fetches changed routing in the background, at a limited rate. */
  public void requestRoutingRefresh() {
    refresher.requestRefresh(false);
  }

  /** Like {@link #requestRoutingRefresh}, after meeting a column that {@link #getInfo} lacks. */
  public void requestSchemaRefresh() {
    refresher.requestRefresh(true);
  }

  /** Fetches the current definition and routing. */
  public CompletableFuture<TableInfo> refreshInfo() {
    return startOnLoop(refresher::refreshInfo);
  }

  /** Like {@link #refreshInfo}, for callers that are too many to fetch once each. */
  public CompletableFuture<TableInfo> joinNextRefresh() {
    return client.failOnClose(
        startOnLoop(refresher::joinNextRefresh), ClientContext::newClosedException);
  }

  private CompletableFuture<TableInfo> startOnLoop(Supplier<CompletableFuture<TableInfo>> refresh) {
    if (client.isClosed()) {
      return CompletableFuture.failedFuture(ClientContext.newClosedException());
    }
    return CompletableFuture.supplyAsync(refresh, client.getLoop())
        .thenCompose(Function.identity());
  }

  TableRefresher getRefresher() {
    return refresher;
  }

  RouteTable getRoutes() {
    return routes;
  }

  long getMetadataVersion() {
    return metadataVersion;
  }

  void updateRouting(AdminRpcs.GetRouting request, TableRouting delta) {
    checkArgument(
        delta.table().id() == getInfo().id(),
        "the routing of table id %s has the UUID of table id %s",
        delta.table().id(),
        getInfo().id());
    if (lacksColumnAfterRecovery(delta)) {
      definition.markSchemaLost();
    }
    if (delta.version() > metadataVersion) {
      metadataVersion = delta.version();
      routedInfo = delta.table();
    }
    routes.applyPlacement(request.getQuery(delta.table()), delta.placement());
    delta
        .placement()
        .nodes()
        .values()
        .forEach(node -> client.getNodes().addAddress(node.address()));
    definition.updateInfo(routedInfo);
  }

  boolean lacksColumnAfterRecovery(TableRouting delta) {
    return MetadataVersions.countRecoveries(delta.version())
            > MetadataVersions.countRecoveries(metadataVersion)
        && !delta.table().schema().hasPrefix(getInfo().schema().getId());
  }

  private CompletableFuture<List<ShardAddress>> pollShards(int bucket, long deadlineNanos) {
    if (hasRoute(bucket)) {
      return completedFuture(
          getReplicas(bucket).stream().map(nodeId -> getShard(bucket, nodeId)).toList());
    }
    LodestarException failure = getFailure();
    if (failure != null) {
      throw failure;
    }
    if (client.getLoop().getNanoTime() - deadlineNanos >= 0) {
      throw new LodestarException(
          ErrorCode.UNAVAILABLE,
          "no reachable node knows the replicas of bucket "
              + bucket
              + " of table '"
              + getInfo().name()
              + "'");
    }
    return requestRoute(bucket).thenCompose(unused -> pollShards(bucket, deadlineNanos));
  }
}
