package io.lodestar.server.history.commit;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.lodestar.core.admin.MetadataVersions;
import io.lodestar.core.rpc.Empty;
import io.lodestar.history.metadata.HistoryStore;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/** A forced recovery can undo a purge whose tombstone would keep the table from being restored. */
final class UndonePurges {
  private UndonePurges() {}

  /** Deletes the tombstone of {@code tableUuid}, if it has one although it is in the metadata. */
  static CompletableFuture<Empty> deleteTombstone(LeaderContext context, UUID tableUuid) {
    if (MetadataVersions.countRecoveries(context.getController().getMetadata().version()) == 0) {
      return completedFuture(Empty.INSTANCE);
    }
    HistoryStore histories = context.getService().getReader().getStore();
    return context
        .runBlocking(() -> histories.isUnregistered(tableUuid))
        .thenCompose(
            hasTombstone ->
                hasTombstone ? confirmTableExists(context, tableUuid) : completedFuture(false))
        .thenCompose(
            isUndone ->
                isUndone
                    ? context.runBlocking(
                        () -> {
                          histories.deleteTombstone(tableUuid);
                          return Empty.INSTANCE;
                        })
                    : completedFuture(Empty.INSTANCE));
  }

  /** A deposed leader must not delete the tombstone of its successor's purge. */
  private static CompletableFuture<Boolean> confirmTableExists(
      LeaderContext context, UUID tableUuid) {
    return context
        .getController()
        .confirmLeadership()
        .thenApply(_ -> context.findTable(tableUuid) != null);
  }
}
