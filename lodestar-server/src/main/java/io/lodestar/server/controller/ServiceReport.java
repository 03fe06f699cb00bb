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
 * @param stalledGroupIds led buckets whose entries have not committed for several seconds
 * @param diskStallMillis for how long a write of the WAL or a disk call of an index has been
 *     pending, if that is overdue; else 0
 */
public record ServiceReport(
    List<Long> readOnlyGroupIds,
    List<Long> unreadyGroupIds,
    Map<Integer, Long> overdueLagMillis,
    boolean recoveryBlocked,
    List<Long> stalledGroupIds,
    long diskStallMillis,
    List<Condition> conditions) {
  /** What concerns the whole node. */
  public enum Condition {
    /** The node cannot read the blob store. */
    BLOB_STORE_DOWN,
    /** The node has restarted, and has not read the blob store since. */
    BLOB_STORE_UNCONFIRMED,
    /** Its replica of the controller is recovering, lacks committed entries or knows no leader. */
    CONTROLLER_REPLICA_UNREADY,
    /** It is known to have lost the only replica of a bucket. */
    SOLE_REPLICA_LOST,
    /** It leads a bucket whose log is behind history, or differs from it. */
    LOG_CONFLICTS_WITH_HISTORY,
    /** It leads a bucket whose majority has rebooted, and has yet to compare it with history. */
    LOG_AWAITS_HISTORY,
    /** Another disk of the node has run since this one, which still has all of its logs. */
    DISK_SUPERSEDED,
    /** A bucket that it leads has had an unfinished transaction for many seconds. */
    TRANSACTION_OVERDUE,
    /** A bucket that it leads has a transaction that only an operator can end. */
    TRANSACTION_IN_DOUBT,
    /** Its peers find it slow. */
    SLOW
  }

  public static final ServiceReport HEALTHY =
      new ServiceReport(List.of(), List.of(), Map.of(), false, List.of(), 0, List.of());

  public ServiceReport {
    requireNonNull(readOnlyGroupIds);
    requireNonNull(unreadyGroupIds);
    requireNonNull(overdueLagMillis);
    requireNonNull(stalledGroupIds);
    requireNonNull(conditions);
  }

  public ServiceReport mergeWith(ServiceReport other) {
    Map<Integer, Long> lags = new TreeMap<>(overdueLagMillis);
    other.overdueLagMillis.forEach((tableId, lag) -> lags.merge(tableId, lag, Math::max));
    return new ServiceReport(
        Stream.concat(readOnlyGroupIds.stream(), other.readOnlyGroupIds.stream()).toList(),
        Stream.concat(unreadyGroupIds.stream(), other.unreadyGroupIds.stream()).toList(),
        lags,
        recoveryBlocked || other.recoveryBlocked,
        Stream.concat(stalledGroupIds.stream(), other.stalledGroupIds.stream()).toList(),
        Math.max(diskStallMillis, other.diskStallMillis),
        Stream.concat(conditions.stream(), other.conditions.stream()).toList());
  }
}
