package io.lodestar.core.rpc;

import io.lodestar.core.security.Caller;
import io.lodestar.core.security.Permission;

/**
 * What a handler knows about a call besides its request.
 *
 * @param timeoutNanos how long the caller waits, counted from the call's arrival
 */
public record RpcContext(Caller caller, long timeoutNanos) {
  /** Throws {@link RpcError#PERMISSION_DENIED} unless the caller holds {@code permission}. */
  public void checkPermission(Permission permission, String tableName) {
    if (!caller.hasPermission(permission, tableName)) {
      throw new RpcException(
          RpcError.PERMISSION_DENIED, caller.formatDenial(permission, tableName));
    }
  }
}
