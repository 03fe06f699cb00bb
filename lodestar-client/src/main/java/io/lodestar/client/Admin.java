package io.lodestar.client;

import static io.lodestar.core.runtime.FutureFailures.unwrapFailure;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.client.internal.routing.ClientContext;
import io.lodestar.core.admin.AdminRpcs;
import io.lodestar.core.admin.ClusterStatus;
import io.lodestar.core.admin.DiskRpcs;
import io.lodestar.core.admin.DroppedTable;
import io.lodestar.core.admin.ErasureRpcs;
import io.lodestar.core.admin.ErasureStatus;
import io.lodestar.core.admin.IncompleteRestore;
import io.lodestar.core.admin.LossPlan;
import io.lodestar.core.admin.LossRpcs;
import io.lodestar.core.admin.RestorableTable;
import io.lodestar.core.admin.UpgradeRpcs;
import io.lodestar.core.history.HistoryRpcs;
import io.lodestar.core.history.RetentionOption;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.rpc.Empty;
import io.lodestar.core.rpc.RpcMethod;
import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.DataType;
import io.lodestar.core.schema.Schema;
import io.lodestar.core.schema.SchemaChange;
import io.lodestar.core.schema.TtlOptions;
import io.lodestar.core.security.Grant;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Manages tables and nodes. The client retries each call, and it takes effect at most once. A call
 * first resolves its table's name, so a delayed attempt never acts on a later table.
 */
public final class Admin {

  private interface TableRequestFactory<Q> {
    Q createRequest(UUID requestId, UUID tableUuid, long baseVersion);
  }

  private final ClientContext context;
  private final GenerationResolver generations;
  private final Function<TableInfo, CompletableFuture<Table>> tableOpener;

  Admin(ClientContext context, Function<TableInfo, CompletableFuture<Table>> tableOpener) {
    this.tableOpener = tableOpener;
    this.context = context;
    generations = new GenerationResolver(context);
  }

  @CanIgnoreReturnValue
  public TableInfo createTable(TableSpec spec) {
    return context.awaitMutation(() -> createTableAsync(spec));
  }

  public CompletableFuture<TableInfo> createTableAsync(TableSpec spec) {
    Schema schema = spec.toSchema();
    return withGeneration(
        spec.name(),
        generation ->
            context.callMutation(
                AdminRpcs.CREATE_TABLE,
                id ->
                    new AdminRpcs.CreateTable(
                        id,
                        spec.name(),
                        schema,
                        spec.bucketCount(),
                        spec.replicaCount(),
                        spec.options(),
                        generation.version())));
  }

  /**
   * Stops a table, frees its name and returns its last definition. {@link #restoreTable} can bring
   * it back for {@code history.drop-retention}, by default 7 days.
   */
  @CanIgnoreReturnValue
  public TableInfo dropTable(String table) {
    return context.awaitMutation(() -> dropTableAsync(table));
  }

  public CompletableFuture<TableInfo> dropTableAsync(String table) {
    return changeTable(
        AdminRpcs.DROP_TABLE,
        table,
        (id, uuid, version) -> new AdminRpcs.DropTable(id, table, uuid, false));
  }

  /** Like {@link #dropTable}, but deletes the rows and the history permanently. */
  @CanIgnoreReturnValue
  public TableInfo dropAndPurgeTable(String table) {
    return context.awaitMutation(() -> dropAndPurgeTableAsync(table));
  }

  public CompletableFuture<TableInfo> dropAndPurgeTableAsync(String table) {
    return changeTable(
        AdminRpcs.DROP_TABLE,
        table,
        (id, uuid, version) -> new AdminRpcs.DropTable(id, table, uuid, true));
  }

  /** Returns the dropped tables that have not been purged, oldest first. */
  public List<DroppedTable> listDroppedTables() {
    return context.await(this::listDroppedTablesAsync);
  }

  public CompletableFuture<List<DroppedTable>> listDroppedTablesAsync() {
    return context
        .call(AdminRpcs.LIST_DROPPED_TABLES, Empty.INSTANCE)
        .thenApply(AdminRpcs.DroppedTableList::tables);
  }

  /** Deletes one of {@link #listDroppedTables} permanently. */
  public void purgeTable(DroppedTable table) {
    applyChange(
        AdminRpcs.PURGE_TABLE, unused -> new AdminRpcs.PurgeTable(table.name(), table.uuid()));
  }

