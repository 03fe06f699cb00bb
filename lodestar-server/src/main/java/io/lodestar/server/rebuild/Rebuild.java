package io.lodestar.server.rebuild;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.lodestar.core.change.ChangeBatch;
import io.lodestar.core.rpc.Empty;
import io.lodestar.server.bucket.Changelog;
import io.lodestar.server.bucket.IndexTarget;
import io.lodestar.server.concurrent.Futures;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings one index up to its log's end. If the hot log no longer has the missing changes, it takes
 * the cheapest of replaying cold changes, copying the rows from history and copying a peer's.
 */
final class Rebuild {
  private static final Logger LOG = LoggerFactory.getLogger(Rebuild.class);

  /** Less history than this is read without asking a peer. */
  private static final long MIN_PEER_ROW_COUNT = 100_000;

  /** A row from history is decompressed and assembled, which costs at least this many raw rows. */
  private static final int HISTORY_COST_FACTOR = 2;

  /** After this many failed attempts with one source, the other gets its turn. */
  private static final int MAX_SOURCE_FAILURE_COUNT = 3;

  private static final long PLAN_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long MAX_TAIL_LENGTH = 4 << 20;

  private final RebuildContext context;
  private final IndexTarget target;
  private final Changelog changelog;
  private PeerCopy peerCopy;
  private int failureCount;
  private String source = "the hot log";

  /** The batches applied during a replay. Without them, a busy log could stay ahead for good. */
  private final ArrayDeque<ChangeBatch> tail = new ArrayDeque<>();

  private long tailLength;
  private boolean isReplaying;

  Rebuild(RebuildContext context, IndexTarget target) {
    this.context = context;
    this.target = target;
    changelog = target.getChangelog();
    peerCopy = new PeerCopy(context, target);
  }

  IndexTarget getTarget() {
    return target;
  }

  int getFailureCount() {
    return failureCount;
  }

  boolean isBehindHotLog() {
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

  /** Makes one attempt. If it succeeds, the target is no longer active. */
  CompletableFuture<Empty> runAttempt() {
    long startNanos = context.loop().getNanoTime();
    boolean isBulk = isBehindHotLog();
    return (isBulk ? loadRows() : completedFuture(Empty.INSTANCE))
        .thenCompose(_ -> replayChanges())
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                failureCount++;
              } else if (isBulk) {
                LOG.info(
                    "The index of bucket {} was filled from {} in {} ms",
                    changelog,
                    source,
                    TimeUnit.NANOSECONDS.toMillis(context.loop().getNanoTime() - startNanos));
              }
            });
  }

  /** Replaces the rows, unless a replay is cheaper. */
  private CompletableFuture<Empty> loadRows() {
    if (!peerCopy.canResume() || target.getIndexedOffset() != IndexTarget.INCOMPLETE) {
      peerCopy = new PeerCopy(context, target);
    }
    // An old index or a partial copy is given up only after its source has failed repeatedly.
    boolean hasProgress = target.getIndexedOffset() > 0 || peerCopy.canResume();
    int attemptsPerSwitch = hasProgress ? MAX_SOURCE_FAILURE_COUNT + 1 : 2;
    boolean switchesSource = (failureCount + 1) % attemptsPerSwitch == 0;
    boolean prefersPeers = peerCopy.canResume();
    if (switchesSource ? !prefersPeers : prefersPeers) {
      return copyFromPeers(Long.MAX_VALUE);
    }
    HistoryCopy historyCopy = new HistoryCopy(context, target);
    return Futures.withTimeout(context.loop(), PLAN_TIMEOUT_NANOS, historyCopy.createPlan())
        .thenCompose(
            plan ->
                plan.rowCount() < MIN_PEER_ROW_COUNT || peerCopy.canResume()
                    ? loadFromHistory(historyCopy, plan)
                    : copyFromPeers(plan.rowCount() * HISTORY_COST_FACTOR)
                        .exceptionallyCompose(
                            failure ->
                                peerCopy.canResume() || !isUnchanged(plan)
                                    ? CompletableFuture.failedFuture(failure)
                                    : loadFromHistory(historyCopy, plan)));
  }

  /** Returns false if a failed copy has emptied the index that {@code plan} would have kept. */
  private boolean isUnchanged(HistoryCopy.Plan plan) {
    return target.isActive()
        && (plan.copiesRows() || target.getIndexedOffset() != IndexTarget.INCOMPLETE);
  }

  private CompletableFuture<Empty> copyFromPeers(long maxRowCount) {
    source = "a peer";
    return peerCopy.copyRows(maxRowCount);
  }

  private CompletableFuture<Empty> loadFromHistory(HistoryCopy historyCopy, HistoryCopy.Plan plan) {
    source = "cold history";
    peerCopy = new PeerCopy(context, target);
    return plan.copiesRows() ? historyCopy.copyRows(plan) : completedFuture(Empty.INSTANCE);
  }

  private CompletableFuture<Empty> replayChanges() {
    if (!target.isActive()) {
      return completedFuture(Empty.INSTANCE);
    }
    ChangeFeed feed = new ChangeFeed(changelog, context.history(), target.getIndexedOffset());
    isReplaying = true;
    return Futures.repeatWhile(
            context.loop(),
            target::isActive,
            () ->
                feed.readBatches()
                    .thenCompose(
                        batches -> {
                          batches.forEach(this::applyChanges);
                          // The tail is applied only if it completes the replay, so the feed's
                          // offset never falls behind the index's.
                          if (!tail.isEmpty()
                              && tail.getFirst().baseOffset() <= feed.getNextOffset()) {
                            List.copyOf(tail).forEach(this::applyChanges);
                          }
                          return context.awaitCapacity(ChangeFeed.getLength(batches));
                        }))
        .whenComplete(
            (_, _) -> {
              feed.close();
              isReplaying = false;
              tail.clear();
              tailLength = 0;
            });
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
