package io.lodestar.server.rebuild;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.lodestar.core.change.ChangeBatch;
import io.lodestar.core.rpc.Empty;
import io.lodestar.core.rpc.RpcError;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.core.runtime.FutureFailures;
import io.lodestar.server.bucket.Changelog;
import io.lodestar.server.bucket.IndexTarget;
import io.lodestar.server.concurrent.Futures;
import io.lodestar.server.concurrent.SlotQueue;
import io.lodestar.server.config.Settings;
import io.lodestar.storage.index.engine.KeyRange;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repairs one index and brings it up to its log's end. If the hot log no longer has the missing
 * changes, it takes the cheapest of replaying cold changes, copying the rows from history and
 * copying a peer's.
 */
final class Rebuild {
  private static final Logger LOG = LoggerFactory.getLogger(Rebuild.class);

  /** A row from history is decompressed and assembled, which costs at least this many raw rows. */
  private static final int HISTORY_COST_FACTOR = 2;

  /** After this many failed attempts with one source, the other gets its turn. */
  private static final int MAX_SOURCE_FAILURE_COUNT = 3;

  /** The retries then last about 20 s, in which a peer can restart. */
  private static final int MAX_RESUME_FAILURE_COUNT = 7;

  private static final long BUSY_RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long PEER_INDEX_POLL_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** A replay completes an index, so it precedes every load. */
  private static final int REPLAY_RANK = -1;

  private static final long PLAN_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long MAX_TAIL_LENGTH = 4 << 20;

  private final RebuildContext context;
  private final IndexTarget target;
  private final Changelog changelog;

  /** The peers' ready indexes at the last count, which is this rebuild's rank in the queues. */
  private volatile int peerIndexCount;

  private boolean hasIdlePeer;
  private boolean isOverflowLoad;
  private boolean isLoading;
  private boolean isCountingIndexes;
  private int failureCount;
  private String source = "the hot log";

  /**
   * The batches applied during a replay. Without them, a busy log could stay ahead indefinitely.
   */
  private final ArrayDeque<ChangeBatch> tail = new ArrayDeque<>();

  private long tailLength;
  private boolean isReplaying;

  Rebuild(RebuildContext context, IndexTarget target) {
    this.context = context;
    this.target = target;
    changelog = target.getChangelog();
    peerIndexCount = context.listPeers(changelog.getGroupId()).size();
  }

  IndexTarget getTarget() {
    return target;
  }

  int getFailureCount() {
    return failureCount;
  }

  private boolean isBehindHotLog() {
    return target.getIndexedOffset() < changelog.getHotStartOffset();
  }

  void onChanges(ChangeBatch batch) {
    if (isReplaying) {
      tail.add(batch);
      tailLength += batch.byteCount();
      while (tailLength > MAX_TAIL_LENGTH && tail.size() > 1) {
        tailLength -= tail.removeFirst().byteCount();
      }
    }
  }

  /**
   * Makes one attempt. If it succeeds, the index is ready or has one damaged range fewer, or new
   * damage was found.
   */
  CompletableFuture<Empty> runAttempt() {
    KeyRange damagedRange = target.findDamagedRange();
    CompletableFuture<Empty> attempt;
    if (damagedRange != null) {
      attempt =
          submitStep(context.hotReplays(), () -> REPLAY_RANK, () -> repairRange(damagedRange));
    } else {
      attempt = isBehindHotLog() ? fillIndex() : submitReplay();
    }
    return attempt.whenComplete(
        (_, failure) -> failureCount = failure == null ? 0 : failureCount + 1);
  }

  private CompletableFuture<Empty> repairRange(KeyRange range) {
    if (failureCount >= MAX_SOURCE_FAILURE_COUNT) {
      LOG.error("No peer can repair the index of bucket {}, so it will be rebuilt", changelog);
      target.discardStagingArea();
      target.discardRows();
      return completedFuture(Empty.INSTANCE);
    }
    var copy =
        new PeerCopy(
            context, target, range, new RunFileSink(context, target, range), /* isUrgent= */ true);
    return copy.stageParts(Long.MAX_VALUE)
        .thenCompose(_ -> copy.installParts())
        .thenApply(
            result -> {
              LOG.info("The index of bucket {} was repaired from a peer in {}", changelog, range);
              return result;
            });
  }

  private CompletableFuture<Empty> fillIndex() {
    long startNanos = context.loop().getNanoTime();
    isLoading = true;
    if (!isCountingIndexes) {
      countPeerIndexes();
    }
    return loadRows()
        .whenComplete((_, _) -> isLoading = false)
        .thenCompose(_ -> submitReplay())
        .thenApply(
            result -> {
              LOG.info(
                  "The index of bucket {} was filled from {} in {} ms",
                  changelog,
                  source,
                  TimeUnit.NANOSECONDS.toMillis(context.loop().getNanoTime() - startNanos));
              return result;
            });
  }

