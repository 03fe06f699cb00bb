package io.lodestar.server.history;

import io.lodestar.core.rpc.Empty;
import io.lodestar.history.blob.BlobStore;
import io.lodestar.history.maintenance.PurgeTask;
import io.lodestar.history.metadata.HistoryStore;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One controller leader's copy for a restore request. It is registered in the blob store, because
 * no table refers to a copy that an election interrupts, and so no purge would ever erase it.
 */
record RestoreAttempt(
    LeaderContext context,
    TaskDispatcher dispatcher,
    UUID requestId,
    String tableName,
    UUID tableUuid) {
  private static final Logger LOG = LoggerFactory.getLogger(RestoreAttempt.class);

  /** Blocks. */
  void registerCopy() {
    getBlobStore().write(getDirectory() + "/" + tableUuid, new byte[0]);
  }

  void discardCopy() {
    deleteCopy(tableUuid);
  }

  /** Requires that this attempt has created the table, after which no other attempt can. */
  void discardOtherCopies() {
    context
        .runBlocking(
            () -> {
              unregisterCopy(tableUuid);
              return getStore().listUuids(getDirectory());
            })
        .thenAccept(
            uuids ->
                uuids.stream()
                    .filter(
                        uuid ->
                            !uuid.equals(tableUuid)
                                && !context.getState().getRetainedTables().containsKey(uuid))
                    .forEach(this::deleteCopy))
        .whenComplete((_, failure) -> logFailure(failure));
  }

  private void deleteCopy(UUID uuid) {
    dispatcher
        .submitTask(new PurgeTask(tableName, uuid))
        .thenCompose(
            _ ->
                context.runBlocking(
                    () -> {
                      unregisterCopy(uuid);
                      return Empty.INSTANCE;
                    }))
        .whenComplete((_, failure) -> logFailure(failure));
  }

  private void unregisterCopy(UUID uuid) {
    getBlobStore().delete(List.of(getDirectory() + "/" + uuid));
  }

  private void logFailure(@Nullable Throwable failure) {
    if (failure != null) {
      LOG.warn(
          "Cannot delete an unused copy that {} lists: {}", getDirectory(), failure.toString());
    }
  }

  private String getDirectory() {
    return "restores/" + requestId;
  }

  private BlobStore getBlobStore() {
    return getStore().getBlobStore();
  }

  private HistoryStore getStore() {
    return context.getService().getReader().getStore();
  }
}
