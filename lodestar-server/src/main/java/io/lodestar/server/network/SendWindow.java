package io.lodestar.server.network;

import io.lodestar.core.runtime.EventLoop;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Bounds the bulk bytes that a node has in the network to what its link carries in a round trip and
 * a few milliseconds. The rest waits in the node, where requests overtake it. A {@link
 * TrafficClass} sends only while no more urgent one waits, and has a smaller bound than those.
 *
 * <p>The link's queue is first in, first out. So all connections' bytes share one sequence of
 * positions, and an acknowledgment on any connection shows that all earlier positions have left the
 * queue. A slow, distant or dead receiver therefore delays no other. See {@code
 * journal/send-window.md}. Thread-safe.
 */
final class SendWindow {
  /** A smaller release would cost more in system calls than it saves in queueing. */
  static final int MIN_RELEASE_BYTES = 8 << 10;

  /** What is sent beyond the bound to obtain an acknowledgment. */
  static final int PROBE_BYTES = 2 << 10;

  /** Repair gets one byte for this many of the other classes, so that it always finishes. */
  private static final int BYTES_PER_REPAIR_BYTE = 15;

  /** What repair has sent beyond its share counts against it for up to this many windows. */
  private static final int MAX_REPAIR_DEBT_WINDOWS = 8;

  /** The rate of a node that sends little says nothing about how fast its bytes leave. */
  private static final long MAX_DRAIN_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(8);

  private static final long NONE = -1;

  private final Map<EventLoop, BulkSender> senders = new LinkedHashMap<>();
  private final LinkEstimate link = new LinkEstimate();

  private long releasedPosition;
  private long departedPosition;
  private long repairCreditBytes;

  /** Whether a flow has waited for the window since the last departure. */
  private boolean limiting;

  /** The position whose acknowledgment ends the running measurement of the round trip. */
  private long timedPosition = NONE;

  private long timedReleaseNanos;

  /**
   * Set while only probes are sent, because the link has not been empty for half a period. Once it
   * has departed, the next probe measures the round trip.
   */
  private long drainPosition = NONE;

  private long lastReleasePosition;
  private long lastReleaseNanos;
  private long lastActivityNanos;

  /** The last departure, or the release into an empty window that followed it. */
  private long silenceStartNanos;

  /** Returns the sender for the connections of {@code loop}. */
  synchronized BulkSender getSender(EventLoop loop) {
    return senders.computeIfAbsent(loop, _ -> new BulkSender(this, loop));
  }

  /** Returns the bound of {@code trafficClass} in bytes. */
  synchronized long getSize(TrafficClass trafficClass) {
    return link.getWindowBytes(trafficClass);
  }

  synchronized List<BulkSender> listSenders() {
    return List.copyOf(senders.values());
  }

  /** Returns how many bytes of {@code trafficClass} may be released now, which may be 0. */
  synchronized long getAllowance(BulkSender caller, TrafficClass trafficClass, long nowNanos) {
    long inflightBytes = releasedPosition - departedPosition;
    if (inflightBytes > 0
        && timedPosition == NONE
        && drainPosition == NONE
        && nowNanos - timedReleaseNanos > link.getPeriodNanos() / 2) {
      drainPosition = releasedPosition;
    }
    long byteCount = getSize(trafficClass) - inflightBytes;
    for (BulkSender sender : senders.values()) {
      // One acknowledgment can free room for all classes, and either loop may poll first.
      if (!sender.equals(caller) && sender.hasMoreUrgentFlow(trafficClass)) {
        byteCount = 0;
      }
    }
    if (trafficClass == TrafficClass.REPAIR && repairCreditBytes >= MIN_RELEASE_BYTES) {
      long freeBytes = getSize(TrafficClass.LIVE_STREAM) + MIN_RELEASE_BYTES - inflightBytes;
      byteCount = Math.max(byteCount, Math.min(repairCreditBytes, freeBytes));
    }
    return byteCount <= 0 || drainPosition != NONE ? 0 : Math.max(byteCount, MIN_RELEASE_BYTES);
  }

  /**
   * Returns whether the caller should release {@link #PROBE_BYTES} without an allowance, because
   * the receivers of the bytes in flight may have failed or be delaying their acknowledgments.
   *
   * @param isFlowIdle whether all earlier bytes of the flow are acknowledged. Other flows back off,
   *     since their probes would accumulate in a long queue.
   */
  synchronized boolean isProbeDue(boolean isFlowIdle, long nowNanos) {
    limiting = true;
    long drainNanos = link.estimateTransmissionNanos(releasedPosition - departedPosition);
    long timeoutNanos =
        link.getWindowNanos(TrafficClass.REPAIR) + Math.min(drainNanos, MAX_DRAIN_WAIT_NANOS);
    return nowNanos - lastActivityNanos
            >= timeoutNanos + (isFlowIdle ? 0 : lastActivityNanos - silenceStartNanos)
        || (drainPosition != NONE && isDrained() && timedPosition == NONE);
  }

  /** Returns the position after the {@code byteCount} bytes. */
  synchronized long recordRelease(TrafficClass trafficClass, long byteCount, long nowNanos) {
    if (isDrained() && timedPosition == NONE) {
      // Such a release waits behind no bulk bytes of this node. It does wait behind those of
      // others, whose queue therefore counts as the round trip and starves no reader.
      timedPosition = releasedPosition + 1;
      timedReleaseNanos = nowNanos;
    }
    long size = getSize(TrafficClass.LIVE_STREAM);
    long creditBytes =
        trafficClass == TrafficClass.REPAIR ? -byteCount : byteCount / BYTES_PER_REPAIR_BYTE;
    repairCreditBytes =
        Math.clamp(repairCreditBytes + creditBytes, -MAX_REPAIR_DEBT_WINDOWS * size, size);
    lastActivityNanos = nowNanos;
    silenceStartNanos = releasedPosition == departedPosition ? nowNanos : silenceStartNanos;
    lastReleaseNanos = nowNanos;
    lastReleasePosition = releasedPosition;
    releasedPosition += byteCount;
    return releasedPosition;
  }

  /** Records that the byte before {@code position} was acknowledged. */
  synchronized void recordDeparture(long position, long nowNanos) {
    if (position <= departedPosition) {
      return;
    }
    if (limiting) {
      limiting = false;
      link.addWait(nowNanos - silenceStartNanos, releasedPosition - position < MIN_RELEASE_BYTES);
    }
    lastActivityNanos = nowNanos;
    silenceStartNanos = nowNanos;
    if (timedPosition != NONE && position >= timedPosition) {
      // The receiver of an earlier probe may be delaying its acknowledgment.
      boolean isLastProbe = drainPosition != NONE && position > lastReleasePosition;
      link.addRoundTrip(nowNanos - (isLastProbe ? lastReleaseNanos : timedReleaseNanos));
      timedPosition = NONE;
      drainPosition = NONE;
    }
    link.addDeparture(position - departedPosition, nowNanos);
    departedPosition = position;
  }

  synchronized long getDepartedPosition() {
    return departedPosition;
  }

  private boolean isDrained() {
    return departedPosition >= (drainPosition == NONE ? releasedPosition : drainPosition);
  }
}
