package io.lodestar.server.http;

import io.netty.channel.Channel;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Bounds the number of connections without refusing a new one, which may be a health check: at the
 * limit, it closes the connection that has waited longest for its client. Thread-safe.
 */
final class ConnectionLimiter {
  private final int maxConnectionCount;
  private final Set<Channel> channels = new HashSet<>();

  /** The channels that wait for their client to send or to read. The others are in a handler. */
  private final Map<Channel, Long> waitStartNanos = new HashMap<>();

  ConnectionLimiter(int maxConnectionCount) {
    this.maxConnectionCount = maxConnectionCount;
  }

  synchronized void addChannel(Channel channel) {
    while (channels.size() >= maxConnectionCount && !waitStartNanos.isEmpty()) {
      Channel evicted =
          Collections.min(waitStartNanos.entrySet(), Map.Entry.comparingByValue()).getKey();
      removeChannel(evicted);
      var unused = evicted.close();
    }
    channels.add(channel);
    startWait(channel, System.nanoTime());
  }

  synchronized void removeChannel(Channel channel) {
    channels.remove(channel);
    waitStartNanos.remove(channel);
  }

  synchronized void startWait(Channel channel, long startNanos) {
    if (channels.contains(channel)) {
      waitStartNanos.put(channel, startNanos);
    }
  }

  synchronized void endWait(Channel channel) {
    waitStartNanos.remove(channel);
  }

  /** Throws status 503 before requests in progress, which are never evicted, fill the limit. */
  synchronized void checkRequestCount() {
    int maxRequestCount = maxConnectionCount - maxConnectionCount / 8;
    if (channels.size() - waitStartNanos.size() > maxRequestCount) {
      throw new HttpException(
          503, "the node is at its limit of " + maxRequestCount + " concurrent requests");
    }
  }
}
