package io.lodestar.server.controller;

import com.google.common.collect.ImmutableMap;
import io.lodestar.server.placement.BucketLoad;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * The loads that leaders have reported. When a table's load changes, its buckets report that over
 * about a minute, and the first ones would look like outliers. So the planner gets a change only
 * once the reports have settled.
 */
final class LoadTracker {
  private static final long SETTLING_NANOS = TimeUnit.SECONDS.toNanos(90);

  /** Buckets whose load never settles must not hide the others' for longer than this. */
  private static final long MAX_DELAY_NANOS = TimeUnit.MINUTES.toNanos(15);

  private final Map<Long, BucketLoad> reported = new HashMap<>();
  private ImmutableMap<Long, BucketLoad> published = ImmutableMap.of();
  private boolean changed;
  private long firstChangeNanos;
  private long lastChangeNanos;

  void recordLoad(long groupId, BucketLoad load, long nowNanos) {
    BucketLoad previous = reported.getOrDefault(groupId, BucketLoad.UNKNOWN);
    BucketLoad current = load.inheritUnknown(previous);
    if (!current.equals(previous)) {
      reported.put(groupId, current);
      firstChangeNanos = changed ? firstChangeNanos : nowNanos;
      lastChangeNanos = nowNanos;
      changed = true;
    }
  }

  /** Returns the newest known size, settled or not. */
  long getSizeBytes(long groupId) {
    return reported.getOrDefault(groupId, BucketLoad.UNKNOWN).sizeBytes();
  }

  void retainGroups(Set<Long> groupIds) {
    reported.keySet().retainAll(groupIds);
  }

  /** Publishes the reports without waiting, as a new controller leader must for its first ones. */
  void publishLoads() {
    if (changed) {
      published = ImmutableMap.copyOf(reported);
      changed = false;
    }
  }

  /** Returns the settled loads by group id. */
  ImmutableMap<Long, BucketLoad> getLoads(long nowNanos) {
    if (nowNanos - lastChangeNanos >= SETTLING_NANOS
        || nowNanos - firstChangeNanos >= MAX_DELAY_NANOS) {
      publishLoads();
    }
    return published;
  }
}
