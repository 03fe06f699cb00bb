package io.lodestar.core.admin;

import io.lodestar.core.rpc.RpcMethod;
import io.lodestar.core.security.Permission;
import java.util.UUID;

/** The call by which an operator reads or resets a bucket's horizon of idempotency keys. */
public final class KeyHorizonRpcs {
  /** Served by the shard of the bucket's leader, which answers after it has committed an entry. */
  public static final RpcMethod<KeyHorizonRequest, KeyHorizon> KEY_HORIZON =
      RpcMethod.ofTable(
          "admin.keyHorizon",
          KeyHorizonRequest.class,
          KeyHorizon.class,
          Permission.ADMIN,
          KeyHorizonRequest::table);

  /** If {@code isReset}, a horizon in the future is first lowered to the cluster time. */
  public record KeyHorizonRequest(String table, UUID tableUuid, long groupId, boolean isReset) {}

  /** {@code horizonMillis} is 0 if the bucket has forgotten no key. */
  public record KeyHorizon(long horizonMillis) {}

  private KeyHorizonRpcs() {}
}
