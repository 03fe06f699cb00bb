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
import java.util.function.Predicate;

/**
 * Frees the blob space of purged tables: at once, and again after a plan lifetime, for the uploads
 * that were in progress at the drop. A table that a restore has pinned loses only its name and
 * markers until the pin ends.
 */
final class TablePurger {
  private final LeaderContext context;
  private final TaskDispatcher dispatcher;
  private final Predicate<UUID> pinTester;
  private final Backoff backoff;
  private final Map<UUID, Long> purgedAtNanos = new HashMap<>();
  private final Set<UUID> unregisteredTables = new HashSet<>();
  private final Set<UUID> purgingTables = new HashSet<>();

  TablePurger(LeaderContext context, TaskDispatcher dispatcher, Predicate<UUID> pinTester) {
    this.pinTester = pinTester;
    this.context = context;
    this.dispatcher = dispatcher;
    backoff =
        new Backoff(
            context.getLoop(), "Deleting a dropped table", context.getService().getTickNanos());
  }

  /** Returns whether a restore can no longer find the table. */
  boolean hasDeleted(UUID tableUuid) {
    return unregisteredTables.contains(tableUuid);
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
              boolean isPinned = pinTester.test(uuid);
              boolean isDue =
                  isPinned
                      ? !hasDeleted(uuid)
                      : purgedAt == null || now - purgedAt >= lifetimeNanos;
              if (isDue && purgingTables.add(uuid)) {
                purgeTable(uuid, name, isPinned);
              }
            });
  }

  private void purgeTable(UUID uuid, String name, boolean keepsFiles) {
    dispatcher
        .submitTask(new PurgeTask(name, uuid, keepsFiles))
        .thenCompose(
            _ -> {
              unregisteredTables.add(uuid);
              if (keepsFiles) {
                return CompletableFuture.completedFuture(Empty.INSTANCE);
              }
              if (purgedAtNanos.remove(uuid) != null) {
                unregisteredTables.remove(uuid);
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
