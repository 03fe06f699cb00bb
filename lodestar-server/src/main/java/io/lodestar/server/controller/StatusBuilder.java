package io.lodestar.server.controller;

import static java.util.Objects.requireNonNull;

import io.lodestar.core.admin.BucketHealth;
import io.lodestar.core.admin.BucketPlacement;
import io.lodestar.core.admin.ClusterHealth;
import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.admin.ClusterStatus;
import io.lodestar.core.admin.HealthProblem;
import io.lodestar.core.admin.HealthProblem.Kind;
import io.lodestar.core.admin.NodeMetadata;
import io.lodestar.core.admin.NodeStatus;
import io.lodestar.core.admin.TableMetadata;
import io.lodestar.core.admin.TableStatus;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.server.controller.ControllerRpcs.LeaderReport;
import io.lodestar.server.controller.ControllerRpcs.NodeReport;
import io.lodestar.server.controller.ServiceReport.Condition;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Summarizes the metadata and the nodes' reports as a {@link ClusterStatus}. It alone decides the
 * health that the status page, {@code node list} and the alerts show.
 */
public final class StatusBuilder {
  /** A new bucket that has no leader after this long is unavailable. */
  private static final long MAX_STARTING_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** Below this, a node with the default segment size hands over its buckets. */
  private static final long MIN_FREE_MEBIBYTES = 128;

  private static final class AffectedBuckets {
    final Set<String> tables = new TreeSet<>();
    int count;
  }

  private final ClusterMetadata metadata;
  private final NodeTracker tracker;
  private final Set<Long> unspreadGroupIds;
  private final Int2IntOpenHashMap replicaCounts = new Int2IntOpenHashMap();
  private final Int2IntOpenHashMap leaderCounts = new Int2IntOpenHashMap();
  private final Map<Kind, AffectedBuckets> affectedBuckets = new EnumMap<>(Kind.class);
  private final RecoveryAdvisor advisor;

  private StatusBuilder(ClusterMetadata metadata, NodeTracker tracker, Set<Long> unspreadGroupIds) {
    this.unspreadGroupIds = unspreadGroupIds;
    this.metadata = metadata;
    this.tracker = tracker;
    advisor = new RecoveryAdvisor(metadata, tracker);
  }

  public static ClusterStatus buildStatus(
      ClusterMetadata metadata, NodeTracker tracker, int controllerLeaderId) {
    return buildStatus(metadata, tracker, Set.of(), controllerLeaderId, List.of());
  }

  static ClusterStatus buildStatus(
      ClusterMetadata metadata,
      NodeTracker tracker,
      Set<Long> unspreadGroupIds,
      int controllerLeaderId,
      List<HealthProblem> moduleProblems) {
    return new StatusBuilder(metadata, tracker, unspreadGroupIds)
        .buildStatus(controllerLeaderId, moduleProblems);
  }

