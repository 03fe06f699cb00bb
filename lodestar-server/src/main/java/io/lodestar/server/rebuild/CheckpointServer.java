package io.lodestar.server.rebuild;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.protocol.FrameType;
import io.lodestar.core.runtime.Connection;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.server.bucket.Bucket;
import io.lodestar.server.network.BandwidthScheduler;
import io.lodestar.server.network.PacedFlow;
import io.lodestar.server.network.TrafficClass;
import io.lodestar.server.shard.FrameHandler;
import io.lodestar.server.shard.Shard;
import io.lodestar.storage.index.BucketIndex;
import io.lodestar.storage.index.IndexCursor;
import io.lodestar.storage.index.IndexRow;
import io.lodestar.storage.index.RowBatch;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Serves snapshots of a shard's indexes to peers. A connection reads one snapshot at a time. */
final class CheckpointServer implements FrameHandler {
  private static final int MAX_TRANSFER_COUNT = 8;
  private static final int BATCH_LENGTH = 256 << 10;

  /** A snapshot pins files, so it must not outlive a peer that has gone silent. */
  private static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

  private final Shard shard;
  private final Throttle throttle;
  private final BandwidthScheduler bandwidthScheduler;
  private final Map<Connection, Transfer> transfers = new LinkedHashMap<>();

  CheckpointServer(Shard shard, Throttle throttle, BandwidthScheduler bandwidthScheduler) {
    this.bandwidthScheduler = bandwidthScheduler;
    this.shard = shard;
    this.throttle = throttle;
  }

  @Override
  public void onFrame(Connection connection, byte[] frame) {
    if (!connection.getCaller().isNode()) {
      refuse(connection, "only nodes may copy an index");
      return;
    }
    Transfer transfer = transfers.get(connection);
    if (frame[0] == FrameType.CHECKPOINT_REQUEST && transfer == null) {
      startTransfer(connection, CheckpointFrames.Request.decode(frame));
    } else if (transfer != null) {
      transfer.creditCount = Math.min(transfer.creditCount + 1, CheckpointFrames.WINDOW_SIZE);
      transfer.readNextBatch();
    }
  }

  @Override
  public void onClose(Connection connection) {
    Transfer transfer = transfers.remove(connection);
    if (transfer != null) {
      transfer.idleTimer.cancel();
      transfer.cursor.close();
    }
  }

  private void startTransfer(Connection connection, CheckpointFrames.Request request) {
    Bucket bucket = shard.findBucket(request.groupId());
    BucketIndex index = bucket == null ? null : bucket.getReadyIndex();
    if (bucket == null || index == null) {
      refuse(connection, "the peer has no ready index");
    } else if (bucket.getEpoch().number() != request.epoch()
        || bucket.getEndOffset() < request.minEndOffset()) {
      refuse(
          connection,
          "the peer is at offset "
              + bucket.getEndOffset()
              + " of epoch "
              + bucket.getEpoch().number());
    } else if (index.estimateRowCount() > request.maxRowCount()) {
      refuse(connection, "the peer's index has more than " + request.maxRowCount() + " rows");
    } else if (transfers.size() >= MAX_TRANSFER_COUNT) {
      refuse(connection, "the peer is at its limit of " + MAX_TRANSFER_COUNT + " transfers");
    } else {
      Transfer transfer =
          new Transfer(
              connection, index.openSnapshot(request.startSortKey()), bucket.getEndOffset());
      transfers.put(connection, transfer);
      transfer.readNextBatch();
    }
  }

  private void refuse(Connection connection, String reason) {
    onClose(connection);
    connection.send(CheckpointFrames.encodeRefusal(reason));
    connection.close();
  }

  private final class Transfer implements IndexCursor.Callback {
    private final Connection connection;
    private final PacedFlow flow;
    private final IndexCursor cursor;
    private final long endOffset;
    private EventLoop.Timer idleTimer = () -> {};
    private int creditCount = CheckpointFrames.WINDOW_SIZE;
    private boolean isReading;

    Transfer(Connection connection, IndexCursor cursor, long endOffset) {
      this.connection = connection;
      flow =
          new PacedFlow(
              bandwidthScheduler, shard.getLoop(), connection, () -> TrafficClass.TRANSFER);
      this.cursor = cursor;
      this.endOffset = endOffset;
    }

    void readNextBatch() {
      if (isReading || creditCount == 0) {
        return;
      }
      creditCount--;
      isReading = true;
      idleTimer.cancel();
      idleTimer =
          shard
              .getLoop()
              .schedule(IDLE_TIMEOUT_NANOS, () -> refuse(connection, "the transfer timed out"));
      cursor.readBatch(BATCH_LENGTH, this);
    }

    @Override
    public void onBatch(RowBatch rows, boolean isLast) {
      IndexRow row = new IndexRow();
      long nextSortKey = 0;
      while (rows.readRow(row)) {
        // Rows follow a batch that is not the last, so this overflows only where it is unused.
        nextSortKey = row.getSortKey() + 1;
      }
      ByteWriter frame = new CheckpointFrames.Rows(endOffset, isLast, nextSortKey, rows).encode();
      throttle
          .acquireBytes(frame.getLength())
          .thenRun(
              () -> {
                isReading = false;
                flow.startSampling();
                connection.send(frame);
                if (isLast) {
                  onClose(connection);
                } else if (equals(transfers.get(connection))) {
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
