package io.lodestar.server.controller;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.server.controller.ControllerRpcs.LeaderReport;
import io.lodestar.server.controller.ControllerRpcs.NodeReport;
import io.lodestar.server.placement.BucketLoad;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What the nodes have reported since this tracker was created. None of it is replicated. */
public final class NodeTracker {
  private static final class Session {
    final LongOpenHashSet ledGroups = new LongOpenHashSet();
    NodeReport report;
    long reportId;
    long arrivalNanos;

    Session(NodeReport report) {
      this.report = report;
    }
  }

  /** {@code endNanos} is when the node reported that it no longer leads. */
  private record ReportedLeader(int nodeId, LeaderReport report, OptionalLong endNanos) {}

  private final EventLoop loop;
  private final long creationNanos;
  private final SortedMap<Integer, Session> sessions = new TreeMap<>();
  private final Long2ObjectOpenHashMap<ReportedLeader> leaders = new Long2ObjectOpenHashMap<>();

  /**
   * By group and node, the claims that lost to the entry in {@link #leaders} and are not withdrawn.
   * A node reports a claim only once, so the tracker must not discard it.
   */
  private final Table<Long, Integer, ReportedLeader> supersededClaims = HashBasedTable.create();

  private final LoadTracker loads = new LoadTracker();
  private final Set<Integer> fencingTableIds = new HashSet<>();
  private final Map<Integer, Long> tableDiscoveryNanos = new HashMap<>();
  private long livenessTimeoutNanos;

  /** The last arrival of any node's report. */
  private long lastArrivalNanos;

  /** The arrival that ended the last stall. */
  private long stallEndNanos;

  public NodeTracker(EventLoop loop, ClusterMetadata metadata) {
    this.loop = loop;
    creationNanos = loop.getNanoTime();
    lastArrivalNanos = creationNanos;
    stallEndNanos = creationNanos;
    updateMetadata(metadata);
  }

  void updateMetadata(ClusterMetadata metadata) {
    Predicate<ReportedLeader> isObsolete =
        leader ->
            metadata.isTableRemoved(GroupIds.getTableId(leader.report().groupId()))
                || metadata.hasNodeLeft(leader.nodeId());
    leaders.values().removeIf(isObsolete);
    supersededClaims.values().removeIf(isObsolete);
    fencingTableIds.removeIf(metadata::isTableRemoved);
    tableDiscoveryNanos.keySet().removeIf(metadata::isTableRemoved);
    long nowNanos = loop.getNanoTime();
    metadata.tables().keySet().forEach(id -> tableDiscoveryNanos.putIfAbsent(id, nowNanos));
    loads.retainGroups(leaders.keySet());
    livenessTimeoutNanos = 3 * ControllerRpcs.getHeartbeatInterval(metadata).toNanos();
  }

  /** Returns false if the heartbeat is a delta to a report that this tracker lacks. */
  boolean recordHeartbeat(ControllerRpcs.Heartbeat heartbeat) {
    int nodeId = heartbeat.report().node().id();
    Session session = sessions.get(nodeId);
    if (heartbeat.baseReportId() == 0) {
      recordReport(new ControllerRpcs.FullReport(heartbeat.report(), heartbeat.changedLeaders()));
    } else if (session != null && session.reportId == heartbeat.baseReportId()) {
      updateSession(
          session, heartbeat.report(), heartbeat.changedLeaders(), heartbeat.formerLeaders());
    } else {
      return false;
    }
    requireNonNull(sessions.get(nodeId)).reportId = heartbeat.reportId();
    return true;
  }

  public void recordReport(ControllerRpcs.FullReport full) {
    Session session =
        sessions.computeIfAbsent(full.report().node().id(), _ -> new Session(full.report()));
    updateSession(session, full.report(), full.leaders(), List.copyOf(session.ledGroups));
  }

  boolean isLive(int nodeId) {
    return hasReportedSince(nodeId, loop.getNanoTime() - livenessTimeoutNanos);
  }

  boolean hasReportedSince(int nodeId, long nanoTime) {
    Session session = sessions.get(nodeId);
    return session != null && session.arrivalNanos - nanoTime >= 0;
  }

  /** Returns whether a node is live, or has not had the time to find this leader yet. */
  boolean mayBeLive(int nodeId) {
    return getSilenceNanos(nodeId) <= livenessTimeoutNanos;
  }

  /** Returns whether a node was silent for a liveness timeout in which this node did not stall. */
  boolean isKnownDown(int nodeId) {
    return !mayBeLive(nodeId)
        && !isStalled()
        && loop.getNanoTime() - stallEndNanos > livenessTimeoutNanos;
  }

  /** This node also reports to itself, so only its own stall delays all reports. */
  private boolean isStalled() {
    return loop.getNanoTime() - lastArrivalNanos > livenessTimeoutNanos / 2;
  }

  long getSilenceNanos(int nodeId) {
    Session session = sessions.get(nodeId);
    return loop.getNanoTime() - (session == null ? creationNanos : session.arrivalNanos);
  }

  /** Returns for how long this tracker has known a table. */
  long getTableAgeNanos(int tableId) {
    long nowNanos = loop.getNanoTime();
    return nowNanos - tableDiscoveryNanos.getOrDefault(tableId, nowNanos);
  }

