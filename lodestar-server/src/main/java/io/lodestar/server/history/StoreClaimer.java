package io.lodestar.server.history;

import static java.util.Objects.requireNonNull;

import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.admin.NodeMetadata;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.rpc.Empty;
import io.lodestar.core.rpc.RpcError;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.history.blob.BlobStore;
import io.lodestar.history.blob.StoreIdentity;
import io.lodestar.history.metadata.HistoryStore;
import io.lodestar.history.metadata.Marker;
import io.lodestar.history.metadata.TableStore;
import io.lodestar.server.node.MemberRegistry;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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
      var identity = new StoreIdentity(blobs, context.getController().getMetadata().clusterId());
      attempt = chooseStore(identity).thenCompose(_ -> confirmClaim(identity));
    }
    return attempt;
  }

  private CompletableFuture<Empty> chooseStore(StoreIdentity identity) {
    if (context.getState().findStoreId() != null) {
      return CompletableFuture.completedFuture(Empty.INSTANCE);
    }
    ClusterMetadata metadata = context.getController().getMetadata();
    Map<TableInfo, Marker> commits = new LinkedHashMap<>();
    metadata
        .tables()
        .forEach(
            (id, table) ->
                commits.put(table.info(), context.getState().getTable(id).getPublished()));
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
              checkSharedByMajority(metadata);
              commits.forEach(this::checkCommit);
              identity.writeClaim(newStoreId);
              // The volume may have been unmounted before the write.
              checkSharedByMajority(metadata);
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

  private void checkSharedByMajority(ClusterMetadata metadata) {
    List<NodeMetadata> members = metadata.getMembers();
    int requiredCount = members.size() / 2 + 1;
    long registeredCount =
        members.stream()
            .map(
                member ->
                    MemberRegistry.getObjectName(metadata.clusterId(), member.info().address()))
            .filter(blobs::exists)
            .limit(requiredCount)
            .count();
    if (registeredCount < requiredCount) {
      throw newRefusal(
          "only " + registeredCount + " of " + members.size() + " nodes have registered in it");
    }
  }

  /** The marker of the published commit may be unwritten, or superseded after a forced recovery. */
  private void checkCommit(TableInfo table, Marker published) {
    if (published.sequence() == 0) {
      return;
    }
    TableStore store = new HistoryStore(blobs, 0).getTable(table.uuid());
    long sequence = store.findLatestSequence();
    String head =
        sequence >= published.sequence() ? store.readMarker(sequence).head() : published.head();
    if (sequence < published.sequence() - 1 || !blobs.exists(store.getBlobName(head))) {
      throw newRefusal(
          "%s lacks commit %d of table '%s'"
              .formatted(store.getDirectory(), published.sequence(), table.name()));
    }
  }

  private RpcException newRefusal(String reason) {
    return new RpcException(
        RpcError.UNAVAILABLE,
        "%s is not the blob store of this cluster: %s; all nodes must share one blob.location"
            .formatted(blobs, reason));
  }
}
