package io.lodestar.core.protocol;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;

/**
 * Where followers send their terms for the lookups of one client connection. It is the body of a
 * {@link FrameType#CONFIRMATION_ADDRESS} frame.
 *
 * @param threadIndex the leader's network thread that owns the connection
 * @param connectionId a number that the thread gives to no other connection
 */
public record ConfirmationAddress(int nodeId, int threadIndex, long connectionId) {
  public static ConfirmationAddress read(ByteReader in) {
    return new ConfirmationAddress(in.readVarInt(), in.readVarInt(), in.readLong());
  }

  public void write(ByteWriter out) {
    out.writeVarInt(nodeId);
    out.writeVarInt(threadIndex);
    out.writeLong(connectionId);
  }
}
