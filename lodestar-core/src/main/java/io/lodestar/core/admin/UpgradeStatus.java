package io.lodestar.core.admin;

/**
 * How far a rolling upgrade has come.
 *
 * @param clusterVersion the version whose formats the nodes write
 * @param targetVersion the highest version that any member supports
 * @param message the state in one sentence, with the next step
 */
public record UpgradeStatus(State state, int clusterVersion, int targetVersion, String message) {
  /** The states of an upgrade, in their order. */
  public enum State {
    /** No member supports a later version. */
    CURRENT,
    /** A member is down or lacks the target version, or the controller has no leader. */
    BLOCKED,
    /** The upgrade can be finalized, or still be rolled back. */
    READY,
    /** The finalization cannot be undone, and ends once every member has stored it. */
    FINALIZING
  }
}
