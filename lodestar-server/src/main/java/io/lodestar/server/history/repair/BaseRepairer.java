package io.lodestar.server.history.repair;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Multiset;
import io.lodestar.core.rpc.Empty;
import io.lodestar.core.rpc.RpcMethod;
import io.lodestar.core.security.Permission;
import io.lodestar.history.commit.HistoryUpdate;
import io.lodestar.history.maintenance.RepairTask;
import io.lodestar.history.metadata.Head;
import io.lodestar.server.concurrent.Backoff;
import io.lodestar.server.history.commit.LeaderContext;
import io.lodestar.server.history.commit.TablePublisher;
import io.lodestar.server.history.commit.TaskDispatcher;
import io.lodestar.server.history.state.LostObject;
import java.util.LinkedHashSet;
import java.util.SortedMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Verifies and repairs the bases of one table, one task at a time, on the controller's leader. */
public final class BaseRepairer {
  /** Names one base of each of some buckets, by its end offset. */
  public record Report(UUID tableUuid, SortedMap<Integer, Long> endOffsets) {}

  /** Reports bases that a reader could not read. A lost report is repeated by the next reader. */
  public static final RpcMethod<Report, Empty> REPORT_BASES =
      RpcMethod.of("history.reportUnreadableBases", Report.class, Empty.class, Permission.NODE);

  private static final int MAX_QUEUE_LENGTH = 10_000;

  private record BaseId(int bucket, long endOffset) {}

  private final TablePublisher publisher;
  private final TaskDispatcher dispatcher;
  private final Multiset<Long> jobStamps;
  private final Consumer<LostObject> onRepairFailure;
  private final Backoff backoff;
  private final LinkedHashSet<BaseId> queue = new LinkedHashSet<>();
  private boolean busy;

  /**
   * {@code jobStamps} has the stamps of the jobs in progress, whose files must not be collected.
   */
  public BaseRepairer(
      LeaderContext context,
      TablePublisher publisher,
      TaskDispatcher dispatcher,
      Multiset<Long> jobStamps,
      Consumer<LostObject> onRepairFailure) {
    this.onRepairFailure = onRepairFailure;
    this.publisher = publisher;
    this.dispatcher = dispatcher;
    this.jobStamps = jobStamps;
    backoff =
        new Backoff(
            context.getLoop(),
            "Repairing a base of table '" + publisher.getTable().name() + "'",
            context.getService().getTickNanos());
  }

  public void addReport(Report report) {
    report
        .endOffsets()
        .forEach(
            (bucket, endOffset) -> {
              if (queue.size() < MAX_QUEUE_LENGTH) {
                queue.add(new BaseId(publisher.getState().checkBucket(bucket), endOffset));
              }
            });
  }

  /** Takes one base at a time, so that one that is lost does not hold up the others. */
  public void poll(Head head) {
    if (busy || queue.isEmpty() || backoff.isWaiting()) {
      return;
    }
    busy = true;
    BaseId base = queue.getFirst();
    repairBases(head, ImmutableSortedMap.of(base.bucket(), base.endOffset()))
        .whenComplete(
            (_, failure) -> {
              busy = false;
              queue.remove(base);
              if (failure != null) {
                onRepairFailure.accept(new LostObject.BaseFiles(base.bucket(), base.endOffset()));
              }
              backoff.recordOutcome(failure);
            });
  }

  /** Completes once the bases at {@code endOffsets} are intact, and fails if one is lost. */
  public CompletableFuture<Empty> repairBases(Head head, SortedMap<Integer, Long> endOffsets) {
    long stamp = head.sequence();
    jobStamps.add(stamp);
    return dispatcher
        .submitTask(new RepairTask(head.table(), stamp, endOffsets))
        .thenCompose(
            result ->
                result.bases().isEmpty()
                    ? CompletableFuture.completedFuture(Empty.INSTANCE)
                    : publisher.submitUpdate(new HistoryUpdate.ReplaceBases(result.bases())))
        .whenComplete((_, _) -> jobStamps.remove(stamp));
  }
}
