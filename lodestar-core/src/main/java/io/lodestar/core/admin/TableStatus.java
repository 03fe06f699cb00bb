package io.lodestar.core.admin;

import java.util.List;

/**
 * The buckets of a table, as their leaders last reported them.
 *
 * @param leaders by bucket; {@link NodeInfo#NO_NODE} for none
 * @param health one {@link BucketHealth#getCode} per bucket
 */
public record TableStatus(
    int id, String name, int replicaCount, List<Integer> leaders, String health) {
  public int countBuckets(BucketHealth condition) {
    return (int) health.chars().filter(code -> code == condition.getCode()).count();
  }
}
