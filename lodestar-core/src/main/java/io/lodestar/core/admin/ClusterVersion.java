package io.lodestar.core.admin;

import static com.google.common.base.Preconditions.checkArgument;

import io.lodestar.core.rpc.RpcError;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.core.version.Release;

/**
 * The cluster's version. A finalization raises {@code required} first, and {@code active} once
 * every member has stored that, so no process that lacks a format can meet it.
 *
 * @param active the version whose formats the nodes write
 * @param required the version that every node's release must support
 */
public record ClusterVersion(int active, int required) {
  /** Also the version of metadata that a release before 0.4.0 wrote. */
  public static final ClusterVersion FIRST = of(Release.FIRST_VERSION);

  public ClusterVersion {
    checkArgument(
        active >= Release.FIRST_VERSION && active <= required,
        "invalid cluster version: active=%s, required=%s",
        active,
        required);
  }

  public static ClusterVersion of(int version) {
    return new ClusterVersion(version, version);
  }

  /** Throws {@link RpcError#FAILED_PRECONDITION} unless {@code version} is active. */
  public void checkFeature(String feature, int version) {
    if (active < version) {
      throw new RpcException(
          RpcError.FAILED_PRECONDITION,
          String.format(
              "%s needs cluster version %d, but the cluster is at version %d, which nodes of the earlier release can still read. Upgrade all nodes, and then run 'lodestar cluster finalize-upgrade'",
              feature, version, active));
    }
  }
}
