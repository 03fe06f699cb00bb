package io.lodestar.client.internal.dispatch;

import io.lodestar.client.internal.routing.ShardAddress;
import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.protocol.ConfirmationAddress;
import io.lodestar.core.protocol.ConfirmationRequest;
import io.lodestar.core.protocol.LookupNonce;
import io.lodestar.core.runtime.Connection;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Asks followers to confirm the leader for the lookup frames of one connection. The leader uses
 * ReadIndex for whatever they do not confirm. See journal/proof-of-leadership.md.
 */
final class ConfirmationRequester {
  /** It starts with this frame, so that a short-lived client opens no connections to followers. */
  private static final int FIRST_FRAME_NUMBER = 8;

  private final Dispatcher dispatcher;
  private final Connection connection;
  private final ByteWriter frame = new ByteWriter(0);
  private final List<ShardLink> followers = new ArrayList<>();
  private final LongArrayList groupIds = new LongArrayList(0);
  private @Nullable ConfirmationAddress leader;
  private long frameCount;
  private long nextNonce;

  ConfirmationRequester(Dispatcher dispatcher, Connection connection) {
    this.dispatcher = dispatcher;
    this.connection = connection;
    // Another client that could guess a nonce could have it confirmed too early.
    nextNonce = dispatcher.getLoop().getRandom().nextLong(1L << 62);
  }

  void handleAddress(byte[] addressFrame) {
    leader = ConfirmationAddress.read(new ByteReader(addressFrame, 1, addressFrame.length - 1));
  }

  /** Precedes a lookup frame, which must be complete. {@code queues} have key lookups in it. */
  void requestConfirmations(List<LookupQueue> queues) {
    ConfirmationAddress address = leader;
    if (address == null) {
      if (++frameCount == FIRST_FRAME_NUMBER) {
        sendNonce(nextNonce++);
      }
      return;
    }
    if (queues.size() <= ConfirmationRequest.MAX_GROUP_COUNT) {
      queues.forEach(queue -> addFollowers(queue, address.nodeId()));
    }
    if (!followers.isEmpty()) {
      long nonce = nextNonce++;
      sendNonce(nonce);
      for (ShardLink follower : followers) {
        frame.clear();
        new ConfirmationRequest(address, nonce, listGroupIds(follower, queues)).write(frame);
        follower.sendConfirmationRequest(frame);
      }
    }
    followers.clear();
  }

  private void sendNonce(long nonce) {
    int[] followerIds = new int[followers.size()];
    for (int i = 0; i < followerIds.length; i++) {
      followerIds[i] = followers.get(i).getNodeId();
    }
    frame.clear();
    new LookupNonce(nonce, followerIds).write(frame);
    connection.send(frame);
  }

  private long[] listGroupIds(ShardLink follower, List<LookupQueue> queues) {
    groupIds.clear();
    for (LookupQueue queue : queues) {
      if (isReplica(follower, queue)) {
        groupIds.add(queue.groupId);
      }
    }
    return groupIds.toLongArray();
  }

  /** Adds followers until they make a majority of the queue's replicas with the leader. */
  private void addFollowers(LookupQueue queue, int leaderId) {
    List<Integer> replicas = queue.table.getReplicas(queue.bucket);
    int missingCount = replicas.size() / 2;
    for (ShardLink follower : followers) {
      missingCount -= isReplica(follower, queue) ? 1 : 0;
    }
    if (missingCount <= 0) {
      return;
    }
    // A follower in the client's rack saves a second hop between racks.
    ShardAddress rackReplica = queue.table.findRackReplica(queue.bucket);
    if (rackReplica != null && rackReplica.nodeId() != leaderId && tryFollower(rackReplica)) {
      missingCount--;
    }
    // All clients choose in this order, so that their requests share the follower's packets.
    for (int nodeId = findNextReplica(replicas, leaderId), remainingCount = replicas.size();
        missingCount > 0 && remainingCount > 0 && nodeId != leaderId;
        nodeId = findNextReplica(replicas, nodeId), remainingCount--) {
      missingCount -= tryFollower(queue.table.getShard(queue.bucket, nodeId)) ? 1 : 0;
    }
  }

  /** Returns whether the node has been added, or can be once its first connection is ready. */
  private boolean tryFollower(ShardAddress shard) {
    for (ShardLink follower : followers) {
      if (follower.getNodeId() == shard.nodeId()) {
        return false;
      }
    }
    ShardLink link = dispatcher.getLink(shard);
    link.connectIfDue(/* isSparse= */ false);
    if (link.isWritable() && followers.size() < LookupNonce.MAX_FOLLOWER_COUNT) {
      followers.add(link);
    }
    return link.isAvailable();
  }

  private static boolean isReplica(ShardLink follower, LookupQueue queue) {
    return queue.table.getReplicas(queue.bucket).contains(follower.getNodeId());
  }

  /** Returns the lowest id in {@code replicas} above {@code nodeId}, or else their lowest. */
  private static int findNextReplica(List<Integer> replicas, int nodeId) {
    int nextId = nodeId;
    for (int replicaId : replicas) {
      if (Integer.compareUnsigned(replicaId - nodeId - 1, nextId - nodeId - 1) < 0) {
        nextId = replicaId;
      }
    }
    return nextId;
  }
}
