package io.lodestar.server.node;

import java.util.UUID;

/** Receives the events of a {@link Node}, on its control loop. */
public interface NodeListener {
  /** Reports the node's cluster, before any replica opens. */
  default void onClusterJoined(UUID clusterId) {}

  /** Reports that the replicas are open and every call is served. */
  default void onStarted() {}

  /** Reports {@link StartupPhase#LISTENING}, and later {@link StartupPhase#READY}. */
  default void onPhaseReached(StartupPhase phase) {}

  /**
   * Reports that the node cannot start or go on, for example with a {@link ConfigException} or a
   * {@link NodeRemovedException}. The listener ends the process.
   */
  void onFailure(Throwable cause);
}
