package io.lodestar.server.frontend;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.MalformedDataException;
import io.lodestar.core.protocol.ConfirmationRequest;
import io.lodestar.core.protocol.FrameType;
import io.lodestar.core.protocol.LookupNonce;
import io.lodestar.core.protocol.Priority;
import io.lodestar.core.protocol.RequestKind;
import io.lodestar.core.protocol.ShardSwitch;
import io.lodestar.core.runtime.Connection;
import io.lodestar.core.runtime.ConnectionListener;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.core.security.Caller;
import io.lodestar.server.quota.NodeQuotas;
import io.lodestar.server.quota.RateLimiter;
import io.lodestar.server.shard.ClientChannel;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A client's connection to a node, which carries a {@link ShardChannel} for each shard. */
final class ClientConnection implements ConnectionListener {
  private static final int MAX_DEFERRED_BYTES = 16 << 10;

  private record Response(int shardIndex, byte[] frame) {}

  private final EventLoop loop;
  private final Connection connection;
  private final List<ShardRoute> routes;
  private final CachedLookups lookups;
  private final ResponderRegistry responders;
  private final NodeQuotas quotas;
  private final @Nullable ShardChannel[] channels;
  private final List<ShardChannel> openChannels = new ArrayList<>();
  private final ShardSwitch shardSwitch = new ShardSwitch();
  private final List<Response> deferredResponses = new ArrayList<>();
  private EventLoop.@Nullable Timer sendTimer;
  private @Nullable ConfirmationInbox inbox;
  private Priority maxPriority = Priority.NORMAL;
  private int receivingShard;
  private int deferredBytes;
  private long lastSendNanos;
  private volatile boolean writable = true;

  /** The length of the answers that wait for a proof of leadership. */
  int unprovedBytes;

  ClientConnection(
      EventLoop loop,
      Connection connection,
      List<ShardRoute> routes,
      CachedLookups lookups,
      ResponderRegistry responders,
      NodeQuotas quotas) {
    this.responders = responders;
    this.quotas = quotas;
    this.loop = loop;
    this.connection = connection;
    this.routes = routes;
    this.lookups = lookups;
    channels = new ShardChannel[routes.size()];
    lastSendNanos = loop.getNanoTime();
  }

  @Override
  public void onFrame(Connection source, byte[] frame) {
    if (frame[0] == FrameType.SHARD_SWITCH) {
      receivingShard = ShardSwitch.readShard(frame);
      if (receivingShard < 0 || receivingShard >= routes.size()) {
        throw new MalformedDataException(
            "shard=" + receivingShard + " is outside 0.." + (routes.size() - 1));
      }
      return;
    }
    if (frame[0] == FrameType.LOOKUP_NONCE) {
      handleNonce(LookupNonce.read(frame));
      return;
    }
    if (frame[0] == FrameType.CONFIRMATION_REQUEST) {
      handleConfirmationRequest(ConfirmationRequest.read(frame));
      return;
    }
    Priority currentMaxPriority = quotas.limitPriority(getCaller(), Priority.NORMAL);
    if (currentMaxPriority != maxPriority && !openChannels.isEmpty()) {
      // A channel keeps its priority. The client connects again and repeats its requests.
      close();
      return;
    }
    maxPriority = currentMaxPriority;
    ShardChannel channel = channels[receivingShard];
    if (channel == null) {
      Priority priority =
          maxPriority == Priority.LOW ? maxPriority : Priority.fromFirstFrame(frame);
      channel = new ShardChannel(this, loop, routes.get(receivingShard), priority);
      channels[receivingShard] = channel;
      openChannels.add(channel);
    }
    if (frame[0] == FrameType.LOOKUP) {
      lookups.serveFrame(channel, frame);
    } else {
      channel.handleFrame(frame);
    }
  }

  @Override
  public void onWritable(Connection source) {
    writable = connection.isWritable();
    updateReading();
    openChannels.forEach(ShardChannel::notifyWritable);
  }

  @Override
  public void onClose(Connection source, @Nullable Throwable cause) {
    writable = false;
    openChannels.forEach(ShardChannel::notifyClosed);
    if (inbox != null) {
      lookups.getProver().closeInbox(inbox);
    }
  }

  /** Returns null unless the client has sent a {@link LookupNonce}. */
  @Nullable ConfirmationInbox findInbox() {
    return inbox;
  }

  /** Thread-safe. */
  Caller getCaller() {
    return connection.getCaller();
  }

  /** Thread-safe. */
  @Nullable RateLimiter findLimiter(RequestKind kind) {
    return quotas.findLimiter(getCaller(), kind);
  }

  /** Thread-safe. */
  boolean isWritable() {
    return writable;
  }

  /** Sends {@code frame} now, and the deferred responses in the same packet. */
  void sendResponse(int shardIndex, ByteWriter frame) {
    queueDeferredResponses();
    shardSwitch.selectShard(connection, shardIndex);
    connection.send(frame);
    checkWritable();
  }

  /** See {@link ClientChannel#send}. */
  void deferResponse(int shardIndex, byte[] frame, long intervalNanos) {
    deferredResponses.add(new Response(shardIndex, frame));
    deferredBytes += frame.length;
    long delayNanos = lastSendNanos + intervalNanos - loop.getNanoTime();
    if (delayNanos < ClientChannel.MIN_DELAY_NANOS || deferredBytes >= MAX_DEFERRED_BYTES) {
      sendDeferredResponses();
    } else if (sendTimer == null) {
      sendTimer = loop.schedule(delayNanos, this::sendDeferredResponses);
    }
  }

  /** A client that does not read its responses, or ignores its credit, can queue nothing more. */
  void updateReading() {
    connection.setReading(writable && openChannels.stream().noneMatch(ShardChannel::isBacklogged));
  }

  void close() {
    queueDeferredResponses();
    connection.close();
  }

  void closeAsMalformed(MalformedDataException cause) {
    connection.closeAsMalformed(cause);
  }

  private void handleNonce(LookupNonce nonce) {
    if (inbox == null) {
      inbox = lookups.getProver().openInbox();
      var frame = new ByteWriter();
      frame.writeByte(FrameType.CONFIRMATION_ADDRESS);
      inbox.getAddress().write(frame);
      connection.send(frame);
    }
    inbox.startFrame(nonce, loop.getNanoTime());
  }

  private void handleConfirmationRequest(ConfirmationRequest request) {
    ConfirmationResponder responder = responders.findResponder(request.leader());
    if (responder != null) {
      responder.handleRequest(request, loop);
    }
  }

  private void sendDeferredResponses() {
    queueDeferredResponses();
    checkWritable();
  }

  private void queueDeferredResponses() {
    if (sendTimer != null) {
      sendTimer.cancel();
      sendTimer = null;
    }
    for (int i = 0; i < deferredResponses.size(); i++) {
      Response response = deferredResponses.get(i);
      shardSwitch.selectShard(connection, response.shardIndex());
      connection.send(response.frame(), 0, response.frame().length);
    }
    deferredResponses.clear();
    deferredBytes = 0;
    lastSendNanos = loop.getNanoTime();
  }

  private void checkWritable() {
    if (writable && !connection.isWritable()) {
      writable = false;
      updateReading();
    }
  }
}