  /**
   * Creates {@code table} from a copy of a history in the cluster's blob store, and waits for the
   * copy, however long it takes. The copy of a table of this cluster has every write that was
   * acknowledged before this call, up to {@code asOf}. Its older history is readable at once, but
   * is copied in the background; see {@link #listIncompleteRestores}.
   *
   * <p>A table that has had transactions is restored at a cut. With a time, or from another
   * cluster, that is the last one that history has published. See also {@link #restoreTables}.
   *
   * @param source the name or the UUID of the table to copy, which need not exist in this cluster
   * @param asOf the time of the last change to restore, or null for all
   * @param replicaCount 0 for that of the source
   */
  @CanIgnoreReturnValue
  public TableInfo restoreTable(
      String table, String source, @Nullable Instant asOf, int replicaCount) {
    return context.awaitMutation(() -> restoreTableAsync(table, source, asOf, replicaCount));
  }

  public CompletableFuture<TableInfo> restoreTableAsync(
      String table, String source, @Nullable Instant asOf, int replicaCount) {
    return restoreTableAsync(table, source, new RestoreOptions(asOf, replicaCount, false, false));
  }

  @CanIgnoreReturnValue
  public TableInfo restoreTable(String table, String source, RestoreOptions options) {
    return context.awaitMutation(() -> restoreTableAsync(table, source, options));
  }

  public CompletableFuture<TableInfo> restoreTableAsync(
      String table, String source, RestoreOptions options) {
    return startRestore(table, source, options, RestoreCall.SharedCut.NONE);
  }

  /**
   * Restores several tables at one cut, so that they have each of their common transactions whole
   * or not at all. If it fails after some tables were created, the error names them.
   *
   * @param sourcesByTable the name or the UUID of each new table's source
   * @return the new tables, in the map's order
   */
  @CanIgnoreReturnValue
  public List<TableInfo> restoreTables(Map<String, String> sourcesByTable, RestoreOptions options) {
    return context.awaitMutation(() -> restoreTablesAsync(sourcesByTable, options));
  }

  public CompletableFuture<List<TableInfo>> restoreTablesAsync(
      Map<String, String> sourcesByTable, RestoreOptions options) {
    var call =
        new JointRestoreCall(
            context,
            sourcesByTable,
            options,
            (table, source, cut) -> startRestore(table, source, options, cut));
    return context.failOnClose(
        call.start(listTablesAsync()), ClientContext::newClosedDuringMutationException);
  }

  private CompletableFuture<TableInfo> startRestore(
      String table, String source, RestoreOptions options, RestoreCall.SharedCut cut) {
    return withGeneration(
        table,
        generation ->
            context.failOnClose(
                new RestoreCall(context, generation.version()).start(table, source, options, cut),
                ClientContext::newClosedDuringMutationException));
  }

  /** Returns the tables in the cluster's blob store, of any cluster, by name. */
  public List<RestorableTable> listRestorableTables() {
    return context.await(this::listRestorableTablesAsync);
  }

  public CompletableFuture<List<RestorableTable>> listRestorableTablesAsync() {
    return collectPages(
        cursor -> context.call(HistoryRpcs.LIST_RESTORABLE, new HistoryRpcs.ListRestorable(cursor)),
        HistoryRpcs.RestorablePage::tables,
        HistoryRpcs.RestorablePage::nextCursor,
        "",
        new ArrayList<>());
  }

  /** Adds the pages from {@code cursor} on to {@code items}. */
  private static <P, T> CompletableFuture<List<T>> collectPages(
      Function<String, CompletableFuture<P>> fetchPage,
      Function<P, List<T>> getItems,
      Function<P, @Nullable String> getNextCursor,
      String cursor,
      List<T> items) {
    return fetchPage
        .apply(cursor)
        .thenCompose(
            page -> {
              items.addAll(getItems.apply(page));
              String nextCursor = getNextCursor.apply(page);
              return nextCursor == null
                  ? CompletableFuture.completedFuture(items)
                  : collectPages(fetchPage, getItems, getNextCursor, nextCursor, items);
            });
  }

  /** Returns the restores that do not own every file yet, and so still need their source's. */
  public List<IncompleteRestore> listIncompleteRestores() {
    return context.await(this::listIncompleteRestoresAsync);
  }

  public CompletableFuture<List<IncompleteRestore>> listIncompleteRestoresAsync() {
    return context
        .call(HistoryRpcs.LIST_RESTORES, Empty.INSTANCE)
        .thenApply(HistoryRpcs.RestoreList::restores);
  }

  /**
   * Returns the time before which the deleted and overwritten values of a table with a retention
   * are in no file. It asks every node, and waits a few seconds for one that is down.
   */
  public ErasureStatus getErasureStatus(String table) {
    return context.await(() -> getErasureStatusAsync(table));
  }

