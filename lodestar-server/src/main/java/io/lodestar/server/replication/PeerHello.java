package io.lodestar.server.replication;

import static com.google.common.base.Preconditions.checkArgument;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.MalformedDataException;
import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.protocol.FrameType;
import io.lodestar.core.runtime.Address;
import io.lodestar.core.security.Caller;
import java.util.UUID;

/**
 * The first frame of both connections of a link.
 *
 * @param linkId a random number that pairs the two connections
 */
public record PeerHello(UUID clusterId, NodeInfo sender, int targetNodeId, long linkId) {
  private static final int VERSION = 3;
  private static final int MAX_SHARD_COUNT = 1024;

  public ByteWriter encode() {
    var out = new ByteWriter();
    out.writeByte(FrameType.PEER_HELLO);
    out.writeByte(VERSION);
    out.writeLong(clusterId.getMostSignificantBits());
    out.writeLong(clusterId.getLeastSignificantBits());
    out.writeVarInt(sender.id());
    out.writeString(sender.address().toString());
    out.writeString(sender.rack());
    out.writeVarInt(sender.shardCount());
    out.writeVarInt(targetNodeId);
    out.writeLong(linkId);
    return out;
  }

  /** Decodes the frame after its type byte. */
  public static PeerHello decode(ByteReader in) {
    int version = in.readByte();
    if (version != VERSION) {
      throw new MalformedDataException(
          "peer protocol version=" + version + ", expected " + VERSION);
    }
    try {
      var clusterId = new UUID(in.readLong(), in.readLong());
      var sender =
          new NodeInfo(
              in.readVarInt(), Address.parse(in.readString()), in.readString(), in.readVarInt());
      checkArgument(
          sender.id() > 0 && sender.shardCount() > 0 && sender.shardCount() <= MAX_SHARD_COUNT,
          "id=%s or shardCount=%s is out of range",
          sender.id(),
          sender.shardCount());
      return new PeerHello(clusterId, sender, in.readVarInt(), in.readLong());
    } catch (IllegalArgumentException e) {
      throw new MalformedDataException("invalid peer hello: " + e.getMessage(), e);
    }
  }

  /** Throws {@link MalformedDataException} unless another node of the cluster meant this one. */
  public void verify(Caller caller, UUID ownClusterId, int ownNodeId) {
    if (!caller.isNode()) {
      throw new MalformedDataException("only a node of the cluster may open a peer connection");
    }
    if (!clusterId.equals(ownClusterId) || targetNodeId != ownNodeId || sender.id() == ownNodeId) {
      throw new MalformedDataException(
          "node %d expected node %d of cluster %s, but this is node %d of cluster %s"
              .formatted(sender.id(), targetNodeId, clusterId, ownNodeId, ownClusterId));
    }
  }
}