  /** Repeats during a load, because another node may fail while this rebuild waits. */
  private void countPeerIndexes() {
    isCountingIndexes = isLoading && target.isActive();
    if (isCountingIndexes) {
      LogIdentity log = LogIdentity.of(changelog);
      Futures.collectSuccessful(
              context.listPeers(log.groupId()).stream()
                  .map(peer -> context.describeIndex(peer, log))
                  .toList())
          .thenAccept(
              indexes -> {
                peerIndexCount = indexes.size();
                hasIdlePeer =
                    indexes.stream().anyMatch(TransferFrames.IndexDescription::isPeerIdle);
              });
      context.loop().schedule(PEER_INDEX_POLL_INTERVAL_NANOS, this::countPeerIndexes);
    }
  }

  /** Replaces the rows, unless a replay is cheaper. */
  private CompletableFuture<Empty> loadRows() {
    // An old index or a partial copy is given up only after its source has failed repeatedly.
    boolean prefersPeers = hasStagedRanges();
    boolean hasRows = target.getIndexedOffset() > 0 || target.getLoadProgress() != null;
    int maxFailureCount =
        prefersPeers ? MAX_RESUME_FAILURE_COUNT : hasRows ? MAX_SOURCE_FAILURE_COUNT : 1;
    boolean switchesSource = (failureCount + 1) % (maxFailureCount + 1) == 0;
    if (switchesSource != prefersPeers) {
      return copyFromPeers(Long.MAX_VALUE, /* mayOverflow= */ false);
    }
    if (prefersPeers) {
      return loadFromHistory();
    }
    int minPeerRowCount = context.node().config().get(Settings.PEER_COPY_ROWS);
    // An empty index needs no plan, whose requests would delay commits. See
    // journal/large-clusters.md.
    if (!hasRows && changelog.getHotStartOffset() >= minPeerRowCount) {
      return copyFromPeersOrHistory(Long.MAX_VALUE);
    }
    return loadFromHistoryIfBelow(minPeerRowCount)
        .thenCompose(
            plan ->
                plan.rowCount() < minPeerRowCount
                    ? completedFuture(Empty.INSTANCE)
                    : copyFromPeersOrHistory(
                        plan.replacesRows()
                            ? Long.MAX_VALUE
                            : plan.rowCount() * HISTORY_COST_FACTOR));
  }

  private CompletableFuture<Empty> copyFromPeersOrHistory(long maxRowCount) {
    return copyFromPeers(maxRowCount, /* mayOverflow= */ true)
        .exceptionallyCompose(
            failure -> hasStagedRanges() ? failedFuture(failure) : loadFromHistory());
  }

  private boolean hasStagedRanges() {
    return target.isActive() && PeerCopy.getStagedFraction(target) > 0;
  }

  /**
   * Waits for busy peers without a slot, unless {@code mayOverflow} lets it use cold history
   * instead.
   */
  private CompletableFuture<Empty> copyFromPeers(long maxRowCount, boolean mayOverflow) {
    return copyIntoSink(() -> new RunFileSink(context, target, null), maxRowCount)
        .exceptionallyCompose(
            failure ->
                hasCause(failure, RunFileSink.StagingException.class) && !hasStagedRanges()
                    ? copyIntoSink(() -> new WriteBufferSink(context, target), maxRowCount)
                    : failedFuture(failure))
        .exceptionallyCompose(
            failure ->
                hasCause(failure, TransferFrames.PeerBusyException.class)
                    ? handleBusyPeers(maxRowCount, mayOverflow)
                    : failedFuture(failure));
  }

  private static boolean hasCause(Throwable failure, Class<? extends Throwable> type) {
    return type.isInstance(FutureFailures.unwrapFailure(failure));
  }

  private CompletableFuture<Empty> copyIntoSink(Supplier<RangeSink> createSink, long maxRowCount) {
    return submitStep(
            context.transfers().getCopies(),
            () -> peerIndexCount,
            () -> stageRows(createSink.get(), maxRowCount))
        .thenCompose(PeerCopy::installParts);
  }

  private CompletableFuture<Empty> handleBusyPeers(long maxRowCount, boolean mayOverflow) {
    if (mayOverflow
        && !hasStagedRanges()
        && context.transfers().tryStartOverflowLoad(context.loop())) {
      return loadFromHistoryWhilePeersAreBusy();
    }
    return Futures.sleep(context.loop(), BUSY_RETRY_DELAY_NANOS)
        .thenCompose(_ -> copyFromPeers(maxRowCount, mayOverflow));
  }

