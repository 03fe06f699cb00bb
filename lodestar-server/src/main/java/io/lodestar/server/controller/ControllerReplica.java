package io.lodestar.server.controller;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.lodestar.core.admin.BucketPlacement;
import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.bytes.MalformedDataException;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.rpc.Empty;
import io.lodestar.core.rpc.Json;
import io.lodestar.core.rpc.RpcError;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.raft.ReadListener;
import io.lodestar.server.config.Settings;
import io.lodestar.server.context.NodeContext;
import io.lodestar.server.replication.Replica;
import io.lodestar.server.replication.ReplicaHost;
import io.lodestar.server.replication.StateMachine;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Runs {@link ControllerState} on Raft group 0, whenever the placement includes this node. */
final class ControllerReplica implements StateMachine {
  private static final long COMPACTION_BYTES = 4 << 20;
  private static final int MAX_PROPOSAL_COUNT = 4096;

  /** Told when this node starts and stops leading. */
  interface LeadershipListener {
    void onLeadershipGained();

    void onLeadershipLost();
  }

  private final NodeContext node;
  private final ReplicaHost host;
  private final ControllerState state;
  private final LeadershipListener listener;
  private final SortedMap<Long, CompletableFuture<Object>> proposals = new TreeMap<>();
  private final ChangeTimes recentChanges = new ChangeTimes();
  private @Nullable Replica replica;
  private boolean leading;
  private long uncompactedBytes;

  /** The index of the last snapshot that was too large to store. */
  private long refusedSnapshotIndex;

  ControllerReplica(
      NodeContext node, ReplicaHost host, ControllerState state, LeadershipListener listener) {
    this.node = node;
    this.host = host;
    this.state = state;
    this.listener = listener;
  }

  ChangeTimes getRecentChanges() {
    return recentChanges;
  }

  /** Opens, updates or removes the replica. */
  void updatePlacement(BucketPlacement placement) {
    if (!placement.isHostedBy(node.self().id())) {
      if (replica != null || host.listStoredGroups().contains(GroupIds.CONTROLLER)) {
        host.removeReplica(GroupIds.CONTROLLER);
        onLeadershipLost();
        replica = null;
        state.installSnapshot(new byte[0]);
      }
    } else if (replica != null) {
      replica.setPlacement(RaftPlacements.convert(placement));
    } else {
      host.openReplica(
          GroupIds.CONTROLLER,
          RaftPlacements.convert(placement),
          opened -> {
            replica = opened;
            return this;
          });
    }
  }

  /** Returns null on a node that is not a member of the controller. */
  @Nullable Replica findReplica() {
    return replica;
  }

  RpcException createNotLeaderException() {
    return new RpcException(
        RpcError.NOT_LEADER,
        "node " + node.self().id() + " does not lead the controller",
        replica == null ? NodeInfo.NO_NODE : replica.getLeaderId());
  }

  CompletableFuture<Object> propose(String owner, byte[] command) {
    if (replica == null || !replica.isLeader()) {
      return failedFuture(createNotLeaderException());
    }
    if (proposals.size() >= MAX_PROPOSAL_COUNT) {
      return failedFuture(
          new RpcException(
              RpcError.UNAVAILABLE,
              "the controller is at its limit of " + MAX_PROPOSAL_COUNT + " proposals"));
    }
    byte[] payload = ControllerState.encodeCommand(owner, command);
    if (payload.length > Replica.MAX_COMMAND_BYTES) {
      return failedFuture(
          new RpcException(
              RpcError.INVALID_ARGUMENT,
              "a command of module '%s' has %d bytes; the limit is %d"
                  .formatted(owner, payload.length, Replica.MAX_COMMAND_BYTES)));
    }
    var result = new CompletableFuture<Object>();
    proposals.put(replica.propose(payload), result);
    return result;
  }

  CompletableFuture<Empty> confirmLeadership() {
    if (replica == null || !leading) {
      return failedFuture(createNotLeaderException());
    }
    var result = new CompletableFuture<Empty>();
    replica.confirmLeadership(
        new ReadListener() {
          @Override
          public void onConfirmed(long readIndex) {
            result.complete(Empty.INSTANCE);
          }

          @Override
          public void onRefused() {
            result.completeExceptionally(createNotLeaderException());
          }
        });
    return result;
  }