  public CompletableFuture<ErasureStatus> getErasureStatusAsync(String table) {
    return context
        .call(ErasureRpcs.GET_STATUS, new ErasureRpcs.StatusRequest(table))
        .thenApply(ErasureRpcs.StatusResponse::toStatus);
  }

  /** Appends a nullable column, such as {@code Column.parse("note STRING")}. */
  @CanIgnoreReturnValue
  public TableInfo addColumn(String table, Column column) {
    return context.awaitMutation(() -> addColumnAsync(table, column));
  }

  public CompletableFuture<TableInfo> addColumnAsync(String table, Column column) {
    return alterColumnsAsync(table, new SchemaChange.AddColumn(column));
  }

  /**
   * Removes a column that is not in the key. No read shows it any more, not even of older changes.
   */
  @CanIgnoreReturnValue
  public TableInfo dropColumn(String table, String column) {
    return alterColumns(table, new SchemaChange.DropColumn(column));
  }

  @CanIgnoreReturnValue
  public TableInfo renameColumn(String table, String column, String newName) {
    return alterColumns(table, new SchemaChange.RenameColumns(Map.of(column, newName)));
  }

  /** Changes INT to BIGINT, FLOAT to DOUBLE, or raises a decimal's precision, outside the key. */
  @CanIgnoreReturnValue
  public TableInfo widenColumn(String table, String column, DataType type) {
    return alterColumns(table, new SchemaChange.WidenColumn(column, type));
  }

  /**
   * Applies any schema change, such as one that swaps two names. It rewrites no data. A drop, a
   * renaming or a widening returns once every bucket has logged it.
   */
  @CanIgnoreReturnValue
  public TableInfo alterColumns(String table, SchemaChange change) {
    return context.awaitMutation(() -> alterColumnsAsync(table, change));
  }

  public CompletableFuture<TableInfo> alterColumnsAsync(String table, SchemaChange change) {
    Map<UUID, Integer> schemaIds = context.getOpenSchemaIds();
    return context.failOnClose(
        changeTable(
                AdminRpcs.ALTER_COLUMNS,
                table,
                (id, uuid, version) ->
                    new AdminRpcs.AlterColumns(
                        id, table, uuid, version, change, schemaIds.getOrDefault(uuid, 0)))
            .thenApplyAsync(context::updateTableInfo, context.getLoop())
            .thenCompose(
                altered ->
                    change instanceof SchemaChange.AddColumn
                        ? CompletableFuture.completedFuture(altered)
                        : awaitLogged(altered)),
        ClientContext::newClosedDuringMutationException);
  }

  /**
   * Gives a table another name, and frees the old one. Its open handles, streams and positions stay
   * valid. Grants belong to names, so those of {@code newName} apply from now on. It returns once
   * every bucket has logged the renaming.
   */
  @CanIgnoreReturnValue
  public TableInfo renameTable(String table, String newName) {
    return context.awaitMutation(() -> renameTableAsync(table, newName));
  }

  public CompletableFuture<TableInfo> renameTableAsync(String table, String newName) {
    return context.failOnClose(
        changeTable(
                AdminRpcs.RENAME_TABLE,
                table,
                (id, uuid, version) -> new AdminRpcs.RenameTable(id, table, uuid, version, newName))
            .thenApplyAsync(context::updateTableInfo, context.getLoop())
            .thenCompose(this::awaitLogged),
        ClientContext::newClosedDuringMutationException);
  }

  /**
   * Sets the named options and keeps the others. An empty value removes its option. Throws {@link
   * UnconfirmedExpiryException} for a retention that would expire existing history, and for a
   * shorter {@code ttl} of a table that has been written. A change of {@code ttl} returns once
   * every bucket has logged it.
   */
  @CanIgnoreReturnValue
  public TableInfo setTableOptions(String table, Map<String, String> options) {
    return context.awaitMutation(() -> setTableOptionsAsync(table, options));
  }

  public CompletableFuture<TableInfo> setTableOptionsAsync(
      String table, Map<String, String> options) {
    return changeOptions(table, options, /* expiryConfirmed= */ false);
  }

  /**
   * Like {@link #setTableOptions}, but a shorter retention or TTL may delete existing history or
   * rows.
   */
  @CanIgnoreReturnValue
  public TableInfo setTableOptionsAndExpireHistory(String table, Map<String, String> options) {
    return context.awaitMutation(() -> setTableOptionsAndExpireHistoryAsync(table, options));
  }

