package io.lodestar.server.history.maintenance;

import io.lodestar.core.rpc.Empty;
import io.lodestar.history.Retention;
import io.lodestar.history.commit.HistoryUpdate;
import io.lodestar.history.maintenance.ExpiryPolicy;
import io.lodestar.history.metadata.Head;
import io.lodestar.server.concurrent.Backoff;
import io.lodestar.server.concurrent.Futures;
import io.lodestar.server.history.commit.LeaderContext;
import io.lodestar.server.history.commit.TablePublisher;
import io.lodestar.server.history.cut.CutPublisher;
import io.lodestar.server.history.repair.BaseRepairer;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Verifies a table's expired bases, and repairs them, before the changes below them are removed.
 * Afterwards a base is the only copy of its rows in history.
 */
final class ExpiryPreparer {
  private final LeaderContext context;
  private final TablePublisher publisher;
  private final BaseRepairer repairer;
  private final CutPublisher cuts;
  private final Backoff backoff;
  private final SortedMap<Integer, Long> verifiedBases = new TreeMap<>();
  private boolean busy;

  ExpiryPreparer(
      LeaderContext context, TablePublisher publisher, BaseRepairer repairer, CutPublisher cuts) {
    this.cuts = cuts;
    this.context = context;
    this.publisher = publisher;
    this.repairer = repairer;
    backoff =
        new Backoff(
            context.getLoop(),
            "Expiry of table '" + publisher.getTable().name() + "'",
            context.getService().getTickNanos());
  }

  /** Starts at most {@code maxTaskCount} tasks, unless earlier ones or their results remain. */
  void poll(Head head, Retention.Cutoff cutoff, int maxTaskCount) {
    if (busy || hasUpdate() || backoff.isWaiting()) {
      return;
    }
    busy = true;
    Futures.collectAll(
            ExpiryPolicy.selectBuckets(head, cutoff, maxTaskCount).stream()
                .map(buckets -> verifyBases(head, cutoff, buckets))
                .toList())
        .whenComplete(
            (_, failure) -> {
              busy = false;
              backoff.recordOutcome(failure);
            });
  }

  boolean hasUpdate() {
    return !verifiedBases.isEmpty();
  }

  HistoryUpdate takeUpdate() {
    var update = new HistoryUpdate.ExpireHistory(new TreeMap<>(verifiedBases));
    verifiedBases.clear();
    return update;
  }

  private CompletableFuture<Empty> verifyBases(
      Head head, Retention.Cutoff cutoff, List<Integer> buckets) {
    // The newest published cut must stay readable.
    long[] maxOffsets = cuts.getMaxExpiryOffsets(head);
    return context
        .runBlocking(
            () -> ExpiryPolicy.selectBases(publisher.getStore(), head, cutoff, buckets, maxOffsets))
        .thenCompose(
            endOffsets ->
                repairer
                    .repairBases(head, endOffsets)
                    .thenApply(
                        done -> {
                          verifiedBases.putAll(endOffsets);
                          return done;
                        }));
  }
}
