package io.lodestar.core.rpc;

import io.lodestar.core.security.Caller;
import io.lodestar.core.security.Permission;
import io.lodestar.core.version.Release;
import org.jspecify.annotations.Nullable;

/**
 * What a handler knows about a call besides its request.
 *
 * @param timeoutNanos how long the caller waits, counted from the call's arrival
 * @param callerRelease null for a call within the process, or one that a node has forwarded
 */
public record RpcContext(Caller caller, long timeoutNanos, @Nullable Release callerRelease) {
  public RpcContext(Caller caller, long timeoutNanos) {
    this(caller, timeoutNanos, null);
  }

  /** Throws {@link RpcError#PERMISSION_DENIED} unless the caller holds {@code permission}. */
  public void checkPermission(Permission permission, String tableName) {
    if (!caller.hasPermission(permission, tableName)) {
      throw new RpcException(
          RpcError.PERMISSION_DENIED, caller.formatDenial(permission, tableName));
    }
  }
}
