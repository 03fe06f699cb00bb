package io.lodestar.server.frontend;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.MalformedDataException;
import io.lodestar.core.protocol.CreditRequest;
import io.lodestar.core.protocol.FrameType;
import io.lodestar.core.protocol.LookupRequest;
import io.lodestar.core.protocol.Priority;
import io.lodestar.core.protocol.RequestKind;
import io.lodestar.core.protocol.WriteRequestBatch;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.core.security.Caller;
import io.lodestar.server.quota.RateLimiter;
import io.lodestar.server.shard.ClientChannel;
import io.lodestar.server.shard.ClientEndpoint;
import io.lodestar.server.shard.CreditPool;
import io.lodestar.server.shard.Shard;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * One connection's requests for one shard. It holds their lookup credit, and exchanges frames with
 * the shard through the two loops' task queues. Only {@link ShardEnd} runs on the shard's loop.
 */
final class ShardChannel {

  /** Above this in a task queue, in either direction, the sender may be pushed back. */
  static final int MAX_TRANSIT_BYTES = 256 << 10;

  /** Counted for each queued frame besides its length. */
  private static final int FRAME_OVERHEAD_BYTES = 64;

  /** So many bytes wake the shard, whose results then renew a bulk writer's credit in time. */
  private static final int WAKE_UP_BYTES = 64 << 10;

  private static final int MAX_RETAINED_RELEASE_COUNT = 64;

  private final class ShardEnd implements ClientChannel {
    private final LongArrayList releases = new LongArrayList(0);
    private @Nullable ClientEndpoint endpoint;
    private boolean closing;

    ClientEndpoint getEndpoint() {
      if (endpoint == null) {
        endpoint = shard.openClient(this, priority);
      }
      return endpoint;
    }

    void deliverFrame(byte[] frame, long arrivalNanos) {
      if (shard.isClosed()) {
        closeConnection();
      } else if (!closing) {
        try {
          getEndpoint().onFrame(frame, arrivalNanos);
        } catch (MalformedDataException e) {
          closing = true;
          loop.execute(() -> client.closeAsMalformed(e));
        }
      }
      int byteCount = frame.length + FRAME_OVERHEAD_BYTES;
      route.addTransitBytes(-byteCount);
      if (releaseTransitBytes(requestBytes, byteCount)) {
        loop.execute(client::updateReading);
      }
    }

    void deliverLookups(List<LookupRequest> requests) {
      if (shard.isClosed()) {
        closeConnection();
      } else {
        getEndpoint().onLookups(requests);
      }
    }

    @Override
    public Caller getCaller() {
      return client.getCaller();
    }

    @Override
    public @Nullable RateLimiter findWriteLimiter() {
      return client.findLimiter(RequestKind.WRITE);
    }

    @Override
    public void send(byte[] frame, long intervalNanos) {
      long[] released = releases.toLongArray();
      releases.clear();
      releases.trim(MAX_RETAINED_RELEASE_COUNT);
      responseBytes.addAndGet(frame.length);
      loop.execute(() -> passResponse(frame, intervalNanos, released));
    }

    @Override
    public void releaseLookup(long groupId, int cost) {
      releases.add(groupId);
      releases.add(cost);
    }

    @Override
    public boolean isWritable() {
      return client.isWritable() && responseBytes.get() < MAX_TRANSIT_BYTES;
    }

    private void closeConnection() {
      closing = true;
      loop.execute(client::close);
    }
  }

  private final ClientConnection client;
  private final EventLoop loop;
  private final ShardRoute route;
  private final Shard shard;
  private final Priority priority;
  private final CreditPool lookupPool;
  private final CreditPool.Account lookupCredit;
  private final ShardEnd shardEnd = new ShardEnd();
  private final ByteWriter creditFrame = new ByteWriter(0);
  private final AtomicInteger requestBytes = new AtomicInteger();
  private final AtomicInteger responseBytes = new AtomicInteger();

  ShardChannel(ClientConnection client, EventLoop loop, ShardRoute route, Priority priority) {
    this.client = client;
    this.loop = loop;
    this.route = route;
    this.priority = priority;
    shard = route.getShard();
    lookupPool = route.getLookupCredit(priority);
    lookupCredit =
        lookupPool.openAccount(
            () -> loop.executeBeforeFlush(this::announceCredit),
            () -> client.findLimiter(RequestKind.LOOKUP));
  }

