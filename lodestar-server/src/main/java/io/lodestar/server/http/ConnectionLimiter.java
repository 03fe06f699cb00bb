package io.lodestar.server.http;

import io.netty.channel.Channel;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;

/**
 * Bounds the number of connections without refusing a new one, which may be a health check: at the
 * limit, it closes the connection that has waited longest for its client. Large request heads share
 * a budget of memory by the same rule. Thread-safe.
 */
final class ConnectionLimiter {
  /** The limit on connections bounds this much memory for the heads of each. */
  private static final int FREE_HEAD_BYTES = 32 << 10;

  private static final int SHARED_HEAD_BYTES_PER_CONNECTION = 96 << 10;

  private static final long RESPONSE_BYTES_PER_CONNECTION = 32 << 10;

  private final int maxConnectionCount;
  private final long maxSharedHeadBytes;

  /** The open channels, each with the memory of its heads. */
  private final Map<Channel, Long> channels = new HashMap<>();

  /** The channels that wait for their client to send or to read. The others are in a handler. */
  private final Map<Channel, Long> waitStartNanos = new HashMap<>();

  private long sharedHeadBytes;
  private long responseBytes;

  ConnectionLimiter(int maxConnectionCount) {
    this.maxConnectionCount = maxConnectionCount;
    maxSharedHeadBytes = (long) maxConnectionCount * SHARED_HEAD_BYTES_PER_CONNECTION;
  }

  synchronized void addChannel(Channel channel) {
    while (channels.size() >= maxConnectionCount && !waitStartNanos.isEmpty()) {
      evictChannel(
          Collections.min(waitStartNanos.entrySet(), Map.Entry.comparingByValue()).getKey());
    }
    channels.put(channel, 0L);
    startWait(channel, System.nanoTime());
  }

  synchronized void removeChannel(Channel channel) {
    sharedHeadBytes -= getSharedHeadBytes(channel);
    channels.remove(channel);
    waitStartNanos.remove(channel);
  }

  /** Charges memory to {@code channel}, or releases it if {@code byteCount} is negative. */
  synchronized void addHeadBytes(Channel channel, long byteCount) {
    sharedHeadBytes -= getSharedHeadBytes(channel);
    channels.computeIfPresent(channel, (_, heldBytes) -> heldBytes + byteCount);
    sharedHeadBytes += getSharedHeadBytes(channel);
    while (sharedHeadBytes > maxSharedHeadBytes) {
      // If none waits, the excess is that of requests that the channel sends ahead.
      evictChannel(
          waitStartNanos.entrySet().stream()
              .filter(entry -> getSharedHeadBytes(entry.getKey()) > 0)
              .min(Map.Entry.comparingByValue())
              .map(Map.Entry::getKey)
              .orElse(channel));
    }
  }

  synchronized void startWait(Channel channel, long startNanos) {
    if (channels.containsKey(channel)) {
      waitStartNanos.put(channel, startNanos);
    }
  }

  synchronized void endWait(Channel channel) {
    waitStartNanos.remove(channel);
  }

  /** Returns whether requests in progress use more than half of the connections. */
  synchronized boolean areSlotsScarce() {
    return channels.size() - waitStartNanos.size() > maxConnectionCount / 2;
  }

  /**
   * Throws status 503 before requests in progress, which are never evicted, fill the limit.
   * Monitoring has slots of its own, since it matters most while the other requests are stuck.
   */
  synchronized void checkRequestCount(boolean isMonitoring) {
    int maxRequestCount = maxConnectionCount - maxConnectionCount / (isMonitoring ? 32 : 8);
    if (channels.size() - waitStartNanos.size() > maxRequestCount) {
      throw new HttpException(
          503, "the node is at its limit of " + maxRequestCount + " concurrent requests");
    }
  }

  /** Throws status 503 for a large head if those of requests in progress exceed half the budget. */
  synchronized void checkHeadBytes(Channel channel) {
    if (getSharedHeadBytes(channel) == 0) {
      return;
    }
    long waitingBytes = waitStartNanos.keySet().stream().mapToLong(this::getSharedHeadBytes).sum();
    if (sharedHeadBytes - waitingBytes > maxSharedHeadBytes / 2) {
      throw new HttpException(
          503,
          "the node is at its limit of "
              + maxSharedHeadBytes / 2
              + " bytes of memory for long URLs and headers");
    }
  }

  /** Charges a long response, or throws status 503 if the others have reached their limit. */
  synchronized void reserveResponseBytes(long byteCount) {
    long maxBytes = maxConnectionCount * RESPONSE_BYTES_PER_CONNECTION;
    if (responseBytes >= maxBytes) {
      throw new HttpException(
          503,
          "the node is at its limit of "
              + maxBytes
              + " bytes of responses that clients have not read");
    }
    responseBytes += byteCount;
  }

  synchronized void releaseResponseBytes(long byteCount) {
    responseBytes -= byteCount;
  }

  synchronized boolean hasChannels() {
    return !channels.isEmpty();
  }

  private long getSharedHeadBytes(Channel channel) {
    return Math.max(0, channels.getOrDefault(channel, 0L) - FREE_HEAD_BYTES);
  }

  private void evictChannel(Channel channel) {
    removeChannel(channel);
    var unused = channel.close();
  }
}
