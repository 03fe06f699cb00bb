package io.lodestar.testkit.simulation.cluster;

import io.lodestar.server.audit.AuditStatus;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** Checks that the continuous audit reports no difference, and that it makes progress. */
public final class AuditChecker {
  /** The value for {@code audit.interval}. A difference is reported for at least this long. */
  public static final String INTERVAL = "500ms";

  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  private final SimulatedCluster cluster;
  private boolean isStopped;

  /** Starts to watch the nodes. */
  public AuditChecker(SimulatedCluster cluster) {
    this.cluster = cluster;
    checkDifferences();
  }

  /** Returns the audits of the replicas of {@code node}, or none if it is not running. */
  public static List<AuditStatus.Replica> listReplicas(SimulatedNode node) {
    return node.isRunning()
        ? node.getNode().getAuditors().stream()
            .flatMap(auditor -> auditor.getStatus().replicas().stream())
            .toList()
        : List.of();
  }

  /** Waits until every replica of the simulated table has a new agreement, and stops watching. */
  public void verifyAndStop() {
    verifyAndStop(SimulatedCluster.TIMEOUT);
  }

  /** Like {@link #verifyAndStop()}, with a timeout from {@link AuditTimeout}. */
  public void verifyAndStop(Duration timeout) {
    Map<String, Long> oldTimes = getAgreementTimes();
    cluster.pollUntil(
        "every replica has a newer agreement, within " + timeout + ", than " + oldTimes,
        timeout,
        () -> {
          Map<String, Long> times = getAgreementTimes();
          return !times.isEmpty()
              && times.keySet().stream()
                  .noneMatch(key -> Objects.equals(times.get(key), oldTimes.getOrDefault(key, 0L)));
        });
    isStopped = true;
  }

  private Map<String, Long> getAgreementTimes() {
    Map<String, Long> times = new TreeMap<>();
    for (SimulatedNode node : cluster.getNodes()) {
      for (AuditStatus.Replica replica : listReplicas(node)) {
        if (replica.table().equals(ItemTable.NAME)) {
          times.put(node + "/" + replica.bucket(), replica.agreementMicros());
        }
      }
    }
    return times;
  }

  private void checkDifferences() {
    if (isStopped) {
      return;
    }
    for (SimulatedNode node : cluster.getNodes()) {
      for (AuditStatus.Replica replica : listReplicas(node)) {
        if (replica.isDifferent()) {
          cluster.getSimulation().fail("the audit of " + node + " reports " + replica, null);
        }
      }
    }
    cluster.getSimulation().schedule(POLL_INTERVAL, this::checkDifferences);
  }
}
