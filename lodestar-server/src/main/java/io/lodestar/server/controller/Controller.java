package io.lodestar.server.controller;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.lodestar.core.admin.AdminRpcs;
import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.admin.ClusterStatus;
import io.lodestar.core.admin.QuotaRpcs;
import io.lodestar.core.admin.RevocationRpcs;
import io.lodestar.core.admin.UpgradeRpcs;
import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.rpc.Empty;
import io.lodestar.core.rpc.Json;
import io.lodestar.core.rpc.RpcContext;
import io.lodestar.core.rpc.RpcError;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.core.rpc.RpcHandler;
import io.lodestar.core.rpc.RpcMethod;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.core.schema.Column;
import io.lodestar.core.security.Caller;
import io.lodestar.core.security.Permission;
import io.lodestar.server.config.Settings;
import io.lodestar.server.context.NodeContext;
import io.lodestar.server.replication.Replica;
import io.lodestar.server.replication.ReplicaHost;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's part of the controller. Every node serves the controller's calls by forwarding them; the
 * nodes in its placement also run a replica, on the control loop and with a WAL of their own.
 */
public final class Controller {
  private static final Logger LOG = LoggerFactory.getLogger(Controller.class);

  private record Leader(
      Leadership leadership,
      TableAdmin tables,
      TableDropper dropper,
      NodeAdmin nodes,
      UpgradeAdmin upgrades,
      QuotaAdmin quotas,
      PlacementDriver placement) {}

  private final NodeContext node;
  private final LeaderClient client;
  private final ControllerState state = new ControllerState();
  private final AgeModule age;
  private final ControllerReplica replica;
  private final Executor planningExecutor;
  private final DowntimeModule downtime = new DowntimeModule();
  private @Nullable Leader leader;

  public Controller(NodeContext node, LeaderClient client, ReplicaHost host) {
    this.node = node;
    this.client = client;
    planningExecutor = node.environment().newBlockingExecutor("planner", 1);
    replica = new ControllerReplica(node, host, state, new RoleListener());
    age = new AgeModule(node.config().get(Settings.HISTORY_PLAN_LIFETIME));
    addModule(age);
    addModule(downtime);
    client.setLocalLeaderId(() -> findReplica().map(Replica::getLeaderId).orElse(NodeInfo.NO_NODE));
    registerRpc(ControllerRpcs.PING, (_, request) -> completedFuture(request));
    registerRpc(
        ControllerRpcs.HEARTBEAT,
        (current, request) -> current.leadership().handleHeartbeat(request));
    registerRpc(
        ControllerRpcs.FETCH_METADATA,
        (current, request) -> current.leadership().fetchMetadata(request));
    registerRpc(ControllerRpcs.GET_STATUS, (current, _) -> getConfirmedStatus(current));
    registerRpc(ControllerRpcs.JOIN, (current, request) -> current.nodes().joinNode(request));
    registerRpc(
        ControllerRpcs.REMOVE_NODE, (current, request) -> current.nodes().removeNode(request));
    registerRpc(
        ControllerRpcs.PREPARE_RESET, (current, request) -> current.nodes().prepareReset(request));
    registerRpc(
        UpgradeRpcs.FINALIZE_UPGRADE,
        (current, request) -> current.upgrades().finalizeUpgrade(request));
    registerRpc(AdminRpcs.DRAIN_NODE, (current, request) -> current.nodes().drainNode(request));
    registerRpc(
        AdminRpcs.GET_GENERATION,
        (current, request) ->
            replica.confirmLeadership().thenApply(_ -> current.tables().getGeneration(request)));
    registerRpc(
        AdminRpcs.CREATE_TABLE, (current, request) -> current.tables().createTable(request));
    registerRpc(
        AdminRpcs.DROP_TABLE,
        (current, request) ->
            current
                .tables()
                .dropTable(request, node.controlLoop().getCurrentTimeMicros())
                .thenCompose(current.dropper()::awaitFences));
    registerLeaderRpc(
        RevocationRpcs.SET_REVOCATION,
        (request, context) ->
            RevocationAdmin.setRevocation(
                requireNonNull(leader).leadership(), request, context.caller()));
    registerLeaderRpc(
        QuotaRpcs.SET_QUOTA,
        (request, context) -> requireNonNull(leader).quotas().setQuota(request, context.caller()));
    registerRpc(
        QuotaRpcs.REMOVE_QUOTA, (current, request) -> current.quotas().removeQuota(request));
    registerRpc(
        QuotaRpcs.LIST_QUOTAS,
        (current, _) -> replica.confirmLeadership().thenApply(_ -> current.quotas().listQuotas()));
    registerRpc(
        QuotaRpcs.REPORT_USAGE,
        (current, request) ->
            CompletableFuture.completedFuture(current.quotas().computeShares(request)));
    registerRpc(AdminRpcs.ALTER_COLUMNS, this::alterColumns);
    registerLeaderRpc(AdminRpcs.RENAME_TABLE, this::renameTable);
    registerRpc(ControllerRpcs.RESTORE_COLUMNS, this::restoreColumns);
    registerRpc(
        AdminRpcs.SET_TABLE_OPTIONS, (current, request) -> current.tables().setOptions(request));
  }

