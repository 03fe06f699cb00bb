package io.lodestar.server.rebuild;

import static com.google.common.base.Preconditions.checkState;

import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.rpc.Empty;
import io.lodestar.server.bucket.IndexTarget;
import io.lodestar.server.concurrent.Futures;
import io.lodestar.storage.index.BucketIndex;
import io.lodestar.storage.index.engine.KeyRange;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Copies a small index from one peer into the write buffer, so that a replica becomes ready even if
 * it cannot write run files.
 */
final class BufferedCopy {
  /** A larger index would fill the write buffer, and then wait for the disk too. */
  private static final long MAX_INDEX_BYTES = 64 << 20;

  private final RebuildContext context;
  private final IndexTarget target;
  private final LogIdentity log;

  /** Null until the first rows arrive, so that a refusal leaves the old index intact. */
  private @Nullable BucketIndex index;

  private long snapshotOffset;
  private boolean hasAllRows;

  private BufferedCopy(RebuildContext context, IndexTarget target) {
    this.context = context;
    this.target = target;
    log = LogIdentity.of(target.getChangelog());
  }

  /** Tries each peer once, and fails with {@code stagingFailure} if none supplies the rows. */
  static CompletableFuture<Empty> copyRows(
      RebuildContext context, IndexTarget target, Throwable stagingFailure) {
    CompletableFuture<Empty> failed = CompletableFuture.failedFuture(stagingFailure);
    CompletableFuture<Empty> copy = failed;
    for (NodeInfo peer : context.listPeers(target.getChangelog().getGroupId())) {
      copy = copy.exceptionallyCompose(_ -> new BufferedCopy(context, target).copyFromPeer(peer));
    }
    return copy.exceptionallyCompose(_ -> failed);
  }

  private CompletableFuture<Empty> copyFromPeer(NodeInfo peer) {
    return context
        .describeIndex(peer, log)
        .thenCompose(
            size -> {
              checkState(
                  size.byteCount() <= MAX_INDEX_BYTES,
                  "byteCount=%s exceeds %s",
                  size.byteCount(),
                  MAX_INDEX_BYTES);
              return downloadRows(peer);
            })
        .thenCompose(
            _ ->
                Futures.pollUntil(
                    context.loop(),
                    PeerCopy.LOG_TIMEOUT_NANOS,
                    () -> !isNeeded() || isCoveredByLog()))
        .thenApply(
            _ -> {
              checkState(
                  isNeeded() && hasAllRows,
                  "the rebuild or epoch %s ended during the copy",
                  log.epoch());
              checkState(
                  isCoveredByLog(), "the log has not reached snapshotOffset=%s", snapshotOffset);
              target.finishCheckpoint(snapshotOffset);
              return Empty.INSTANCE;
            });
  }

  private CompletableFuture<Empty> downloadRows(NodeInfo peer) {
    var client =
        new TransferClient(
            context.node().environment().getNetwork(), context.loop(), peer, log.groupId());
    client.requestRange(
        new TransferFrames.Request(
            log, target.getChangelog().getHotStartOffset(), false, KeyRange.ALL));
    return Futures.repeatWhile(
            context.loop(),
            () -> isNeeded() && !hasAllRows,
            () -> client.fetchRows().thenCompose(this::storeRows))
        .whenComplete((_, _) -> client.close());
  }

  private CompletableFuture<Empty> storeRows(TransferFrames.Rows rows) {
    if (isNeeded()) {
      if (index == null) {
        index = target.beginCheckpoint();
      }
      index.putAll(rows.rows());
      snapshotOffset = rows.endOffset();
      hasAllRows = rows.isLast();
    }
    return context.awaitCapacity(rows.rows().getLength());
  }

  private boolean isNeeded() {
    return target.isActive() && log.equals(LogIdentity.of(target.getChangelog()));
  }

  private boolean isCoveredByLog() {
    return target.getChangelog().getEndOffset() >= snapshotOffset;
  }
}
