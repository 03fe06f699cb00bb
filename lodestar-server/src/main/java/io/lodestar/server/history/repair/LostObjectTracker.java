package io.lodestar.server.history.repair;

import com.google.common.collect.ImmutableSortedMap;
import io.lodestar.core.rpc.Empty;
import io.lodestar.core.rpc.RpcError;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.history.maintenance.MetadataChecker;
import io.lodestar.history.maintenance.VerifyFileTask;
import io.lodestar.history.metadata.Head;
import io.lodestar.server.history.commit.LeaderContext;
import io.lodestar.server.history.commit.TablePublisher;
import io.lodestar.server.history.commit.TaskDispatcher;
import io.lodestar.server.history.state.HistoryCommand;
import io.lodestar.server.history.state.LostObject;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Keeps one table's {@link LostObject}s in the controller's state, for the health. An object is
 * read before it is added, since a repair also fails in an outage, and periodically afterwards,
 * since a backup or retention can end the loss.
 */
public final class LostObjectTracker {
  /** Bounds the replicated state. A further object is added by a report after these have gone. */
  private static final int MAX_OBJECT_COUNT = 16;

  private static final long MIN_CHECK_DELAY_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** The ratio of the delay after a check to its duration. */
  private static final int DELAY_FACTOR = 10;

  private final LeaderContext context;
  private final TablePublisher publisher;
  private final TaskDispatcher dispatcher;
  private final BaseRepairer baseRepairer;
  private final MetadataRepairer metadataRepairer;
  private final LinkedHashSet<LostObject> candidates = new LinkedHashSet<>();
  private long nextCheckNanos;
  private boolean busy;

  public LostObjectTracker(
      LeaderContext context,
      TablePublisher publisher,
      TaskDispatcher dispatcher,
      BaseRepairer baseRepairer,
      MetadataRepairer metadataRepairer) {
    this.context = context;
    this.publisher = publisher;
    this.dispatcher = dispatcher;
    this.baseRepairer = baseRepairer;
    this.metadataRepairer = metadataRepairer;
    nextCheckNanos = context.getLoop().getNanoTime();
  }

  public void addCandidate(LostObject object) {
    List<LostObject> lostObjects = publisher.getState().getLostObjects();
    if (!lostObjects.contains(object)
        && lostObjects.size() + candidates.size() < MAX_OBJECT_COUNT) {
      candidates.add(object);
    }
  }

  /** One lost object decides the health, so only the first is checked again. */
  public void poll(Head head) {
    List<LostObject> lostObjects = publisher.getState().getLostObjects();
    long startNanos = context.getLoop().getNanoTime();
    if (busy
        || (candidates.isEmpty() && (lostObjects.isEmpty() || startNanos - nextCheckNanos < 0))) {
      return;
    }
    busy = true;
    LostObject object = candidates.isEmpty() ? lostObjects.getFirst() : candidates.getFirst();
    checkLoss(head, object)
        .thenCompose(isLost -> recordOutcome(object, isLost).thenApply(_ -> isLost))
        .whenComplete(
            (isLost, failure) -> {
              busy = false;
              candidates.remove(object);
              long nowNanos = context.getLoop().getNanoTime();
              if (failure != null || isLost) {
                nextCheckNanos =
                    nowNanos
                        + Math.max(MIN_CHECK_DELAY_NANOS, DELAY_FACTOR * (nowNanos - startNanos));
              }
            });
  }

  /** Completes with whether {@code object} is unreadable, and fails if that is unknown. */
  private CompletableFuture<Boolean> checkLoss(Head head, LostObject object) {
    return switch (object) {
      case LostObject.Changelog file ->
          detectDamage(dispatcher.submitTask(new VerifyFileTask(head.table(), file.fileName())));
      case LostObject.BaseFiles base ->
          detectDamage(
              baseRepairer.repairBases(
                  head, ImmutableSortedMap.of(base.bucket(), base.endOffset())));
      case LostObject.Metadata _ ->
          context
              .runBlocking(() -> !MetadataChecker.findDamage(publisher.getStore(), head).isEmpty())
              // A page from a backup can enable the repair or the relocation of its manifests.
              .whenComplete((_, _) -> metadataRepairer.addReport());
    };
  }

  private static CompletableFuture<Boolean> detectDamage(CompletableFuture<?> task) {
    return task.thenApply(_ -> false)
        .exceptionallyCompose(
            failure ->
                RpcException.from(failure).getError() == RpcError.NOT_FOUND
                    ? CompletableFuture.completedFuture(true)
                    : CompletableFuture.failedFuture(failure));
  }

  private CompletableFuture<Empty> recordOutcome(LostObject object, boolean isLost) {
    Set<LostObject> objects = new LinkedHashSet<>(publisher.getState().getLostObjects());
    boolean hasChanged = isLost ? objects.add(object) : objects.remove(object);
    return hasChanged
        ? context.propose(
            new HistoryCommand.RecordLostObjects(publisher.getTable().id(), List.copyOf(objects)))
        : CompletableFuture.completedFuture(Empty.INSTANCE);
  }
}
