package io.lodestar.client.internal.stream;

import io.lodestar.client.internal.routing.ShardAddress;
import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.MalformedDataException;
import io.lodestar.core.history.OffsetRange;
import io.lodestar.core.protocol.FrameType;
import io.lodestar.core.runtime.Address;
import io.lodestar.core.runtime.Connection;
import io.lodestar.core.runtime.ConnectionListener;
import io.lodestar.core.stream.ChangeBlock;
import io.lodestar.core.stream.Multiplexer;
import io.lodestar.core.stream.StreamFrames;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A stream's subscription at one endpoint, with its credit. Owned by the client's event loop. */
final class Flow implements ConnectionListener {
  /** Identifies an endpoint. */
  record Key(int nodeId, Address address, int endpoint) {
    static Key of(ShardAddress shard) {
      return new Key(shard.nodeId(), shard.address(), StreamFrames.getEndpoint(shard.shard()));
    }
  }

  static final long CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Counted in checks rather than in time, so that a pause of this process is not a timeout. */
  private static final int MAX_SILENT_CHECK_COUNT = 10;

  /** A probe delays no bucket, so it can wait for a slow handshake. */
  private static final int MAX_SILENT_PROBE_CHECK_COUNT = 50;

  /** High, because a congested network can delay an acknowledgment by seconds. */
  private static final int MAX_UNACKNOWLEDGED_CHECK_COUNT = 50;

  /** Each grant wakes the server, so one waits until this part of the window is used. */
  private static final int GRANTS_PER_WINDOW = 4;

  private final Key key;
  private final StreamSession session;
  private final int tableId;
  private final Multiplexer<Flow> multiplexer;
  private final Multiplexer<Flow>.Sender sender;
  private @Nullable List<OffsetRange> selection;
  private long creditBytes;
  private long checkedByteCount;
  private int silentCheckCount;
  private long sentFrameCount;
  private long acknowledgedFrameCount;
  private int unacknowledgedCheckCount;
  private boolean hasNewHeartbeat;
  private boolean answered;
  private boolean closed;

  Flow(
      Key key,
      Multiplexer<Flow> multiplexer,
      StreamFrames.Subscribe request,
      StreamSession session) {
    this.key = key;
    this.session = session;
    this.multiplexer = multiplexer;
    tableId = request.tableId();
    sender = multiplexer.addSubscription(this);
    sendFrame(request.encode());
  }

  Key getKey() {
    return key;
  }

  boolean hasAnswered() {
    return answered;
  }

  int getTableId() {
    return tableId;
  }

  Multiplexer<Flow> getMultiplexer() {
    return multiplexer;
  }

  void addBucket(OffsetRange range) {
    sendFrame(StreamFrames.encodeAddBucket(range));
  }

  /** Raises the server's credit to {@code windowBytes}, unless it has used little of it. */
  void grantCredit(int windowBytes) {
    int byteCount = (int) (windowBytes - creditBytes);
    if (byteCount >= windowBytes / GRANTS_PER_WINDOW) {
      sendFrame(StreamFrames.encodeCredit(byteCount));
      creditBytes = windowBytes;
    }
  }

  /**
   * Called once per check interval. Returns whether the server has been silent too long. Bytes
   * count and not frames, because one block can take seconds on a congested network.
   */
  boolean checkSilence(boolean isProbe) {
    long byteCount = multiplexer.getConnection().getReceivedByteCount();
    silentCheckCount = byteCount == checkedByteCount ? silentCheckCount + 1 : 0;
    checkedByteCount = byteCount;
    return checkLostFrames()
        || silentCheckCount >= (isProbe ? MAX_SILENT_PROBE_CHECK_COUNT : MAX_SILENT_CHECK_COUNT);
  }

  /**
   * Returns whether the server keeps sending but receives nothing, as behind a proxy that is stuck
   * in one direction. It would wait for a bucket or for credit indefinitely.
   */
  private boolean checkLostFrames() {
    if (acknowledgedFrameCount < sentFrameCount && (hasNewHeartbeat || !answered)) {
      unacknowledgedCheckCount++;
    }
    hasNewHeartbeat = false;
    return unacknowledgedCheckCount >= MAX_UNACKNOWLEDGED_CHECK_COUNT;
  }

  private void sendFrame(ByteWriter frame) {
    sentFrameCount++;
    sender.selectSubscription().send(frame);
  }

  private void handleHeartbeat(long receivedFrameCount) {
    hasNewHeartbeat = true;
    if (receivedFrameCount > acknowledgedFrameCount) {
      acknowledgedFrameCount = receivedFrameCount;
      unacknowledgedCheckCount = 0;
    }
  }

  void close() {
    closed = true;
    sender.close();
  }

  @Override
  public void onFrame(Connection unused, byte[] frame) {
    if (closed) {
      return;
    }
    answered = true;
    session.recordAnswer(this);
    var body = new ByteReader(frame);
    int frameType = body.readByte();
    switch (frameType) {
      case FrameType.STREAM_CHANGES -> {
        creditBytes -= frame.length;
        session.handleChanges(this, frame, selection);
        selection = null;
      }
      case FrameType.STREAM_BUCKET_EVENT ->
          session.handleEvent(this, StreamFrames.BucketEvent.decode(body));
      case FrameType.STREAM_SCHEMA -> session.updateSchema(StreamFrames.decodeSchema(body));
      case FrameType.STREAM_SELECTION -> selection = ChangeBlock.readRanges(frame);
      case FrameType.STREAM_HEARTBEAT -> handleHeartbeat(body.readVarLong());
      default -> throw new MalformedDataException("unexpected frame type " + frameType);
    }
  }

  @Override
  public void onClose(Connection unused, @Nullable Throwable cause) {
    if (!closed) {
      session.handleDisconnect(this, cause);
    }
  }
}
