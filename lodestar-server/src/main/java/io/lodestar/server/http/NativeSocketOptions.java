package io.lodestar.server.http;

import io.netty.channel.epoll.Epoll;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.NetworkChannel;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Accesses the socket options of Linux that the JDK lacks. Needs the export of sun.nio.ch. */
final class NativeSocketOptions {
  private static final Logger LOG = LoggerFactory.getLogger(NativeSocketOptions.class);
  private static final int IPPROTO_TCP = 6;
  private static final int TCP_INFO = 11;

  private NativeSocketOptions() {}

  /** Is empty on other systems. */
  static Optional<TcpInfo> readTcpInfo(NetworkChannel channel) {
    if (!Epoll.isAvailable()) {
      return Optional.empty();
    }
    ByteBuffer info = ByteBuffer.allocate(TcpInfo.LENGTH).order(ByteOrder.nativeOrder());
    try {
      getSocket(channel).getRawOpt(IPPROTO_TCP, TCP_INFO, info);
      return Optional.of(new TcpInfo(info));
    } catch (IOException | ReflectiveOperationException e) {
      LOG.warn("Cannot read TCP_INFO, so lost HTTP clients are disconnected later", e);
      return Optional.empty();
    }
  }

  static void setOption(NetworkChannel channel, int level, int option, int value)
      throws IOException, ReflectiveOperationException {
    getSocket(channel).setIntOpt(level, option, value);
  }

  private static Socket getSocket(NetworkChannel channel) throws ReflectiveOperationException {
    Epoll.ensureAvailability();
    return new Socket(
        (int) Class.forName("sun.nio.ch.SelChImpl").getMethod("getFDVal").invoke(channel));
  }
}
