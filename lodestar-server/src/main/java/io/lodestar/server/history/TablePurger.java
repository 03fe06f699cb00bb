package io.lodestar.server.history;

import io.lodestar.core.rpc.Empty;
import io.lodestar.history.maintenance.PurgeTask;
import io.lodestar.server.concurrent.Backoff;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/**
 * Frees the blob space of purged tables: at once, and again after a plan lifetime, for the uploads
 * that were in progress at the drop.
 */
final class TablePurger {
  private final LeaderContext context;
  private final TaskDispatcher dispatcher;
  private final Backoff backoff;
  private final Map<UUID, Long> purgedAtNanos = new HashMap<>();
  private final Set<UUID> purgingTables = new HashSet<>();

  TablePurger(LeaderContext context, TaskDispatcher dispatcher) {
    this.context = context;
    this.dispatcher = dispatcher;
    backoff =
        new Backoff(
            context.getLoop(), "Deleting a dropped table", context.getService().getTickNanos());
  }

  boolean hasDeleted(UUID tableUuid) {
    return purgedAtNanos.containsKey(tableUuid);
  }

  void poll() {
    if (backoff.isWaiting()) {
      return;
    }
    long now = context.getLoop().getNanoTime();
    long lifetimeNanos = context.getOptions().planLifetime().toNanos();
    context
        .getState()
        .getDroppedTables()
        .forEach(
            (uuid, name) -> {
              Long purgedAt = purgedAtNanos.get(uuid);
              if ((purgedAt == null || now - purgedAt >= lifetimeNanos)
                  && purgingTables.add(uuid)) {
                purgeTable(uuid, name);
              }
            });
  }

  private void purgeTable(UUID uuid, String name) {
    dispatcher
        .submitTask(new PurgeTask(name, uuid))
        .thenCompose(
            _ -> {
              if (purgedAtNanos.remove(uuid) != null) {
                return context.propose(new HistoryCommand.ForgetTable(uuid));
              }
              purgedAtNanos.put(uuid, context.getLoop().getNanoTime());
              return CompletableFuture.completedFuture(Empty.INSTANCE);
            })
        .whenComplete(
            (_, failure) -> {
              purgingTables.remove(uuid);
              backoff.recordOutcome(failure);
            });
  }
}
