package io.lodestar.server.network;

import io.lodestar.core.runtime.Connection;

/** Bulk bytes for one connection that wait in a {@link BulkSender}. */
abstract class BulkFlow {
  final Connection connection;

  /** When the flow last released bytes, or began to wait. */
  long lastReleaseNanos;

  /** Whether the socket had unsent bytes at the last check, and when to check again. */
  boolean socketFull;

  long nextCheckNanos;

  BulkFlow(Connection connection) {
    this.connection = connection;
  }

  abstract TrafficClass getTrafficClass();

  abstract long getHeldByteCount();

  /** Returns whether all released bytes are known to be acknowledged. It may cost a system call. */
  abstract boolean isIdle();

  /**
   * Passes about {@code maxBytes} to the socket, and more only if they cannot be divided. Returns
   * the position after them, in the terms of {@link Connection#getSentByteCount}.
   */
  abstract long releaseBytes(long maxBytes);
}
