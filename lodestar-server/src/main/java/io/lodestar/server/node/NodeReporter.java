package io.lodestar.server.node;

import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.version.VersionOffer;
import io.lodestar.raft.DiskState;
import io.lodestar.server.concurrent.Futures;
import io.lodestar.server.context.NodeContext;
import io.lodestar.server.controller.Controller;
import io.lodestar.server.controller.ControllerRpcs;
import io.lodestar.server.controller.ControllerRpcs.FullReport;
import io.lodestar.server.controller.ControllerRpcs.NodeReport;
import io.lodestar.server.controller.ServiceReport;
import io.lodestar.server.controller.ServiceReport.Condition;
import io.lodestar.server.history.store.StoreMonitor;
import io.lodestar.server.replication.Replica;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Collects the state of the shards into one report. Runs on the control loop. */
final class NodeReporter {

  private final NodeContext node;
  private final MetadataCache cache;
  private final DiskConfirmer disk;
  private final StoreMonitor store;
  private final Controller controller;
  private final StorageOpener.ReplicatedLog controllerLog;
  private final List<ShardAgent> agents;

  private final CompletableFuture<?> firstMeasurement;
  private final long processId;
  private CompletableFuture<?> measurement;
  private long freeBytes;
  private long lastUnblockedNanos;

  NodeReporter(
      NodeContext node,
      MetadataCache cache,
      DiskConfirmer disk,
      StoreMonitor store,
      Controller controller,
      StorageOpener.ReplicatedLog controllerLog,
      List<ShardAgent> agents) {
    this.node = node;
    this.cache = cache;
    this.disk = disk;
    this.store = store;
    this.controller = controller;
    this.controllerLog = controllerLog;
    lastUnblockedNanos = node.controlLoop().getNanoTime();
    this.agents = agents;
    processId = node.controlLoop().getRandom().nextLong();
    firstMeasurement = measureFreeBytes();
    measurement = firstMeasurement;
  }

  /** Waits for every shard, so a node with a stuck shard sends no heartbeats. */
  CompletableFuture<FullReport> collectReport() {
    if (measurement.isDone()) {
      measurement = measureFreeBytes();
    }
    // The shards were sent this version before they are sent the tasks below.
    long metadataVersion = cache.getMetadata().version();
    var shardReports =
        agents.stream()
            .map(
                agent ->
                    CompletableFuture.supplyAsync(agent::createReport, agent.getShard().getLoop()))
            .toList();
    return firstMeasurement
        .thenCompose(_ -> Futures.collectAll(shardReports))
        .thenCombineAsync(
            disk.fetchDiskState(),
            (reports, diskState) -> mergeReports(reports, diskState, metadataVersion),
            node.controlLoop());
  }

  private FullReport mergeReports(
      List<ShardAgent.Report> reports, DiskState diskState, long metadataVersion) {
    VersionOffer offer = node.environment().getNetwork().getNegotiator().getOffer();
    return new FullReport(
        new NodeReport(
            node.self(),
            processId,
            metadataVersion,
            reports.stream().mapToInt(ShardAgent.Report::recoveringCount).sum()
                + (controller.findReplica().filter(Replica::isRecovering).isPresent() ? 1 : 0),
            reports.stream().mapToInt(ShardAgent.Report::leaderlessCount).sum(),
            freeBytes,
            node.config().getMachine().heapBytes() / ControllerRpcs.HEAP_BYTES_PER_REPLICA,
            diskState == DiskState.UNPROVEN,
            cache.listUnrecordedLostNodes(),
            reports.stream()
                .flatMap(report -> report.unknownSchemaTableIds().stream())
                .distinct()
                .toList(),
            reports.stream().flatMap(report -> report.spareIndexGroupIds().stream()).toList(),
            reports.stream()
                .map(ShardAgent.Report::service)
                .reduce(checkNodeServices(diskState), ServiceReport::mergeWith),
            offer.release(),
            offer.requiredVersion()),
        reports.stream().flatMap(report -> report.leaders().stream()).toList());
  }

  /** Checks the blob store and this node's replica of the controller. */
  private ServiceReport checkNodeServices(DiskState diskState) {
    List<Condition> conditions = new ArrayList<>();
    if (diskState == DiskState.SUPERSEDED) {
      conditions.add(Condition.DISK_SUPERSEDED);
    }
    if (controllerLog.host().isSlow()) {
      conditions.add(Condition.SLOW);
    }
    if (store.pollOutage()) {
      conditions.add(Condition.BLOB_STORE_DOWN);
    } else if (store.isUnconfirmed()) {
      conditions.add(Condition.BLOB_STORE_UNCONFIRMED);
    }
    Replica replica = controller.findReplica().orElse(null);
    boolean isLeaderless = replica != null && replica.getLeaderId() == NodeInfo.NO_NODE;
    if (isLeaderless || (replica != null && replica.isCatchingUp())) {
      conditions.add(Condition.CONTROLLER_REPLICA_UNREADY);
    }
    long nowNanos = node.controlLoop().getNanoTime();
    if (replica == null || !isLeaderless || !replica.isRecovering()) {
      lastUnblockedNanos = nowNanos;
    }
    return new ServiceReport(
        List.of(),
        List.of(),
        Map.of(),
        nowNanos - lastUnblockedNanos > ServiceChecker.MAX_RECOVERY_WAIT_NANOS,
        List.of(),
        ServiceChecker.getOverdueStallMillis(controllerLog.wal().getStallNanos()),
        conditions);
  }

  /** Reports use the previous measurement, so that only the first waits for the disk. */
  private CompletableFuture<?> measureFreeBytes() {
    return cache
        .measureFreeBytes()
        .exceptionally(_ -> 0L)
        .thenAccept(measuredBytes -> freeBytes = measuredBytes);
  }
}
