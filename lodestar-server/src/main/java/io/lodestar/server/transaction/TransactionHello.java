package io.lodestar.server.transaction;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.protocol.FrameType;
import java.util.UUID;

/** The first frame of a {@link TransactionLink}. */
record TransactionHello(UUID clusterId, int senderId, int targetId) {
  static TransactionHello decode(byte[] frame) {
    var input = new ByteReader(frame, 1, frame.length - 1);
    return new TransactionHello(
        new UUID(input.readLong(), input.readLong()), input.readVarInt(), input.readVarInt());
  }

  ByteWriter encode() {
    var frame = new ByteWriter();
    frame.writeByte(FrameType.TRANSACTION_HELLO);
    frame.writeLong(clusterId.getMostSignificantBits());
    frame.writeLong(clusterId.getLeastSignificantBits());
    frame.writeVarInt(senderId);
    frame.writeVarInt(targetId);
    return frame;
  }
}
