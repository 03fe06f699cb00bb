package io.lodestar.client.internal.dispatch;

import static java.util.Objects.requireNonNull;

import io.lodestar.client.internal.routing.ShardAddress;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.MalformedDataException;
import io.lodestar.core.protocol.FrameType;
import io.lodestar.core.protocol.RequestKind;
import io.lodestar.core.protocol.Responses;
import io.lodestar.core.runtime.Connection;
import io.lodestar.core.runtime.EventLoop;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The link to one shard. It gathers the requests of all its buckets into frames, and detects a
 * shard that has gone silent. Requests are sent only after the shard has answered a ping, so those
 * that waited for a failed connection attempt are known to have had no effect.
 */
final class ShardLink {
  private enum State {
    /** No connection. The next attempt is due at {@code reconnectNanos}. */
    DISCONNECTED,
    /** The first connection attempt, for which queues wait. */
    CONNECTING,
    READY,
    /**
     * Connected or connecting, but not answering. Queues try other replicas. The connection stays
     * open, because a slow shard may still answer, and any frame makes it ready again.
     */
    SUSPECT
  }

  // Silence is counted in ticks, not by the clock, so that a pause of this process is not
  // attributed to the shard.
  private static final int PING_TICK_COUNT = 3;
  private static final int SUSPECT_TICK_COUNT = 10;
  private static final int CLOSE_TICK_COUNT = 100;

  private static final long MIN_RECONNECT_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long MAX_RECONNECT_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long MAX_COALESCING_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
  private static final long MAX_SPARSE_COALESCING_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** A client with fewer unanswered writes would wait for little gain. */
  private static final int MIN_ADAPTIVE_WRITE_COUNT = 4;

  private final Dispatcher dispatcher;
  private final EventLoop loop;
  private final ShardAddress address;
  private final ResponseHandler responses;
  private final LinkCredit lookupCredit = new LinkCredit(this, RequestKind.LOOKUP);
  private final LinkCredit writeCredit = new LinkCredit(this, RequestKind.WRITE);
  private final long coalescingNanos;

  /** Whether the dispatcher lists this link among those that it ticks. */
  boolean active;

  /** Whether a queue has requests for this link at the coming tick. */
  boolean inUse;

  private State state = State.DISCONNECTED;
  private @Nullable NodeChannel channel;
  private String failureReason = "";
  private long reconnectNanos;
  private long reconnectDelayNanos;
  private int silentTickCount;
  private boolean flushRequested;
  private EventLoop.@Nullable Timer coalescingTimer;
  private boolean isSparse;

  ShardLink(Dispatcher dispatcher, ShardAddress address) {
    this.dispatcher = dispatcher;
    this.address = address;
    loop = dispatcher.getLoop();
    responses = new ResponseHandler(dispatcher, this);
    coalescingNanos = dispatcher.getConfig().writeCoalescingInterval().toNanos();
    reconnectNanos = loop.getNanoTime();
  }

  int getNodeId() {
    return address.nodeId();
  }

  int getShard() {
    return address.shard();
  }

  int getAwaitedWriteCount() {
    return Math.max(0, responses.getAwaitedWriteCount());
  }

  String getFailureReason() {
    return failureReason;
  }

  boolean isAvailable() {
    return state == State.READY || state == State.CONNECTING;
  }

  /** {@code isSparse} says that a table is on so many nodes that its frames have few rows. */
  void connectIfDue(boolean isSparse) {
    this.isSparse |= isSparse;
    if (state == State.DISCONNECTED && loop.getNanoTime() - reconnectNanos >= 0) {
      state = reconnectDelayNanos == 0 ? State.CONNECTING : State.SUSPECT;
      silentTickCount = 0;
      dispatcher.activateLink(this);
      channel = dispatcher.openChannel(address);
      channel.addLink(this);
      sendPing();
    }
  }

  boolean isWritable() {
    return state == State.READY && requireNonNull(channel).isWritable();
  }

  /** Requires {@link #isWritable}. The request has no response, so pings detect a silent node. */
  void sendConfirmationRequest(ByteWriter frame) {
    inUse = true;
    dispatcher.activateLink(this);
    requireNonNull(channel).sendFrame(frame);
  }

  /** Returns the tag of a lookup that is being sent. */
  long registerLookup(Lookup lookup) {
    dispatcher.activateLink(this);
    return responses.registerLookup(lookup);
  }

  int getTicksWithoutResult() {
    return responses.getTicksWithoutResult();
  }

  void handleCredit(RequestKind kind, long limitBytes, long[] fullGroupIds) {
    if (getCredit(kind).handleAnnouncement(limitBytes, fullGroupIds)) {
      requestFlush();
    }
  }

  void enqueue(BucketQueue queue) {
    LinkCredit credit = getCredit(queue.getKind());
    credit.addQueue(queue);
    if (flushRequested || state != State.READY || !credit.isFlushNeeded()) {
      return;
    }
    if (queue instanceof WriteQueue && requireNonNull(channel).countAwaitedWrites() > 0) {
      if (coalescingTimer != null) {
        return;
      }
      long delayNanos =
          channel.getLastWriteNanos() + getCoalescingNanos(channel) - loop.getNanoTime();
      if (delayNanos > 0) {
        coalescingTimer = loop.schedule(delayNanos, this::flush);
        return;
      }
    }
    requestFlush();
  }

