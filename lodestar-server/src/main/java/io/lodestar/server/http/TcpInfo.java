package io.lodestar.server.http;

import java.nio.ByteBuffer;
import java.time.Duration;

/** The start of Linux's {@code struct tcp_info}, in native byte order. */
record TcpInfo(ByteBuffer bytes) {
  static final int LENGTH = 60;

  private static final int RETRANSMITS_OFFSET = 2;
  private static final int PROBES_OFFSET = 3;
  private static final int BACKOFF_OFFSET = 4;
  private static final int LAST_DATA_SENT_OFFSET = 44;
  private static final int LAST_ACK_RECV_OFFSET = 56;

  /** The answer to the latest packet may still be in flight. */
  private static final int MIN_UNANSWERED_PACKET_COUNT = 2;

  /**
   * Returns whether the peer has acknowledged nothing for {@code timeout}, despite retransmissions
   * or probes of its closed receive window. A slow reader answers those probes.
   */
  boolean isPeerLost(Duration timeout) {
    return Math.max(getCount(RETRANSMITS_OFFSET), getCount(PROBES_OFFSET))
            >= MIN_UNANSWERED_PACKET_COUNT
        && bytes.getInt(LAST_ACK_RECV_OFFSET) >= timeout.toMillis();
  }

  /** Returns whether the peer's receive window has held back all data for {@code timeout}. */
  boolean isWindowClosed(Duration timeout) {
    return getCount(BACKOFF_OFFSET) > 0
        && bytes.getInt(LAST_DATA_SENT_OFFSET) >= timeout.toMillis();
  }

  private int getCount(int offset) {
    return Byte.toUnsignedInt(bytes.get(offset));
  }
}
