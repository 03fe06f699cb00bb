package io.lodestar.server.audit;

import java.util.List;

/**
 * The state of one shard's continuous audit, for metrics.
 *
 * @param hashedBytes what the audit has read since the start, as {@code audit.rate} counts it
 */
public record AuditStatus(List<Replica> replicas, long hashedBytes) {
  /**
   * One replica.
   *
   * @param agreementMicros the last time at which its index was equal to history, or 0
   * @param ageMicros the time since then or, without an agreement, since the audit first saw it
   * @param isDifferent whether a difference was found since then
   * @param failureCount the attempts since the last comparison that could not read their input
   */
  public record Replica(
      String table,
      int bucket,
      long agreementMicros,
      long ageMicros,
      boolean isDifferent,
      int failureCount) {}
}
