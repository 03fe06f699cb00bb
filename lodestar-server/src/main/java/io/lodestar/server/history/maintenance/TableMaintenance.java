package io.lodestar.server.history.maintenance;

import com.google.common.collect.TreeMultiset;
import io.lodestar.core.rpc.Empty;
import io.lodestar.history.Retention;
import io.lodestar.history.commit.Commit;
import io.lodestar.history.commit.HistoryUpdate;
import io.lodestar.history.maintenance.BasePolicy;
import io.lodestar.history.maintenance.BaseTask;
import io.lodestar.history.metadata.Base;
import io.lodestar.history.metadata.Head;
import io.lodestar.server.concurrent.Backoff;
import io.lodestar.server.history.commit.LeaderContext;
import io.lodestar.server.history.commit.TablePublisher;
import io.lodestar.server.history.commit.TaskDispatcher;
import io.lodestar.server.history.cut.CutPublisher;
import io.lodestar.server.history.repair.BaseRepairer;
import io.lodestar.server.history.repair.ChangelogRepairer;
import io.lodestar.server.history.repair.LostObjectTracker;
import io.lodestar.server.history.repair.MetadataRepairer;
import io.lodestar.server.history.state.LostObject;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Starts one table's compaction, base writing and retention when they are due. */
public final class TableMaintenance {

  /** The time in which workers reach a new leader, which would otherwise repeat their tasks. */
  private static final long OFFER_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final LeaderContext context;
  private final long firstBaseJobNanos;
  private final TablePublisher publisher;
  private final TaskDispatcher dispatcher;
  private final TableCompactor compactor;
  private final Backoff baseBackoff;
  private final TreeMultiset<Long> jobStamps = TreeMultiset.create();
  private final BitSet busyBuckets = new BitSet();
  private final BaseRepairer repairer;
  private final ChangelogRepairer changelogRepairer;
  private final MetadataRepairer metadataRepairer;
  private final LostObjectTracker lostObjects;
  private final ExpiryPreparer expiry;
  private final BaseCopier baseCopier;
  private final PastBaseWriter pastBases;
  private final Map<List<Base>, CompletableFuture<Empty>> baseCommits = new HashMap<>();
  private long polledSequence;
  private int baseJobCount;
  private boolean expiring;

  public TableMaintenance(
      LeaderContext context,
      TablePublisher publisher,
      TaskDispatcher dispatcher,
      CutPublisher cuts) {
    this.context = context;
    this.publisher = publisher;
    this.dispatcher = dispatcher;
    firstBaseJobNanos = context.getLoop().getNanoTime() + OFFER_DELAY_NANOS;
    compactor = new TableCompactor(context, publisher, dispatcher);
    repairer = new BaseRepairer(context, publisher, dispatcher, jobStamps, this::onRepairFailure);
    changelogRepairer =
        new ChangelogRepairer(context, publisher, dispatcher, jobStamps, this::onRepairFailure);
    metadataRepairer = new MetadataRepairer(context, publisher, jobStamps, this::onRepairFailure);
    lostObjects = new LostObjectTracker(context, publisher, dispatcher, repairer, metadataRepairer);
    baseCopier = new BaseCopier(context, publisher, dispatcher, jobStamps);
    pastBases = new PastBaseWriter(context, publisher, dispatcher, jobStamps);
    expiry = new ExpiryPreparer(context, publisher, repairer, cuts);
    String suffix = " of table '" + publisher.getTable().name() + "'";
    long tickNanos = context.getService().getTickNanos();
    baseBackoff = new Backoff(context.getLoop(), "Writing bases" + suffix, tickNanos);
  }

  public ChangelogRepairer getChangelogRepairer() {
    return changelogRepairer;
  }

  public MetadataRepairer getMetadataRepairer() {
    return metadataRepairer;
  }

  public BaseRepairer getRepairer() {
    return repairer;
  }

  /** Returns why the last copy of borrowed files failed, or null. */
  public @Nullable String findCopyError() {
    String error = compactor.findCopyError();
    return error != null ? error : baseCopier.findError();
  }

  /** Returns whether a job is in progress that started before commit {@code sequence}. */
  boolean hasJobBefore(Head head, long sequence) {
    return (!jobStamps.isEmpty() && jobStamps.elementSet().first() < sequence)
        || head.compactions().stream().anyMatch(compaction -> compaction.stamp() < sequence);
  }

  /** Returns whether the last {@link #poll} had an earlier commit, or none. */
  public boolean hasNewCommit() {
    return publisher.getState().getPublished().sequence() != polledSequence;
  }

  public void poll() {
    Commit commit = publisher.findMarkedCommit();
    if (commit == null) {
      return;
    }
    Head head = commit.head();
    polledSequence = head.sequence();
    long nowMicros = context.getTimeMicros();
    compactor.poll(head);
    if (!expiring) {
      pollExpiry(head, nowMicros);
    }
    repairer.poll(head);
    changelogRepairer.poll();
    metadataRepairer.poll(commit);
    lostObjects.poll(head);
    baseCopier.poll(head);
    if (!baseBackoff.isWaiting() && context.getLoop().getNanoTime() - firstBaseJobNanos >= 0) {
      // Half the nodes at most, so that compaction is not queued behind long tasks.
      int maxJobCount = Math.ceilDiv(dispatcher.countWorkers(), 2) - baseJobCount;
      var excludedBuckets = (BitSet) busyBuckets.clone();
      baseCommits
          .keySet()
          .forEach(bases -> bases.forEach(base -> excludedBuckets.set(base.bucket())));
      BasePolicy.selectBuckets(
              head, context.getOptions(), nowMicros, excludedBuckets::get, maxJobCount)
          .forEach(buckets -> startBaseJob(head, buckets));
    }
  }

  /** Commits {@code bases} once, although both the task's response and its offer carry them. */
  public CompletableFuture<Empty> commitBases(long stamp, List<Base> bases) {
    Head head = publisher.findLastMarkedHead();
    if (bases.stream()
        .allMatch(
            base ->
                head != null
                    && base.endOffset() <= head.baseSummaries().get(base.bucket()).endOffset())) {
      return CompletableFuture.completedFuture(Empty.INSTANCE);
    }
    CompletableFuture<Empty> commit = baseCommits.get(bases);
    if (commit == null) {
      jobStamps.add(stamp);
      commit = publisher.submitUpdate(new HistoryUpdate.AddBases(bases));
      baseCommits.put(bases, commit);
      commit.whenComplete(
          (_, _) -> {
            baseCommits.remove(bases);
            jobStamps.remove(stamp);
          });
    }
    return commit;
  }

  private void onRepairFailure(LostObject object) {
    lostObjects.addCandidate(object);
  }

  private void pollExpiry(Head head, long nowMicros) {
    // The head's definition can be older, and with it a retention that was since extended.
    Retention retention = Retention.of(publisher.getTable());
    Retention.Cutoff cutoff =
        retention.getCutoff(nowMicros, context.getController().getAgeMicros());
    pastBases.poll(head, retention, cutoff);
    expiry.poll(head, cutoff, dispatcher.countBackgroundWorkers());
    if (expiry.hasUpdate()) {
      expiring = true;
      publisher.submitUpdate(expiry.takeUpdate()).whenComplete((_, _) -> expiring = false);
    }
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
              return commitBases(stamp, result.bases());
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
