package io.lodestar.client.routing;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import io.lodestar.client.ErrorCode;
import io.lodestar.client.LodestarException;
import io.lodestar.core.admin.AdminRpcs;
import io.lodestar.core.admin.MetadataVersions;
import io.lodestar.core.admin.TableRouting;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.Schema;
import io.lodestar.core.schema.UnknownColumnException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One client's view of a table: its definition, its replicas, and each bucket's presumed leader,
 * which writes, lookups and streams correct together. Only {@link #getClient}, {@link #getFailure},
 * {@link #getInfo}, {@link #refreshInfo} and {@link #verifySchema} may be called off the event
 * loop.
 */
public final class TableContext {
  private static final long MIN_REFRESH_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private static final int MAX_QUERIED_HOST_COUNT = 7;
  private static final long HOST_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final ClientContext client;
  private final int[] leaderIds;
  private volatile TableInfo info;

  /** Whether the last fresh routing came from a node that could not reach the controller. */
  private volatile boolean unconfirmed;

  private TableRouting routing;
  private volatile @Nullable LodestarException failure;
  private boolean refreshing;
  private long lastRefreshNanos;

  TableContext(ClientContext client, TableRouting routing) {
    this.client = client;
    this.routing = routing;
    info = routing.table();
    leaderIds = new int[info.bucketCount()];
    Arrays.setAll(leaderIds, bucket -> requireNonNull(routing.replicas().get(bucket)).get(0));
    lastRefreshNanos = client.getLoop().getNanoTime() - MIN_REFRESH_INTERVAL_NANOS;
  }

  public ClientContext getClient() {
    return client;
  }

  public TableInfo getInfo() {
    return info;
  }

  /** Returns why this view can never be used again, or null. */
  public @Nullable LodestarException getFailure() {
    return failure;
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
        nodeId, node.address(), GroupIds.getShard(info.getGroupId(bucket), node.shardCount()));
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
    requestRefresh(false);
  }

  /** Like {@link #requestRoutingRefresh}, after meeting a column that {@link #getInfo} lacks. */
  public void requestSchemaRefresh() {
    requestRefresh(true);
  }

  /** Fetches the current definition and routing. */
  public CompletableFuture<TableInfo> refreshInfo() {
    if (client.isClosed()) {
      return CompletableFuture.failedFuture(ClientContext.newClosedException());
    }
    return CompletableFuture.supplyAsync(() -> fetchRouting(true), client.getLoop())
        .thenCompose(Function.identity())
        .thenCompose(
            fetched ->
                unconfirmed ? fetchColumnsFromHosts() : CompletableFuture.completedFuture(fetched));
  }

  /** Returns the exception for a column that is still unknown after {@link #refreshInfo}. */
  public RuntimeException toUnknownColumnFailure(UnknownColumnException cause) {
    return unconfirmed
        ? new LodestarException(
            ErrorCode.UNAVAILABLE,
            cause.getMessage() + ", but the node cannot reach the controller to confirm that",
            cause)
        : cause;
  }

  /**
   * Takes the definitions of the columns from {@code firstColumn} on, which a bucket's leader sent.
   *
   * @return false if they are invalid
   */
  public boolean addColumns(long firstColumn, String definitions) {
    Schema schema = info.schema();
    try {
      List<Column> columns = Column.parseList(definitions);
      for (Column column : columns.stream().skip(schema.getColumnCount() - firstColumn).toList()) {
        schema = schema.withColumn(column);
      }
    } catch (IllegalArgumentException e) {
      return false;
    }
    updateInfo(info.withSchema(schema));
    return true;
  }

  /** Throws if {@code stored}, the schema of rows to be read, conflicts with this view's. */
  public void verifySchema(Schema stored) {
    if (info.schema().conflictsWith(stored)) {
      client.getLoop().execute(this::markSchemaLost);
      throw newSchemaLostException();
    }
  }

  /** Invalidates this view, whose requests are encoded with columns that the table may lack. */
  public void markSchemaLost() {
    if (failure == null) {
      failure = newSchemaLostException();
      client.removeTable(this);
    }
  }

  void updateRouting(TableRouting delta) {
    checkArgument(
        delta.table().id() == info.id(),
        "the routing of table id %s has the UUID of table id %s",
        delta.table().id(),
        info.id());
    if (lacksColumnAfterRecovery(delta)) {
      markSchemaLost();
    }
    routing = routing.applyDelta(delta);
    delta.nodes().values().forEach(node -> client.getNodes().addAddress(node.address()));
    updateInfo(routing.table());
  }

  void updateInfo(TableInfo newInfo) {
    if (newInfo.schema().conflictsWith(info.schema())) {
      markSchemaLost();
    } else if (newInfo.schema().getColumnCount() >= info.schema().getColumnCount()) {
      info = newInfo;
    }
  }

  private void requestRefresh(boolean fresh) {
    if (refreshing
        || failure != null
        || client.getLoop().getNanoTime() - lastRefreshNanos < MIN_REFRESH_INTERVAL_NANOS) {
      return;
    }
    refreshing = true;
    long knownVersion = routing.version();
    fetchRouting(fresh)
        .whenComplete(
            (unused, cause) -> {
              refreshing = false;
              lastRefreshNanos = client.getLoop().getNanoTime();
              if (routing.version() == knownVersion) {
                // The node that answered may be cut off from the controller.
                client.getNodes().preferNextNode();
              }
            });
  }

  private boolean lacksColumnAfterRecovery(TableRouting delta) {
    return MetadataVersions.countRecoveries(delta.version())
            > MetadataVersions.countRecoveries(routing.version())
        && !delta.table().schema().hasPrefix(info.schema().getId());
  }

  private CompletableFuture<TableInfo> fetchRouting(boolean fresh) {
    int knownColumnCount = info.schema().getColumnCount();
    var request = new AdminRpcs.GetRouting(info.name(), routing.version(), fresh);
    return client
        .call(AdminRpcs.GET_ROUTING, request)
        .handle(
            (delta, cause) -> {
              if (cause != null) {
                return handleFetchFailure(cause, fresh);
              }
              if (delta.table().uuid().equals(info.uuid())) {
                // A routing that may be older than a column does not prove that it was lost.
                boolean lacksColumn = lacksColumnAfterRecovery(delta);
                if (lacksColumn && (!fresh || info.schema().getColumnCount() > knownColumnCount)) {
                  return fetchRouting(true);
                }
                if (!lacksColumn || !delta.unconfirmed()) {
                  updateRouting(delta);
                }
                if (fresh) {
                  unconfirmed = delta.unconfirmed();
                }
              } else if (delta.version() > routing.version()) {
                return markDropped();
              }
              return failure == null
                  ? CompletableFuture.completedFuture(info)
                  : CompletableFuture.<TableInfo>failedFuture(failure);
            })
        .thenCompose(Function.identity());
  }

  /** A node without a controller may have missed a column that the table's other hosts know. */
  private CompletableFuture<TableInfo> fetchColumnsFromHosts() {
    var request = new AdminRpcs.GetRouting(info.name(), routing.version(), /* fresh= */ false);
    return CompletableFuture.allOf(
            routing.nodes().values().stream()
                .limit(MAX_QUERIED_HOST_COUNT)
                .map(
                    node ->
                        client
                            .getRpc()
                            .call(
                                node.address(), AdminRpcs.GET_ROUTING, request, HOST_TIMEOUT_NANOS)
                            .thenAccept(
                                delta -> {
                                  if (delta.table().uuid().equals(info.uuid())
                                      && delta.version() > routing.version()) {
                                    updateInfo(delta.table());
                                  }
                                }))
                .toArray(CompletableFuture<?>[]::new))
        .handle((unused, cause) -> info);
  }

  private CompletableFuture<TableInfo> handleFetchFailure(Throwable cause, boolean fresh) {
    if (!(cause instanceof LodestarException known) || known.getCode() != ErrorCode.NOT_FOUND) {
      return CompletableFuture.failedFuture(cause);
    }
    // A node with old metadata does not know a new table either.
    return fresh ? markDropped() : fetchRouting(true);
  }

  private LodestarException newSchemaLostException() {
    return new LodestarException(
        ErrorCode.FAILED_PRECONDITION,
        "table '"
            + info.name()
            + "' lost an added column when nodes were declared lost; open the table again");
  }

  private CompletableFuture<TableInfo> markDropped() {
    failure = new LodestarException(ErrorCode.NOT_FOUND, "table '" + info.name() + "' was dropped");
    client.removeTable(this);
    return CompletableFuture.failedFuture(failure);
  }
}