  /** The state is in memory only: it restarts from the log's snapshot. */
  @Override
  public long getAppliedIndex() {
    return 0;
  }

  @Override
  public void apply(long index, byte[] payload) {
    CompletableFuture<Object> proposal =
        Objects.requireNonNullElseGet(proposals.remove(index), CompletableFuture::new);
    ClusterMetadata before = state.findMetadata();
    try {
      Object result = state.applyCommand(payload);
      recentChanges.recordStep(node.controlLoop().getNanoTime(), before, state.findMetadata());
      proposal.complete(result);
    } catch (RpcException rejection) {
      proposal.completeExceptionally(rejection);
    } catch (MalformedDataException e) {
      throw createUnreadableException("entry " + index, e);
    }
    uncompactedBytes += payload.length;
    // Raft counts the entry as applied only after this call.
    node.controlLoop().execute(this::compactLogIfLong);
  }

  @Override
  public void installSnapshot(long index, byte[] payload) {
    ClusterMetadata before = state.findMetadata();
    try {
      state.installSnapshot(payload);
    } catch (MalformedDataException e) {
      throw createUnreadableException("snapshot at index " + index, e);
    }
    recentChanges.recordStep(node.controlLoop().getNanoTime(), before, state.findMetadata());
    uncompactedBytes = 0;
  }

  @Override
  public void onLeadershipGained(long term) {
    int epoch = requireNonNull(replica).getCommittedConfiguration().epoch();
    ClusterMetadata stored = state.findMetadata();
    if (stored != null && epoch == state.getEpoch()) {
      startLeading();
      return;
    }
    // The log of a new cluster has no metadata, and that of a new epoch may lack the newest.
    ClusterMetadata cached = node.metadata().get();
    checkState(
        !cached.partial(),
        "node %s hosts the controller, but its metadata version %s is partial",
        node.self().id(),
        cached.version());
    // At equal versions, only cached is known to have been committed: stored can end with an entry
    // that the lost majority had replaced.
    ClusterMetadata newest =
        stored == null || cached.version() >= stored.version()
            ? cached
            : ColumnRecovery.removeUnconfirmedColumn(
                DeletionRecovery.revertUnconfirmedDeletion(
                    stored, cached, state.getChangeVersions()),
                state.getChangeVersions());
    ClusterMetadata adopted =
        epoch == state.getEpoch() ? newest : MetadataEditor.skipVersions(newest);
    var command =
        new ControllerState.MetadataCommand(MetadataCodec.encode(adopted, 0), epoch, null);
    propose(ControllerState.METADATA_OWNER, Json.encode(command))
        .thenRun(() -> node.controlLoop().execute(() -> startLeadingIfCurrent(term)));
  }

  @Override
  public void onLeadershipLost() {
    boolean wasLeading = leading;
    leading = false;
    var failure =
        new RpcException(
            RpcError.OUTCOME_UNKNOWN,
            "node " + node.self().id() + " lost the controller's leadership");
    List<CompletableFuture<Object>> abandoned = List.copyOf(proposals.values());
    proposals.clear();
    abandoned.forEach(proposal -> proposal.completeExceptionally(failure));
    if (wasLeading) {
      listener.onLeadershipLost();
    }
  }

  /** Halts the node. The transport would take the cause for a bad frame, and only disconnect. */
  private static IllegalStateException createUnreadableException(
      String subject, MalformedDataException cause) {
    return new IllegalStateException(
        "cannot apply the controller's %s: %s".formatted(subject, cause.getMessage()), cause);
  }

  private void startLeadingIfCurrent(long term) {
    if (replica != null && replica.isLeader() && replica.getTerm() == term && !leading) {
      startLeading();
    }
  }

  private void startLeading() {
    leading = true;
    listener.onLeadershipGained();
  }

  private void compactLogIfLong() {
    if (replica != null
        && (uncompactedBytes >= COMPACTION_BYTES
            || replica.getAppliedIndex()
                    - Math.max(replica.getLogStartIndex(), refusedSnapshotIndex)
                >= node.config().get(Settings.CONTROLLER_SNAPSHOT_ENTRIES))) {
      if (!replica.compactLog(replica.getAppliedIndex(), state.createSnapshot())) {
        refusedSnapshotIndex = replica.getAppliedIndex();
      }
      uncompactedBytes = 0;
    }
  }
}
