package io.lodestar.server.transaction;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.protocol.FrameType;
import io.lodestar.core.runtime.Connection;
import io.lodestar.core.runtime.ConnectionListener;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.server.bucket.transaction.TransactionMessage;
import io.lodestar.server.bucket.transaction.TransactionMessageCodec;
import io.lodestar.server.context.NodeContext;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A shard's connection to one other shard, opened on demand. The messages of one loop iteration
 * share a frame. The other side returns those that it cannot take, and otherwise an empty frame now
 * and then, so that silence means a fault.
 */
final class TransactionLink implements ConnectionListener {
  /** Receives the messages that the other side has returned. */
  interface RedirectListener {
    void onRedirect(int nodeId, int leaderId, int hopCount, TransactionMessage message);
  }

  private static final long SUSPICION_NANOS = TimeUnit.MILLISECONDS.toNanos(300);
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long RECONNECT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long IDLE_NANOS = TimeUnit.SECONDS.toNanos(60);
  private static final int TARGET_FRAME_BYTES = 64 << 10;

  private final NodeContext node;
  private final EventLoop loop;
  private final NodeInfo peer;
  private final int shardIndex;
  private final RedirectListener listener;
  private final ByteWriter frame = new ByteWriter();
  private final Runnable flushTask = this::runScheduledFlush;
  private @Nullable Connection connection;
  private long connectNanos;

  /** When the first frame after the last answer was sent, if {@link #isAwaitingAnswer}. */
  private long sendNanos;

  private boolean isAwaitingAnswer;
  private boolean hasFailed;
  private boolean isFlushScheduled;

  TransactionLink(
      NodeContext node, EventLoop loop, NodeInfo peer, int shardIndex, RedirectListener listener) {
    this.node = node;
    this.loop = loop;
    this.peer = peer;
    this.shardIndex = shardIndex;
    this.listener = listener;
    sendNanos = loop.getNanoTime();
    connectNanos = sendNanos - RECONNECT_INTERVAL_NANOS;
  }

  /** Returns whether another host may know the leader better. */
  boolean isSuspect() {
    return hasFailed;
  }

  boolean isCongested() {
    return connection != null && !connection.isWritable();
  }

  void addMessage(TransactionMessage message, int hopCount) {
    if (frame.getLength() == 0) {
      frame.writeByte(FrameType.TRANSACTION_MESSAGES);
    }
    frame.writeVarInt(hopCount);
    TransactionMessageCodec.writeMessage(frame, message);
    if (frame.getLength() >= TARGET_FRAME_BYTES) {
      flush();
    } else if (!isFlushScheduled) {
      isFlushScheduled = true;
      loop.executeBeforeFlush(flushTask);
    }
  }

  /** Returns false once the link is idle or its node has changed, and has closed it. */
  boolean tick(long nowNanos) {
    long silentNanos = nowNanos - sendNanos;
    if (silentNanos > IDLE_NANOS || !peer.equals(node.metadata().get().findNode(peer.id()))) {
      close();
      return false;
    }
    if (isAwaitingAnswer && connection != null) {
      hasFailed |= silentNanos > SUSPICION_NANOS;
      if (connection.isTlsHandshakePending()) {
        sendNanos = nowNanos;
      } else if (silentNanos > TIMEOUT_NANOS) {
        close();
      }
    }
    return true;
  }

  void close() {
    Connection closing = connection;
    connection = null;
    isAwaitingAnswer = false;
    if (closing != null) {
      closing.close();
    }
  }

  @Override
  public void onFrame(Connection source, byte[] answer) {
    if (!source.equals(connection)) {
      return;
    }
    isAwaitingAnswer = false;
    hasFailed = false;
    var input = new ByteReader(answer, 1, answer.length - 1);
    while (input.hasRemaining()) {
      listener.onRedirect(
          peer.id(),
          input.readVarInt(),
          input.readVarInt(),
          TransactionMessageCodec.readMessage(input));
    }
  }

  @Override
  public void onClose(Connection source, @Nullable Throwable cause) {
    if (source.equals(connection)) {
      hasFailed = true;
      close();
    }
  }

  private void runScheduledFlush() {
    isFlushScheduled = false;
    if (frame.getLength() > 0) {
      flush();
    }
  }

  /** Drops the messages while it is too early to reconnect. Their senders repeat them. */
  private void flush() {
    long nowNanos = loop.getNanoTime();
    if (connection == null && nowNanos - connectNanos >= RECONNECT_INTERVAL_NANOS) {
      connectNanos = nowNanos;
      connection = node.environment().getNetwork().connect(loop, peer.address(), shardIndex, this);
      connection.send(
          new TransactionHello(node.metadata().get().clusterId(), node.self().id(), peer.id())
              .encode());
    }
    if (connection != null) {
      connection.send(frame);
      sendNanos = isAwaitingAnswer ? sendNanos : nowNanos;
      isAwaitingAnswer = true;
    }
    frame.clearAndTrim(TARGET_FRAME_BYTES);
  }
}
