package io.lodestar.server.controller;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.admin.NodeMetadata;
import io.lodestar.core.admin.TableMetadata;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.rpc.Empty;
import io.lodestar.core.rpc.Json;
import io.lodestar.core.rpc.RpcError;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.server.concurrent.Futures;
import io.lodestar.server.context.NodeContext;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The state of one term in which this node leads the controller. */
final class Leadership {
  private static final int MAX_QUEUED_EDIT_COUNT = 4096;

  private final NodeContext node;
  private final ControllerState state;
  private final ControllerReplica replica;
  private final AgeModule age;
  private final Executor planningExecutor;
  private final NodeTracker tracker;

  private final DeltaDistributor distributor;
  private final MetadataLimits metadataLimits = new MetadataLimits();

  private CompletableFuture<?> lastEdit = completedFuture(Empty.INSTANCE);
  private int queuedEditCount;
  private boolean ended;

  Leadership(
      NodeContext node,
      ControllerState state,
      ControllerReplica replica,
      AgeModule age,
      Executor planningExecutor) {
    this.age = age;
    this.node = node;
    this.state = state;
    this.replica = replica;
    this.planningExecutor = planningExecutor;
    tracker = new NodeTracker(node.controlLoop(), getMetadata());
    distributor = new DeltaDistributor(node.controlLoop(), tracker, getMetadata());
  }

  ClusterMetadata getMetadata() {
    return Objects.requireNonNullElseGet(state.findMetadata(), node.metadata());
  }

  /** Returns the state before the administration calls of the last {@code elapsedNanos}. */
  ChangeTimes.Baseline getBaseline(long elapsedNanos) {
    ChangeTimes.Baseline applied =
        replica
            .getRecentChanges()
            .getBaseline(node.controlLoop().getNanoTime() - elapsedNanos, getMetadata());
    return age.findBaseline(elapsedNanos)
        .filter(logged -> logged.version() > applied.version())
        .orElse(applied);
  }

  NodeTracker getTracker() {
    return tracker;
  }

  DeltaDistributor getDistributor() {
    return distributor;
  }

  boolean hasEnded() {
    return ended;
  }

  void end() {
    ended = true;
    distributor.answerAllHeartbeats();
  }

  CompletableFuture<ControllerRpcs.HeartbeatResponse> handleHeartbeat(
      ControllerRpcs.Heartbeat heartbeat) {
    int nodeId = heartbeat.report().node().id();
    long knownVersion = heartbeat.report().metadataVersion();
    if (!heartbeat.clusterId().equals(getMetadata().clusterId())) {
      throw new RpcException(
          RpcError.UNAUTHENTICATED,
          "node "
              + nodeId
              + " belongs to cluster "
              + heartbeat.clusterId()
              + ", not "
              + getMetadata().clusterId());
    }
    NodeMetadata sender = getMetadata().nodes().get(nodeId);
    boolean accepted =
        sender != null && sender.state().isMember() && tracker.recordHeartbeat(heartbeat);
    distributor.updateRelease();
    // A complete report may have waited among those of all nodes, and would be sent again if it
    // timed out.
    CompletableFuture<Empty> completion =
        accepted && heartbeat.baseReportId() != 0
            ? distributor.holdHeartbeat(
                nodeId, knownVersion, TimeUnit.MILLISECONDS.toNanos(heartbeat.maxWaitMillis()))
            : completedFuture(Empty.INSTANCE);
    return completion.thenApply(
        _ -> {
          checkLeading();
          return new ControllerRpcs.HeartbeatResponse(
              accepted, distributor.getDelta(knownVersion, nodeId));
        });
  }

  CompletableFuture<ControllerRpcs.MetadataUpdate> fetchMetadata(
      ControllerRpcs.FetchMetadata request) {
    return replica
        .confirmLeadership()
        .thenCompose(
            _ -> {
              long version = getMetadata().version();
              return pollNodes(
                  () ->
                      request.knownVersion() >= version
                          || distributor.getAvailableVersion(request.nodeId()) >= version);
            })
        .thenApply(
            isAvailable -> {
              checkLeading();
              if (!isAvailable) {
                throw new RpcException(
                    RpcError.UNAVAILABLE, "too few complete nodes have stored the newest metadata");
              }
              return new ControllerRpcs.MetadataUpdate(
                  distributor.getDelta(request.knownVersion(), request.nodeId()));
            });
  }