  /** An idle peer is several times faster, so a late load would otherwise end a repair last. */
  private CompletableFuture<Empty> loadFromHistoryWhilePeersAreBusy() {
    hasIdlePeer = false;
    isOverflowLoad = true;
    return loadFromHistory()
        .whenComplete(
            (_, _) -> {
              isOverflowLoad = false;
              context.transfers().endOverflowLoad(context.loop());
            })
        .thenCompose(
            _ ->
                target.isActive() && target.getIndexedOffset() == IndexTarget.INCOMPLETE
                    ? copyFromPeers(Long.MAX_VALUE, /* mayOverflow= */ true)
                    : completedFuture(Empty.INSTANCE));
  }

  private CompletableFuture<PeerCopy> stageRows(RangeSink sink, long maxRowCount) {
    source = "peers";
    var copy =
        new PeerCopy(context, target, KeyRange.ALL, sink, /* isUrgent= */ peerIndexCount <= 1);
    double initialFraction = PeerCopy.getStagedFraction(target);
    return copy.stageParts(maxRowCount)
        .whenComplete(
            (_, failure) -> {
              if (failure != null
                  && target.isActive()
                  && PeerCopy.getStagedFraction(target) > initialFraction) {
                failureCount = 0;
              }
            })
        .thenApply(_ -> copy);
  }

  private CompletableFuture<Empty> loadFromHistory() {
    return loadFromHistoryIfBelow(Long.MAX_VALUE).thenApply(_ -> Empty.INSTANCE);
  }

  /** Returns a new plan, after executing it if it reads fewer than {@code rowCountLimit} rows. */
  private CompletableFuture<HistoryCopy.Plan> loadFromHistoryIfBelow(long rowCountLimit) {
    return submitStep(
        context.historyLoads(),
        () -> peerIndexCount,
        () -> {
          source = "cold history";
          var copy = new HistoryCopy(context, target, () -> isOverflowLoad && hasIdlePeer);
          return Futures.withTimeout(context.loop(), PLAN_TIMEOUT_NANOS, copy.createPlan())
              .thenCompose(
                  plan ->
                      plan.rowCount() < rowCountLimit
                          ? copy.loadRows(plan).thenApply(_ -> plan)
                          : completedFuture(plan));
        });
  }

  /** Runs {@code step} in a slot of {@code queue}, or fails if the target is inactive by then. */
  private <T> CompletableFuture<T> submitStep(
      SlotQueue queue, IntSupplier rank, Supplier<CompletableFuture<T>> step) {
    return queue.submitTask(
        context.loop(),
        rank,
        () ->
            target.isActive()
                ? step.get()
                : failedFuture(new RpcException(RpcError.UNAVAILABLE, "the rebuild has ended")));
  }

  private CompletableFuture<Empty> submitReplay() {
    return target.isActive()
        ? submitStep(
            isBehindHotLog() ? context.historyLoads() : context.hotReplays(),
            () -> REPLAY_RANK,
            this::replayChanges)
        : completedFuture(Empty.INSTANCE);
  }

  private CompletableFuture<Empty> replayChanges() {
    ChangeFeed feed = new ChangeFeed(changelog, context.history(), target.getIndexedOffset());
    isReplaying = true;
    return Futures.repeatWhile(
            context.loop(),
            () -> target.isActive() && target.findDamagedRange() == null,
            () ->
                feed.readBatches()
                    .thenCompose(
                        batches ->
                            context.submitInsert(
                                target, () -> applyBatches(batches, feed.getNextOffset()))))
        .whenComplete(
            (_, _) -> {
              feed.close();
              isReplaying = false;
              tail.clear();
              tailLength = 0;
            });
  }

  private void applyBatches(List<ChangeBatch> batches, long nextOffset) {
    batches.forEach(this::applyChanges);
    // The tail is applied only if it completes the replay, so the feed's offset never falls behind
    // the index's.
    if (!tail.isEmpty() && tail.getFirst().baseOffset() <= nextOffset) {
      List.copyOf(tail).forEach(this::applyChanges);
    }
  }

  /** Applies the part of {@code batch} that continues the index, if any. */
  private void applyChanges(ChangeBatch batch) {
    if (target.isActive()) {
      long offset = target.getIndexedOffset();
      if (batch.baseOffset() <= offset && offset < batch.getEndOffset()) {
        target.applyChanges(batch.slice(offset, Long.MAX_VALUE));
      }
    }
  }
}