  private ClusterStatus buildStatus(int controllerLeaderId, List<HealthProblem> moduleProblems) {
    List<TableStatus> tables =
        metadata.tables().values().stream()
            .map(table -> buildTableStatus(table, controllerLeaderId != NodeInfo.NO_NODE))
            .toList();
    List<NodeStatus> nodes = metadata.getMembers().stream().map(this::buildNodeStatus).toList();
    List<HealthProblem> problems = new ArrayList<>();
    addBucketProblem(
        problems, Kind.NO_LEADER, "no leader. Writes, lookups and streams fail there.");
    addBucketProblem(
        problems,
        Kind.LEADER_NOT_READY,
        "a leader that waits for its index or for history. Writes and lookups fail there."
            + describeConflicts());
    addBucketProblem(
        problems,
        Kind.WRITES_REFUSED,
        "a full WAL or disk. Writes are refused there; lookups and streams work.");
    addBucketProblem(
        problems,
        Kind.WRITES_STALLED,
        "a leader that cannot commit, because replicas have a full or stalled disk or are catching up. Writes time out there.");
    if (controllerLeaderId == NodeInfo.NO_NODE) {
      problems.add(
          new HealthProblem(
              Kind.NO_CONTROLLER,
              "The controller has no reachable leader: tables cannot change, and history is not published.",
              List.of()));
      advisor.addLeaderlessGroup(metadata.controller());
    } else {
      addNodeProblem(
          problems,
          Kind.CONTROLLER_UNDER_REPLICATED,
          "The controller has less redundancy, since a replica is recovering, catching up or cut off",
          filterNodes(
                  nodes,
                  service -> service.conditions().contains(Condition.CONTROLLER_REPLICA_UNREADY))
              .filter(node -> metadata.controller().replicas().contains(node.node().id())));
    }
    boolean hasDoubts =
        filterNodes(nodes, service -> service.conditions().contains(Condition.TRANSACTION_IN_DOUBT))
            .findAny()
            .isPresent();
    addNodeProblem(
        problems,
        Kind.TRANSACTIONS_BLOCKED,
        (hasDoubts
                ? "Transactions are in doubt or incomplete after a declared loss"
                : "Transactions have held rows for over 10 s")
            + ", which can block writes and cuts; see 'lodestar transaction list'",
        filterNodes(
            nodes,
            service ->
                service
                    .conditions()
                    .contains(
                        hasDoubts
                            ? Condition.TRANSACTION_IN_DOUBT
                            : Condition.TRANSACTION_OVERDUE)));
    addBlobStoreProblem(problems);
    addHistoryProblem(problems);
    addBucketProblem(
        problems,
        Kind.UNDER_REPLICATED,
        "too few live replicas that have caught up. The data is available, with less redundancy.");
    addRackProblems(problems);
    addNodeProblem(problems, Kind.NODES_DOWN, "Down", nodes.stream().filter(node -> !node.live()));
    addNodeProblem(
        problems,
        Kind.NODES_SLOW,
        "Much slower than the other nodes, which therefore lead instead",
        nodes.stream().filter(NodeStatus::slow));
    addNodeProblem(
        problems,
        Kind.DISK_FULL,
        "Less than " + MIN_FREE_MEBIBYTES + " MiB of free disk, which can stall writes",
        nodes.stream()
            .filter(node -> node.live() && node.diskFreeBytes() < (MIN_FREE_MEBIBYTES << 20)));
    addNodeProblem(
        problems,
        Kind.DISK_STALLED,
        "A disk call hangs or keeps failing, so reads wait or the replicas there store nothing",
        filterNodes(nodes, service -> service.diskStallMillis() > 0));
    problems.addAll(moduleProblems);
    problems.sort(Comparator.comparing(HealthProblem::kind));
    ClusterHealth health =
        problems.stream()
            .map(problem -> problem.kind().getHealth())
            .max(Comparator.naturalOrder())
            .orElse(ClusterHealth.HEALTHY);
    return new ClusterStatus(
        metadata.clusterId(),
        metadata.version(),
        controllerLeaderId,
        nodes,
        tables,
        health,
        problems,
        advisor.listAdvice(),
        UpgradeAssessor.assessUpgrade(metadata, tracker, controllerLeaderId != NodeInfo.NO_NODE));
  }

  private Stream<NodeStatus> filterNodes(
      List<NodeStatus> nodes, Predicate<ServiceReport> condition) {
    return nodes.stream()
        .filter(
            node -> {
              NodeReport report = tracker.findLiveReport(node.node().id());
              return report != null && condition.test(report.service());
            });
  }

  private void addBucketProblem(List<HealthProblem> problems, Kind kind, String description) {
    AffectedBuckets buckets = affectedBuckets.get(kind);
    if (buckets != null) {
      String subject = buckets.count == 1 ? "1 bucket has " : buckets.count + " buckets have ";
      problems.add(new HealthProblem(kind, subject + description, List.copyOf(buckets.tables)));
    }
  }

  private static void addNodeProblem(
      List<HealthProblem> problems, Kind kind, String description, Stream<NodeStatus> nodes) {
    String nodeIds =
        nodes.map(node -> "node " + node.node().id()).collect(Collectors.joining(", "));
    if (!nodeIds.isEmpty()) {
      problems.add(new HealthProblem(kind, description + ": " + nodeIds + ".", List.of()));
    }
  }

