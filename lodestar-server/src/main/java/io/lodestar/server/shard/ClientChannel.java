package io.lodestar.server.shard;

import io.lodestar.core.security.Caller;
import io.lodestar.server.quota.RateLimiter;
import org.jspecify.annotations.Nullable;

/**
 * A shard's end of a client's connection, which a network thread owns. Used on the shard's loop.
 */
public interface ClientChannel {
  /** A shorter wait would save too few packets to justify its timer. */
  long MIN_DELAY_NANOS = 2_000_000;

  Caller getCaller();

  /** Returns null unless the caller has a quota of writes. */
  default @Nullable RateLimiter findWriteLimiter() {
    return null;
  }

  /**
   * Takes over {@code frame}. It leaves with the connection's next frame that does not wait, and at
   * the latest {@code intervalNanos} after the previous one.
   */
  void send(byte[] frame, long intervalNanos);

  /** Frees the credit of a lookup, together with the next frame. */
  void releaseLookup(long groupId, int cost);

  /** Returns false while the client has too many unread responses. */
  boolean isWritable();
}
