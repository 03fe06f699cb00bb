package io.lodestar.core.net;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.MalformedDataException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The first frame in each direction. The acceptor repeats the endpoint, and sends no token.
 *
 * @param node whether the sender is a node of a cluster, rather than a client
 * @param clusterId null until the sender knows its cluster
 * @param token empty unless the caller authenticates with a token
 */
record Hello(int endpoint, boolean node, @Nullable UUID clusterId, String token) {
  static final int MAX_BYTES = 16 << 10;

  /** The ASCII bytes {@code LODE}. */
  private static final int MAGIC = 0x45444f4c;

  private static final int VERSION = 1;

  static Hello decode(byte[] frame) {
    var reader = new ByteReader(frame);
    if (reader.readInt() != MAGIC) {
      throw new MalformedDataException("the first frame is not a Lodestar handshake");
    }
    int version = reader.readVarInt();
    if (version != VERSION) {
      throw new MalformedDataException(
          "protocol version " + version + " is not supported; expected " + VERSION);
    }
    int endpoint = reader.readInt();
    boolean node = reader.readBoolean();
    UUID clusterId = reader.readBoolean() ? new UUID(reader.readLong(), reader.readLong()) : null;
    return new Hello(endpoint, node, clusterId, reader.readString());
  }

  /** Returns the frame with its length prefix. */
  ByteBuf encode() {
    var frame = new ByteWriter();
    frame.reserve(Integer.BYTES);
    frame.writeInt(MAGIC);
    frame.writeVarInt(VERSION);
    frame.writeInt(endpoint);
    frame.writeBoolean(node);
    frame.writeBoolean(clusterId != null);
    if (clusterId != null) {
      frame.writeLong(clusterId.getMostSignificantBits());
      frame.writeLong(clusterId.getLeastSignificantBits());
    }
    frame.writeString(token);
    frame.setInt(0, frame.getLength() - Integer.BYTES);
    return Unpooled.wrappedBuffer(frame.toByteArray());
  }

  @Override
  public String toString() {
    return "Hello[endpoint=" + endpoint + ", clusterId=" + clusterId + "]";
  }
}
