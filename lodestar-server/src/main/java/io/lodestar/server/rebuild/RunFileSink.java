package io.lodestar.server.rebuild;

import io.lodestar.core.rpc.Empty;
import io.lodestar.server.bucket.IndexTarget;
import io.lodestar.server.concurrent.Futures;
import io.lodestar.storage.disk.DiskScheduler;
import io.lodestar.storage.index.RowBatch;
import io.lodestar.storage.index.engine.KeyRange;
import io.lodestar.storage.index.engine.StagingArea;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Writes each range to a run file in the bucket's staging area, which survives a restart. */
final class RunFileSink implements RangeSink {
  /** This node, and not the peer, failed to write a range. */
  static final class StagingException extends RuntimeException {
    StagingException(IOException cause) {
      super(cause);
    }
  }

  private final RebuildContext context;
  private final IndexTarget target;
  private final @Nullable KeyRange damagedRange;
  private final StagingArea area;

  /** Replaces {@code damagedRange}, or all rows if that is null. */
  RunFileSink(RebuildContext context, IndexTarget target, @Nullable KeyRange damagedRange) {
    this.context = context;
    this.target = target;
    this.damagedRange = damagedRange;
    LogIdentity log = LogIdentity.of(target.getChangelog());
    if (damagedRange != null || !RangeTag.areFromLog(target.getStagingArea().listRanges(), log)) {
      target.discardStagingArea();
    }
    area = target.getStagingArea();
  }

  @Override
  public List<StagingArea.StagedRange> listRanges() {
    return area.listRanges();
  }

  @Override
  public Writer openWriter(long expectedRowCount, long expectedLength) {
    return new RunFileWriter(area.openWriter(expectedRowCount, expectedLength));
  }

  @Override
  public CompletableFuture<Empty> installRanges(long minOffset) {
    var installed = new CompletableFuture<Empty>();
    if (damagedRange != null) {
      target.repairRange(damagedRange, () -> installed.complete(Empty.INSTANCE));
    } else {
      target.installSnapshot(minOffset, () -> installed.complete(Empty.INSTANCE));
    }
    return installed;
  }

  /**
   * Frees the old rows' space, but only once a range is staged, so that a refusal leaves them
   * intact.
   */
  private void discardOldRows() {
    if (damagedRange == null
        && target.isActive()
        && !area.listRanges().isEmpty()
        && (target.getIndexedOffset() != IndexTarget.INCOMPLETE
            || target.getLoadProgress() != null)) {
      target.discardRows();
    }
  }

  private final class RunFileWriter implements Writer {
    private final StagingArea.RangeWriter output;
    private final Executor writeQueue = context.transfers().acquireWriteQueue();

    RunFileWriter(StagingArea.RangeWriter output) {
      this.output = output;
    }

    @Override
    public CompletableFuture<Empty> appendRows(RowBatch rows) {
      return submitRequest(() -> output.appendRows(rows.iterateRows(), rows.getSymbols()));
    }

    @Override
    public CompletableFuture<Empty> finishRange(StagingArea.@Nullable StagedRange range) {
      return submitRequest(
              () -> {
                try (output) {
                  if (range != null) {
                    output.commit(range.range(), range.tag());
                  }
                }
              })
          .whenComplete(
              (_, _) -> {
                context.transfers().releaseWriteQueue(writeQueue);
                discardOldRows();
              });
    }

    private CompletableFuture<Empty> submitRequest(DiskScheduler.Request request) {
      return Futures.callBlocking(
          writeQueue,
          context.loop(),
          () -> {
            try {
              request.run();
            } catch (IOException e) {
              throw new StagingException(e);
            }
            return Empty.INSTANCE;
          });
    }
  }
}
