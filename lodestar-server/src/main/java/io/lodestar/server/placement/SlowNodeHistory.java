package io.lodestar.server.placement;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * Finds the nodes that are slow for long enough to plan the leaders without them. A node on an
 * overloaded host is found slow again and again, with pauses in which it should not get them back.
 */
public final class SlowNodeHistory {
  private static final long MIN_DURATION_NANOS = TimeUnit.SECONDS.toNanos(20);
  private static final long MAX_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(30);
  private static final long MEMORY_NANOS = TimeUnit.MINUTES.toNanos(10);

  private record SlowPeriod(long firstNanos, long lastNanos) {}

  private final Map<Integer, SlowPeriod> periodsByNode = new HashMap<>();

  public void recordSlowNode(int nodeId, long nowNanos) {
    periodsByNode.merge(
        nodeId,
        new SlowPeriod(nowNanos, nowNanos),
        (period, _) -> new SlowPeriod(period.firstNanos(), nowNanos));
  }

  public Set<Integer> findLastingSlowNodes(long nowNanos) {
    periodsByNode.values().removeIf(period -> nowNanos - period.lastNanos() > MEMORY_NANOS);
    return periodsByNode.entrySet().stream()
        .filter(
            entry ->
                entry.getValue().lastNanos() - entry.getValue().firstNanos() >= MIN_DURATION_NANOS
                    && nowNanos - entry.getValue().lastNanos() <= MAX_PAUSE_NANOS)
        .map(Map.Entry::getKey)
        .collect(Collectors.toSet());
  }
}
