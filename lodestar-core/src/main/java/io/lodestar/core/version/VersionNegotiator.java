package io.lodestar.core.version;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.IntConsumer;

/**
 * Decides the protocol versions of one process's connections, for the real and the simulated
 * network. The process is a client until {@link #becomeServer}. Thread-safe.
 */
public final class VersionNegotiator {
  private final Release release;

  /** The offer of each connected server that a later version can outdate, by its close action. */
  private final Map<Runnable, VersionOffer> olderServers = new LinkedHashMap<>();

  private int activeVersion = VersionOffer.NO_VERSION;

  private volatile VersionOffer offer;
  private volatile IntConsumer memberVersionListener = version -> {};

  public VersionNegotiator(Release release) {
    this.release = release;
    offer = VersionOffer.ofClient(release);
  }

  public Release getRelease() {
    return release;
  }

  public VersionOffer getOffer() {
    return offer;
  }

  /**
   * Makes the process a server. {@code listener} gets, on any thread, the required version of each
   * member with which a handshake has failed.
   */
  public synchronized void becomeServer(IntConsumer listener) {
    memberVersionListener = listener;
    offer = new VersionOffer(release, /* server= */ true, VersionOffer.NO_VERSION);
  }

  /** Raises the required version, and closes the connections of servers that lack it. */
  public synchronized void requireVersion(int version) {
    if (version > offer.requiredVersion()) {
      offer = new VersionOffer(release, /* server= */ true, version);
      closeUnsupportedServers();
    }
  }

  /**
   * Closes the connections of members that had not stored {@code version} at their handshake. Such
   * a member may run on an old disk, although an earlier process of it has reported that version.
   */
  public synchronized void activateVersion(int version) {
    if (version > activeVersion) {
      activeVersion = version;
      closeUnsupportedServers();
    }
  }

  /**
   * Completes a handshake in which this side sends {@code sentOffer}.
   *
   * @param isPeerMember whether the peer has proved to be a node of the cluster
   */
  public Agreement negotiate(VersionOffer sentOffer, VersionOffer peerOffer, boolean isPeerMember)
      throws VersionMismatchException {
    try {
      return new Agreement(sentOffer.negotiateVersion(peerOffer), peerOffer.release());
    } catch (VersionMismatchException e) {
      if (isPeerMember && peerOffer.requiredVersion() != VersionOffer.NO_VERSION) {
        memberVersionListener.accept(peerOffer.requiredVersion());
      }
      throw e;
    }
  }

  /**
   * Runs {@code closeAction} once the peer of a new connection lacks the required version, or had
   * not stored the active one. Returns the action to run when the connection has closed.
   */
  public Runnable trackConnection(VersionOffer peerOffer, Runnable closeAction) {
    if (!peerOffer.server() || !isOutdated(peerOffer, release.maxVersion(), release.maxVersion())) {
      return () -> {};
    }
    synchronized (this) {
      olderServers.put(closeAction, peerOffer);
      // The version may have risen during the handshake.
      closeUnsupportedServers();
    }
    return () -> untrackConnection(closeAction);
  }

  private synchronized void untrackConnection(Runnable closeAction) {
    olderServers.remove(closeAction);
  }

  private void closeUnsupportedServers() {
    // An action may untrack its connection at once.
    new LinkedHashMap<>(olderServers)
        .forEach(
            (closeAction, peerOffer) -> {
              if (isOutdated(peerOffer, offer.requiredVersion(), activeVersion)) {
                olderServers.remove(closeAction);
                closeAction.run();
              }
            });
  }

  /** A server that has not joined the cluster gets no data on its connection. */
  private static boolean isOutdated(VersionOffer peer, int requiredVersion, int activeVersion) {
    return peer.release().maxVersion() < requiredVersion
        || (peer.requiredVersion() != VersionOffer.NO_VERSION
            && peer.requiredVersion() < activeVersion);
  }
}
