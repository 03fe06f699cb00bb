package io.lodestar.core.admin;

import io.lodestar.core.rpc.Empty;
import io.lodestar.core.rpc.RpcMethod;
import io.lodestar.core.security.Permission;

/** The calls of a rolling upgrade. */
public final class UpgradeRpcs {
  /** Names its version, so that a late copy cannot finalize a later upgrade. */
  public record FinalizeUpgrade(int version) {}

  /** Succeeds once the version is active. Idempotent. */
  public static final RpcMethod<FinalizeUpgrade, Empty> FINALIZE_UPGRADE =
      RpcMethod.of("admin.finalizeUpgrade", FinalizeUpgrade.class, Empty.class, Permission.ADMIN);

  private UpgradeRpcs() {}
}