  /** Adds a module, before the first {@link #updateMetadata}. */
  public void addModule(ControllerModule module) {
    module.start(new ModuleContext(module.getName()));
    state.addModule(module);
  }

  /** Opens, updates or removes this node's replica, as the node's durable metadata says. */
  public void updateMetadata(ClusterMetadata metadata) {
    replica.updatePlacement(metadata.controller());
  }

  /** Returns this node's replica, if it is a member of the controller. */
  public Optional<Replica> findReplica() {
    return Optional.ofNullable(replica.findReplica());
  }

  /** Returns the metadata that this node's replica has applied, if any. */
  public Optional<ClusterMetadata> findAppliedMetadata() {
    return Optional.ofNullable(state.findMetadata());
  }

  /** Returns the cluster's status, if this node leads the controller. */
  public Optional<ClusterStatus> findStatus() {
    return Optional.ofNullable(leader).map(this::buildStatus);
  }

  /** Ends a leader's periodic work, before the replica's host is closed. */
  public void close() {

    replica.onLeadershipLost();
  }

  /** Waits for the first reports to a new leader, which would otherwise show every node down. */
  private CompletableFuture<ClusterStatus> getConfirmedStatus(Leader current) {
    return current
        .leadership()
        .waitForFirstReports()
        .thenCompose(_ -> replica.confirmLeadership())
        .thenApply(_ -> buildStatus(current));
  }

  private CompletableFuture<TableInfo> alterColumns(
      Leader current, AdminRpcs.AlterColumns request) {
    // A repetition of a completed request gets its original result.
    if (state.findRequest(request.requestId()).isEmpty()) {
      ColumnRecovery.checkComplete(current.leadership(), state, request.tableUuid());
    }
    return current.tables().alterColumns(request);
  }

  private CompletableFuture<TableInfo> renameTable(
      AdminRpcs.RenameTable request, RpcContext context) {
    Column.checkName("table", requireNonNullElse(request.newName(), ""));
    context.checkPermission(Permission.ADMIN, request.newName());
    Leader current = requireNonNull(leader);
    // A recorded change of the name tells ColumnRecovery that the table needs no check.
    if (state.findRequest(request.requestId()).isEmpty()) {
      ColumnRecovery.checkComplete(current.leadership(), state, request.tableUuid());
    }
    return current.tables().renameTable(request);
  }

  private CompletableFuture<TableInfo> restoreColumns(Leader current, TableInfo stored) {
    RandomGenerator random = node.controlLoop().getRandom();
    return current.tables().restoreColumns(new UUID(random.nextLong(), random.nextLong()), stored);
  }

  private ClusterStatus buildStatus(Leader current) {
    return StatusBuilder.buildStatus(
        current.leadership().getMetadata(),
        current.leadership().getTracker(),
        current.placement().findUnspreadGroups(),
        node.self().id(),
        state.getModules().stream().flatMap(module -> module.listProblems().stream()).toList());
  }

  private <Q, R> void registerRpc(
      RpcMethod<Q, R> method, BiFunction<Leader, Q, CompletableFuture<R>> handler) {
    registerLeaderRpc(method, (request, _) -> handler.apply(requireNonNull(leader), request));
  }

  private <Q, R> void registerLeaderRpc(RpcMethod<Q, R> method, RpcHandler<Q, R> handler) {
    // The forwarding node gives up first, so that the caller learns the cause.
    node.rpcServer()
        .register(
            method,
            (request, context) ->
                client.forwardCall(
                    method, request, context.caller(), context.timeoutNanos() / 10 * 9));
    node.rpcServer()
        .register(
            LeaderClient.toLeaderMethod(method),
            (call, context) -> {
              if (leader == null) {
                throw replica.createNotLeaderException();
              }
              Caller caller = Objects.requireNonNullElse(call.caller(), context.caller());
              return handler.handle(
                  Json.decode(call.request(), method.requestType()),
                  new RpcContext(caller, context.timeoutNanos()));
            });
  }

