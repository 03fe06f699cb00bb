package io.lodestar.core.net;

import io.lodestar.core.runtime.Connection.SendProgress;
import io.netty.channel.ChannelException;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.RawUnixChannelOption;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads one socket's {@link SendProgress} from fields of Linux's TCP_INFO that Netty lacks. */
final class TcpProgress {
  private static final Logger LOG = LoggerFactory.getLogger(TcpProgress.class);

  private static final RawUnixChannelOption TCP_INFO =
      new RawUnixChannelOption("TCP_INFO", /* level= */ 6, /* optname= */ 11, /* length= */ 148);

  // The layout of struct tcp_info, since Linux 4.6.
  private static final int UNACKED_OFFSET = 24;
  private static final int BYTES_ACKED_OFFSET = 120;
  private static final int NOTSENT_BYTES_OFFSET = 144;

  /** The bytes of the handshake and of TLS that the socket has carried besides the frames. */
  private long overheadByteCount;

  /** Sends the acknowledgment that TCP is delaying, if any. */
  static void sendAcknowledgment(EpollSocketChannel socket) {
    try {
      socket.config().setTcpQuickAck(true);
    } catch (ChannelException e) {
      LOG.debug("The kernel refused TCP_QUICKACK on {}", socket, e);
    }
  }

  /** Returns null if a sandbox refuses the option, or does not fill it. */
  @Nullable SendProgress read(EpollSocketChannel socket, long flushedBytes, long writingBytes) {
    ByteBuffer info;
    try {
      info = socket.config().getOption(TCP_INFO).order(ByteOrder.nativeOrder());
    } catch (ChannelException e) {
      LOG.debug("The kernel refused TCP_INFO of {}", socket, e);
      return null;
    }
    long acknowledgedBytes = info.getLong(BYTES_ACKED_OFFSET);
    int unsentBytes = info.getInt(NOTSENT_BYTES_OFFSET);
    if (acknowledgedBytes == 0) {
      return null;
    }
    // This is exact whenever the socket is empty, and otherwise a lower bound.
    overheadByteCount = Math.max(overheadByteCount, acknowledgedBytes + unsentBytes - flushedBytes);
    boolean isEmpty = writingBytes == 0 && unsentBytes == 0 && info.getInt(UNACKED_OFFSET) == 0;
    return new SendProgress(
        isEmpty ? flushedBytes : acknowledgedBytes - overheadByteCount, unsentBytes + writingBytes);
  }
}
