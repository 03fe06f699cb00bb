package io.lodestar.server.node;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.lodestar.core.rpc.Empty;
import io.lodestar.server.controller.Controller;
import io.lodestar.server.controller.DeltaCache;
import java.util.concurrent.CompletableFuture;

/**
 * Copies committed metadata from this node's controller replica to its {@link MetadataCache}. A
 * leader can be lost after adding a learner but before distributing that placement. The learner
 * then has no replica, and a forced recovery would wait for its response indefinitely.
 */
final class LocalMetadataSync {
  private final int selfId;
  private final Controller controller;
  private final MetadataCache cache;

  LocalMetadataSync(int selfId, Controller controller, MetadataCache cache) {
    this.selfId = selfId;
    this.controller = controller;
    this.cache = cache;
  }

  CompletableFuture<Empty> updateCache() {
    // A forced recovery can apply a previously uncommitted edit, and then discard it.
    if (!cache.listUnrecordedLostNodes().isEmpty()) {
      return completedFuture(Empty.INSTANCE);
    }
    long cachedVersion = cache.getMetadata().version();
    return cache.applyDelta(
        controller
            .findAppliedMetadata()
            .map(applied -> new DeltaCache().getDelta(applied, cachedVersion, selfId))
            .orElse(null));
  }
}
