package io.lodestar.server.rebuild;

import static com.google.common.base.Preconditions.checkState;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.rpc.Empty;
import io.lodestar.core.rpc.RpcError;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.core.runtime.FutureFailures;
import io.lodestar.server.bucket.Changelog;
import io.lodestar.server.bucket.IndexTarget;
import io.lodestar.server.concurrent.Futures;
import io.lodestar.storage.index.engine.KeyRange;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One attempt to stage the missing parts of a key range, from all peers at once, and to install
 * them. Each part is a snapshot of one peer at one offset. A replay from the lowest offset then
 * makes the index exact, because a change holds the whole row.
 */
final class PeerCopy {
  private static final Logger LOG = LoggerFactory.getLogger(PeerCopy.class);
  private static final long LOG_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** A restart repeats a part per peer, and each part is a file and a step of every lookup. */
  private static final int MAX_PART_COUNT = 32;

  private static final double MIN_PART_LENGTH = 16 << 10;

  private final RebuildContext context;
  private final IndexTarget target;
  private final Changelog changelog;
  private final LogIdentity log;
  private final KeyRange range;
  private final boolean isUrgent;
  private final RangeSink sink;
  private final List<KeyRange> activeParts = new ArrayList<>();
  private final CompletableFuture<Empty> allStaged = new CompletableFuture<>();
  private Throwable failure =
      new RpcException(RpcError.UNAVAILABLE, "no other replica has an index");
  private int activePeerCount;

  /** {@code range} is {@link KeyRange#ALL} or the target's damaged range. */
  PeerCopy(
      RebuildContext context,
      IndexTarget target,
      KeyRange range,
      RangeSink sink,
      boolean isUrgent) {
    this.context = context;
    this.target = target;
    this.range = range;
    this.isUrgent = isUrgent;
    changelog = target.getChangelog();
    log = LogIdentity.of(changelog);
    this.sink = sink;
  }

  /** Returns the fraction of the bucket that is staged. */
  static double getStagedFraction(IndexTarget target) {
    return target.getStagingArea().listRanges().stream()
        .mapToDouble(staged -> staged.range().getFraction())
        .sum();
  }

  /** Stages the range, from the peers whose indexes have at most {@code maxRowCount} rows. */
  CompletableFuture<Empty> stageParts(long maxRowCount) {
    if (!sink.listRanges().isEmpty()) {
      LOG.info(
          "The copy of bucket {} resumes at {}%",
          changelog, Math.round(100 * getStagedFraction(target)));
    }
    List<NodeInfo> peers = context.listPeers(log.groupId());
    activePeerCount = peers.size();
    checkCompletion();
    for (NodeInfo peer : peers) {
      context
          .describeIndex(peer, log)
          .thenCompose(
              size ->
                  size.rowCount() <= maxRowCount
                      ? copyFromPeer(peer, size)
                      : completedFuture(Empty.INSTANCE))
          .whenComplete(
              (_, peerFailure) -> {
                // These two have a remedy, whatever is wrong with the other peers.
                if (peerFailure != null
                    && !(failure instanceof TransferFrames.PeerBusyException)
                    && !(failure instanceof RunFileSink.StagingException)) {
                  failure = FutureFailures.unwrapFailure(peerFailure);
                }
                activePeerCount--;
                checkCompletion();
              });
    }
    return allStaged;
  }

  /**
   * The index is ready when the replay reaches the log's end, so this first waits until that covers
   * every snapshot.
   */
  CompletableFuture<Empty> installParts() {
    LongSummaryStatistics offsets =
        sink.listRanges().stream()
            .map(RangeTag::decode)
            .mapToLong(RangeTag::endOffset)
            .summaryStatistics();
    return Futures.pollUntil(
            context.loop(),
            LOG_TIMEOUT_NANOS,
            () -> !isNeeded() || changelog.getEndOffset() >= offsets.getMax())
        .thenCompose(
            _ -> {
              checkState(
                  isNeeded() && RangeTag.areFromLog(sink.listRanges(), log),
                  "the rebuild or epoch %s ended during the copy",
                  log.epoch());
              checkState(
                  changelog.getEndOffset() >= offsets.getMax(),
                  "the log has not reached the peer's offset %s",
                  offsets.getMax());
              return sink.installRanges(offsets.getMin());
            });
  }

  private boolean isRepair() {
    return !range.equals(KeyRange.ALL);
  }

  private boolean isNeeded() {
    return target.isActive() && log.equals(LogIdentity.of(changelog));
  }

  /** Returns the ranges that are neither staged nor being copied. */
  private List<KeyRange> listMissingRanges() {
    List<KeyRange> covered = new ArrayList<>(activeParts);
    sink.listRanges().forEach(staged -> covered.add(staged.range()));
    return range.subtractAll(covered);
  }

  /** Success does not wait for a peer that is unreachable. */
  private void checkCompletion() {
    if (activeParts.isEmpty() && listMissingRanges().isEmpty()) {
      allStaged.complete(Empty.INSTANCE);
    } else if (activePeerCount == 0) {
      allStaged.completeExceptionally(failure);
    }
  }

  private CompletableFuture<Empty> copyFromPeer(
      NodeInfo peer, TransferFrames.IndexDescription size) {
    var client =
        new TransferClient(
            context.node().environment().getNetwork(), context.loop(), peer, log.groupId());
    return Futures.repeatWhile(
            context.loop(),
            () -> !allStaged.isDone() && isNeeded() && !listMissingRanges().isEmpty(),
            () -> copyNextPart(client, size))
        .whenComplete((_, _) -> client.close());
  }

  private CompletableFuture<Empty> copyNextPart(
      TransferClient client, TransferFrames.IndexDescription size) {
    List<KeyRange> missingRanges = listMissingRanges();
    if (missingRanges.isEmpty()) {
      // A writer of an earlier recovery has just committed the last one.
      return completedFuture(Empty.INSTANCE);
    }
    int partCount =
        isRepair()
            ? 1
            : Math.clamp(
                (long) Math.cbrt((double) size.byteCount() / MIN_PART_LENGTH), 2, MAX_PART_COUNT);
    KeyRange part = missingRanges.getFirst().getFirstPart(partCount);
    long minEndOffset = isRepair() ? target.getIndexedOffset() : changelog.getHotStartOffset();
    var request = new TransferFrames.Request(log, minEndOffset, isUrgent, part);
    RangeSink.Writer writer =
        sink.openWriter(
            (long) Math.ceil(part.getFraction() * (double) size.rowCount()),
            (long) (part.getFraction() * (double) size.byteCount()));
    activeParts.add(part);
    return new RangeDownload(context, request, writer)
        .downloadRows(client, this::isNeeded)
        .whenComplete((_, _) -> activeParts.remove(part));
  }
}
