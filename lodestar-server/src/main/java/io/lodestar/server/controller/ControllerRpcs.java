package io.lodestar.server.controller;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonFormat;
import io.lodestar.core.admin.AdminRpcs;
import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.admin.ClusterStatus;
import io.lodestar.core.admin.NodeState;
import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.rpc.Empty;
import io.lodestar.core.rpc.RpcMethod;
import io.lodestar.core.security.Permission;
import io.lodestar.core.version.Release;
import io.lodestar.raft.Configuration;
import io.lodestar.server.placement.BucketLoad;
import io.lodestar.server.replication.Replica;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The calls that nodes make to the controller's leader. */
public final class ControllerRpcs {
  /** An idle replica takes about 8 KiB; the rest is for the other budgets and for repairs. */
  public static final int HEAP_BYTES_PER_REPLICA = 64 << 10;

  /** A heartbeat reports at most this many changed leaders, so that it fits into a frame. */
  public static final int MAX_CHANGED_LEADER_COUNT = 50_000;

  /** How far a bucket has come in the drop of its table. Each phase implies those before it. */
  public enum DropPhase {
    NONE,
    /** The leader knows of the drop, and holds a decision that another table still needs. */
    COMMITTING,
    /** The leader knows of the drop. */
    MARKED,
    /** The fence is committed. */
    FENCED,
    /** Every change is tiered. */
    TIERED
  }

  /**
   * A bucket that a node leads.
   *
   * @param voters of the committed configuration
   * @param indexedVoters the voters that the leader reaches and that could serve from their index
   * @param placementVersion the newest placement that this configuration has acted on, or -1 while
   *     it has learners
   * @param serving whether the leader has started its epoch, and has a ready index
   */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  public record LeaderReport(
      long groupId,
      long term,
      List<Integer> voters,
      List<Integer> indexedVoters,
      long placementVersion,
      DropPhase dropPhase,
      BucketLoad load,
      boolean serving) {
    public LeaderReport {
      requireNonNull(voters);
      requireNonNull(indexedVoters);
      requireNonNull(dropPhase);
      requireNonNull(load);
    }

    public static LeaderReport create(
        Replica replica, DropPhase dropPhase, BucketLoad load, boolean serving) {
      Configuration configuration = replica.getCommittedConfiguration();
      return new LeaderReport(
          replica.getGroupId(),
          replica.getServingTerm(),
          configuration.voters(),
          replica.listServableVoters(),
          configuration.learners().isEmpty() ? configuration.placementVersion() : -1,
          dropPhase,
          load,
          serving);
    }

    /** Returns whether {@code other} differs in nothing but its load. */
    public boolean hasSameState(@Nullable LeaderReport other) {
      return other != null
          && equals(
              new LeaderReport(
                  other.groupId,
                  other.term,
                  other.voters,
                  other.indexedVoters,
                  other.placementVersion,
                  other.dropPhase,
                  load,
                  other.serving));
    }
  }

  /**
   * The state of a node, apart from its leaders.
   *
   * @param processId drawn at random at each start
   * @param metadataVersion the version that the node's shards have applied
   * @param leaderlessCount its replicas that know no leader
   * @param maxReplicaCount the replicas for which its heap has capacity
   * @param lostNodeIds nodes that were declared lost and are still members in its metadata
   * @param unknownSchemaTableIds tables of which a replica has a column that its metadata lacks
   * @param spareIndexGroupIds buckets that it is leaving, and of which it has an index
   * @param requiredVersion the cluster version that it has stored, and below which it cannot start
   */
  public record NodeReport(
      NodeInfo node,
      long processId,
      long metadataVersion,
      int recoveringCount,
      int leaderlessCount,
      long diskFreeBytes,
      long maxReplicaCount,
      boolean diskUnproven,
      List<Integer> lostNodeIds,
      List<Integer> unknownSchemaTableIds,
      List<Long> spareIndexGroupIds,
      ServiceReport service,
      Release release,
      int requiredVersion) {
    /** An incomplete report fails its call, and not the leader's next round. */
    public NodeReport {
      requireNonNull(lostNodeIds);
      requireNonNull(unknownSchemaTableIds);
      requireNonNull(spareIndexGroupIds);
      requireNonNull(service);
      requireNonNull(release);
    }
  }

  /** A {@link NodeReport} and all buckets that the node leads. */
  public record FullReport(NodeReport report, List<LeaderReport> leaders) {}

