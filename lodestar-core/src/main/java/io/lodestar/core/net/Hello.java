package io.lodestar.core.net;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.Checksums;
import io.lodestar.core.bytes.MalformedDataException;
import io.lodestar.core.version.Release;
import io.lodestar.core.version.VersionOffer;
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
 * @param offer is answered even if it is refused, so that both sides learn why
 */
record Hello(
    int endpoint, boolean node, @Nullable UUID clusterId, String token, VersionOffer offer) {
  static final int MAX_BYTES = 16 << 10;

  /** The ASCII bytes {@code LODE}. */
  private static final int MAGIC = 0x45444f4c;

  /** Permanent, so that all later releases can negotiate. They may append fields. */
  private static final int VERSION = 5;

  /** The length of the magic and the version. */
  private static final int PREFIX_BYTES = 5;

  static Hello decode(byte[] frame) throws CloseNotice, DamagedFrameException {
    var reader = new ByteReader(frame);
    if (reader.readInt() != MAGIC) {
      throw new MalformedDataException("the first frame is not a Lodestar handshake");
    }
    int version = reader.readVarInt();
    int end = frame.length - Integer.BYTES;
    boolean checksumMatches =
        end >= PREFIX_BYTES
            && computeChecksum(frame, 0, end) == Unpooled.wrappedBuffer(frame).getIntLE(end);
    if (version != VERSION && !checksumMatches) {
      throw new CloseNotice(
          String.format(
              "handshake version %d is not supported; expected %d. Releases before 0.4.0 cannot work with release %s: stop all nodes, and upgrade them and the clients together",
              version, VERSION, Release.CURRENT.name()),
          true);
    }
    if (version != VERSION || !checksumMatches) {
      throw new DamagedFrameException("the handshake");
    }
    int endpoint = reader.readInt();
    boolean node = reader.readBoolean();
    UUID clusterId = reader.readBoolean() ? new UUID(reader.readLong(), reader.readLong()) : null;
    return new Hello(endpoint, node, clusterId, reader.readString(), readOffer(reader));
  }

  private static VersionOffer readOffer(ByteReader reader) {
    try {
      var release = new Release(reader.readString(), reader.readVarInt(), reader.readVarInt());
      return new VersionOffer(release, reader.readBoolean(), reader.readVarInt());
    } catch (IllegalArgumentException e) {
      throw new MalformedDataException("invalid version offer: " + e.getMessage(), e);
    }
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
    frame.writeString(offer.release().name());
    frame.writeVarInt(offer.release().minVersion());
    frame.writeVarInt(offer.release().maxVersion());
    frame.writeBoolean(offer.server());
    frame.writeVarInt(offer.requiredVersion());
    frame.writeInt(computeChecksum(frame.getArray(), Integer.BYTES, frame.getLength()));
    frame.setInt(0, frame.getLength() - Integer.BYTES);
    return Unpooled.wrappedBuffer(frame.toByteArray());
  }

  /**
   * Covers this side's version, not the frame's, which tells a damaged version from another one.
   */
  static int computeChecksum(byte[] array, int start, int end) {
    return Checksums.computeCrc32c(array, start + PREFIX_BYTES, end - start - PREFIX_BYTES)
        ^ VERSION;
  }

  @Override
  public String toString() {
    return "Hello[endpoint=" + endpoint + ", clusterId=" + clusterId + "]";
  }
}
