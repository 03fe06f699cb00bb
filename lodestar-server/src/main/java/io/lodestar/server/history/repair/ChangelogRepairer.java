package io.lodestar.server.history.repair;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Multiset;
import io.lodestar.core.history.OffsetRange;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.rpc.Empty;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.core.rpc.RpcMethod;
import io.lodestar.core.security.Permission;
import io.lodestar.history.commit.HistoryUpdate;
import io.lodestar.history.maintenance.MaintenanceTask;
import io.lodestar.history.maintenance.RecompactionTask;
import io.lodestar.history.maintenance.VerifyTask;
import io.lodestar.history.metadata.ChangelogFile;
import io.lodestar.history.metadata.FileRange;
import io.lodestar.history.metadata.Head;
import io.lodestar.history.metadata.ObjectNames;
import io.lodestar.history.metadata.TableStore;
import io.lodestar.history.plan.RangeIndex;
import io.lodestar.server.concurrent.Futures;
import io.lodestar.server.history.commit.HotLogCopier;
import io.lodestar.server.history.commit.LeaderContext;
import io.lodestar.server.history.commit.TablePublisher;
import io.lodestar.server.history.commit.TaskDispatcher;
import io.lodestar.server.history.state.LostObject;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces one table's missing or damaged changelog files from the replicas' hot logs, on the
 * controller's leader. Each range becomes a file, since different nodes may have them.
 */
public final class ChangelogRepairer {
  public record Report(UUID tableUuid, String fileName) {}

  public static final RpcMethod<Report, Empty> REPORT_FILE =
      RpcMethod.of("history.reportUnreadableFile", Report.class, Empty.class, Permission.NODE);

  private static final Logger LOG = LoggerFactory.getLogger(ChangelogRepairer.class);
  private static final int MAX_QUEUE_LENGTH = 10_000;
  private static final long MIN_VERIFICATION_DELAY_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** The ratio of the delay after a verification to its duration. */
  private static final int VERIFICATION_DELAY_FACTOR = 10;

  private record Job(String fileName, boolean verifiesLaterFiles) {}

  private final LeaderContext context;
  private final TablePublisher publisher;
  private final TaskDispatcher dispatcher;
  private final Multiset<Long> jobStamps;
  private final Consumer<LostObject> onRepairFailure;
  private final ArrayDeque<Job> queue = new ArrayDeque<>();

  /** The files whose repair is queued, or not committed yet. */
  private final Set<String> pendingNames = new HashSet<>();

  private boolean isVerifying;

  /** The lowest stamp of the files whose repair failed since the last verification for them. */
  private long minUnrepairedStamp = Long.MAX_VALUE;

  /** Readers report such a file repeatedly, and most of the history may follow it. */
  private long nextVerificationNanos;

  private boolean busy;

  /**
   * {@code jobStamps} has the stamps of the jobs in progress, whose files must not be collected.
   */
  public ChangelogRepairer(
      LeaderContext context,
      TablePublisher publisher,
      TaskDispatcher dispatcher,
      Multiset<Long> jobStamps,
      Consumer<LostObject> onRepairFailure) {
    this.onRepairFailure = onRepairFailure;
    this.dispatcher = dispatcher;
    this.context = context;
    this.publisher = publisher;
    this.jobStamps = jobStamps;
    nextVerificationNanos = context.getLoop().getNanoTime();
  }

  public void addFile(String name) {
    addJob(new Job(name, /* verifiesLaterFiles= */ true));
  }

  private void addJob(Job job) {
    if (queue.size() < MAX_QUEUE_LENGTH && pendingNames.add(job.fileName())) {
      queue.add(job);
    }
  }

  public void poll() {
    if (minUnrepairedStamp != Long.MAX_VALUE
        && !isVerifying
        && context.getLoop().getNanoTime() - nextVerificationNanos >= 0) {
      verifyFilesFrom(minUnrepairedStamp);
      minUnrepairedStamp = Long.MAX_VALUE;
    }
    if (!busy && !queue.isEmpty()) {
      busy = true;
      Futures.repeatWhile(
              context.getLoop(),
              () -> !queue.isEmpty() && !context.isClosed(),
              this::repairNextFile)
          .whenComplete((_, _) -> busy = false);
    }
  }

