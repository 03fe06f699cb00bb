package io.lodestar.server.controller;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * What keeps the replicas of a shard or node from serving. It is empty on a healthy node, so it
 * adds little to a heartbeat.
 *
 * @param readOnlyGroupIds led buckets that refuse writes for lack of space
 * @param unreadyGroupIds led buckets that have served nothing for several seconds
 * @param overdueLagMillis by table id, the history lags that exceed the limit
 * @param recoveryBlocked whether a recovering replica has waited longer than an election takes
 * @param blobStoreDown whether the node cannot read the blob store
 */
public record ServiceReport(
    List<Long> readOnlyGroupIds,
    List<Long> unreadyGroupIds,
    Map<Integer, Long> overdueLagMillis,
    boolean recoveryBlocked,
    boolean blobStoreDown) {
  public static final ServiceReport HEALTHY =
      new ServiceReport(List.of(), List.of(), Map.of(), false, false);
  public static final ServiceReport BLOB_OUTAGE =
      new ServiceReport(List.of(), List.of(), Map.of(), false, true);

  public ServiceReport {
    requireNonNull(readOnlyGroupIds);
    requireNonNull(unreadyGroupIds);
    requireNonNull(overdueLagMillis);
  }

  public ServiceReport mergeWith(ServiceReport other) {
    Map<Integer, Long> lags = new TreeMap<>(overdueLagMillis);
    other.overdueLagMillis.forEach((tableId, lag) -> lags.merge(tableId, lag, Math::max));
    return new ServiceReport(
        Stream.concat(readOnlyGroupIds.stream(), other.readOnlyGroupIds.stream()).toList(),
        Stream.concat(unreadyGroupIds.stream(), other.unreadyGroupIds.stream()).toList(),
        lags,
        recoveryBlocked || other.recoveryBlocked,
        blobStoreDown || other.blobStoreDown);
  }
}
