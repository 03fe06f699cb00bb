package io.lodestar.core.admin;

import io.lodestar.core.rpc.Empty;
import io.lodestar.core.rpc.RpcMethod;
import io.lodestar.core.security.Permission;

/** The calls that read a node's clocks. */
public final class ClockRpcs {
  /** The greatest error of the cluster time, while a majority of clocks is right. */
  public static final long MAX_SKEW_MICROS = 1_000_000;

  /** Names the calling node. */
  public record ClockRequest(int nodeId) {}

  /** A time since the epoch. */
  public record Time(long micros) {}

  public static final RpcMethod<ClockRequest, Time> READ_WALL_CLOCK =
      RpcMethod.of("clock.readWallClock", ClockRequest.class, Time.class, Permission.NODE);

  /** Fails with {@code UNAVAILABLE} unless a majority of clocks agree. */
  public static final RpcMethod<Empty, Time> GET_CLUSTER_TIME =
      RpcMethod.of("clock.getClusterTime", Empty.class, Time.class, Permission.AUTHENTICATED);

  private ClockRpcs() {}
}
