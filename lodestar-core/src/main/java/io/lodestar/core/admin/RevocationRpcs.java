package io.lodestar.core.admin;

import io.lodestar.core.rpc.Empty;
import io.lodestar.core.rpc.RpcMethod;
import io.lodestar.core.security.Permission;
import java.util.List;
import java.util.UUID;

/** The calls that change and read {@link ClusterMetadata#revokedCallers}. */
public final class RevocationRpcs {
  /** Without {@code revoked}, it ends a revocation. */
  public record SetRevocation(UUID requestId, String callerName, boolean revoked) {}

  /** The members that have not confirmed the change. They apply it once they reach a peer. */
  public record Propagation(List<Integer> pendingNodeIds) {}

  public record RevokedCallers(List<String> names) {}

  public static final RpcMethod<SetRevocation, Propagation> SET_REVOCATION =
      RpcMethod.of("admin.setRevocation", SetRevocation.class, Propagation.class, Permission.ADMIN);

  /** Gives the names that the called node refuses. It needs no controller. */
  public static final RpcMethod<Empty, RevokedCallers> LIST_REVOKED_CALLERS =
      RpcMethod.of("admin.listRevokedCallers", Empty.class, RevokedCallers.class, Permission.ADMIN);

  private RevocationRpcs() {}
}
