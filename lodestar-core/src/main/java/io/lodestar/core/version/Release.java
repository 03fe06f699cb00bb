package io.lodestar.core.version;

import static com.google.common.base.Preconditions.checkArgument;

/**
 * A release of Lodestar, with the range of cluster versions whose formats it can read and write.
 * One cluster version names all formats together: on the wire, on disk and in the blob store.
 */
public record Release(String name, int minVersion, int maxVersion) {
  /** The cluster version of release 0.4.0. Data of earlier releases counts as this version. */
  public static final int FIRST_VERSION = 1;

  /** This build. See docs/reference/compatibility.md before changing its range. */
  public static final Release CURRENT = new Release("0.4.0", 1, 1);

  public Release {
    checkArgument(name != null && !name.isEmpty(), "a release has no name");
    checkArgument(
        minVersion >= FIRST_VERSION && minVersion <= maxVersion,
        "release %s has minVersion=%s and maxVersion=%s",
        name,
        minVersion,
        maxVersion);
  }

  public boolean supportsVersion(int version) {
    return version >= minVersion && version <= maxVersion;
  }

  /** Returns why a node of this release cannot run at {@code clusterVersion}, and the next step. */
  public String describeUnsupportedVersion(int clusterVersion) {
    return clusterVersion > maxVersion
        ? String.format(
            "%s is too old for this cluster, whose upgrade to cluster version %d was finalized and cannot be rolled back. Start the node with a release that supports version %d",
            this, clusterVersion, clusterVersion)
        : String.format(
            "%s is too new for this cluster, which is at cluster version %d. Upgrade one release at a time: run all nodes on a release that supports versions %d and %d, and then 'lodestar cluster finalize-upgrade'",
            this, clusterVersion, clusterVersion, clusterVersion + 1);
  }

  @Override
  public String toString() {
    return minVersion == maxVersion
        ? String.format("release %s (cluster version %d)", name, maxVersion)
        : String.format("release %s (cluster versions %d to %d)", name, minVersion, maxVersion);
  }
}