  ClientConnection getClient() {
    return client;
  }

  Shard getShard() {
    return shard;
  }

  Priority getPriority() {
    return priority;
  }

  CreditPool getLookupPool() {
    return lookupPool;
  }

  CreditPool.Account getLookupCredit() {
    return lookupCredit;
  }

  /** Handles any frame but a lookup's. The shard answers pings, so that its silence shows. */
  void handleFrame(byte[] frame) {
    if (frame[0] == FrameType.CREDIT_REQUEST) {
      CreditRequest request = CreditRequest.read(frame);
      if (request.kind() == RequestKind.LOOKUP) {
        lookupCredit.requestCredit(request);
        return;
      }
    } else if (frame[0] == FrameType.PING) {
      lookupCredit.offerAdvance();
    }
    long arrivalNanos = loop.getNanoTime();
    boolean isDeferrable = isDeferrableWrite(frame, arrivalNanos);
    int byteCount = frame.length + FRAME_OVERHEAD_BYTES;
    route.addTransitBytes(byteCount);
    int transitBytes = requestBytes.addAndGet(byteCount);
    if (transitBytes >= MAX_TRANSIT_BYTES) {
      client.updateReading();
    }
    Runnable delivery = () -> shardEnd.deliverFrame(frame, arrivalNanos);
    if (isDeferrable && transitBytes < WAKE_UP_BYTES) {
      shard.executeBeforeRound(delivery);
    } else {
      shard.getLoop().execute(delivery);
    }
  }

  /** Leaves lookups to the shard. They must have been charged to {@code chargedGroupId}. */
  void forwardLookups(List<LookupRequest> requests, long chargedGroupId) {
    for (LookupRequest request : requests) {
      lookupPool.transfer(chargedGroupId, request.groupId(), request.getCost());
    }
    route.addForwardedLookups(requests.size());
    shard.getLoop().execute(() -> shardEnd.deliverLookups(requests));
  }

  boolean hasShardCapacity() {
    return route.hasLookupCapacity();
  }

  /** Sends a {@link FrameType#RESPONSE} frame of the network thread, with any new credit. */
  void sendResponse(ByteWriter frame) {
    lookupCredit.writeAnnouncement(frame);
    if (frame.getLength() > 1) {
      client.sendResponse(shard.getShardIndex(), frame);
    }
  }

  boolean isBacklogged() {
    return requestBytes.get() >= MAX_TRANSIT_BYTES && route.isBacklogged();
  }

  void notifyWritable() {
    shard.getLoop().execute(() -> shardEnd.getEndpoint().onWritable());
  }

  void notifyClosed() {
    lookupCredit.close();
    shard.getLoop().execute(() -> shardEnd.getEndpoint().onClose());
  }

  /**
   * Returns whether {@code frame} can wait for the shard's next round. One that begins with a
   * transaction cannot: its prepares would then miss a round of their own shards.
   */
  private boolean isDeferrableWrite(byte[] frame, long arrivalNanos) {
    if (frame[0] != FrameType.WRITE) {
      return false;
    }
    var input = new ByteReader(frame, 1, frame.length - 1);
    return !input.hasRemaining()
        || !WriteRequestBatch.read(input, client.getCaller(), arrivalNanos).isTransaction();
  }

  /** Returns whether {@code transitBytes} has just fallen below its limit. */
  private static boolean releaseTransitBytes(AtomicInteger transitBytes, int byteCount) {
    int remainingBytes = transitBytes.addAndGet(-byteCount);
    return remainingBytes < MAX_TRANSIT_BYTES && remainingBytes + byteCount >= MAX_TRANSIT_BYTES;
  }

  /** {@code releases} are pairs of a group id and a cost. */
  private void passResponse(byte[] frame, long intervalNanos, long[] releases) {
    for (int i = 0; i < releases.length; i += 2) {
      lookupPool.release(releases[i], (int) releases[i + 1]);
    }
    route.addForwardedLookups(-releases.length / 2);
    if (intervalNanos == 0) {
      announceCredit();
    }
    client.deferResponse(shard.getShardIndex(), frame, intervalNanos);
    if (releaseTransitBytes(responseBytes, frame.length)) {
      notifyWritable();
    }
  }

  private void announceCredit() {
    creditFrame.clear();
    creditFrame.writeByte(FrameType.RESPONSE);
    sendResponse(creditFrame);
  }
}
