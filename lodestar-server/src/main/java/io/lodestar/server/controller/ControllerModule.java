package io.lodestar.server.controller;

import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.admin.HealthProblem;
import io.lodestar.core.metadata.TableInfo;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * A part of the controller with its own replicated state, commands and calls. Every node creates
 * every module, but only the controller's replicas apply commands. All methods run on the control
 * loop.
 *
 * <p>{@link #applyCommand}, {@link #onMetadataChanged} and {@link #installSnapshot} are the only
 * methods that may change the replicated state. They must be deterministic and do no I/O; an
 * exception from them halts the node, except as {@code applyCommand} describes.
 */
public interface ControllerModule {
  /** Returns the permanent name under which commands and snapshots are stored. */
  String getName();

  /** Called once, first. The module keeps {@code context} and registers its calls. */
  void start(ControllerContext context);

  /**
   * Applies a committed command.
   *
   * @return the result of {@link ControllerContext#propose} on the proposing node
   * @throws RpcException to reject the command, before changing any state
   */
  Object applyCommand(byte[] command);

  /** Called in log order when nodes, tables or placement changed, but not for a snapshot. */
  default void onMetadataChanged(ClusterMetadata previous, ClusterMetadata current) {}

  /** Encodes the whole replicated state. It is held in memory and in the WAL, so keep it small. */
  byte[] createSnapshot();

  /** Replaces the whole replicated state. */
  void installSnapshot(byte[] snapshot);

  /** Called once all commands of earlier terms are applied. */
  default void onLeadershipGained() {}

  /** Called after the proposals in progress have failed. */
  default void onLeadershipLost() {}

  /** Returns the module's part of the cluster's health. Asked on the leader. */
  default List<HealthProblem> listProblems() {
    return List.of();
  }

  /**
   * Returns whether the module knows of a dropped table named {@code name}. Asked on the leader.
   */
  default boolean wasTableDropped(String name) {
    return false;
  }

  /** Throws {@code RpcException} on the leader if no further dropped table can stay restorable. */
  default void checkRetentionCapacity() {}

  /**
   * Returns whether what the module stores outside the controller has exactly the definition {@code
   * table}. Asked on the leader.
   */
  default boolean isDefinitionStored(TableInfo table) {
    return true;
  }

  /**
   * Returns the table options that the module understands, each with a validator that throws {@link
   * IllegalArgumentException}. An option that no module names is refused.
   */
  default Map<String, Consumer<String>> getTableOptions() {
    return Map.of();
  }
}
