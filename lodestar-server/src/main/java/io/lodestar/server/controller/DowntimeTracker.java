package io.lodestar.server.controller;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.lodestar.core.admin.ClusterStatus;
import io.lodestar.core.admin.NodeStatus;
import io.lodestar.core.rpc.Empty;
import io.lodestar.core.runtime.EventLoop;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Lets each replica of the controller poll the leader for the nodes that are down, so that an
 * election does not restart {@code repair.delay}. Nothing is stored: after a restart of the whole
 * cluster, every node has the full delay to return.
 */
final class DowntimeTracker {
  private static final int POLLS_PER_REPAIR_DELAY = 10;
  private static final long MIN_INTERVAL_NANOS = SECONDS.toNanos(1);

  /** Applies while a node is down, so that its return is noticed. */
  private static final long MAX_DOWNTIME_INTERVAL_NANOS = SECONDS.toNanos(5);

  private static final long TIMEOUT_NANOS = SECONDS.toNanos(10);

  /** Covers an election. An older status is discarded, since its nodes may have returned. */
  private static final long MAX_STATUS_AGE_NANOS = SECONDS.toNanos(30);

  private final EventLoop loop;
  private final LeaderClient client;
  private final long intervalNanos;
  private Map<Integer, Long> downSinceNanos = Map.of();
  private long lastPollNanos;

  /** Null unless this node hosts the controller. */
  private EventLoop.@Nullable Timer timer;

  DowntimeTracker(EventLoop loop, LeaderClient client, Duration repairDelay) {
    this.loop = loop;
    this.client = client;
    intervalNanos = Math.max(MIN_INTERVAL_NANOS, repairDelay.toNanos() / POLLS_PER_REPAIR_DELAY);
  }

  void setPolling(boolean isPolling) {
    if (isPolling && timer == null) {
      timer = loop.schedule(intervalNanos, this::pollLeader);
    } else if (!isPolling && timer != null) {
      timer.cancel();
      timer = null;
    }
  }

  /** Returns for how long every status has shown a node as down, or 0. */
  long getDowntimeNanos(int nodeId) {
    Long sinceNanos = downSinceNanos.get(nodeId);
    return sinceNanos == null || isStatusOutdated() ? 0 : loop.getNanoTime() - sinceNanos;
  }

  private boolean isStatusOutdated() {
    return loop.getNanoTime() - lastPollNanos > MAX_STATUS_AGE_NANOS;
  }

  private void pollLeader() {
    EventLoop.Timer expiredTimer = timer;
    long pollNanos = loop.getNanoTime();
    client
        .callLeader(ControllerRpcs.GET_STATUS, Empty.INSTANCE, TIMEOUT_NANOS)
        .whenComplete(
            (status, failure) -> {
              if (timer == null || !timer.equals(expiredTimer)) {
                return;
              }
              if (failure == null) {
                recordStatus(status, pollNanos);
              }
              timer =
                  loop.schedule(
                      downSinceNanos.isEmpty()
                          ? intervalNanos
                          : Math.min(intervalNanos, MAX_DOWNTIME_INTERVAL_NANOS),
                      this::pollLeader);
            });
  }

  private void recordStatus(ClusterStatus status, long pollNanos) {
    Map<Integer, Long> previous = isStatusOutdated() ? Map.of() : downSinceNanos;
    downSinceNanos = new HashMap<>();
    for (NodeStatus node : status.nodes()) {
      if (!node.live()) {
        int nodeId = node.node().id();
        downSinceNanos.put(nodeId, previous.getOrDefault(nodeId, loop.getNanoTime()));
      }
    }
    lastPollNanos = pollNanos;
  }
}
