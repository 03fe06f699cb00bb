package io.lodestar.server.rebuild;

import io.lodestar.core.rpc.Empty;
import io.lodestar.server.concurrent.Futures;
import io.lodestar.storage.index.RowBatch;
import io.lodestar.storage.index.engine.KeyRange;
import io.lodestar.storage.index.engine.StagingArea.StagedRange;
import io.lodestar.storage.index.engine.SymbolTable;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Stores a peer's snapshot of one key range. If the peer fails, it keeps the part that has arrived.
 */
final class RangeDownload {
  private final RebuildContext context;
  private final TransferFrames.Request request;
  private final RangeSink.Writer writer;

  /** The last frame, if all frames so far are written. */
  private TransferFrames.@Nullable Rows writtenRows;

  /** Those of the first frame, which encode the values of all. */
  private @Nullable SymbolTable symbols;

  RangeDownload(RebuildContext context, TransferFrames.Request request, RangeSink.Writer writer) {
    this.context = context;
    this.request = request;
    this.writer = writer;
  }

  CompletableFuture<Empty> downloadRows(TransferClient client, BooleanSupplier isNeeded) {
    client.requestRange(request);
    CompletableFuture<Empty> download =
        Futures.repeatWhile(
            context.loop(),
            () -> isNeeded.getAsBoolean() && (writtenRows == null || !writtenRows.isLast()),
            () -> client.fetchRows().thenCompose(this::writeRows));
    return download
        .exceptionally(_ -> Empty.INSTANCE)
        .thenCompose(_ -> writer.finishRange(isNeeded.getAsBoolean() ? getWrittenRange() : null))
        .thenCompose(_ -> download);
  }

  private CompletableFuture<Empty> writeRows(TransferFrames.Rows rows) {
    symbols = writtenRows == null ? rows.symbols() : symbols;
    writtenRows = null;
    RowBatch batch = rows.rows();
    return writer
        .appendRows(new RowBatch(batch.getArray(), batch.getOffset(), batch.getLength(), symbols))
        .thenCompose(
            _ -> {
              writtenRows = rows;
              return context.throttleReceipt(rows.rows().getLength());
            });
  }

  private @Nullable StagedRange getWrittenRange() {
    if (writtenRows == null) {
      return null;
    }
    KeyRange range =
        writtenRows.isLast()
            ? request.range()
            : new KeyRange(request.range().min(), writtenRows.nextSortKey() - 1);
    return new StagedRange(range, new RangeTag(request.log(), writtenRows.endOffset()).encode());
  }
}
