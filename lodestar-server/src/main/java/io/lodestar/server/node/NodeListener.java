package io.lodestar.server.node;

import java.util.List;
import java.util.UUID;

/** Receives the events of a {@link Node}, on its control loop. */
public interface NodeListener {
  /** Reports the node's cluster, before any replica opens. */
  default void onClusterJoined(UUID clusterId) {}

  /** Reports the clients that the cluster has revoked, before the start and with each change. */
  default void onRevocationsUpdated(List<String> callerNames) {}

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
