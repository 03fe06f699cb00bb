package io.lodestar.server.history.store;

import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.rpc.RpcError;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.history.blob.BlobStore;
import io.lodestar.history.metadata.HistoryStore;
import io.lodestar.history.metadata.Marker;
import io.lodestar.history.metadata.TableStore;
import io.lodestar.server.history.state.HistoryState;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/**
 * What a blob store must hold before it gets the cluster's identity.
 *
 * @param registrationNames the objects of all members, of which it needs a majority
 */
public record StoreRequirements(List<String> registrationNames, List<PublishedCommit> commits) {
  public record PublishedCommit(String tableName, UUID tableUuid, long sequence, String head) {}

  public static StoreRequirements of(ClusterMetadata metadata, HistoryState state) {
    List<PublishedCommit> commits = new ArrayList<>();
    metadata
        .tables()
        .forEach(
            (id, table) -> {
              Marker marker = state.getTable(id).getPublished();
              if (marker.sequence() > 0) {
                commits.add(
                    new PublishedCommit(
                        table.info().name(),
                        table.info().uuid(),
                        marker.sequence(),
                        marker.head()));
              }
            });
    return new StoreRequirements(
        metadata.getMembers().stream()
            .map(
                member ->
                    MemberRegistry.getObjectName(metadata.clusterId(), member.info().address()))
            .toList(),
        commits);
  }

  /** Throws {@link RpcError#UNAVAILABLE} with what {@code blobs} lacks. Blocks. */
  public void checkStore(BlobStore blobs) {
    checkSharedByMajority(blobs);
    commits.forEach(commit -> checkCommit(blobs, commit));
  }

  /**
   * Throws {@link RpcError#UNAVAILABLE} if {@code blobs} predates a table's newest commit. It reads
   * no marker, so that one table's damaged commit does not stop the others. Blocks.
   */
  public void checkNotOutdated(BlobStore blobs) {
    for (PublishedCommit commit : commits) {
      TableStore store = new HistoryStore(blobs, 0).getTable(commit.tableUuid());
      if (!store.hasMarker(commit.sequence()) && store.findLatestSequence() < commit.sequence()) {
        checkCommit(blobs, commit);
      }
    }
  }

  public void checkSharedByMajority(BlobStore blobs) {
    int requiredCount = registrationNames.size() / 2 + 1;
    long registeredCount =
        registrationNames.stream().filter(blobs::exists).limit(requiredCount).count();
    if (registeredCount < requiredCount) {
      throw newRefusal(
          blobs,
          "only %d of %d nodes have registered in it, which each does when it starts"
              .formatted(registeredCount, registrationNames.size()));
    }
  }

  /** The marker of the published commit may be unwritten, or superseded after a forced recovery. */
  private static void checkCommit(BlobStore blobs, PublishedCommit published) {
    TableStore store = new HistoryStore(blobs, 0).getTable(published.tableUuid());
    long sequence = store.findLatestSequence();
    String head =
        sequence >= published.sequence() ? store.readMarker(sequence).head() : published.head();
    if (sequence < published.sequence() - 1 || !blobs.exists(store.getBlobName(head))) {
      throw newRefusal(
          blobs,
          "%s lacks commit %d of table '%s'"
              .formatted(store.getDirectory(), published.sequence(), published.tableName()));
    }
  }

  private static RpcException newRefusal(BlobStore blobs, String reason) {
    return new RpcException(
        RpcError.UNAVAILABLE,
        "%s is not the blob store of this cluster: %s; all nodes must share one blob.location"
            .formatted(blobs, reason));
  }
}
