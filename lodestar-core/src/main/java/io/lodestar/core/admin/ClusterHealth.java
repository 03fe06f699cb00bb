package io.lodestar.core.admin;

/** Whether a cluster does its job, from best to worst. */
public enum ClusterHealth {
  /** Writes, lookups and history work for every table, and all nodes and replicas are up. */
  HEALTHY,
  /** Writes and lookups work, but history, redundancy or administration does not. */
  DEGRADED,
  /** Some writes or lookups fail. */
  UNAVAILABLE
}
