package io.lodestar.core.version;

import static com.google.common.base.Preconditions.checkArgument;

/**
 * What one side of a handshake says about its versions.
 *
 * @param server whether the sender is a server process, also one that has not joined a cluster
 * @param requiredVersion the cluster version below which the sender will never run again, or {@link
 *     #NO_VERSION} unless it is a member of a cluster
 */
public record VersionOffer(Release release, boolean server, int requiredVersion) {
  public static final int NO_VERSION = 0;

  public VersionOffer {
    checkArgument(
        requiredVersion == NO_VERSION || (server && release.supportsVersion(requiredVersion)),
        "requiredVersion=%s is invalid for %s with server=%s",
        requiredVersion,
        release,
        server);
  }

  public static VersionOffer ofClient(Release release) {
    return new VersionOffer(release, /* server= */ false, NO_VERSION);
  }

  /**
   * Returns the protocol version of a connection with {@code peer}: the highest that both support,
   * and at most the cluster's. Both sides compute the same result.
   */
  public int negotiateVersion(VersionOffer peer) throws VersionMismatchException {
    int version = Math.min(getHighestVersion(), peer.getHighestVersion());
    if (server && peer.server) {
      checkServer(peer);
      peer.checkServer(this);
    }
    if (!release.supportsVersion(version) || !peer.release.supportsVersion(version)) {
      throw new VersionMismatchException(
          server ? describeMismatch(peer) : peer.describeMismatch(this),
          /* permanent= */ !server || !peer.server);
    }
    return version;
  }

  private int getHighestVersion() {
    return requiredVersion == NO_VERSION ? release.maxVersion() : requiredVersion;
  }

  /**
   * Refuses a server that could receive formats which it cannot read, now or after a rollback. No
   * such refusal is permanent, because the server will restart or catch up.
   */
  private void checkServer(VersionOffer peer) throws VersionMismatchException {
    if (requiredVersion == NO_VERSION || requiredVersion < peer.requiredVersion) {
      return;
    }
    if (!peer.release.supportsVersion(requiredVersion)) {
      throw new VersionMismatchException(
          peer.release.describeUnsupportedVersion(requiredVersion), /* permanent= */ false);
    }
    if (peer.requiredVersion != NO_VERSION && peer.requiredVersion < requiredVersion) {
      throw new VersionMismatchException(
          "one node has yet to store cluster version " + requiredVersion, /* permanent= */ false);
    }
  }

  /** Called on a server's offer. */
  private String describeMismatch(VersionOffer peer) {
    if (peer.server) {
      return String.format(
          "a node of %s and a node of %s have no cluster version in common. Start them with the same release",
          release, peer.release);
    }
    if (peer.release.maxVersion() < release.minVersion()) {
      return String.format(
          "the client's %s is too old for the node's %s. Upgrade the client to release %s",
          peer.release, release, release.name());
    }
    return String.format(
        "the client's %s is too new for the node's %s at cluster version %d. Use a client of release %s, or upgrade the nodes and run 'lodestar cluster finalize-upgrade'",
        peer.release, release, getHighestVersion(), release.name());
  }
}
