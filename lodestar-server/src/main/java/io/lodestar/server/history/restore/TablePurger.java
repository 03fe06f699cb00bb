package io.lodestar.server.history.restore;

import io.lodestar.core.rpc.Empty;
import io.lodestar.history.maintenance.PurgeTask;
import io.lodestar.server.concurrent.Backoff;
import io.lodestar.server.history.commit.LeaderContext;
import io.lodestar.server.history.commit.TaskDispatcher;
import io.lodestar.server.history.state.HistoryCommand;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Frees the blob space of purged tables. The markers go at once. The files stay for a plan
 * lifetime, like all that a published head reaches, since a backup may have saved the markers, and
 * for as long as a restore pins them. A second deletion follows after another plan lifetime, for
 * the uploads that were in progress.
 */
public final class TablePurger {
  private static final Logger LOG = LoggerFactory.getLogger(TablePurger.class);

  private final LeaderContext context;
  private final TaskDispatcher dispatcher;
  private final Predicate<UUID> pinTester;
  private final Backoff backoff;
  private final Map<UUID, Long> attemptedAtNanos = new HashMap<>();
  private final Set<UUID> unregisteredTables = new HashSet<>();
  private final Set<UUID> emptiedTables = new HashSet<>();
  private final Set<UUID> purgingTables = new HashSet<>();

  public TablePurger(LeaderContext context, TaskDispatcher dispatcher, Predicate<UUID> pinTester) {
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

  public void poll() {
    if (backoff.isWaiting()) {
      return;
    }

    context
        .getState()
        .getDroppedTables()
        .forEach(
            (uuid, name) -> {
              if ((!hasDeleted(uuid) || isDeletionDue(uuid)) && purgingTables.add(uuid)) {
                (hasDeleted(uuid) ? deleteUnlessPinned(uuid, name) : unregisterTable(uuid, name))
                    .whenComplete(
                        (_, failure) -> {
                          purgingTables.remove(uuid);
                          backoff.recordOutcome(failure);
                        });
              }
            });
  }

  private boolean isDeletionDue(UUID uuid) {
    Duration lifetime = context.getOptions().planLifetime();
    Long startAgeMicros = context.getState().getPurges().findUnregistrationAgeMicros(uuid);
    Long attemptedAt = attemptedAtNanos.get(uuid);
    return startAgeMicros != null
        && context.getController().getAgeMicros() - startAgeMicros
            >= TimeUnit.MICROSECONDS.convert(lifetime)
        && (attemptedAt == null
            || context.getLoop().getNanoTime() - attemptedAt >= lifetime.toNanos())
        && !pinTester.test(uuid);
  }

  private CompletableFuture<?> unregisterTable(UUID uuid, String name) {
    return dispatcher
        .submitTask(new PurgeTask(name, uuid, /* keepsFiles= */ true))
        .thenCompose(
            _ ->
                context.propose(
                    new HistoryCommand.RecordUnregistration(
                        uuid, context.getController().getAgeMicros())))
        .thenRun(() -> unregisteredTables.add(uuid));
  }

  private CompletableFuture<?> deleteUnlessPinned(UUID uuid, String name) {
    return context
        .runBlocking(context.getExternalPins(uuid)::readPins)
        .thenCompose(
            pins -> {
              if (pins.isEmpty()) {
                return deleteFiles(uuid, name);
              }
              LOG.warn(
                  "The files of purged table '{}' stay while other clusters' restores hold the pins {}",
                  name,
                  pins.keySet());
              return delayNextAttempt(uuid);
            });
  }

  private CompletableFuture<Empty> deleteFiles(UUID uuid, String name) {
    return dispatcher
        .submitTask(new PurgeTask(name, uuid, /* keepsFiles= */ false))
        .thenCompose(
            _ -> {
              if (emptiedTables.add(uuid)) {
                return delayNextAttempt(uuid);
              }
              emptiedTables.remove(uuid);
              unregisteredTables.remove(uuid);
              attemptedAtNanos.remove(uuid);
              return context.propose(new HistoryCommand.ForgetTable(uuid));
            });
  }

  private CompletableFuture<Empty> delayNextAttempt(UUID uuid) {
    attemptedAtNanos.put(uuid, context.getLoop().getNanoTime());
    return CompletableFuture.completedFuture(Empty.INSTANCE);
  }
}
