package io.lodestar.server.controller;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.server.controller.ControllerRpcs.NodeReport;
import io.lodestar.server.controller.DowntimeModule.Downtimes;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Adds the downtimes of one leader's term to those that its predecessors have logged. Those count
 * only if one of their witnesses still runs: after a restart of the whole cluster, every node has
 * the full {@code repair.delay} to return.
 */
final class DowntimeMeter {
  private final DowntimeModule module;
  private final NodeTracker tracker;
  private final long maxLoggedSeconds;
  private final Downtimes inherited;
  private boolean hasFoundWitness;
  private boolean isLogging;

  DowntimeMeter(DowntimeModule module, NodeTracker tracker, Duration repairDelay) {
    this.module = module;
    this.tracker = tracker;
    // Beyond the delay the value stays, so that a node that never returns causes no entries.
    maxLoggedSeconds = repairDelay.toSeconds() + 1;
    inherited = module.getDowntimes();
  }

  long getDowntimeNanos(int nodeId) {
    return tracker.getSilenceNanos(nodeId) + SECONDS.toNanos(getInheritedSeconds(nodeId));
  }

  /** Logs the downtimes if they have changed, which is at most once a second for each node. */
  void updateLog(ClusterMetadata metadata) {
    List<Integer> voterIds = metadata.controller().getHosts();
    List<Long> processIds =
        voterIds.stream()
            .map(tracker::findLiveReport)
            .filter(Objects::nonNull)
            .map(NodeReport::processId)
            .toList();
    hasFoundWitness |= processIds.stream().anyMatch(inherited.witnessProcessIds()::contains);
    boolean awaitsWitness =
        !hasFoundWitness
            && voterIds.stream().anyMatch(id -> !tracker.isLive(id) && tracker.mayBeLive(id));
    if (isLogging || awaitsWitness) {
      return;
    }
    Map<Integer, Long> secondsByNode = new TreeMap<>();
    metadata.getMembers().stream()
        .map(member -> member.info().id())
        .filter(id -> !tracker.mayBeLive(id) || getInheritedSeconds(id) > 0)
        .forEach(
            id ->
                secondsByNode.put(
                    id, Math.min(maxLoggedSeconds, NANOSECONDS.toSeconds(getDowntimeNanos(id)))));
    Downtimes current =
        secondsByNode.isEmpty() ? Downtimes.NONE : new Downtimes(secondsByNode, processIds);
    if (!current.equals(module.getDowntimes())) {
      isLogging = true;
      module.logDowntimes(current).whenComplete((_, _) -> isLogging = false);
    }
  }

  private long getInheritedSeconds(int nodeId) {
    return hasFoundWitness && tracker.findReport(nodeId) == null
        ? inherited.secondsByNode().getOrDefault(nodeId, 0L)
        : 0;
  }
}