  /** A status has at most one problem of each kind, and a missing replica takes precedence. */
  private void addRackProblems(List<HealthProblem> problems) {
    Set<Kind> kinds = problems.stream().map(HealthProblem::kind).collect(Collectors.toSet());
    String description =
        "too many replicas in one rack until a move completes. Do not stop a whole rack.";
    if (unspreadGroupIds.contains(GroupIds.CONTROLLER)
        && !kinds.contains(Kind.CONTROLLER_UNDER_REPLICATED)) {
      problems.add(
          new HealthProblem(
              Kind.CONTROLLER_UNDER_REPLICATED, "The controller has " + description, List.of()));
    }
    if (!kinds.contains(Kind.UNDER_REPLICATED)) {
      unspreadGroupIds.stream()
          .filter(groupId -> groupId != GroupIds.CONTROLLER)
          .map(groupId -> requireNonNull(metadata.tables().get(GroupIds.getTableId(groupId))))
          .forEach(table -> recordAffectedBucket(Kind.UNDER_REPLICATED, table));
      addBucketProblem(problems, Kind.UNDER_REPLICATED, description);
    }
  }

  private void addBlobStoreProblem(List<HealthProblem> problems) {
    List<NodeReport> reports = tracker.listLiveReports();
    List<String> nodeNames =
        reports.stream()
            .filter(report -> report.service().conditions().contains(Condition.BLOB_STORE_DOWN))
            .map(report -> report.node().id())
            .sorted()
            .map(nodeId -> "node " + nodeId)
            .toList();
    if (!nodeNames.isEmpty()) {
      problems.add(
          new HealthProblem(
              Kind.BLOB_STORE_DOWN,
              "The blob store is unreadable from %s; the log has the cause. Scans and streams of every table's history fail there."
                  .formatted(
                      nodeNames.size() == reports.size()
                          ? "all nodes"
                          : String.join(", ", nodeNames)),
              List.of()));
    } else if (!reports.isEmpty()
        && reports.stream()
            .allMatch(
                report ->
                    report.service().conditions().contains(Condition.BLOB_STORE_UNCONFIRMED))) {
      problems.add(
          new HealthProblem(
              Kind.BLOB_STORE_DOWN,
              "No node has read the blob store since its start, so it is unknown whether history works.",
              List.of()));
    }
  }

  private void addHistoryProblem(List<HealthProblem> problems) {
    Map<String, Long> lagMillisByTable = new TreeMap<>();
    for (NodeReport report : tracker.listLiveReports()) {
      report
          .service()
          .overdueLagMillis()
          .forEach(
              (tableId, lagMillis) -> {
                TableMetadata table = metadata.tables().get(tableId);
                if (table != null) {
                  lagMillisByTable.merge(getDisplayName(table), lagMillis, Math::max);
                }
              });
    }
    if (!lagMillisByTable.isEmpty()) {
      problems.add(
          new HealthProblem(
              Kind.HISTORY_LAG,
              "History is at least %d s behind%s. Newer changes are only in the WAL, which grows until writes are refused."
                  .formatted(
                      Collections.max(lagMillisByTable.values()) / 1000,
                      describeLagCause(problems, lagMillisByTable.keySet())),
              List.copyOf(lagMillisByTable.keySet())));
    }
  }

  private static String describeLagCause(List<HealthProblem> problems, Set<String> tableNames) {
    if (problems.stream().anyMatch(problem -> problem.kind() == Kind.NO_CONTROLLER)) {
      return ", because the controller has no leader";
    }
    return problems.stream()
            .anyMatch(
                problem ->
                    problem.kind() == Kind.NO_LEADER && problem.tables().containsAll(tableNames))
        ? " in tables whose buckets lack a leader"
        : "; check the blob store";
  }

  private TableStatus buildTableStatus(TableMetadata table, boolean hasController) {
    // Without a controller, a table's age and its buckets' phases are unknown.
    boolean isNew =
        hasController && tracker.getTableAgeNanos(table.info().id()) < MAX_STARTING_NANOS;
    List<Integer> leaders = new ArrayList<>();
    var health = new StringBuilder();
    for (int bucket = 0; bucket < table.buckets().size(); bucket++) {
      long groupId = table.info().getGroupId(bucket);
      BucketPlacement placement = table.buckets().get(bucket);
      int leader = tracker.getLeader(groupId);
      placement.getHosts().forEach(nodeId -> replicaCounts.addTo(nodeId, 1));
      leaderCounts.addTo(leader, 1);
      leaders.add(leader);
      BucketHealth condition =
          leader == NodeInfo.NO_NODE
              ? assessLeaderlessBucket(table, placement, isNew)
              : assessLedBucket(table, placement, groupId, leader);
      health.append(condition.getCode());
    }
    return new TableStatus(
        table.info().id(),
        getDisplayName(table),
        table.info().replicaCount(),
        leaders,
        health.toString());
  }

