package io.lodestar.server.frontend;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.MalformedDataException;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.protocol.ConfirmationRequest;
import io.lodestar.core.protocol.FrameType;
import io.lodestar.core.runtime.Connection;
import io.lodestar.core.runtime.ConnectionListener;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.server.context.NodeContext;
import io.lodestar.server.replication.PeerHello;
import io.lodestar.server.shard.Shard;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Answers a peer's {@link ConfirmationLink} from the terms that the shards have published. It also
 * sends it the terms for which clients ask.
 */
final class ConfirmationResponder implements ConnectionListener {
  /** Further requests of one loop iteration are dropped, and their lookups use ReadIndex. */
  private static final int MAX_TERMS_FRAME_BYTES = 64 << 10;

  private final NodeContext node;
  private final EventLoop loop;
  private final Connection connection;
  private final List<Shard> shards;
  private final ResponderRegistry registry;
  private final ByteWriter termsFrame = new ByteWriter(0);
  private final ByteReader input = new ByteReader();
  private final ByteWriter reply = new ByteWriter();
  private int leaderId = NodeInfo.NO_NODE;
  private long leaderThreadIndex;

  ConfirmationResponder(
      NodeContext node,
      EventLoop loop,
      Connection connection,
      List<Shard> shards,
      ResponderRegistry registry) {
    this.node = node;
    this.loop = loop;
    this.connection = connection;
    this.shards = shards;
    this.registry = registry;
  }

  /** Called on {@code callerLoop}, which is another loop only if nodes differ in their threads. */
  void handleRequest(ConfirmationRequest request, EventLoop callerLoop) {
    if (callerLoop.equals(loop)) {
      addTerms(request);
    } else {
      loop.execute(() -> addTerms(request));
    }
  }

  @Override
  public void onFrame(Connection source, byte[] frame) {
    input.wrap(frame, 1, frame.length - 1);
    if (leaderId == NodeInfo.NO_NODE) {
      PeerHello hello = PeerHello.decode(input);
      hello.verify(connection.getCaller(), node.metadata().get().clusterId(), node.self().id());
      leaderId = hello.sender().id();
      leaderThreadIndex = hello.linkId();
      return;
    }
    if (frame[0] != FrameType.PEER_CONFIRMATION) {
      throw new MalformedDataException("frame type=" + frame[0] + " is not a confirmation");
    }
    if (!input.hasRemaining()) {
      // Each keepalive registers the link, since a delayed predecessor may have replaced it.
      registry.addResponder(leaderId, leaderThreadIndex, this);
    }
    reply.clear();
    reply.writeByte(FrameType.PEER_CONFIRMATION_REPLY);
    while (input.hasRemaining()) {
      long minTerm = getMinConfirmedTerm(input.readVarLong());
      reply.writeBoolean(input.readVarLong() >= minTerm && minTerm != Long.MAX_VALUE);
    }
    connection.send(reply);
  }

  @Override
  public void onClose(Connection source, @Nullable Throwable cause) {
    registry.removeResponder(this);
  }

  private void addTerms(ConfirmationRequest request) {
    if (!connection.isWritable() || termsFrame.getLength() >= MAX_TERMS_FRAME_BYTES) {
      return;
    }
    if (termsFrame.getLength() == 0) {
      termsFrame.writeByte(FrameType.PEER_TERMS);
      loop.executeBeforeFlush(this::sendTerms);
    }
    long[] minTerms = new long[request.groupIds().length];
    Arrays.setAll(minTerms, i -> getMinConfirmedTerm(request.groupIds()[i]));
    new FollowerTerms(
            request.leader().connectionId(), request.nonce(), request.groupIds(), minTerms)
        .write(termsFrame);
  }

  private void sendTerms() {
    connection.send(termsFrame);
    termsFrame.clear();
  }

  private long getMinConfirmedTerm(long groupId) {
    Shard shard = shards.get(GroupIds.getShard(groupId, shards.size()));
    return shard.getReplicaHost().getMinConfirmedTerm(leaderId, groupId);
  }
}
