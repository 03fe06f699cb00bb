package io.lodestar.server.http;

import io.netty.channel.epoll.Epoll;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.NetworkChannel;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Accesses the socket options of Linux that the JDK lacks. Needs the export of sun.nio.ch. */
final class NativeSocketOptions {
  private static final Logger LOG = LoggerFactory.getLogger(NativeSocketOptions.class);
  private static final int IPPROTO_TCP = 6;
  private static final int TCP_INFO = 11;

  // Byte offsets in struct tcp_info.
  private static final int RETRANSMITS_OFFSET = 2;
  private static final int PROBES_OFFSET = 3;
  private static final int LAST_ACK_RECV_OFFSET = 56;

  /** The answer to the latest packet may still be in flight. */
  private static final int MIN_UNANSWERED_PACKET_COUNT = 2;

  private NativeSocketOptions() {}

  /**
   * Returns whether the peer of {@code channel} has acknowledged nothing for {@code timeout},
   * despite retransmissions or probes of its closed receive window. TCP_USER_TIMEOUT would also
   * disconnect a slow reader, which answers those probes. Returns false on other systems.
   */
  static boolean isPeerLost(NetworkChannel channel, Duration timeout) {
    if (!Epoll.isAvailable()) {
      return false;
    }
    ByteBuffer info =
        ByteBuffer.allocate(LAST_ACK_RECV_OFFSET + Integer.BYTES).order(ByteOrder.nativeOrder());
    try {
      getSocket(channel).getRawOpt(IPPROTO_TCP, TCP_INFO, info);
    } catch (IOException | ReflectiveOperationException e) {
      LOG.warn("Cannot read TCP_INFO, so lost HTTP clients are disconnected later", e);
      return false;
    }
    return Math.max(info.get(RETRANSMITS_OFFSET), info.get(PROBES_OFFSET))
            >= MIN_UNANSWERED_PACKET_COUNT
        && info.getInt(LAST_ACK_RECV_OFFSET) >= timeout.toMillis();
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