  /**
   * Called every {@link Dispatcher#TICK_NANOS} while the link is {@link #active} and the client has
   * requests.
   */
  void tick(long nowNanos) {
    responses.tick(nowNanos);
    if (channel == null || (state == State.READY && !inUse && !responses.isAwaitingLookups())) {
      silentTickCount = 0;
    } else if (++silentTickCount == PING_TICK_COUNT) {
      sendPing();
    } else if (silentTickCount == SUSPECT_TICK_COUNT) {
      fail(State.SUSPECT, "the node is not responding");
    } else if (silentTickCount >= CLOSE_TICK_COUNT
        && channel.getSilenceNanos() >= SUSPECT_TICK_COUNT * Dispatcher.TICK_NANOS) {
      // While other shards answer, a new connection would not help this one.
      channel.close("the node is not responding");
    }
    inUse = false;
  }

  /** Returns whether further ticks would change nothing until the link is used again. */
  boolean isIdle() {
    return (channel == null || (state == State.READY && silentTickCount == 0))
        && responses.isEmpty();
  }

  void handleClose(String reason) {
    channel = null;
    reconnectNanos = loop.getNanoTime() + reconnectDelayNanos;
    reconnectDelayNanos =
        Math.min(
            Math.max(2 * reconnectDelayNanos, MIN_RECONNECT_DELAY_NANOS),
            MAX_RECONNECT_DELAY_NANOS);
    fail(State.DISCONNECTED, reason);
  }

  void handleFrame(byte[] frame) {
    silentTickCount = 0;
    if (state != State.READY) {
      state = State.READY;
      reconnectDelayNanos = 0;
      requestFlush();
      dispatcher.handleLinkReady(this);
    }
    if (frame[0] == FrameType.RESPONSE) {
      Responses.read(frame, responses);
      dispatcher.publishReleasedBytes();
    } else if (frame[0] != FrameType.PONG) {
      throw new MalformedDataException("frame type " + frame[0] + " is not a response");
    }
  }

  void flushIfCoalescing() {
    if (coalescingTimer != null) {
      flush();
    }
  }

  @Override
  public String toString() {
    return address.toString();
  }

  private void sendPing() {
    byte[] ping = dispatcher.getConfig().priority().encodePing();
    selectConnection().send(ping, 0, ping.length);
  }

  private Connection selectConnection() {
    return requireNonNull(channel).selectShard(getShard());
  }

  private LinkCredit getCredit(RequestKind kind) {
    return kind == RequestKind.WRITE ? writeCredit : lookupCredit;
  }

  /**
   * Where writes are slow, waiting costs less in proportion, and packets usually cost more. On a
   * sparse link, the wait is long enough for most writes to leave with a lookup.
   */
  private long getCoalescingNanos(NodeChannel current) {
    if (coalescingNanos == 0 || current.countAwaitedWrites() < MIN_ADAPTIVE_WRITE_COUNT) {
      return coalescingNanos;
    }
    long latencyNanos = responses.getWriteLatencyNanos();
    return Math.max(
        coalescingNanos,
        isSparse
            ? Math.min(latencyNanos, MAX_SPARSE_COALESCING_NANOS)
            : Math.min(latencyNanos / 2, MAX_COALESCING_NANOS));
  }

  private void fail(State newState, String reason) {
    boolean wasAvailable = isAvailable();
    state = newState;
    failureReason = reason;
    lookupCredit.reset(channel != null);
    writeCredit.reset(channel != null);
    responses.abandonRequests(channel != null);
    // No queue uses an unavailable link, so the attempts to reconnect to it need not visit them
    // all.
    if (wasAvailable) {
      dispatcher.handleLinkFailure(this, reason);
    }
  }

  /** The flush follows the tasks that are queued already, so a busy client sends larger frames. */
  void requestFlush() {
    if (!flushRequested) {
      flushRequested = true;
      loop.execute(this::flush);
    }
  }

  void flush() {
    if (coalescingTimer != null) {
      coalescingTimer.cancel();
      coalescingTimer = null;
    }
    // A queue that fills a frame enqueues itself again, which must not request another flush.
    flushRequested = true;
    RequestFrames frames = dispatcher.getFrames();
    frames.setSendNanos(loop.getNanoTime());
    while (state == State.READY
        && (lookupCredit.isFlushNeeded() || writeCredit.isFlushNeeded())
        && requireNonNull(channel).isWritable()) {
      lookupCredit.encodeRequests(frames);
      writeCredit.encodeRequests(frames);
      Connection connection = selectConnection();
      channel.requestConfirmations(frames.getKeyLookupQueues());
      int writeCount = frames.send(connection);
      lookupCredit.requestCreditIfExhausted(connection);
      writeCredit.requestCreditIfExhausted(connection);
      if (writeCount > 0) {
        responses.recordSentWrites(writeCount);
        channel.recordSentWrites();
      }
    }
    flushRequested = false;
    if (channel != null) {
      channel.flushWaitingWrites();
    }
  }
}
