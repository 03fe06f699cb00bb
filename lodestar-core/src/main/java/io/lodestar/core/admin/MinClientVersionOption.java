package io.lodestar.core.admin;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Ints;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.rpc.RpcContext;
import io.lodestar.core.rpc.RpcError;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.core.version.Release;

/**
 * The table option that names the cluster version which a client must support. Clients decode a
 * table's Parquet files themselves, so these may use only the formats of that version.
 */
public final class MinClientVersionOption {
  public static final String NAME = "min-client-version";

  private MinClientVersionOption() {}

  public static int getVersion(TableInfo table) {
    String text = table.options().get(NAME);
    return text == null ? Release.FIRST_VERSION : parseVersion(text);
  }

  /** Throws {@link IllegalArgumentException} unless {@code text} is a cluster version. */
  public static int parseVersion(String text) {
    Integer version = Ints.tryParse(text);
    checkArgument(
        version != null && version >= Release.FIRST_VERSION,
        "invalid %s='%s'; expected a cluster version, such as %s",
        NAME,
        text,
        Release.FIRST_VERSION);
    return version;
  }

  /** Refuses a table that needs a version which is not active, or a lower one than before. */
  public static void checkChange(ClusterMetadata metadata, TableInfo table) {
    int version = getVersion(table);
    metadata.clusterVersion().checkFeature(NAME + "=" + version, version);
    TableMetadata previous = metadata.tables().get(table.id());
    if (previous != null && version < getVersion(previous.info())) {
      throw new RpcException(
          RpcError.FAILED_PRECONDITION,
          String.format(
              "table '%s' has %s=%d, which cannot be lowered: its history may have files of that version",
              table.name(), NAME, getVersion(previous.info())));
    }
  }

  /** Throws {@link RpcError#FAILED_PRECONDITION} if the caller is too old for {@code table}. */
  public static void checkCaller(TableInfo table, RpcContext context) {
    Release release = context.callerRelease();
    int version = getVersion(table);
    if (release != null && release.maxVersion() < version) {
      throw new RpcException(
          RpcError.FAILED_PRECONDITION,
          String.format(
              "table '%s' has %s=%d, and the client's %s is too old for it. Upgrade the client to a release that supports cluster version %d",
              table.name(), NAME, version, release, version));
    }
  }
}
