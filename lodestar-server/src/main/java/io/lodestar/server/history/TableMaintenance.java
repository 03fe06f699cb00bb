package io.lodestar.server.history;

import com.google.common.collect.TreeMultiset;
import io.lodestar.core.history.OffsetRange;
import io.lodestar.core.rpc.Empty;
import io.lodestar.history.ChangelogFileWriter;
import io.lodestar.history.Retention;
import io.lodestar.history.commit.Commit;
import io.lodestar.history.commit.HistoryUpdate;
import io.lodestar.history.maintenance.BasePolicy;
import io.lodestar.history.maintenance.BaseTask;
import io.lodestar.history.maintenance.CompactionPolicy;
import io.lodestar.history.maintenance.CompactionTask;
import io.lodestar.history.metadata.ChangelogFile;
import io.lodestar.history.metadata.Head;
import io.lodestar.history.metadata.Segment;
import io.lodestar.server.concurrent.Backoff;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Starts one table's compaction, base writing and retention when they are due. */
final class TableMaintenance {
  private final LeaderContext context;
  private final TablePublisher publisher;
  private final TaskDispatcher dispatcher;
  private final Backoff compactionBackoff;
  private final Backoff baseBackoff;
  private final TreeMultiset<Long> jobStamps = TreeMultiset.create();
  private final BitSet busyBuckets = new BitSet();
  private final BaseRepairer repairer;
  private final ExpiryPreparer expiry;
  private int baseJobCount;
  private boolean compacting;
  private boolean expiring;
  private boolean expiredLast;

  TableMaintenance(LeaderContext context, TablePublisher publisher, TaskDispatcher dispatcher) {
    this.context = context;
    this.publisher = publisher;
    this.dispatcher = dispatcher;
    repairer = new BaseRepairer(context, publisher, dispatcher, jobStamps);
    expiry = new ExpiryPreparer(context, publisher, repairer);
    String suffix = " of table '" + publisher.getTable().name() + "'";
    long tickNanos = context.getService().getTickNanos();
    compactionBackoff = new Backoff(context.getLoop(), "Compaction" + suffix, tickNanos);
    baseBackoff = new Backoff(context.getLoop(), "Writing bases" + suffix, tickNanos);
  }

  BaseRepairer getRepairer() {
    return repairer;
  }

  /** Returns whether a job is in progress that started before commit {@code sequence}. */
  boolean hasJobBefore(long sequence) {
    return !jobStamps.isEmpty() && jobStamps.elementSet().first() < sequence;
  }

  void poll() {
    Commit commit = publisher.findMarkedCommit();
    // A commit in progress could merge the segments that are about to be pinned.
    if (commit == null || !publisher.isIdle()) {
      return;
    }
    Head head = commit.head();
    long nowMicros = context.getTimeMicros();
    if (!compacting && !expiring) {
      startCompactionOrExpiry(head, nowMicros);
    }
    repairer.poll(head);
    if (!baseBackoff.isWaiting()) {
      // Half the nodes at most, so that compaction is not queued behind long tasks.
      int maxJobCount = Math.ceilDiv(dispatcher.countWorkers(), 2) - baseJobCount;
      BasePolicy.selectBuckets(head, context.getOptions(), nowMicros, busyBuckets::get, maxJobCount)
          .forEach(buckets -> startBaseJob(head, buckets));
    }
  }

  /** Expiry would drop the segments that a compaction reads, so the two take turns. */
  private void startCompactionOrExpiry(Head head, long nowMicros) {
    List<Segment> segments =
        compactionBackoff.isWaiting()
            ? List.of()
            : CompactionPolicy.selectSegments(head, context.getOptions(), nowMicros);
    // The head's definition can be older, and with it a retention that was since extended.
    Retention.Cutoff cutoff =
        Retention.of(publisher.getTable())
            .getCutoff(nowMicros, context.getController().getAgeMicros());
    expiry.poll(head, cutoff, Math.ceilDiv(dispatcher.countWorkers(), 4));
    if (expiry.hasUpdate() && (segments.isEmpty() || !expiredLast)) {
      expiring = true;
      expiredLast = true;
      publisher.submitUpdate(expiry.takeUpdate()).whenComplete((_, _) -> expiring = false);
    } else if (!segments.isEmpty()) {
      expiredLast = false;
      startCompaction(head, segments);
    }
  }

  private void startCompaction(Head head, List<Segment> segments) {
    long stamp = head.sequence();
    long targetFileBytes = context.getOptions().targetFileBytes();
    compacting = true;
    jobStamps.add(stamp);
    publisher.pinSegments(segments);
    context
        .runBlocking(
            () -> CompactionPolicy.planFiles(publisher.getStore(), segments, targetFileBytes))
        .thenCompose(plannedFiles -> runCompactionTasks(head, segments, plannedFiles))
        .thenCompose(
            files -> publisher.submitUpdate(new HistoryUpdate.ReplaceSegments(segments, files)))
        .whenComplete(
            (_, failure) -> {
              compacting = false;
              jobStamps.remove(stamp);
              publisher.pinSegments(List.of());
              compactionBackoff.recordOutcome(failure);
            });
  }

  private CompletableFuture<List<ChangelogFile>> runCompactionTasks(
      Head head, List<Segment> segments, List<List<OffsetRange>> plannedFiles) {
    int concurrentCount = Math.max(1, Math.min(plannedFiles.size(), dispatcher.countWorkers()));
    long maxBytesPerSecond =
        dispatcher.hasDedicatedWorkers()
            ? ChangelogFileWriter.NO_RATE_LIMIT
            : CompactionPolicy.getMaxBytesPerSecond(segments, concurrentCount);
    return dispatcher
        .submitTasks(
            plannedFiles.stream()
                .map(
                    ranges ->
                        new CompactionTask(
                            head.table(), head.sequence(), ranges, maxBytesPerSecond))
                .toList())
        .thenApply(results -> results.stream().flatMap(result -> result.files().stream()).toList());
  }

  private void startBaseJob(Head head, List<Integer> buckets) {
    long stamp = head.sequence();
    baseJobCount++;
    jobStamps.add(stamp);
    buckets.forEach(busyBuckets::set);
    Set<Integer> skippedBuckets = new HashSet<>();
    dispatcher
        .submitTask(
            new BaseTask(head.table(), stamp, buckets, context.getOptions().targetFileBytes()))
        .thenCompose(
            result -> {
              skippedBuckets.addAll(buckets);
              result.bases().forEach(base -> skippedBuckets.remove(base.bucket()));
              return result.bases().isEmpty()
                  ? CompletableFuture.completedFuture(Empty.INSTANCE)
                  : publisher.submitUpdate(new HistoryUpdate.AddBases(result.bases()));
            })
        .whenComplete(
            (_, failure) -> {
              baseJobCount--;
              jobStamps.remove(stamp);
              buckets.forEach(bucket -> releaseBucket(bucket, skippedBuckets.contains(bucket)));
              baseBackoff.recordOutcome(failure);
            });
  }

  /** A bucket that was skipped for an unreadable file would otherwise be due again at once. */
  private void releaseBucket(int bucket, boolean wasSkipped) {
    if (wasSkipped) {
      context
          .getLoop()
          .schedule(context.getOptions().baseInterval().toNanos(), () -> busyBuckets.clear(bucket));
    } else {
      busyBuckets.clear(bucket);
    }
  }
}
