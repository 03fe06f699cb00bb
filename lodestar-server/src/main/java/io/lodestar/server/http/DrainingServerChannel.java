package io.lodestar.server.http;

import io.netty.channel.socket.nio.NioServerSocketChannel;
import java.util.ArrayList;
import java.util.List;

/** Accepts the connections in the kernel's queue just before it closes, which would reset them. */
final class DrainingServerChannel extends NioServerSocketChannel {
  @Override
  protected void doClose() throws Exception {
    List<Object> accepted = new ArrayList<>();
    try {
      boolean hasMore = isActive();
      while (hasMore && accepted.size() < 2 * config().getBacklog()) {
        hasMore = doReadMessages(accepted) > 0;
      }
    } finally {
      super.doClose();
      accepted.forEach(pipeline()::fireChannelRead);
    }
  }
}
