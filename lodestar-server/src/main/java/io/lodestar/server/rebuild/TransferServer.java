package io.lodestar.server.rebuild;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.protocol.FrameType;
import io.lodestar.core.rpc.RpcError;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.core.runtime.Connection;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.server.bucket.Bucket;
import io.lodestar.server.concurrent.Futures;
import io.lodestar.server.network.BulkConnection;
import io.lodestar.server.network.TrafficClass;
import io.lodestar.server.shard.FrameHandler;
import io.lodestar.server.shard.Shard;
import io.lodestar.storage.index.BucketIndex;
import io.lodestar.storage.index.IndexCursor;
import io.lodestar.storage.index.IndexRow;
import io.lodestar.storage.index.RowBatch;
import io.lodestar.storage.index.engine.SymbolTable;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Serves snapshots of a shard's indexes to peers. A connection reads one snapshot at a time. */
final class TransferServer implements FrameHandler {
  /** Covers the delay with which a follower applies what its leader has applied. */
  private static final long OFFSET_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A snapshot pins files, so it must not outlive a peer that has gone silent. */
  private static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

  private final Shard shard;
  private final TransferService service;
  private final Map<Connection, Transfer> transfers = new LinkedHashMap<>();

  TransferServer(Shard shard, TransferService service) {
    this.service = service;
    this.shard = shard;
  }

  @Override
  public void onFrame(Connection connection, byte[] frame) {
    if (!connection.getCaller().isNode()) {
      refuse(connection, "only nodes may copy an index");
      return;
    }
    Transfer transfer = transfers.get(connection);
    if (frame[0] == FrameType.TRANSFER_REQUEST) {
      TransferFrames.Request request = TransferFrames.Request.decode(frame);
      if (transfer == null) {
        if (!service.tryAddReceiver(request.isUrgent())) {
          connection.send(
              TransferFrames.encodeRefusal(
                  "the peer is at its limit of transfers", /* isBusy= */ true));
          connection.close();
          return;
        }
        transfer = new Transfer(connection);
        transfers.put(connection, transfer);
      }
      transfer.startRange(request);
    } else if (transfer != null) {
      transfer.creditCount = Math.min(transfer.creditCount + 1, TransferFrames.WINDOW_SIZE);
      transfer.readNextBatch();
    }
  }

  @Override
  public void onClose(Connection connection) {
    Transfer transfer = transfers.remove(connection);
    if (transfer != null) {
      transfer.idleTimer.cancel();
      transfer.closeCursor();
      service.removeReceiver();
    }
  }

  CompletableFuture<TransferFrames.IndexDescription> describeIndex(LogIdentity log) {
    BucketIndex index = findReadyIndex(log);
    return index == null
        ? CompletableFuture.failedFuture(
            new RpcException(
                RpcError.UNAVAILABLE, "the peer has no ready index in epoch " + log.epoch()))
        : completedFuture(
            new TransferFrames.IndexDescription(
                index.estimateRowCount(), index.getRowBytes(), service.isSenderIdle()));
  }

  private @Nullable BucketIndex findReadyIndex(LogIdentity log) {
    Bucket bucket = shard.findBucket(log.groupId());
    return bucket != null && LogIdentity.of(bucket.getChangelog()).equals(log)
        ? bucket.getReadyIndex()
        : null;
  }

  private long getEndOffset(LogIdentity log) {
    return requireNonNull(shard.findBucket(log.groupId())).getEndOffset();
  }

  private void refuse(Connection connection, String reason) {
    onClose(connection);
    connection.send(TransferFrames.encodeRefusal(reason, /* isBusy= */ false));
    connection.close();
  }

  /** The ranges that one connection receives. */
  private final class Transfer implements IndexCursor.Callback {
    private final Connection connection;
    private final BulkConnection bulkConnection;
    private EventLoop.Timer idleTimer = () -> {};
    private boolean hasRequest;
    private @Nullable IndexCursor cursor;
    private long endOffset;
    private int creditCount;
    private boolean isReading;
    private boolean hasSentFrame;

    Transfer(Connection connection) {
      this.connection = connection;
      bulkConnection =
          new BulkConnection(
              service.getSendWindows().getSender(shard.getLoop(), connection),
              connection,
              () -> {});
    }

    void startRange(TransferFrames.Request request) {
      if (hasRequest) {
        refuse(connection, "the previous range is still being sent");
        return;
      }
      hasRequest = true;
      restartIdleTimer();
      Futures.pollUntil(
              shard.getLoop(),
              OFFSET_TIMEOUT_NANOS,
              () ->
                  findReadyIndex(request.log()) == null
                      || getEndOffset(request.log()) >= request.minEndOffset())
          .thenRun(() -> openCursor(request));
    }

    private void openCursor(TransferFrames.Request request) {
      BucketIndex index = findReadyIndex(request.log());
      if (index == null || getEndOffset(request.log()) < request.minEndOffset()) {
        refuse(
            connection,
            "the peer has no ready index at offset "
                + request.minEndOffset()
                + " of epoch "
                + request.log().epoch());
      } else if (equals(transfers.get(connection))) {
        cursor = index.openPeerSnapshot(request.range());
        endOffset = getEndOffset(request.log());
        creditCount = TransferFrames.WINDOW_SIZE;
        hasSentFrame = false;
        readNextBatch();
      }
    }

    void closeCursor() {
      hasRequest = false;
      if (cursor != null) {
        cursor.close();
        cursor = null;
      }
    }

    void readNextBatch() {
      if (cursor != null && !isReading && creditCount > 0) {
        creditCount--;
        isReading = true;
        cursor.readBatch(service.getFrameLength(), this);
        restartIdleTimer();
      }
    }

    private void restartIdleTimer() {
      idleTimer.cancel();
      idleTimer =
          shard
              .getLoop()
              .schedule(IDLE_TIMEOUT_NANOS, () -> refuse(connection, "the transfer timed out"));
    }

    @Override
    public void onBatch(RowBatch rows, boolean isLast) {
      IndexRow row = new IndexRow();
      long nextSortKey = 0;
      while (rows.readRow(row)) {
        // Rows follow a batch that is not the last, so this overflows only where it is unused.
        nextSortKey = row.getSortKey() + 1;
      }
      SymbolTable symbols = hasSentFrame ? null : rows.getSymbols();
      hasSentFrame = true;
      ByteWriter frame =
          new TransferFrames.Rows(endOffset, isLast, nextSortKey, symbols, rows).encode();
      service
          .getSendThrottle()
          .acquireBytes(shard.getLoop(), frame.getLength())
          .thenRun(
              () -> {
                isReading = false;
                bulkConnection.holdNextFrame(TrafficClass.REPAIR, frame.getLength());
                connection.send(frame);
                if (isLast) {
                  closeCursor();
                } else {
                  readNextBatch();
                }
              });
    }

    @Override
    public void onFailure(Throwable cause) {
      refuse(connection, "the peer cannot read its index: " + cause.getMessage());
    }
  }
}
