package io.lodestar.server.rebuild;

import io.lodestar.core.rpc.Empty;
import io.lodestar.server.concurrent.Futures;
import io.lodestar.storage.index.engine.KeyRange;
import io.lodestar.storage.index.engine.StagingArea;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Writes a peer's snapshot of one key range to a staging area. If the peer fails, it keeps the part
 * that has arrived.
 */
final class RangeDownload {
  /** This node, and not the peer, failed to write a range. */
  static final class StagingException extends RuntimeException {
    StagingException(IOException cause) {
      super(cause);
    }
  }

  private final RebuildContext context;
  private final TransferFrames.Request request;
  private final StagingArea.RangeWriter writer;
  private final Executor writeQueue;

  /** The last frame, if all frames so far are written. */
  private TransferFrames.@Nullable Rows writtenRows;

  RangeDownload(
      RebuildContext context,
      TransferFrames.Request request,
      StagingArea.RangeWriter writer,
      Executor writeQueue) {
    this.context = context;
    this.request = request;
    this.writer = writer;
    this.writeQueue = writeQueue;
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
        .thenCompose(_ -> commitRows(isNeeded.getAsBoolean() ? writtenRows : null))
        .thenCompose(_ -> download);
  }

  private CompletableFuture<Empty> writeRows(TransferFrames.Rows rows) {
    writtenRows = null;
    return Futures.callBlocking(
            writeQueue,
            context.loop(),
            () -> {
              try {
                writer.appendRows(rows.rows().iterateRows());
              } catch (IOException e) {
                throw new StagingException(e);
              }
              return Empty.INSTANCE;
            })
        .thenCompose(
            _ -> {
              writtenRows = rows;
              return context.copyThrottle().acquireBytes(rows.rows().getLength());
            });
  }

  private CompletableFuture<Empty> commitRows(TransferFrames.@Nullable Rows lastRows) {
    return Futures.callBlocking(
        writeQueue,
        context.loop(),
        () -> {
          try (writer) {
            if (lastRows != null) {
              KeyRange range =
                  lastRows.isLast()
                      ? request.range()
                      : new KeyRange(request.range().min(), lastRows.nextSortKey() - 1);
              writer.commit(range, new RangeTag(request.log(), lastRows.endOffset()).encode());
            }
          } catch (IOException e) {
            throw new StagingException(e);
          }
          return Empty.INSTANCE;
        });
  }
}
