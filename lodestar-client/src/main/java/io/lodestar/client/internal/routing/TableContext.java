package io.lodestar.client.internal.routing;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import io.lodestar.client.LodestarException;
import io.lodestar.core.admin.MetadataVersions;
import io.lodestar.core.admin.TableRouting;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.metadata.TableInfo;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One client's view of a table: its definition, its replicas, and each bucket's presumed leader,
 * which writes, lookups and streams correct together. Only {@link #getClient}, {@link #getFailure},
 * {@link #getInfo}, {@link #getDefinition} and {@link #refreshInfo} may be called off the event
 * loop.
 */
public final class TableContext {
  private final ClientContext client;
  private final TableDefinition definition;
  private final TableRefresher refresher;
  private final int[] leaderIds;
  private TableRouting routing;

  TableContext(ClientContext client, TableRouting routing) {
    this.client = client;
    this.routing = routing;
    leaderIds = new int[routing.table().bucketCount()];
    Arrays.setAll(leaderIds, bucket -> requireNonNull(routing.replicas().get(bucket)).get(0));
    definition =
        new TableDefinition(client.getLoop(), routing.table(), () -> client.removeTable(this));
    refresher = new TableRefresher(client, this, definition);
  }

  public ClientContext getClient() {
    return client;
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

  /** Returns the node ids of a bucket's replicas, the preferred leader first. */
  public List<Integer> getReplicas(int bucket) {
    return requireNonNull(routing.replicas().get(bucket));
  }

  public int getLeaderId(int bucket) {
    return leaderIds[bucket];
  }

  /** Returns the shard that probably leads {@code bucket}. */
  public ShardAddress getLeader(int bucket) {
    return getShard(bucket, leaderIds[bucket]);
  }

  /** Returns the shard that hosts {@code bucket} on one of {@link #getReplicas}. */
  public ShardAddress getShard(int bucket, int nodeId) {
    NodeInfo node = requireNonNull(routing.nodes().get(nodeId));
    return new ShardAddress(
        nodeId, node.address(), GroupIds.getShard(getInfo().getGroupId(bucket), node.shardCount()));
  }

  /**
   * Records that {@code nodeId} refused as a non-leader or was unreachable. Unless the presumed
   * leader has moved on already, it becomes {@code leaderHint}, or the next replica for {@link
   * NodeInfo#NO_NODE}.
   */
  public void reportNotLeader(int bucket, int nodeId, int leaderHint) {
    if (leaderIds[bucket] != nodeId) {
      return;
    }
    List<Integer> replicas = getReplicas(bucket);
    if (leaderHint != NodeInfo.NO_NODE && !replicas.contains(leaderHint)) {
      requestRoutingRefresh();
    }
    boolean usableHint = leaderHint != nodeId && routing.nodes().containsKey(leaderHint);
    leaderIds[bucket] =
        usableHint ? leaderHint : replicas.get((replicas.indexOf(nodeId) + 1) % replicas.size());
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
    if (client.isClosed()) {
      return CompletableFuture.failedFuture(ClientContext.newClosedException());
    }
    return CompletableFuture.supplyAsync(refresher::refreshInfo, client.getLoop())
        .thenCompose(Function.identity());
  }

  TableRefresher getRefresher() {
    return refresher;
  }

  TableRouting getRouting() {
    return routing;
  }

  void updateRouting(TableRouting delta) {
    checkArgument(
        delta.table().id() == getInfo().id(),
        "the routing of table id %s has the UUID of table id %s",
        delta.table().id(),
        getInfo().id());
    if (lacksColumnAfterRecovery(delta)) {
      definition.markSchemaLost();
    }
    routing = routing.applyDelta(delta);
    delta.nodes().values().forEach(node -> client.getNodes().addAddress(node.address()));
    definition.updateInfo(routing.table());
  }

  boolean lacksColumnAfterRecovery(TableRouting delta) {
    return MetadataVersions.countRecoveries(delta.version())
            > MetadataVersions.countRecoveries(routing.version())
        && !delta.table().schema().hasPrefix(getInfo().schema().getId());
  }
}
