package io.lodestar.cli.data;

import static java.util.concurrent.CompletableFuture.supplyAsync;
import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.client.Table;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.protocol.CreditRequest;
import io.lodestar.core.protocol.FrameType;
import io.lodestar.core.protocol.OperationWriter;
import io.lodestar.core.protocol.Refusal;
import io.lodestar.core.protocol.RequestKind;
import io.lodestar.core.protocol.Responses;
import io.lodestar.core.protocol.ShardSwitch;
import io.lodestar.core.protocol.WriteFingerprints;
import io.lodestar.core.protocol.WriteRequestWriter;
import io.lodestar.core.protocol.WriteStatus;
import io.lodestar.core.row.RowBuilder;
import io.lodestar.core.runtime.Connection;
import io.lodestar.core.runtime.ConnectionListener;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.core.runtime.Network;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;

/**
 * Opens sessions with bucket 0 of a table whose key is {@code id INT}, all on one connection. Real
 * clients would need two connections for each session.
 */
final class SessionOpener implements ConnectionListener, Responses.Handler {
  private static final int SESSIONS_PER_FRAME = 900;

  private final TableInfo table;
  private final EventLoop loop;
  private final Connection connection;
  private final byte[] operation;
  private final BlockingQueue<byte[]> frames = new LinkedBlockingQueue<>();
  private long limitBytes;
  private long spentBytes;
  private int resultCount;

  SessionOpener(Table table, NodeInfo node, Network network, EventLoop loop) {
    this.table = table.getInfo();
    this.loop = loop;
    var output = new ByteWriter();
    RowBuilder key = new RowBuilder(table.getSchema()).set("id", 1);
    OperationWriter.writeDelete(output, key, List.of());
    operation = output.toByteArray();
    int shard = GroupIds.getShard(this.table.getGroupId(0), node.shardCount());
    connection =
        supplyAsync(
                () -> network.connect(loop, node.address(), Network.FIRST_CLIENT_ENDPOINT, this),
                loop)
            .join();
    loop.execute(() -> new ShardSwitch().selectShard(connection, shard));
  }

  /** Returns once the first write of each session has a result, and fails at a refusal. */
  void openSessions(int sessionCount) throws InterruptedException {
    while (resultCount < sessionCount) {
      int endId = Math.min(sessionCount, resultCount + SESSIONS_PER_FRAME);
      var frame = new ByteWriter();
      frame.writeByte(FrameType.WRITE);
      for (int sessionId = resultCount + 1; sessionId <= endId; sessionId++) {
        WriteRequestWriter.writeBatchHeader(
            frame,
            /* timeoutMillis= */ Integer.MAX_VALUE,
            /* tag= */ sessionId,
            table.getGroupId(0),
            table.schema().getId(),
            sessionId,
            loop.getCurrentTimeMicros(),
            WriteFingerprints.NONE,
            /* isKeyScoped= */ false,
            /* confirmedSequence= */ 0,
            /* firstSequence= */ 0,
            /* count= */ 1);
        frame.writeSizedBytes(operation);
      }
      acquireCredit((endId - resultCount) * (1 + operation.length + CreditRequest.OVERHEAD_BYTES));
      loop.execute(() -> connection.send(frame));
      while (resultCount < endId) {
        readFrame();
      }
    }
  }

  private void acquireCredit(int cost) throws InterruptedException {
    while (limitBytes - spentBytes < cost) {
      var request =
          new CreditRequest(RequestKind.WRITE, spentBytes, table.getGroupId(0), cost, cost);
      loop.execute(() -> connection.send(request.encode()));
      readFrame();
    }
    spentBytes += cost;
  }

  private void readFrame() throws InterruptedException {
    byte[] frame = frames.take();
    assertThat(frame).as("a frame, which is empty after a disconnect").isNotEmpty();
    Responses.read(frame, this);
  }

  @Override
  public void onFrame(Connection source, byte[] frame) {
    if (frame[0] != FrameType.SHARD_SWITCH) {
      frames.add(frame);
    }
  }

  @Override
  public void onClose(Connection source, Throwable cause) {
    frames.add(new byte[0]);
  }

  @Override
  public void onCredit(RequestKind kind, long newLimitBytes, long[] fullGroupIds) {
    if (kind == RequestKind.WRITE) {
      limitBytes = newLimitBytes;
    }
  }

  @Override
  public void onWriteResult(
      long tag, long sequence, WriteStatus status, long offset, String error) {
    assertThat(error).isEmpty();
    resultCount++;
  }

  @Override
  public void onWriteRefusal(
      long tag, long firstSequence, int count, Refusal refusal, long detail, String message) {
    throw new AssertionError("sessionId=" + tag + " was refused as " + refusal + ": " + message);
  }

  @Override
  public void onRow(long tag, long version, byte[] frame, int valueOffset, int valueLength) {}

  @Override
  public void onNoRow(long tag) {}

  @Override
  public void onPage(long tag, List<Responses.VersionedRow> rows, boolean hasMore) {}

  @Override
  public void onLookupRefusal(long tag, Refusal refusal, long detail, String message) {}
}
