package io.lodestar.server.replication;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.protocol.FrameType;
import io.lodestar.core.runtime.Connection;
import io.lodestar.raft.Message;
import io.lodestar.raft.MessageCodec;

/** Collects the Raft messages for one connection into frames. */
final class MessageSender {
  /** A frame is sent early once it has this size. */
  private static final int FRAME_BYTES = 256 << 10;

  private final Connection connection;
  private final ByteWriter frame = new ByteWriter();

  MessageSender(Connection connection) {
    this.connection = connection;
  }

  Connection getConnection() {
    return connection;
  }

  void addMessage(long groupId, Message message) {
    if (frame.getLength() == 0) {
      frame.writeByte(FrameType.PEER_MESSAGES);
    }
    frame.writeVarLong(groupId);
    MessageCodec.writeMessage(frame, message);
    if (frame.getLength() >= FRAME_BYTES) {
      flushMessages();
    }
  }

  void flushMessages() {
    if (frame.getLength() > 0) {
      connection.send(frame);
      frame.clearAndTrim(4 * FRAME_BYTES);
    }
  }
}