  private final class RoleListener implements ControllerReplica.LeadershipListener {
    @Override
    public void onLeadershipGained() {
      Replica raftReplica = findReplica().orElseThrow();
      LOG.info("Leading the controller in term {}", raftReplica.getTerm());
      var leadership = new Leadership(node, state, replica, age, planningExecutor);
      var dropper = new TableDropper(node.controlLoop(), leadership, state.getModules());
      var upgrades = new UpgradeAdmin(leadership);
      var placement = new PlacementDriver(node, leadership, raftReplica, downtime, upgrades);
      leader =
          new Leader(
              leadership,
              new TableAdmin(leadership, state.getModules()),
              dropper,
              new NodeAdmin(
                  leadership, node.controlLoop(), node.config().get(Settings.COMPLETE_NODE_COUNT)),
              upgrades,
              new QuotaAdmin(node.controlLoop(), leadership),
              placement);
      state.getModules().forEach(ControllerModule::onLeadershipGained);
      placement.runRound();
      dropper.runRound();
    }

    @Override
    public void onLeadershipLost() {
      LOG.info("No longer leading the controller");
      Leadership leadership = requireNonNull(leader).leadership();
      leader = null;
      leadership.end();
      state.getModules().forEach(ControllerModule::onLeadershipLost);
    }
  }

  private final class ModuleContext implements ControllerContext {
    private final String moduleName;

    ModuleContext(String moduleName) {
      this.moduleName = moduleName;
    }

    @Override
    public EventLoop getEventLoop() {
      return node.controlLoop();
    }

    @Override
    public long getAgeMicros() {
      return age.getAgeMicros();
    }

    @Override
    public ClusterMetadata getMetadata() {
      return Objects.requireNonNullElseGet(state.findMetadata(), node.metadata());
    }

    @Override
    public CompletableFuture<TableInfo> restoreColumns(TableInfo published) {
      if (leader == null) {
        return CompletableFuture.failedFuture(
            new RpcException(
                RpcError.NOT_LEADER, "node " + node.self().id() + " does not lead the controller"));
      }
      return Controller.this.restoreColumns(leader, published);
    }

    @Override
    public CompletableFuture<TableInfo> createTable(AdminRpcs.CreateTable request) {
      return leader == null
          ? failedFuture(replica.createNotLeaderException())
          : leader.tables().createTable(request);
    }

    @Override
    public CompletableFuture<Empty> checkCreatable(AdminRpcs.CreateTable request) {
      return leader == null
          ? failedFuture(replica.createNotLeaderException())
          : leader.tables().checkCreatable(request);
    }

    @Override
    public boolean hasNameChanged(String name, long baseVersion) {
      return state
          .getChangeVersions()
          .hasRecordedChange(ChangeVersions.getNameSubject(name), baseVersion);
    }

    @Override
    public boolean isTableServing(TableInfo table) {
      return leader != null && leader.leadership().getTracker().isTableServing(table);
    }

    @Override
    public CompletableFuture<Empty> purgeReplicas(String name, UUID uuid) {
      return leader == null
          ? failedFuture(replica.createNotLeaderException())
          : leader.tables().purgeReplicas(name, uuid);
    }

    @Override
    public void checkNameUnchanged(String name, long baseVersion) {
      state
          .getChangeVersions()
          .findConflict(ChangeVersions.getNameSubject(name), baseVersion)
          .ifPresent(
              conflict -> {
                throw conflict;
              });
    }

    @Override
    public <Q, R> void registerLeaderRpc(RpcMethod<Q, R> method, RpcHandler<Q, R> handler) {
      Controller.this.registerLeaderRpc(method, handler);
    }

    @Override
    public <R> CompletableFuture<R> propose(byte[] command, Class<R> resultType) {
      return leader == null
          ? failedFuture(replica.createNotLeaderException())
          : replica.propose(moduleName, command).thenApply(resultType::cast);
    }

    @Override
    public CompletableFuture<Empty> confirmLeadership() {
      return replica.confirmLeadership();
    }

    @Override
    public boolean transferLeadership(int nodeId) {
      return leader != null && findReplica().orElseThrow().transferLeadership(nodeId);
    }

    @Override
    public boolean isNodeLive(int nodeId) {
      return leader != null && leader.leadership().getTracker().isLive(nodeId);
    }
  }
}
