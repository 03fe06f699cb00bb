package io.lodestar.server.controller;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.admin.TableDrop;
import io.lodestar.core.admin.TableMetadata;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.rpc.Empty;
import io.lodestar.core.rpc.RpcError;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.server.controller.ControllerRpcs.DropPhase;
import io.lodestar.server.controller.ControllerRpcs.LeaderReport;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Completes drops on the controller's leader. It frees a marked table's name once no bucket can
 * serve, and removes its replicas once history holds all of their changes.
 */
final class TableDropper {
  private static final Logger LOG = LoggerFactory.getLogger(TableDropper.class);
  private static final long ROUND_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final EventLoop loop;
  private final Leadership leadership;
  private final NodeTracker tracker;
  private final Collection<ControllerModule> modules;

  /** When this leader first saw each dropped table, by table id. */
  private final Map<Integer, Long> markedAtNanos = new HashMap<>();

  TableDropper(EventLoop loop, Leadership leadership, Collection<ControllerModule> modules) {
    this.loop = loop;
    this.leadership = leadership;
    this.modules = modules;
    tracker = leadership.getTracker();
  }

  void runRound() {
    if (leadership.hasEnded()) {
      return;
    }
    ClusterMetadata metadata = leadership.getMetadata();
    markedAtNanos.keySet().retainAll(metadata.tables().keySet());
    List<Consumer<MetadataEditor>> steps = new ArrayList<>();
    metadata.tables().values().forEach(table -> planStep(table, steps));
    // Only this class removes tables, and one round at a time, so the steps stay valid.
    CompletableFuture<Empty> round =
        steps.isEmpty()
            ? completedFuture(Empty.INSTANCE)
            : leadership.editMetadata(editor -> steps.forEach(step -> step.accept(editor)));
    round.whenComplete(
        (_, failure) -> {
          if (failure != null && !RpcException.from(failure).getError().isRetriable()) {
            LOG.error("A step of a drop failed", failure);
          }
          loop.schedule(ROUND_INTERVAL_NANOS, this::runRound);
        });
  }

  /** Completes once the name of a marked table is free, or fails with what the drop waits for. */
  CompletableFuture<TableInfo> awaitFences(TableInfo table) {
    return leadership
        .pollNodes(() -> findUnfencedTable(table.id()) == null)
        .thenApply(
            _ -> {
              TableMetadata unfenced = findUnfencedTable(table.id());
              if (unfenced != null) {
                throw new RpcException(
                    RpcError.OUTCOME_UNKNOWN,
                    "the drop of table '%s' has begun, and completes once %d more of its buckets have a leader; see 'lodestar node list'"
                        .formatted(table.name(), streamServingBuckets(unfenced).count()));
              }
              return table;
            });
  }

  private @Nullable TableMetadata findUnfencedTable(int tableId) {
    TableMetadata table = leadership.getMetadata().tables().get(tableId);
    return table != null && table.holdsName() ? table : null;
  }

  private void planStep(TableMetadata table, List<Consumer<MetadataEditor>> steps) {
    int tableId = table.info().id();
    TableDrop drop = table.drop();
    if (drop == null) {
      // A forced recovery has forgotten the mark, but a bucket's log has the fence.
      if (tracker.isReportedDropped(tableId)) {
        long nowMicros = loop.getCurrentTimeMicros();
        steps.add(editor -> editor.markDropped(tableId, nowMicros, /* purge= */ false));
      }
    } else if (!drop.fenced()) {
      markedAtNanos.putIfAbsent(tableId, loop.getNanoTime());
      if (streamServingBuckets(table).findAny().isEmpty()) {
        steps.add(editor -> editor.markFenced(tableId));
      }
    } else if (drop.purge() || isTiered(table)) {
      LOG.info("Deleting the replicas of dropped table '{}' (id {})", table.info().name(), tableId);
      steps.add(editor -> editor.removeTable(tableId));
    }
  }

  /** Returns the buckets of a marked table that may still serve. */
  private IntStream streamServingBuckets(TableMetadata table) {
    return IntStream.range(0, table.buckets().size())
        .filter(
            bucket ->
                !hasReached(table, bucket, DropPhase.FENCED)
                    && !isStoppedWithoutFence(table, bucket));
  }

  /**
   * A bucket with a lost host may never commit again, and neither may one whose disks only the
   * purge would free. Such a bucket counts once every remaining host, not just a majority, has
   * stored the mark.
   */
  private boolean isStoppedWithoutFence(TableMetadata table, int bucket) {
    long nowNanos = loop.getNanoTime();
    if (nowNanos - markedAtNanos.getOrDefault(table.info().id(), nowNanos)
        < tracker.getLivenessTimeoutNanos()) {
      return false;
    }
    LeaderReport report = tracker.findLeaderReport(table.info().getGroupId(bucket));
    if (report != null && report.dropPhase() == DropPhase.COMMITTING) {
      return false;
    }
    TableDrop drop = requireNonNull(table.drop());
    List<Integer> hosts = listRemainingHosts(table, bucket);
    return (drop.purge() || hosts.size() < table.buckets().get(bucket).getHosts().size())
        && hosts.stream()
            .allMatch(
                nodeId ->
                    tracker.isLive(nodeId)
                        && requireNonNull(tracker.findReport(nodeId)).metadataVersion()
                            >= drop.version());
  }

  private boolean isTiered(TableMetadata table) {
    return IntStream.range(0, table.buckets().size())
            .allMatch(
                bucket ->
                    hasReached(table, bucket, DropPhase.TIERED)
                        || listRemainingHosts(table, bucket).isEmpty())
        && modules.stream().allMatch(module -> module.isDefinitionStored(table.info()));
  }

  private boolean hasReached(TableMetadata table, int bucket, DropPhase phase) {
    LeaderReport report = tracker.findLeaderReport(table.info().getGroupId(bucket));
    return report != null && report.dropPhase().compareTo(phase) >= 0;
  }

  private List<Integer> listRemainingHosts(TableMetadata table, int bucket) {
    return table.buckets().get(bucket).getHosts().stream()
        .filter(nodeId -> !leadership.getMetadata().hasNodeLeft(nodeId))
        .toList();
  }
}
