package io.lodestar.server.history;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import io.lodestar.core.admin.AdminRpcs;
import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.admin.ErasureRpcs;
import io.lodestar.core.admin.HealthProblem;
import io.lodestar.core.admin.TableMetadata;
import io.lodestar.core.history.ErasureOption;
import io.lodestar.core.history.HistoryRpcs;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.row.Timestamps;
import io.lodestar.core.rpc.Empty;
import io.lodestar.core.rpc.Json;
import io.lodestar.core.rpc.RpcError;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.history.Retention;
import io.lodestar.history.blob.StoreGeneration;
import io.lodestar.history.commit.Commit;
import io.lodestar.server.config.Settings;
import io.lodestar.server.controller.ControllerContext;
import io.lodestar.server.controller.ControllerModule;
import io.lodestar.server.history.commit.LeaderSuccession;
import io.lodestar.server.history.commit.TablePublisher;
import io.lodestar.server.history.commit.TaskWorker;
import io.lodestar.server.history.commit.TieringRpcs;
import io.lodestar.server.history.cut.CutStatistics;
import io.lodestar.server.history.repair.BaseRepairer;
import io.lodestar.server.history.repair.ChangelogRepairer;
import io.lodestar.server.history.repair.MetadataRepairer;
import io.lodestar.server.history.state.HistoryCommand;
import io.lodestar.server.history.state.HistoryState;
import io.lodestar.server.history.store.StoreMonitor;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Plugs the history state into the controller, and runs a {@link HistoryLeader} on its leader. */
final class HistoryModule implements ControllerModule {
  private static final int MAX_RETAINED_TABLE_COUNT = 10_000;

  /** Collection takes up to 2.5 plan lifetimes, and gets a quarter of the erasure time. */
  private static final int MIN_PLAN_LIFETIMES_PER_ERASURE = 10;

  private final HistoryService service;
  private final HistoryState state = new HistoryState();
  private @Nullable ControllerContext controller;
  private @Nullable HistoryLeader leader;

  HistoryModule(HistoryService service) {
    this.service = service;
  }

  void witnessGeneration(StoreGeneration written) {
    state.witnessGeneration(written);
  }

  CutStatistics getCutStatistics() {
    return leader == null ? CutStatistics.EMPTY : leader.getCuts().getStatistics();
  }

  @Override
  public String getName() {
    return "history";
  }

  @Override
  public void start(ControllerContext context) {
    controller = context;
    context.registerLeaderRpc(
        StoreMonitor.GET_GENERATION,
        (_, _) ->
            CompletableFuture.completedFuture(
                new StoreMonitor.CurrentGeneration(state.findGeneration())));
    context.registerLeaderRpc(
        LeaderSuccession.ADVANCE_GENERATION,
        (_, _) ->
            getLeader()
                .advanceGeneration()
                .thenApply(_ -> new StoreMonitor.CurrentGeneration(state.findGeneration())));
    context.registerLeaderRpc(
        LeaderSuccession.PUBLISH_COMMIT,
        (commit, _) -> getPublisher(commit.command().publish().tableId()).adoptCommit(commit));
    context.registerLeaderRpc(
        TableConfirmer.CONFIRM_TABLE,
        (table, _) ->
            context
                .confirmLeadership()
                .thenApply(
                    confirmation -> {
                      PlanHandler.checkTableExists(context.getMetadata(), table);
                      return confirmation;
                    }));
    context.registerLeaderRpc(
        BaseRepairer.REPORT_BASES,
        (report, _) ->
            getLeader()
                .addDamageReport(
                    report.tableUuid(), table -> table.getRepairer().addReport(report)));
    context.registerLeaderRpc(
        MetadataRepairer.REPORT_METADATA,
        (report, _) ->
            getLeader()
                .addDamageReport(
                    report.tableUuid(), table -> table.getMetadataRepairer().addReport()));
    context.registerLeaderRpc(TaskWorker.OFFER_BASES, (offer, _) -> getLeader().offerBases(offer));
    context.registerLeaderRpc(
        ChangelogRepairer.REPORT_FILE,
        (report, _) ->
            getLeader()
                .addDamageReport(
                    report.tableUuid(),
                    table -> table.getChangelogRepairer().addFile(report.fileName())));
    context.registerLeaderRpc(
        EarliestOffsetHandler.GET_FROM_CONTROLLER,
        (request, _) ->
            getPublisher(request.table().id())
                .getMarkedHead(request.table().uuid())
                .thenApply(head -> EarliestOffsetHandler.selectOffsets(head, request)));
    context.registerLeaderRpc(
        TieringRpcs.BEGIN_FILE, (request, _) -> getPublisher(request.tableId()).beginFile(request));
    context.registerLeaderRpc(
        TieringRpcs.OFFER_FILE, (request, _) -> getPublisher(request.tableId()).offerFile(request));
    context.registerLeaderRpc(
        TieringRpcs.FENCE_BUCKET,
        (request, _) -> {
          checkDropKnown(request);
          return getPublisher(request.tableId()).fenceBucket(request);
        });
    context.registerLeaderRpc(
        TieringRpcs.GET_TIERED_OFFSETS,
        (request, _) -> getPublisher(request.tableId()).getTieredOffsets(request));
    context.registerLeaderRpc(
        TieringRpcs.POLL_TIERED_OFFSETS,
        (request, _) -> CompletableFuture.completedFuture(getLeader().pollTieredOffsets(request)));
    context.registerLeaderRpc(
        AdminRpcs.LIST_DROPPED_TABLES,
        (_, call) -> getLeader().getDropRetention().listTables(call.caller()));
    context.registerLeaderRpc(
        AdminRpcs.PURGE_TABLE, (request, _) -> getLeader().purgeTable(request));
    context.registerLeaderRpc(
        HistoryRpcs.RESTORE_TABLE, (request, _) -> getLeader().getRestorer().pollRestore(request));
    context.registerLeaderRpc(
        HistoryRpcs.PLAN_RESTORES, (request, _) -> getLeader().getRestorer().planRestores(request));
    context.registerLeaderRpc(
        ErasureRpcs.GET_STATUS, (request, _) -> getLeader().computeErasureStatus(request.table()));
    context.registerLeaderRpc(
        HistoryRpcs.LIST_RESTORES, (_, _) -> getLeader().getPins().listRestores());
    context.registerLeaderRpc(
        HistoryRpcs.LIST_RESTORABLE, (request, _) -> getLeader().listRestorable(request));
  }

