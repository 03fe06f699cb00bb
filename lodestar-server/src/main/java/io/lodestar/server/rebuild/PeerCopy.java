package io.lodestar.server.rebuild;

import static com.google.common.base.Preconditions.checkState;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.rpc.Empty;
import io.lodestar.core.rpc.RpcError;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.server.bucket.Changelog;
import io.lodestar.server.bucket.IndexTarget;
import io.lodestar.server.concurrent.Futures;
import io.lodestar.storage.index.BucketIndex;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Copies the rows of a bucket from its peers, in sort-key order. After a failure it resumes at the
 * next sort key, with any peer and from a new snapshot. The copy then mixes several offsets, which
 * replaying the changes from the lowest of them repairs, because a change holds the whole row.
 */
final class PeerCopy {
  private static final long LOG_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

  private final RebuildContext context;
  private final IndexTarget target;
  private final Changelog changelog;
  private final int epoch;

  /** Null until the first rows arrive, so that a refusal leaves the old index intact. */
  private @Nullable BucketIndex index;

  private long nextSortKey = Long.MIN_VALUE;
  private long minEndOffset = Long.MAX_VALUE;
  private long maxEndOffset;
  private boolean hasAllRows;

  PeerCopy(RebuildContext context, IndexTarget target) {
    this.context = context;
    this.target = target;
    changelog = target.getChangelog();
    epoch = changelog.getEpoch().number();
  }

  /** Returns whether part of the rows are in the index and {@link #copyRows} can add the others. */
  boolean canResume() {
    return index != null && epoch == changelog.getEpoch().number();
  }

  /** Tries each peer once. Peers whose index has more than {@code maxRowCount} rows refuse. */
  CompletableFuture<Empty> copyRows(long maxRowCount) {
    CompletableFuture<Empty> copy =
        hasAllRows
            ? completedFuture(Empty.INSTANCE)
            : CompletableFuture.failedFuture(
                new RpcException(RpcError.UNAVAILABLE, "the bucket has no other replica"));
    for (NodeInfo peer : context.listPeers(changelog.getGroupId())) {
      copy = copy.exceptionallyCompose(_ -> copyFromPeer(peer, maxRowCount));
    }
    return copy.thenCompose(_ -> finishCheckpoint());
  }

  private CompletableFuture<Empty> copyFromPeer(NodeInfo peer, long maxRowCount) {
    var client =
        new CheckpointClient(
            context.node().environment().getNetwork(),
            context.loop(),
            peer,
            createRequest(maxRowCount));
    return Futures.repeatWhile(
            context.loop(),
            () -> target.isActive() && !hasAllRows,
            () ->
                client
                    .fetchRows()
                    .thenCompose(
                        rows -> {
                          storeRows(rows);
                          return context.awaitCapacity(rows.rows().getLength());
                        }))
        .whenComplete((_, _) -> client.close());
  }

  private CheckpointFrames.Request createRequest(long maxRowCount) {
    return new CheckpointFrames.Request(
        changelog.getGroupId(),
        epoch,
        changelog.getHotStartOffset(),
        index == null ? maxRowCount : Long.MAX_VALUE,
        nextSortKey);
  }

  private void storeRows(CheckpointFrames.Rows rows) {
    if (!target.isActive()) {
      return;
    }
    if (index == null) {
      index = target.beginCheckpoint();
    }
    minEndOffset = Math.min(minEndOffset, rows.endOffset());
    maxEndOffset = Math.max(maxEndOffset, rows.endOffset());
    index.putAll(rows.rows());
    nextSortKey = rows.nextSortKey();
    hasAllRows = rows.isLast();
  }

  /**
   * The index is ready when the replay reaches the log's end, so that must cover every snapshot.
   */
  private CompletableFuture<Empty> finishCheckpoint() {
    return Futures.pollUntil(
            context.loop(),
            LOG_TIMEOUT_NANOS,
            () -> !target.isActive() || changelog.getEndOffset() >= maxEndOffset)
        .thenApply(
            _ -> {
              if (target.isActive()) {
                checkState(
                    changelog.getEndOffset() >= maxEndOffset,
                    "the log has not reached the peer's offset %s",
                    maxEndOffset);
                checkState(canResume(), "epoch %s ended during the copy", epoch);
                target.finishCheckpoint(minEndOffset);
              }
              return Empty.INSTANCE;
            });
  }
}