  /**
   * Reports a node's state. The leader answers a complete report at once, and a delta once it has
   * newer metadata or after {@code maxWaitMillis}.
   *
   * @param baseReportId the report to which the two lists are a delta, or 0 if they are complete
   */
  public record Heartbeat(
      UUID clusterId,
      NodeReport report,
      long baseReportId,
      long reportId,
      List<LeaderReport> changedLeaders,
      List<Long> formerLeaders,
      long maxWaitMillis) {}

  /** {@code accepted} is false if the leader lacks the base report. */
  public record HeartbeatResponse(boolean accepted, byte @Nullable [] delta) {}

  /**
   * Asks for the changes that {@code nodeId} uses, or with {@link NodeInfo#NO_NODE} for the
   * complete metadata.
   */
  public record FetchMetadata(long knownVersion, int nodeId) {
    public static final FetchMetadata COMPLETE = new FetchMetadata(0, NodeInfo.NO_NODE);

    /** Asks for no metadata. */
    public static final FetchMetadata NOTHING = new FetchMetadata(Long.MAX_VALUE, NodeInfo.NO_NODE);
  }

  /** Holds a delta in the encoding of {@link MetadataCodec}, or null if nothing changed. */
  public record MetadataUpdate(byte @Nullable [] delta) {}

  /** Asks for membership. A node id of {@link NodeInfo#NO_NODE} asks for the next unused one. */
  public record Join(NodeInfo node, NodeState state, Release release) {
    public Join {
      requireNonNull(release);
    }
  }

  /** Succeeds only on the leader. */
  static final RpcMethod<Empty, Empty> PING =
      RpcMethod.of("controller.ping", Empty.class, Empty.class, Permission.NODE);

  public static final RpcMethod<Heartbeat, HeartbeatResponse> HEARTBEAT =
      RpcMethod.of(
          "controller.heartbeat", Heartbeat.class, HeartbeatResponse.class, Permission.NODE);

  /** Returns every change that was committed before the call. */
  public static final RpcMethod<FetchMetadata, MetadataUpdate> FETCH_METADATA =
      RpcMethod.of(
          "controller.fetchMetadata", FetchMetadata.class, MetadataUpdate.class, Permission.NODE);

  /** Returns the complete metadata, with a member at the node's address. Idempotent. */
  public static final RpcMethod<Join, MetadataUpdate> JOIN =
      RpcMethod.of("controller.join", Join.class, MetadataUpdate.class, Permission.NODE);

  public static final RpcMethod<Empty, ClusterStatus> GET_STATUS =
      RpcMethod.of("controller.getStatus", Empty.class, ClusterStatus.class, Permission.NODE);

  public static final RpcMethod<AdminRpcs.RemoveNode, Empty> REMOVE_NODE =
      RpcMethod.of(
          "controller.removeNode", AdminRpcs.RemoveNode.class, Empty.class, Permission.NODE);

  public record PrepareReset(List<Long> groupIds) {}

  /**
   * Places each of the buckets whose nodes are all lost on a live node, and returns the complete,
   * current metadata. Idempotent.
   */
  public static final RpcMethod<PrepareReset, MetadataUpdate> PREPARE_RESET =
      RpcMethod.of(
          "controller.prepareReset", PrepareReset.class, MetadataUpdate.class, Permission.NODE);

  /** Adds the columns of the given definition that the table lacks. Idempotent. */
  public static final RpcMethod<TableInfo, TableInfo> RESTORE_COLUMNS =
      RpcMethod.of("controller.restoreColumns", TableInfo.class, TableInfo.class, Permission.NODE);

  private ControllerRpcs() {}

  /** Returns the heartbeat interval, which bounds the leader's load at 500 heartbeats a second. */
  public static Duration getHeartbeatInterval(ClusterMetadata metadata) {
    return Duration.ofMillis(Math.max(1000, 2L * metadata.nodes().size()));
  }

  /**
   * Returns the least time between two heartbeats of a node, which bounds bursts at 1,000 a second.
   * The few complete nodes have a limit of their own, because all others wait until they have a
   * change.
   */
  public static Duration getMinHeartbeatInterval(ClusterMetadata metadata, int nodeId) {
    return Duration.ofMillis(
        metadata.isNodePartial(nodeId)
            ? metadata.nodes().size()
            : metadata.listCompleteNodes().size());
  }
}