  @Nullable NodeReport findLiveReport(int nodeId) {
    return isLive(nodeId) ? findReport(nodeId) : null;
  }

  long getLivenessTimeoutNanos() {
    return livenessTimeoutNanos;
  }

  @Nullable NodeReport findReport(int nodeId) {
    Session session = sessions.get(nodeId);
    return session == null ? null : session.report;
  }

  List<NodeReport> listLiveReports() {
    return sessions.values().stream()
        .map(session -> session.report)
        .filter(report -> isLive(report.node().id()))
        .toList();
  }

  /** Returns the live node that reports leading a bucket, or {@link NodeInfo#NO_NODE}. */
  int getLeader(long groupId) {
    ReportedLeader leader = findLeader(groupId);
    return leader != null && isLive(leader.nodeId()) && !hasExpired(leader)
        ? leader.nodeId()
        : NodeInfo.NO_NODE;
  }

  /** A withdrawn claim yields to any other of a live node, in whatever order they arrived. */
  private @Nullable ReportedLeader findLeader(long groupId) {
    ReportedLeader leader = leaders.get(groupId);
    if (leader != null && leader.endNanos().isEmpty()) {
      return leader;
    }
    return supersededClaims.row(groupId).values().stream()
        .filter(claim -> isLive(claim.nodeId()))
        .max(Comparator.comparingLong(claim -> claim.report().term()))
        .orElse(leader);
  }

  /** A former leader has a grace period if it can have a successor, which reports separately. */
  private boolean hasExpired(ReportedLeader leader) {
    return leader.endNanos().isPresent()
        && (loop.getNanoTime() - leader.endNanos().getAsLong() > livenessTimeoutNanos / 2
            || !hasQuorum(leader.report()));
  }

  /** Returns whether a majority of the voters in {@code report} is live and has a proven disk. */
  private boolean hasQuorum(LeaderReport report) {
    long availableCount =
        report.voters().stream()
            .filter(nodeId -> isLive(nodeId) && !requireNonNull(findReport(nodeId)).diskUnproven())
            .count();
    return availableCount > report.voters().size() / 2;
  }

  @Nullable LeaderReport findLeaderReport(long groupId) {
    ReportedLeader leader = findLeader(groupId);
    return leader == null ? null : leader.report();
  }

  boolean isTableServing(TableInfo table) {
    return IntStream.range(0, table.bucketCount())
        .mapToLong(table::getGroupId)
        .allMatch(
            groupId -> {
              LeaderReport report = findLeaderReport(groupId);
              return report != null && report.serving() && getLeader(groupId) != NodeInfo.NO_NODE;
            });
  }

  /** Returns whether a bucket of the table has reported that it was dropped. */
  boolean isReportedDropped(int tableId) {
    return fencingTableIds.contains(tableId);
  }

  /** Returns the buckets' settled loads by group id. */
  Map<Long, BucketLoad> getLoads() {
    long nowNanos = loop.getNanoTime();
    if (nowNanos - creationNanos <= 2 * livenessTimeoutNanos) {
      loads.publishLoads();
    }
    return loads.getLoads(nowNanos);
  }

  long getSizeBytes(long groupId) {
    return loads.getSizeBytes(groupId);
  }

  private void updateSession(
      Session session, NodeReport report, List<LeaderReport> changed, List<Long> former) {
    int nodeId = report.node().id();
    session.report = report;
    session.arrivalNanos = loop.getNanoTime();
    if (isStalled()) {
      stallEndNanos = session.arrivalNanos;
    }
    lastArrivalNanos = session.arrivalNanos;
    for (long groupId : former) {
      session.ledGroups.remove(groupId);
      supersededClaims.remove(groupId, nodeId);
      ReportedLeader known = leaders.get(groupId);
      if (known != null && known.nodeId() == nodeId) {
        leaders.put(
            groupId,
            new ReportedLeader(nodeId, known.report(), OptionalLong.of(session.arrivalNanos)));
      }
    }
    for (LeaderReport leader : changed) {
      session.ledGroups.add(leader.groupId());
      if (leader.dropPhase() != ControllerRpcs.DropPhase.NONE) {
        fencingTableIds.add(GroupIds.getTableId(leader.groupId()));
      }
      recordClaim(new ReportedLeader(nodeId, leader, OptionalLong.empty()), session);
    }
  }

  private void recordClaim(ReportedLeader claim, Session session) {
    long groupId = claim.report().groupId();
    ReportedLeader known = leaders.get(groupId);
    if (known != null && known.endNanos().isEmpty() && known.nodeId() != claim.nodeId()) {
      // A survivor may lead in a lower term than a lost node did.
      if (known.report().term() > claim.report().term()
          && !session.report.lostNodeIds().contains(known.nodeId())) {
        supersededClaims.put(groupId, claim.nodeId(), claim);
        return;
      }
      supersededClaims.put(groupId, known.nodeId(), known);
    }
    supersededClaims.remove(groupId, claim.nodeId());
    leaders.put(groupId, claim);
    loads.recordLoad(groupId, claim.report().load(), session.arrivalNanos);
  }
}