  /** Completes with the members that are running now, not just within the liveness timeout. */
  CompletableFuture<Set<Integer>> probeNodes() {
    long startNanos = node.controlLoop().getNanoTime();
    List<Integer> nodeIds =
        getMetadata().getMembers().stream().map(member -> member.info().id()).toList();
    distributor.answerAllHeartbeats();
    BooleanSupplier isComplete =
        () ->
            nodeIds.stream()
                .allMatch(
                    nodeId ->
                        tracker.hasReportedSince(nodeId, startNanos)
                            || tracker.isKnownDown(nodeId));
    return pollNodes(isComplete)
        // A stall of this node can use up the first timeout.
        .thenCompose(hasCompleted -> hasCompleted ? completedFuture(true) : pollNodes(isComplete))
        .thenApply(
            _ -> {
              checkLeading();
              return nodeIds.stream()
                  .filter(nodeId -> tracker.hasReportedSince(nodeId, startNanos))
                  .collect(Collectors.toSet());
            });
  }

  /** Completes once every member has reported to this leader, or has had the time to. */
  CompletableFuture<Boolean> waitForFirstReports() {
    List<NodeMetadata> members = getMetadata().getMembers();
    return pollNodes(
        () ->
            members.stream()
                .map(member -> member.info().id())
                .allMatch(nodeId -> tracker.isLive(nodeId) || !tracker.mayBeLive(nodeId)));
  }

  /** Completes once the live nodes have applied the current metadata, or have had the time to. */
  CompletableFuture<Boolean> waitForPropagation() {
    long version = getMetadata().version();
    return pollNodes(
        () ->
            tracker.listLiveReports().stream()
                .allMatch(report -> report.metadataVersion() >= version));
  }

  /**
   * Applies {@code edit} to the newest metadata, after the edits submitted before it, and commits
   * the result. It runs on another thread, so it may read only its editor and immutable values.
   */
  CompletableFuture<Empty> editMetadata(Consumer<MetadataEditor> edit) {
    return enqueueEdit(
        () ->
            commitEdit(
                editor -> {
                  edit.accept(editor);
                  return Empty.INSTANCE;
                },
                _ -> null));
  }

  /** Like {@link #editOnce}, and a repeated request gets its original result. */
  CompletableFuture<TableInfo> editTable(
      AdminRequest request, Function<MetadataEditor, TableInfo> edit) {
    long heapBytes = findMinHeapBytes();
    return enqueueRequest(
        request,
        editor -> {
          TableInfo table = edit.apply(editor);
          // A request without a subject restores columns that rows already have.
          if (request.subject() != null) {
            metadataLimits.checkGrowth(editor.getBase(), editor.build(), table, heapBytes);
          }
          return table;
        },
        table -> table,
        this::getResult);
  }

  /** Fails as {@link #editTable} would for {@code edit}, but changes nothing. */
  CompletableFuture<Empty> checkTableEdit(Function<MetadataEditor, TableInfo> edit) {
    long heapBytes = findMinHeapBytes();
    return editMetadata(
        editor -> {
          var trial = new MetadataEditor(editor.getBase());
          TableInfo table = edit.apply(trial);
          metadataLimits.checkGrowth(trial.getBase(), trial.build(), table, heapBytes);
        });
  }

  private long findMinHeapBytes() {
    return tracker.listLiveReports().stream()
        .mapToLong(ControllerRpcs.NodeReport::maxReplicaCount)
        .map(count -> count * ControllerRpcs.HEAP_BYTES_PER_REPLICA)
        .min()
        .orElse(node.config().getMachine().heapBytes());
  }

  /** Returns the table's current definition if the original result was discarded. */
  private TableInfo getResult(ControllerState.CompletedRequest completed) {
    if (completed.table() != null) {
      return completed.table();
    }
    TableMetadata current = getMetadata().tables().get(requireNonNull(completed.tableId()));
    if (current == null) {
      throw new RpcException(
          RpcError.OUTCOME_UNKNOWN,
          "request %s took effect, but its table with id %d no longer exists"
              .formatted(completed.requestId(), completed.tableId()));
    }
    return current.info();
  }