  /** A dropped table's name may be in use again, and labels the metrics. */
  private static String getDisplayName(TableMetadata table) {
    return table.info().name() + (table.isDropped() ? "@dropped-" + table.info().id() : "");
  }

  private BucketHealth assessLeaderlessBucket(
      TableMetadata table, BucketPlacement placement, boolean isTableNew) {
    if (isTableNew
        && placement.phase() == BucketPlacement.Phase.NEW
        && placement.replicas().stream().allMatch(tracker::isLive)) {
      return BucketHealth.STARTING;
    }
    advisor.addLeaderlessBucket(placement);
    recordAffectedBucket(Kind.NO_LEADER, table);
    return BucketHealth.UNAVAILABLE;
  }

  private String describeConflicts() {
    List<Integer> conflictingIds = listNodesWith(Condition.LOG_CONFLICTS_WITH_HISTORY);
    List<Integer> waitingIds = listNodesWith(Condition.LOG_AWAITS_HISTORY);
    return (conflictingIds.isEmpty()
            ? ""
            : " A log conflicts with history on nodes "
                + conflictingIds
                + ", whose disks are older copies: start them on their newest disks, or run 'lodestar node confirm-disk ID --force' to discard the writes that history lacks.")
        + (waitingIds.isEmpty()
            ? ""
            : " A majority has rebooted, so nodes "
                + waitingIds
                + " must first compare their logs with history: restore the blob store and the controller, or, if no disk is a restored copy, run 'lodestar node confirm-disk ID' for every node.");
  }

  private List<Integer> listNodesWith(Condition condition) {
    return tracker.listLiveReports().stream()
        .filter(report -> report.service().conditions().contains(condition))
        .map(report -> report.node().id())
        .sorted()
        .toList();
  }

  private BucketHealth assessLedBucket(
      TableMetadata table, BucketPlacement placement, long groupId, int leader) {
    ServiceReport service = requireNonNull(tracker.findReport(leader)).service();
    BucketHealth replication =
        getReplicationHealth(
            table.info(), placement, requireNonNull(tracker.findLeaderReport(groupId)));
    if (replication == BucketHealth.UNDER_REPLICATED) {
      recordAffectedBucket(Kind.UNDER_REPLICATED, table);
    }
    if (service.unreadyGroupIds().contains(groupId)) {
      recordAffectedBucket(Kind.LEADER_NOT_READY, table);
      return BucketHealth.UNAVAILABLE;
    }
    if (service.readOnlyGroupIds().contains(groupId)) {
      recordAffectedBucket(Kind.WRITES_REFUSED, table);
      return BucketHealth.READ_ONLY;
    }
    if (service.stalledGroupIds().contains(groupId)) {
      recordAffectedBucket(Kind.WRITES_STALLED, table);
      return BucketHealth.READ_ONLY;
    }
    return replication;
  }

  private void recordAffectedBucket(Kind kind, TableMetadata table) {
    AffectedBuckets buckets = affectedBuckets.computeIfAbsent(kind, _ -> new AffectedBuckets());
    buckets.count++;
    buckets.tables.add(getDisplayName(table));
  }

  private BucketHealth getReplicationHealth(
      TableInfo table, BucketPlacement placement, LeaderReport report) {
    if (report.indexedVoters().stream().filter(tracker::isLive).count() < table.replicaCount()) {
      return BucketHealth.UNDER_REPLICATED;
    }
    return placement.phase() == BucketPlacement.Phase.MOVING
        ? BucketHealth.MOVING
        : BucketHealth.HEALTHY;
  }

  private NodeStatus buildNodeStatus(NodeMetadata node) {
    int nodeId = node.info().id();
    NodeReport report = tracker.findLiveReport(nodeId);
    return new NodeStatus(
        node.info(),
        node.state(),
        report != null,
        report != null && report.service().conditions().contains(Condition.SLOW),
        metadata.controller().isHostedBy(nodeId),
        replicaCounts.get(nodeId),
        leaderCounts.get(nodeId),
        report == null ? 0 : report.recoveringCount(),
        report == null ? 0 : report.diskFreeBytes(),
        UpgradeAssessor.findRelease(node, tracker));
  }
}
