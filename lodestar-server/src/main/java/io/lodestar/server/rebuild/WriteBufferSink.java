package io.lodestar.server.rebuild;

import static com.google.common.base.Preconditions.checkState;

import io.lodestar.core.rpc.Empty;
import io.lodestar.server.bucket.IndexTarget;
import io.lodestar.server.bucket.LoadProgress;
import io.lodestar.storage.index.RowBatch;
import io.lodestar.storage.index.engine.StagingArea.StagedRange;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Puts the ranges into the write buffer, for a node that cannot write run files. An index that fits
 * there becomes ready on a full disk. A larger one continues as flushes succeed, for which the old
 * index gives up its space.
 */
final class WriteBufferSink implements RangeSink, RangeSink.Writer {
  private static final RowBatch NO_ROWS = new RowBatch(new byte[0], 0, 0);

  private final RebuildContext context;
  private final IndexTarget target;
  private final List<StagedRange> ranges = new ArrayList<>();
  private boolean hasDiscardedOldRows;

  /** The rows of a failed append belong to no range, so the replay might not cover them. */
  private boolean hasFailedAppend;

  WriteBufferSink(RebuildContext context, IndexTarget target) {
    this.context = context;
    this.target = target;
  }

  @Override
  public List<StagedRange> listRanges() {
    return ranges;
  }

  @Override
  public Writer openWriter(long expectedRowCount, long expectedLength) {
    return this;
  }

  @Override
  public CompletableFuture<Empty> appendRows(RowBatch rows) {
    return context
        .submitLoad(
            target,
            () -> {
              // Not earlier, so that a refusal leaves them intact.
              if (!hasDiscardedOldRows) {
                hasDiscardedOldRows = true;
                target.discardRows();
              }
              target.loadRows(rows, null);
            })
        .whenComplete((_, failure) -> hasFailedAppend |= failure != null);
  }

  @Override
  public CompletableFuture<Empty> finishRange(@Nullable StagedRange range) {
    if (range != null) {
      ranges.add(range);
    }
    return CompletableFuture.completedFuture(Empty.INSTANCE);
  }

  @Override
  public CompletableFuture<Empty> installRanges(long minOffset) {
    checkState(!hasFailedAppend, "the write buffer holds part of an abandoned range");
    target.loadRows(NO_ROWS, new LoadProgress(minOffset, minOffset));
    return CompletableFuture.completedFuture(Empty.INSTANCE);
  }
}