  /**
   * Does not wait for the commit, which takes a tick. A file that the head lacks was collected
   * under a slow reader.
   */
  private CompletableFuture<?> repairNextFile() {
    Job job = queue.remove();
    String name = job.fileName();
    Head head = requireNonNull(publisher.findLastMarkedHead());
    TableStore store = publisher.getStore();
    jobStamps.add(head.sequence());
    CompletableFuture<List<ChangelogFile>> written =
        context
            .runBlocking(
                () -> store.findFile(head, name).map(ChangelogFile::ranges).orElse(List.of()))
            .thenCompose(
                ranges ->
                    rewriteFile(
                        name, ranges.stream().map(FileRange::toOffsetRange).toList(), head));
    written
        .thenCompose(
            files ->
                files.isEmpty()
                    ? CompletableFuture.completedFuture(null)
                    : publisher
                        .submitUpdate(new HistoryUpdate.ReplaceFile(name, files))
                        .thenRun(
                            () -> {
                              LOG.warn("Replaced the unreadable file {}", store.getLocation(name));
                              if (job.verifiesLaterFiles() && !isVerifying) {
                                verifyFilesFrom(ObjectNames.parseStamp(name));
                              }
                            }))
        .whenComplete(
            (_, failure) -> {
              jobStamps.remove(head.sequence());
              pendingNames.remove(name);
              if (failure != null) {
                LOG.warn(
                    "Cannot repair {}: {}",
                    store.getLocation(name),
                    RpcException.from(failure).getMessage());
                onRepairFailure.accept(new LostObject.Changelog(name));
                if (job.verifiesLaterFiles()) {
                  minUnrepairedStamp = Math.min(minUnrepairedStamp, ObjectNames.parseStamp(name));
                }
              }
            });
    return written.exceptionally(_ -> List.of());
  }

  /**
   * A reader stops at its first unreadable file, but the same fault may have hit later ones, whose
   * WAL will not stay.
   */
  private void verifyFilesFrom(long minStamp) {
    isVerifying = true;
    long startNanos = context.getLoop().getNanoTime();
    dispatcher
        .submitTask(new VerifyTask(publisher.getTable(), minStamp))
        .thenAccept(
            result ->
                result
                    .files()
                    .forEach(file -> addJob(new Job(file.name(), /* verifiesLaterFiles= */ false))))
        .whenComplete(
            (_, _) -> {
              isVerifying = false;
              long nowNanos = context.getLoop().getNanoTime();
              nextVerificationNanos =
                  nowNanos
                      + Math.max(
                          MIN_VERIFICATION_DELAY_NANOS,
                          VERIFICATION_DELAY_FACTOR * (nowNanos - startNanos));
            });
  }

  /** Falls back on the inputs of a compacted file, which collection keeps while that is missing. */
  private CompletableFuture<List<ChangelogFile>> rewriteFile(
      String name, List<OffsetRange> ranges, Head head) {
    TableInfo table = publisher.getTable();
    return new HotLogCopier(context, table, head)
        .rewriteRanges(ranges)
        .exceptionallyCompose(
            failure ->
                context
                    .runBlocking(() -> hasInputs(name, ranges.getFirst()))
                    .thenCompose(
                        hasInputs ->
                            hasInputs
                                ? dispatcher
                                    .submitTask(
                                        new RecompactionTask(
                                            table,
                                            head.sequence(),
                                            ObjectNames.parseStamp(name),
                                            ranges))
                                    .thenApply(MaintenanceTask.Result::files)
                                : CompletableFuture.failedFuture(failure)));
  }

  /**
   * Returns whether the commit at the stamp of the file {@code name} exists, and has its {@code
   * range}.
   */
  private boolean hasInputs(String name, OffsetRange range) {
    RangeIndex index =
        context
            .getService()
            .getReader()
            .findIndex(publisher.getTable(), ObjectNames.parseStamp(name));
    return index != null && index.getHead().tiered().offsets()[range.bucket()] >= range.endOffset();
  }
}
