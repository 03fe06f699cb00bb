package io.lodestar.server.node;

import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.rpc.Empty;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.core.version.Release;
import io.lodestar.core.version.VersionNegotiator;
import io.lodestar.core.version.VersionOffer;
import io.lodestar.server.concurrent.Futures;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a node from running at a cluster version that its release does not support. The node offers
 * a required version to its peers only once that is durable. Used on the control loop.
 */
final class VersionGuard {
  private static final Logger LOG = LoggerFactory.getLogger(VersionGuard.class);

  private final VersionNegotiator negotiator;
  private final NodeStore store;
  private final Executor storeExecutor;
  private final EventLoop loop;
  private final Consumer<Throwable> failureHandler;
  private boolean isStoring;

  VersionGuard(
      VersionNegotiator negotiator,
      NodeStore store,
      Executor storeExecutor,
      EventLoop loop,
      Consumer<Throwable> failureHandler) {
    this.negotiator = negotiator;
    this.store = store;
    this.storeExecutor = storeExecutor;
    this.loop = loop;
    this.failureHandler = failureHandler;
    negotiator.becomeServer(version -> loop.execute(() -> adoptPeerVersion(version)));
  }

  /**
   * Throws {@link UnsupportedVersionException} unless the release supports a durable version.
   * Thread-safe.
   */
  void requireVersion(int version) {
    if (version > negotiator.getOffer().requiredVersion()) {
      checkSupported(version);
      negotiator.requireVersion(version);
    }
  }

  /**
   * Throws {@link UnsupportedVersionException} unless the release supports both versions of the
   * metadata.
   */
  void checkMetadata(ClusterMetadata metadata) {
    checkSupported(metadata.clusterVersion().required());
    checkSupported(metadata.clusterVersion().active());
  }

  /** Like {@link #requireVersion}, for durable metadata. */
  void adoptMetadata(ClusterMetadata metadata) {
    checkMetadata(metadata);
    requireVersion(metadata.clusterVersion().required());
    negotiator.activateVersion(metadata.clusterVersion().active());
  }

  Release getRelease() {
    return negotiator.getRelease();
  }

  /** A node that missed a finalization, as with a restored disk, learns of it in a handshake. */
  private void adoptPeerVersion(int version) {
    int ownVersion = negotiator.getOffer().requiredVersion();
    if (version <= ownVersion || isStoring) {
      return;
    }
    if (!negotiator.getRelease().supportsVersion(version)) {
      failureHandler.accept(createRefusal(version));
    } else if (ownVersion != VersionOffer.NO_VERSION) {
      isStoring = true;
      Futures.callBlocking(
              storeExecutor,
              loop,
              () -> {
                store.raiseClusterVersion(version);
                return Empty.INSTANCE;
              })
          .whenComplete(
              (_, failure) -> {
                isStoring = false;
                if (failure == null) {
                  requireVersion(version);
                } else {
                  LOG.warn("Cannot store cluster version {}", version, failure);
                }
              });
    }
  }

  private void checkSupported(int version) {
    if (!negotiator.getRelease().supportsVersion(version)) {
      throw createRefusal(version);
    }
  }

  private UnsupportedVersionException createRefusal(int version) {
    return new UnsupportedVersionException(getRelease().describeUnsupportedVersion(version));
  }
}