  public CompletableFuture<TableInfo> setTableOptionsAndExpireHistoryAsync(
      String table, Map<String, String> options) {
    return changeOptions(table, options, /* expiryConfirmed= */ true);
  }

  /**
   * Sets the number of replicas of each bucket. The controller then adds or removes replicas in the
   * background, and {@link #getClusterStatus} shows the progress.
   */
  @CanIgnoreReturnValue
  public TableInfo setReplicaCount(String table, int replicaCount) {
    return context.awaitMutation(() -> setReplicaCountAsync(table, replicaCount));
  }

  public CompletableFuture<TableInfo> setReplicaCountAsync(String table, int replicaCount) {
    return setTableOptionsAsync(
        table, Map.of(TableInfo.REPLICAS_OPTION, Integer.toString(replicaCount)));
  }

  /** Returns the tables that the caller may read or write, by name. It needs the controller. */
  public List<TableInfo> listTables() {
    return context.await(this::listTablesAsync);
  }

  public CompletableFuture<List<TableInfo>> listTablesAsync() {
    return collectPages(
        cursor -> context.call(AdminRpcs.LIST_TABLES, new AdminRpcs.ListTables(cursor)),
        AdminRpcs.TableList::tables,
        AdminRpcs.TableList::nextCursor,
        "",
        new ArrayList<>());
  }

  public ClusterStatus getClusterStatus() {
    return context.await(() -> context.call(AdminRpcs.GET_CLUSTER_STATUS, Empty.INSTANCE));
  }

  /** Starts to move all replicas off a node. {@link #getClusterStatus} shows the progress. */
  public void drainNode(int nodeId) {
    changeDrain(nodeId, /* cancel= */ false);
  }

  public void cancelDrain(int nodeId) {
    changeDrain(nodeId, /* cancel= */ true);
  }

  /** Removes a node that holds no replica. */
  public void removeNode(int nodeId) {
    applyChange(AdminRpcs.REMOVE_NODE, unused -> new AdminRpcs.RemoveNode(nodeId, false));
  }

  /**
   * States that a node's disk, which a reboot has left unproven, is its original, so that its
   * replicas stop waiting for members that are down. If the disk is really an older copy,
   * acknowledged writes can be lost unnoticed. The statement covers only the running process.
   *
   * @return false if the disk needed no confirmation
   */
  @CanIgnoreReturnValue
  public boolean confirmDisk(int nodeId) {
    return context.awaitMutation(() -> confirmDiskAsync(nodeId));
  }

  public CompletableFuture<Boolean> confirmDiskAsync(int nodeId) {
    return callConfirmation(DiskRpcs.CONFIRM_DISK, nodeId);
  }

  /**
   * Like {@link #confirmDisk}, but also accepts a disk that counts as old, as the original does
   * after a trial run of its copy at the same path. Writes that the copy acknowledged are lost
   * unless they are tiered. A bucket whose log conflicts with history continues from the end of
   * history in a new epoch. A disk that lacks a replica's log is still refused.
   */
  @CanIgnoreReturnValue
  public boolean forceConfirmDisk(int nodeId) {
    return context.awaitMutation(() -> callConfirmation(DiskRpcs.FORCE_CONFIRM_DISK, nodeId));
  }

  private CompletableFuture<Boolean> callConfirmation(
      RpcMethod<DiskRpcs.NodeStart, DiskRpcs.Confirmation> method, int nodeId) {
    return context
        .call(DiskRpcs.GET_NODE_START, new DiskRpcs.NodeReference(nodeId))
        .thenCompose(start -> context.callMutation(method, unused -> start))
        .thenApply(DiskRpcs.Confirmation::wasUnproven);
  }

  /**
   * Declares that a node and its disk will never return. Writes that only it held are lost. Use
   * {@link #planLoss} to see them first.
   */
  public void removeLostNode(int nodeId) {
    applyChange(AdminRpcs.REMOVE_NODE, unused -> new AdminRpcs.RemoveNode(nodeId, true));
  }

  /** Returns what the declaration that {@code nodeIds} are lost would give up. Changes nothing. */
  public LossPlan planLoss(List<Integer> nodeIds) {
    return context.await(() -> context.call(LossRpcs.PLAN_LOSS, new LossRpcs.PlanLoss(nodeIds)));
  }

  /**
   * Declares the nodes of {@code plan} lost, unless a new plan would decide otherwise.
   *
   * @return the number of buckets whose reset did not complete in time, and needs another plan
   */
  public int applyLossPlan(LossPlan plan) {
    var request = new LossRpcs.ApplyPlan(plan.nodeIds(), plan.id());
    return context
        .awaitMutation(() -> context.callMutation(LossRpcs.APPLY_PLAN, unused -> request))
        .pendingResetCount();
  }

