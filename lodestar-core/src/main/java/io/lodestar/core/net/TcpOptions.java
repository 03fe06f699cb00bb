package io.lodestar.core.net;

import io.lodestar.core.runtime.Connection.PathStatistics;
import io.netty.channel.ChannelException;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.IntegerUnixChannelOption;
import io.netty.channel.unix.RawUnixChannelOption;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The socket options of Linux that Netty lacks. A sandbox may refuse them. */
final class TcpOptions {
  private static final Logger LOG = LoggerFactory.getLogger(TcpOptions.class);

  private static final IntegerUnixChannelOption SO_MAX_PACING_RATE =
      new IntegerUnixChannelOption("SO_MAX_PACING_RATE", /* level= */ 1, /* optname= */ 47);
  private static final RawUnixChannelOption TCP_INFO =
      new RawUnixChannelOption("TCP_INFO", /* level= */ 6, /* optname= */ 11, /* length= */ 224);

  // The layout of struct tcp_info, since Linux 4.19.
  private static final int RTT_OFFSET = 68;
  private static final int TOTAL_RETRANS_OFFSET = 100;
  private static final int BYTES_ACKED_OFFSET = 120;
  private static final int MIN_RTT_OFFSET = 148;
  private static final int DATA_SEGS_OUT_OFFSET = 156;
  private static final int DSACK_DUPS_OFFSET = 216;

  private TcpOptions() {}

  static @Nullable PathStatistics readPathStatistics(EpollSocketChannel socket) {
    ByteBuffer info;
    try {
      info = socket.config().getOption(TCP_INFO).order(ByteOrder.nativeOrder());
    } catch (ChannelException e) {
      LOG.debug("The kernel refused TCP_INFO of {}", socket, e);
      return null;
    }
    return new PathStatistics(
        TimeUnit.MICROSECONDS.toNanos(
            Math.max(0, info.getInt(RTT_OFFSET) - info.getInt(MIN_RTT_OFFSET))),
        info.getLong(BYTES_ACKED_OFFSET),
        info.getInt(DATA_SEGS_OUT_OFFSET),
        info.getInt(TOTAL_RETRANS_OFFSET) - info.getInt(DSACK_DUPS_OFFSET));
  }

  static void setPacingRate(EpollSocketChannel socket, long bytesPerSecond) {
    try {
      // The option is unsigned, and -1 removes the limit.
      int rate = bytesPerSecond > Integer.MAX_VALUE ? -1 : (int) bytesPerSecond;
      socket.config().setOption(SO_MAX_PACING_RATE, rate);
    } catch (ChannelException e) {
      LOG.debug("The kernel refused SO_MAX_PACING_RATE on {}", socket, e);
    }
  }
}