  @Override
  public Object applyCommand(byte[] command) {
    HistoryCommand decoded = Json.decode(command, HistoryCommand.class);
    if (decoded instanceof HistoryCommand.PublishExpiry expiry) {
      checkRetention(expiry);
    }
    state.applyCommand(decoded);
    service.requireGeneration(state.findGeneration());
    return Empty.INSTANCE;
  }

  @Override
  public void onMetadataChanged(ClusterMetadata previous, ClusterMetadata current) {
    state.updateTables(previous, current);
    if (leader != null && current.lastTableId() > previous.lastTableId()) {
      leader.scheduleStoreClaim();
    }
  }

  @Override
  public byte[] createSnapshot() {
    return state.createSnapshot();
  }

  @Override
  public void installSnapshot(byte[] snapshot) {
    state.installSnapshot(snapshot);
    service.requireGeneration(state.findGeneration());
  }

  @Override
  public void onLeadershipGained() {
    leader = new HistoryLeader(service, requireNonNull(controller), state);
  }

  @Override
  public void onLeadershipLost() {
    if (leader != null) {
      leader.close();
      leader = null;
    }
  }

  @Override
  public Map<String, Consumer<String>> getTableOptions() {
    return Map.of(
        Retention.OPTION,
        Retention::parse,
        ErasureOption.NAME,
        this::checkErasureTime,
        TableInfo.RESTORED_OPTION,
        HistoryModule::checkUuid,
        TableInfo.RESTORED_CUT_OPTION,
        HistoryModule::checkInstant);
  }

  @Override
  public List<HealthProblem> listProblems() {
    return leader == null ? List.of() : leader.listProblems();
  }

  @Override
  public void checkRetentionCapacity() {
    if (state.getRetainedTables().size() >= MAX_RETAINED_TABLE_COUNT) {
      throw new RpcException(
          RpcError.FAILED_PRECONDITION,
          "the cluster is at its limit of "
              + MAX_RETAINED_TABLE_COUNT
              + " restorable dropped tables; purge some");
    }
  }

  /**
   * A restore takes the table's definition from its newest commit, so there must be one. It also
   * needs the drop of a table with transactions in the cuts.
   */
  @Override
  public boolean isDefinitionStored(TableInfo table) {
    Commit commit = leader == null ? null : leader.getPublisher(table.id()).findMarkedCommit();
    return commit != null
        && commit.head().sequence() > 0
        && commit.head().table().equals(table)
        && (!requireNonNull(controller).getMetadata().isTableDropped(table.id())
            || getLeader().getCuts().tryRecordDrop(commit.head()));
  }

  /** The lost replicas may have been the only ones with the fence of a dropped table. */
  private void checkDropKnown(TieringRpcs.FenceBucket request) {
    if (!request.dropped()
        && requireNonNull(controller).getMetadata().isTableDropped(request.tableId())) {
      throw new RpcException(
          RpcError.UNAVAILABLE,
          "the caller has yet to learn that tableId=" + request.tableId() + " was dropped");
    }
  }

  private void checkRetention(HistoryCommand.PublishExpiry expiry) {
    TableMetadata table =
        requireNonNull(controller).getMetadata().tables().get(expiry.publish().tableId());
    if (table != null && Retention.of(table.info()).micros() > expiry.retentionMicros()) {
      throw new RpcException(
          RpcError.FAILED_PRECONDITION,
          "the retention of table '" + table.info().name() + "' was extended during an expiry");
    }
  }

  private void checkErasureTime(String text) {
    Duration planLifetime = service.getNode().config().get(Settings.HISTORY_PLAN_LIFETIME);
    checkArgument(
        ErasureOption.parseMicros(text) / MIN_PLAN_LIFETIMES_PER_ERASURE
            >= TimeUnit.MICROSECONDS.convert(planLifetime),
        "table option '%s' is '%s'; expected at least %s times history.plan-lifetime, which is %ss",
        ErasureOption.NAME,
        text,
        MIN_PLAN_LIFETIMES_PER_ERASURE,
        planLifetime.toSeconds());
  }

  private static void checkUuid(String text) {
    checkArgument(
        text.matches("[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}"),
        "table option '%s' is '%s'; expected a UUID",
        TableInfo.RESTORED_OPTION,
        text);
  }

  private static void checkInstant(String text) {
    checkArgument(
        Timestamps.parseArgument(text).toString().equals(text),
        "table option '%s' is '%s'; expected a time such as 2026-03-01T12:00:00Z",
        TableInfo.RESTORED_CUT_OPTION,
        text);
  }

  private TablePublisher getPublisher(int tableId) {
    return getLeader().getPublisher(tableId);
  }

  private HistoryLeader getLeader() {
    if (leader == null) {
      throw new RpcException(RpcError.NOT_LEADER, "this node does not lead the controller");
    }
    return leader;
  }
}