  /**
   * Ends a rolling upgrade, so that the nodes write the formats of their new release. Afterwards no
   * node can be rolled back. Every member must be running that release.
   *
   * @return the cluster version, which is unchanged if there was no upgrade to finalize
   */
  @CanIgnoreReturnValue
  public int finalizeUpgrade() {
    int version = getClusterStatus().upgrade().targetVersion();
    applyChange(UpgradeRpcs.FINALIZE_UPGRADE, unused -> new UpgradeRpcs.FinalizeUpgrade(version));
    return version;
  }

  private CompletableFuture<TableInfo> awaitLogged(TableInfo altered) {
    return SchemaBarrier.awaitLogged(tableOpener.apply(altered), altered, context.getLoop());
  }

  /** Like a single call, the result fails with a {@link LodestarException} that is not wrapped. */
  private <R> CompletableFuture<R> withGeneration(
      String table, Function<AdminRpcs.Generation, CompletableFuture<R>> change) {
    var result = new CompletableFuture<R>();
    generations
        .resolveName(table)
        .thenCompose(change)
        .whenComplete(
            (response, failure) -> {
              if (failure == null) {
                result.complete(response);
              } else {
                result.completeExceptionally(unwrapFailure(failure));
              }
            });
    return result;
  }

  private CompletableFuture<TableInfo> changeOptions(
      String table, Map<String, String> options, boolean expiryConfirmed) {
    boolean needsCheck =
        !expiryConfirmed
            && (options.containsKey(RetentionOption.NAME) || options.containsKey(TtlOptions.TTL));
    CompletableFuture<TableInfo> change =
        changeTable(
            AdminRpcs.SET_TABLE_OPTIONS,
            table,
            generation ->
                !needsCheck
                    ? CompletableFuture.completedFuture(Empty.INSTANCE)
                    : context
                        .openTable(table)
                        .thenCompose(
                            opened ->
                                context.failOnClose(
                                    ExpiryCheck.checkOptions(
                                        opened, options, generation.retentionMicros()),
                                    ClientContext::newClosedException)),
            (id, uuid, version) ->
                new AdminRpcs.SetTableOptions(id, table, uuid, version, options));
    return options.containsKey(TtlOptions.TTL)
        ? context.failOnClose(
            change
                .thenApplyAsync(context::updateTableInfo, context.getLoop())
                .thenCompose(this::awaitLogged),
            ClientContext::newClosedDuringMutationException)
        : change;
  }

  private <Q> CompletableFuture<TableInfo> changeTable(
      RpcMethod<Q, TableInfo> method, String table, TableRequestFactory<Q> factory) {
    return changeTable(
        method, table, unused -> CompletableFuture.completedFuture(Empty.INSTANCE), factory);
  }

  private <Q> CompletableFuture<TableInfo> changeTable(
      RpcMethod<Q, TableInfo> method,
      String table,
      Function<AdminRpcs.Generation, CompletableFuture<Empty>> precondition,
      TableRequestFactory<Q> factory) {
    // These precede the call, which a controller that has just restarted cannot know.
    Set<UUID> openTableUuids = context.getOpenTableUuids();
    return withGeneration(
        table,
        generation -> {
          UUID uuid = generation.tableUuid();
          if (uuid == null) {
            throw new LodestarException(
                ErrorCode.NOT_FOUND, "table '" + table + "' does not exist");
          }
          if (generation.createdDuringCall() && !openTableUuids.contains(uuid)) {
            throw new LodestarException(
                ErrorCode.FAILED_PRECONDITION,
                "table '%s' with UUID %s may have been created after this call began; repeat the call if it is meant for that table"
                    .formatted(table, uuid));
          }
          return precondition
              .apply(generation)
              .thenCompose(
                  unused ->
                      context.callMutation(
                          method, id -> factory.createRequest(id, uuid, generation.version())));
        });
  }

  private void changeDrain(int nodeId, boolean cancel) {
    long version = context.await(() -> generations.resolveName(Grant.ALL_TABLES)).version();
    applyChange(AdminRpcs.DRAIN_NODE, id -> new AdminRpcs.DrainNode(id, nodeId, cancel, version));
  }

  private <Q> void applyChange(RpcMethod<Q, Empty> method, Function<UUID, Q> newRequest) {
    context.awaitMutation(() -> context.callMutation(method, newRequest));
  }
}