  /** Like {@link #editMetadata}, but a late copy of a request cannot undo the requests after it. */
  CompletableFuture<Empty> editOnce(AdminRequest request, Consumer<MetadataEditor> edit) {
    return enqueueRequest(
        request,
        editor -> {
          edit.accept(editor);
          return Empty.INSTANCE;
        },
        _ -> null,
        _ -> Empty.INSTANCE);
  }

  private <T> CompletableFuture<T> enqueueRequest(
      AdminRequest request,
      Function<MetadataEditor, T> edit,
      Function<T, @Nullable TableInfo> toTable,
      Function<ControllerState.CompletedRequest, T> toResult) {
    return enqueueEdit(
        () -> {
          var completed = state.findRequest(request.id());
          if (completed.isPresent()) {
            return completedFuture(toResult.apply(completed.get()));
          }
          Optional<RpcException> conflict =
              state.getChangeVersions().findConflict(request.subject(), request.baseVersion());
          return commitEdit(
              editor -> {
                // The edit's own refusal comes first: the loser of two creations gets
                // ALREADY_EXISTS.
                T result = edit.apply(editor);
                if (conflict.isPresent()) {
                  throw conflict.get();
                }
                return result;
              },
              result ->
                  new ControllerState.CompletedRequest(
                      request.id(), request.subject(), toTable.apply(result), null));
        });
  }

  private <T> CompletableFuture<T> enqueueEdit(Supplier<CompletableFuture<T>> edit) {
    if (queuedEditCount >= MAX_QUEUED_EDIT_COUNT) {
      return CompletableFuture.failedFuture(
          new RpcException(
              RpcError.UNAVAILABLE,
              "the controller is at its limit of " + MAX_QUEUED_EDIT_COUNT + " queued changes"));
    }
    queuedEditCount++;
    // The confirmation keeps a deposed leader from refusing a request because of outdated state.
    CompletableFuture<T> result =
        lastEdit.thenCompose(_ -> replica.confirmLeadership()).thenCompose(_ -> edit.get());
    lastEdit = result.handleAsync((_, _) -> queuedEditCount--, node.controlLoop());
    return result;
  }

  private <T> CompletableFuture<T> commitEdit(
      Function<MetadataEditor, T> edit,
      Function<T, ControllerState.@Nullable CompletedRequest> toRequest) {
    record Edited<V>(V value, byte @Nullable [] delta) {}
    ClusterMetadata base = getMetadata();
    return Futures.callBlocking(
            planningExecutor,
            node.controlLoop(),
            () -> {
              var editor = new MetadataEditor(base);
              T value = edit.apply(editor);
              ClusterMetadata edited = editor.build();
              if (edited.version() == base.version()) {
                return new Edited<>(value, null);
              }
              byte[] delta = MetadataCodec.encode(edited, base.version());
              metadataLimits.recordDelta(delta.length);
              return new Edited<>(value, delta);
            })
        .thenCompose(
            edited -> {
              byte[] delta = edited.delta();
              return delta == null
                  ? completedFuture(edited.value())
                  : commitDelta(delta, toRequest.apply(edited.value()))
                      .thenApply(_ -> edited.value());
            });
  }

  private CompletableFuture<?> commitDelta(
      byte[] delta, ControllerState.@Nullable CompletedRequest request) {
    checkLeading();

    var command = new ControllerState.MetadataCommand(delta, state.getEpoch(), request);
    return replica
        .propose(ControllerState.METADATA_OWNER, Json.encode(command))
        .thenRun(
            () -> {
              tracker.updateMetadata(getMetadata());
              distributor.updateMetadata(getMetadata(), delta);
            });
  }

  /** Completes once {@code condition} holds or the term ends, or after the liveness timeout. */
  CompletableFuture<Boolean> pollNodes(BooleanSupplier condition) {
    return Futures.pollUntil(
        node.controlLoop(),
        tracker.getLivenessTimeoutNanos(),
        () -> ended || condition.getAsBoolean());
  }

  private void checkLeading() {
    if (ended) {
      throw replica.createNotLeaderException();
    }
  }
}
