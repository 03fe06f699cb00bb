package io.lodestar.server.frontend;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.MalformedDataException;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.protocol.FrameType;
import io.lodestar.core.runtime.Connection;
import io.lodestar.core.runtime.ConnectionListener;
import io.lodestar.server.context.NodeContext;
import io.lodestar.server.replication.PeerHello;
import io.lodestar.server.replication.ReplicaHost;
import io.lodestar.server.shard.Shard;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Answers a peer's {@link ConfirmationLink} from the terms that the shards have published. */
final class ConfirmationResponder implements ConnectionListener {
  private final NodeContext node;
  private final List<Shard> shards;
  private final ByteReader input = new ByteReader();
  private final ByteWriter reply = new ByteWriter();
  private int leaderId = NodeInfo.NO_NODE;

  ConfirmationResponder(NodeContext node, List<Shard> shards) {
    this.node = node;
    this.shards = shards;
  }

  @Override
  public void onFrame(Connection connection, byte[] frame) {
    input.wrap(frame, 1, frame.length - 1);
    if (leaderId == NodeInfo.NO_NODE) {
      PeerHello hello = PeerHello.decode(input);
      hello.verify(connection.getCaller(), node.metadata().get().clusterId(), node.self().id());
      leaderId = hello.sender().id();
      return;
    }
    if (frame[0] != FrameType.PEER_CONFIRMATION) {
      throw new MalformedDataException("frame type=" + frame[0] + " is not a confirmation");
    }
    reply.clear();
    reply.writeByte(FrameType.PEER_CONFIRMATION_REPLY);
    while (input.hasRemaining()) {
      long groupId = input.readVarLong();
      ReplicaHost host = shards.get(GroupIds.getShard(groupId, shards.size())).getReplicaHost();
      reply.writeBoolean(host.confirmsLeader(leaderId, groupId, input.readVarLong()));
    }
    connection.send(reply);
  }

  @Override
  public void onClose(Connection connection, @Nullable Throwable cause) {}
}
