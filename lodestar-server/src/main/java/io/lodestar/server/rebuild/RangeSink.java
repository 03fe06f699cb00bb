package io.lodestar.server.rebuild;

import io.lodestar.core.rpc.Empty;
import io.lodestar.storage.index.RowBatch;
import io.lodestar.storage.index.engine.StagingArea.StagedRange;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Where a {@link PeerCopy} stores the snapshots of its key ranges. Used on the shard's loop. */
interface RangeSink {
  /** Stores one snapshot. Each call must complete before the next. */
  interface Writer {
    /** Appends rows that follow the earlier ones. */
    CompletableFuture<Empty> appendRows(RowBatch rows);

    /** Ends the snapshot, as all rows of {@code range}. Null abandons it. */
    CompletableFuture<Empty> finishRange(@Nullable StagedRange range);
  }

  /** Returns the finished ranges. */
  List<StagedRange> listRanges();

  Writer openWriter(long expectedRowCount, long expectedLength);

  /** Makes the ranges the index's rows. The oldest is a snapshot at {@code minOffset}. */
  CompletableFuture<Empty> installRanges(long minOffset);
}
