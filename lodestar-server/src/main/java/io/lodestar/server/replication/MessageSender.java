package io.lodestar.server.replication;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.CompressedPayload;
import io.lodestar.core.bytes.RetentionLimit;
import io.lodestar.core.protocol.FrameType;
import io.lodestar.core.runtime.Connection;
import io.lodestar.raft.Message;
import io.lodestar.raft.MessageCodec;
import org.jspecify.annotations.Nullable;

/** Collects the Raft messages for one connection into frames. */
final class MessageSender {
  /** A frame is sent early once it has this size. */
  private static final int FRAME_BYTES = 256 << 10;

  /** Only a snapshot makes a frame longer than this. */
  private static final int FRAGMENT_BYTES = 8 << 20;

  /** Longer than a jumbo frame. */
  private static final int PADDING_BYTES = 16 << 10;

  private final Connection connection;
  private final ByteWriter frame = new ByteWriter();

  private long sentFrameCount;

  /** The last codec that the receiver was sent. */
  private CompressedPayload.@Nullable Codec codec;

  MessageSender(Connection connection) {
    this.connection = connection;
  }

  Connection getConnection() {
    return connection;
  }

  /** Does not count fragments. */
  long getSentFrameCount() {
    return sentFrameCount;
  }

  void sendPadding() {
    byte[] padding = new byte[PADDING_BYTES];
    padding[0] = FrameType.PEER_PADDING;
    connection.send(padding, 0, padding.length);
    sentFrameCount++;
  }

  void addMessage(long groupId, Message message) {
    if (message instanceof Message.Append append && !append.entries().isEmpty()) {
      CompressedPayload compressed = append.entries().getLast().compressed();
      if (compressed != null && !compressed.codec().equals(codec)) {
        sendCodec(compressed.codec());
      }
    }
    if (frame.getLength() == 0) {
      frame.writeByte(FrameType.PEER_MESSAGES);
    }
    frame.writeVarLong(groupId);
    MessageCodec.writeMessage(frame, message, codec);
    if (frame.getLength() >= FRAME_BYTES) {
      flushMessages();
    }
  }

  /** Must follow {@link #flushMessages}. */
  void trimBuffer(RetentionLimit retention) {
    retention.trimBuffer(frame);
  }

  void flushMessages() {
    if (frame.getLength() > 0) {
      byte[] array = frame.getArray();
      // The type of each frame overwrites the last byte that was sent.
      int typeOffset = 0;
      for (; frame.getLength() - typeOffset > 1 + FRAGMENT_BYTES; typeOffset += FRAGMENT_BYTES) {
        array[typeOffset] = FrameType.PEER_FRAGMENT;
        connection.send(array, typeOffset, 1 + FRAGMENT_BYTES);
      }
      array[typeOffset] = FrameType.PEER_MESSAGES;
      connection.send(array, typeOffset, frame.getLength() - typeOffset);
      sentFrameCount++;
      frame.clearAndTrim(4 * FRAME_BYTES);
    }
  }

  private void sendCodec(CompressedPayload.Codec newCodec) {
    flushMessages();
    codec = newCodec;
    frame.writeByte(FrameType.PEER_CODEC);
    newCodec.write(frame);
    connection.send(frame);
    frame.clear();
  }
}
