package io.lodestar.core.admin;

import io.lodestar.core.rpc.RpcMethod;
import io.lodestar.core.security.Permission;

/** The calls that confirm a node's disk. Every node serves them, without the controller. */
public final class DiskRpcs {
  public record NodeReference(int nodeId) {}

  /** One process of a node. */
  public record NodeStart(int nodeId, long startId) {}

  /** {@code wasUnproven} is false if the disk needed no confirmation, or already had one. */
  public record Confirmation(boolean wasUnproven) {}

  public static final RpcMethod<NodeReference, NodeStart> GET_NODE_START =
      RpcMethod.of("admin.getNodeStart", NodeReference.class, NodeStart.class, Permission.ADMIN);

  /**
   * Fails with {@code FAILED_PRECONDITION} if the disk is known to be old, empty or damaged, or if
   * the node has restarted, so that a delayed call cannot confirm another disk.
   */
  public static final RpcMethod<NodeStart, Confirmation> CONFIRM_DISK =
      RpcMethod.of("admin.confirmDisk", NodeStart.class, Confirmation.class, Permission.ADMIN);

  /** Like {@link #CONFIRM_DISK}, but accepts a disk that counts as old and has all of its logs. */
  public static final RpcMethod<NodeStart, Confirmation> FORCE_CONFIRM_DISK =
      RpcMethod.of("admin.forceConfirmDisk", NodeStart.class, Confirmation.class, Permission.ADMIN);

  private DiskRpcs() {}
}
