package io.lodestar.core.admin;

import java.util.List;

/**
 * One reason why a cluster is not healthy.
 *
 * @param message the cause and its effect on the data; it names no table
 * @param tables the names of the affected tables
 */
public record HealthProblem(Kind kind, String message, List<String> tables) {
  private static final int MAX_LISTED_TABLES = 10;

  /** The kinds of problems, most severe first. */
  public enum Kind {
    NO_LEADER(ClusterHealth.UNAVAILABLE),
    LEADER_NOT_READY(ClusterHealth.UNAVAILABLE),
    WRITES_REFUSED(ClusterHealth.UNAVAILABLE),
    WRITES_STALLED(ClusterHealth.UNAVAILABLE),
    TRANSACTIONS_BLOCKED(ClusterHealth.DEGRADED),
    NO_CONTROLLER(ClusterHealth.DEGRADED),
    BLOB_STORE_DOWN(ClusterHealth.DEGRADED),
    HISTORY_DAMAGED(ClusterHealth.DEGRADED),
    HISTORY_LAG(ClusterHealth.DEGRADED),
    CUTS_BLOCKED(ClusterHealth.DEGRADED),
    RESTORE_FAILING(ClusterHealth.DEGRADED),
    UNDER_REPLICATED(ClusterHealth.DEGRADED),
    CONTROLLER_UNDER_REPLICATED(ClusterHealth.DEGRADED),
    NODES_DOWN(ClusterHealth.DEGRADED),
    NODES_SLOW(ClusterHealth.DEGRADED),
    DISK_STALLED(ClusterHealth.DEGRADED),
    DISK_FULL(ClusterHealth.DEGRADED);

    private final ClusterHealth health;

    Kind(ClusterHealth health) {
      this.health = health;
    }

    /** Returns the best health that a cluster with such a problem can have. */
    public ClusterHealth getHealth() {
      return health;
    }
  }

  /** Returns the message, followed by the first affected tables. */
  public String formatText() {
    if (tables.isEmpty()) {
      return message;
    }
    int listedCount = Math.min(tables.size(), MAX_LISTED_TABLES);
    return "%s Tables: %s%s."
        .formatted(
            message,
            String.join(", ", tables.subList(0, listedCount)),
            listedCount < tables.size() ? " and " + (tables.size() - listedCount) + " more" : "");
  }
}
