package io.lodestar.client;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.client.routing.ClientContext;
import io.lodestar.core.admin.AdminRpcs;
import io.lodestar.core.admin.ClusterStatus;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.rpc.Empty;
import io.lodestar.core.rpc.RpcMethod;
import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.Schema;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Manages tables and nodes. The client retries each call, and it takes effect at most once. */
public final class Admin {

  private final ClientContext context;

  Admin(ClientContext context) {
    this.context = context;
  }

  @CanIgnoreReturnValue
  public TableInfo createTable(TableSpec spec) {
    return context.await(() -> createTableAsync(spec));
  }

  public CompletableFuture<TableInfo> createTableAsync(TableSpec spec) {
    Schema schema = spec.toSchema();
    return context.callMutation(
        AdminRpcs.CREATE_TABLE,
        id ->
            new AdminRpcs.CreateTable(
                id, spec.name(), schema, spec.bucketCount(), spec.replicaCount(), spec.options()));
  }

  /** Deletes a table and its history, and returns its last definition. */
  @CanIgnoreReturnValue
  public TableInfo dropTable(String table) {
    return context.await(() -> dropTableAsync(table));
  }

  public CompletableFuture<TableInfo> dropTableAsync(String table) {
    return context.callMutation(AdminRpcs.DROP_TABLE, id -> new AdminRpcs.DropTable(id, table));
  }

  /**
   * Creates {@code table} from a copy of a history in the cluster's blob store, and waits for the
   * copy, however long it takes. The copy of a table of this cluster has every write that was
   * acknowledged before this call, up to {@code asOf}.
   *
   * @param source the name or the UUID of the table to copy, which need not exist in this cluster
   * @param asOf the time of the last change to restore, or null for all
   * @param replicaCount 0 for that of the source
   */
  @CanIgnoreReturnValue
  public TableInfo restoreTable(
      String table, String source, @Nullable Instant asOf, int replicaCount) {
    return context.await(() -> restoreTableAsync(table, source, asOf, replicaCount));
  }

  public CompletableFuture<TableInfo> restoreTableAsync(
      String table, String source, @Nullable Instant asOf, int replicaCount) {
    return new RestoreCall(context)
        .start(table, source, asOf, replicaCount, /* tieredOnly= */ false);
  }

  /**
   * Like {@link #restoreTable}, but leaves out the changes that are not tiered. It therefore works
   * while buckets of the source are unavailable.
   */
  @CanIgnoreReturnValue
  public TableInfo restoreTieredChanges(
      String table, String source, @Nullable Instant asOf, int replicaCount) {
    return context.await(() -> restoreTieredChangesAsync(table, source, asOf, replicaCount));
  }

  public CompletableFuture<TableInfo> restoreTieredChangesAsync(
      String table, String source, @Nullable Instant asOf, int replicaCount) {
    return new RestoreCall(context)
        .start(table, source, asOf, replicaCount, /* tieredOnly= */ true);
  }

  /** Appends a nullable column, such as {@code Column.parse("note STRING")}. */
  @CanIgnoreReturnValue
  public TableInfo addColumn(String table, Column column) {
    return context.await(() -> addColumnAsync(table, column));
  }

  public CompletableFuture<TableInfo> addColumnAsync(String table, Column column) {
    return context
        .callMutation(AdminRpcs.ADD_COLUMN, id -> new AdminRpcs.AddColumn(id, table, column))
        .thenApplyAsync(context::updateTableInfo, context.getLoop());
  }

  /** Sets the named options and keeps the others. An empty value removes its option. */
  @CanIgnoreReturnValue
  public TableInfo setTableOptions(String table, Map<String, String> options) {
    return context.await(
        () ->
            context.callMutation(
                AdminRpcs.SET_TABLE_OPTIONS,
                id -> new AdminRpcs.SetTableOptions(id, table, options)));
  }

  /** Returns the tables that the caller may read or write, by name. */
  public List<TableInfo> listTables() {
    return context.await(this::listTablesAsync);
  }

  public CompletableFuture<List<TableInfo>> listTablesAsync() {
    return context
        .call(AdminRpcs.LIST_TABLES, Empty.INSTANCE)
        .thenApply(AdminRpcs.TableList::tables);
  }

  public ClusterStatus getClusterStatus() {
    return context.await(() -> context.call(AdminRpcs.GET_CLUSTER_STATUS, Empty.INSTANCE));
  }

  /** Starts to move all replicas off a node. {@link #getClusterStatus} shows the progress. */
  public void drainNode(int nodeId) {
    applyChange(AdminRpcs.DRAIN_NODE, id -> new AdminRpcs.DrainNode(id, nodeId, false));
  }

  public void cancelDrain(int nodeId) {
    applyChange(AdminRpcs.DRAIN_NODE, id -> new AdminRpcs.DrainNode(id, nodeId, true));
  }

  /** Removes a node that holds no replica. */
  public void removeNode(int nodeId) {
    applyChange(AdminRpcs.REMOVE_NODE, unused -> new AdminRpcs.RemoveNode(nodeId, false));
  }

  /** Declares that a node and its disk will never return. Writes that only it held are lost. */
  public void removeLostNode(int nodeId) {
    applyChange(AdminRpcs.REMOVE_NODE, unused -> new AdminRpcs.RemoveNode(nodeId, true));
  }

  private <Q> void applyChange(RpcMethod<Q, Empty> method, Function<UUID, Q> newRequest) {
    context.await(() -> context.callMutation(method, newRequest));
  }
}
