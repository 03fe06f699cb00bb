package io.lodestar.core.admin;

import io.lodestar.core.row.Timestamps;
import io.lodestar.core.rpc.RpcMethod;
import io.lodestar.core.security.Permission;
import java.util.List;

/** The call by which an operator reads an {@link ErasureStatus}. */
public final class ErasureRpcs {
  /** Served by the controller's leader, which asks every shard of every node. */
  public static final RpcMethod<StatusRequest, StatusResponse> GET_STATUS =
      RpcMethod.ofTable(
          "admin.getErasureStatus",
          StatusRequest.class,
          StatusResponse.class,
          Permission.ADMIN,
          StatusRequest::table);

  /** Names a table. */
  public record StatusRequest(String table) {}

  /** An {@link ErasureStatus}, in which 0 stands for an unknown time. */
  public record StatusResponse(
      long erasedBeforeMicros,
      long deadlineMicros,
      List<String> obstacles,
      List<String> exclusions) {
    public ErasureStatus toStatus() {
      return new ErasureStatus(
          erasedBeforeMicros == 0 ? null : Timestamps.toInstant(erasedBeforeMicros),
          Timestamps.toInstant(deadlineMicros),
          obstacles,
          exclusions);
    }
  }

  private ErasureRpcs() {}
}
