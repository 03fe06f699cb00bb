package io.lodestar.server.network;

import io.lodestar.core.runtime.Connection;
import io.lodestar.core.runtime.EventLoop;

/**
 * The {@link SendWindow}s of a node. Receivers on its own machine, such as its HTTP streams, have a
 * separate one, since their acknowledgments say nothing about the link. Thread-safe.
 */
public final class SendWindows {
  private final SendWindow linkWindow = new SendWindow();
  private final SendWindow loopbackWindow = new SendWindow();

  /** Returns the sender for {@code connection}, which belongs to {@code loop}. */
  public BulkSender getSender(EventLoop loop, Connection connection) {
    return (connection.isLoopback() ? loopbackWindow : linkWindow).getSender(loop);
  }
}
