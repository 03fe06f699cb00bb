package io.lodestar.server.replication;

import io.lodestar.core.runtime.EventLoop;
import io.lodestar.server.concurrent.PacedTask;
import java.util.List;

/**
 * Paces the heartbeats that carry announcements and confirmations. A read asks only the voters that
 * make a quorum, which saves half of the packets, and the spare voters once one of those is late.
 */
final class HeartbeatPacer {
  private static final int BURST_COUNT = 2;

  /**
   * A confirmation is late after this long, or after two round trips if that is longer; three on a
   * slow network.
   */
  private static final long MIN_LATE_NANOS = 700_000;

  private final EventLoop loop;
  private final List<OutboundLink> links;
  private final Peers peers;
  private final PacedTask sendTask;
  private boolean lateCheckScheduled;

  /** {@code links} is a live view. */
  HeartbeatPacer(EventLoop loop, long intervalNanos, List<OutboundLink> links, Peers peers) {
    this.loop = loop;
    this.links = links;
    this.peers = peers;
    sendTask = new PacedTask(loop, intervalNanos, BURST_COUNT, this::sendHeartbeats);
  }

  void requestHeartbeats() {
    sendTask.request();
  }

  /** Asks the spare voters too, because one that was needed is unreachable or has declined. */
  void requestSpareConfirmations() {
    links.forEach(OutboundLink::promoteSpareConfirmations);
    sendTask.request();
  }

  private void sendHeartbeats() {
    links.forEach(OutboundLink::flushHeartbeat);
    checkLateness();
  }

  /**
   * Asks the spare voters if a confirmation is late, and otherwise checks again when it will be.
   */
  private void checkLateness() {
    long nowNanos = loop.getNanoTime();
    long ageNanos = -1;
    for (OutboundLink link : links) {
      ageNanos = Math.max(ageNanos, link.getConfirmationAgeNanos(nowNanos));
    }
    long lateNanos = (peers.isNetworkSlow() ? 3 : 2) * peers.getRoundTripNanos();
    long remainingNanos = Math.max(MIN_LATE_NANOS, lateNanos) - ageNanos;
    if (remainingNanos <= 0) {
      links.forEach(OutboundLink::promoteSpareConfirmations);
      links.forEach(OutboundLink::flushHeartbeat);
    } else if (ageNanos >= 0 && !lateCheckScheduled) {
      lateCheckScheduled = true;
      loop.schedule(
          remainingNanos,
          () -> {
            lateCheckScheduled = false;
            checkLateness();
          });
    }
  }
}
