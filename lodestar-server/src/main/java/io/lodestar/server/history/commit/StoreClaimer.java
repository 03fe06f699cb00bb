package io.lodestar.server.history.commit;

import static java.util.Objects.requireNonNull;

import io.lodestar.core.rpc.Empty;
import io.lodestar.history.blob.BlobStore;
import io.lodestar.history.blob.StoreIdentity;
import io.lodestar.server.history.state.HistoryCommand;
import io.lodestar.server.history.store.StoreRequirements;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Gives exactly one blob store the cluster's {@link StoreIdentity}, on the controller's leader. It
 * does so when history is first needed, so that the nodes of a new cluster have joined and can
 * outvote a leader with the wrong location.
 */
final class StoreClaimer {
  private final LeaderContext context;
  private final BlobStore blobs;
  private @Nullable CompletableFuture<Empty> attempt;

  /** {@code blobs} is the node's store without a check of its identity. */
  StoreClaimer(LeaderContext context, BlobStore blobs) {
    this.context = context;
    this.blobs = blobs;
  }

  /** Completes once this node's store has the identity, and fails if it cannot get it now. */
  CompletableFuture<Empty> claimStore() {
    if (attempt == null || attempt.isCompletedExceptionally()) {
      var identity =
          new StoreIdentity(
              blobs,
              context.getController().getMetadata().clusterId(),
              context.getService().getReader().getStore().getBlobStore().getGenerations());
      attempt = chooseStore(identity).thenCompose(_ -> confirmClaim(identity));
    }
    return attempt;
  }

  private CompletableFuture<Empty> chooseStore(StoreIdentity identity) {
    if (context.getState().findStoreId() != null) {
      return CompletableFuture.completedFuture(Empty.INSTANCE);
    }
    var requirements =
        StoreRequirements.of(context.getController().getMetadata(), context.getState());
    RandomGenerator random = context.getLoop().getRandom();
    var newStoreId = new UUID(random.nextLong(), random.nextLong());
    return context
        .runBlocking(
            () -> {
              // A forced recovery can make the controller forget its choice.
              UUID storeId = identity.findStoreId();
              if (storeId != null) {
                return storeId;
              }
              requirements.checkStore(blobs);
              identity.writeClaim(newStoreId);
              // The volume may have been unmounted before the write.
              requirements.checkSharedByMajority(blobs);
              identity.checkClaim(newStoreId);
              return newStoreId;
            })
        .thenCompose(storeId -> context.propose(new HistoryCommand.ChooseStore(storeId)));
  }

  private CompletableFuture<Empty> confirmClaim(StoreIdentity identity) {
    UUID storeId = requireNonNull(context.getState().findStoreId());
    return context.runBlocking(
        () -> {
          identity.confirmClaim(storeId);
          return Empty.INSTANCE;
        });
  }
}
