package io.lodestar.server.http;

import io.netty.channel.epoll.Epoll;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.nio.channels.NetworkChannel;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sets the socket options of Linux that the JDK lacks. Needs the export of sun.nio.ch. */
final class NativeSocketOptions {
  private static final Logger LOG = LoggerFactory.getLogger(NativeSocketOptions.class);
  private static final int IPPROTO_TCP = 6;
  private static final int TCP_USER_TIMEOUT = 18;

  private NativeSocketOptions() {}

  /**
   * Closes {@code channel} once its peer has acknowledged no sent byte, or has kept its receive
   * window closed, for {@code timeout}. Zero selects the kernel's default of about 15 minutes,
   * which allows a closed window.
   */
  static void setUserTimeout(NetworkChannel channel, Duration timeout) {
    if (!Epoll.isAvailable()) {
      return;
    }
    try {
      setOption(channel, IPPROTO_TCP, TCP_USER_TIMEOUT, Math.toIntExact(timeout.toMillis()));
    } catch (IOException | ReflectiveOperationException e) {
      LOG.warn("Cannot set TCP_USER_TIMEOUT, so lost HTTP clients are disconnected later", e);
    }
  }

  static void setOption(NetworkChannel channel, int level, int option, int value)
      throws IOException, ReflectiveOperationException {
    Epoll.ensureAvailability();
    int descriptor =
        (int) Class.forName("sun.nio.ch.SelChImpl").getMethod("getFDVal").invoke(channel);
    new Socket(descriptor).setIntOpt(level, option, value);
  }
}
