package io.lodestar.server.network;

import com.google.common.primitives.Longs;
import io.lodestar.core.runtime.Connection;
import io.lodestar.core.runtime.EventLoop;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Releases the bulk bytes of one loop's connections as the {@link SendWindow} allows: by class, and
 * within a class in turn. The kernel signals no acknowledgment, so it polls while any flow waits.
 */
public final class BulkSender {
  private static final long POLL_INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

  /** A flow sends a little after this time, or its receiver would take the node for silent. */
  private static final long KEEPALIVE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** The longest packet. Smaller shares would divide frames that fit in one. */
  private static final int MIN_SHARE_BYTES = 64 << 10;

  private static final int MIN_RELEASES_PER_WINDOW = 4;

  /** Each costs a system call. Of more releases in flight, evenly spaced ones are polled. */
  private static final int MAX_POLL_COUNT = 16;

  /** The allowance of a connection that is closed, or whose transport reports no progress. */
  private static final long UNMEASURED = Long.MAX_VALUE;

  private static final List<TrafficClass> CLASSES = List.of(TrafficClass.values());

  /** {@code length} bytes that end at these positions of their connection and of the window. */
  private record Release(Connection connection, long connectionEnd, long windowEnd, long length) {}

  private final SendWindow window;
  private final EventLoop loop;
  private final LinkedHashSet<BulkFlow> waitingFlows = new LinkedHashSet<>();
  private final List<Release> inflightReleases = new ArrayList<>();

  /** Set while releases are in flight for which this sender has no poll scheduled. */
  private final AtomicBoolean hasUnpolledReleases = new AtomicBoolean();

  /** The most urgent class that waits for the window, and not for its socket. */
  private volatile TrafficClass waitingClass = TrafficClass.REPAIR;

  private EventLoop.Timer timer = () -> {};
  private boolean runPending;

  BulkSender(SendWindow window, EventLoop loop) {
    this.window = window;
    this.loop = loop;
  }

  /**
   * Returns how many bytes one release should have at most. A window that was one packet would be
   * empty after each acknowledgment, like that of an idle link.
   */
  public long getMaxReleaseBytes() {
    return window.getSize(TrafficClass.LIVE_STREAM) / MIN_RELEASES_PER_WINDOW;
  }

  /**
   * Runs {@code send} once the window has room, for a connection that must not hold back its other
   * frames. {@code send} must pass about {@code byteCount} bytes to {@code connection}.
   */
  public void deferSend(
      Connection connection, TrafficClass trafficClass, long byteCount, Runnable send) {
    addFlow(
        new BulkFlow(connection) {
          private long heldBytes = byteCount;

          @Override
          TrafficClass getTrafficClass() {
            return trafficClass;
          }

          @Override
          long getHeldByteCount() {
            return heldBytes;
          }

          @Override
          boolean isIdle() {
            return false;
          }

          @Override
          long releaseBytes(long maxBytes) {
            heldBytes = 0;
            send.run();
            return connection.getSentByteCount();
          }
        });
  }

  EventLoop getLoop() {
    return loop;
  }

  /** Thread-safe. */
  boolean hasMoreUrgentFlow(TrafficClass trafficClass) {
    return waitingClass.compareTo(trafficClass) < 0;
  }

  void addFlow(BulkFlow flow) {
    flow.lastReleaseNanos = loop.getNanoTime();
    flow.nextCheckNanos = flow.lastReleaseNanos;
    flow.socketFull = false;
    waitingFlows.add(flow);
    requestRun();
  }

  private void requestRun() {
    if (!runPending) {
      runPending = true;
      loop.execute(this::releaseFlows);
    }
  }

  private void releaseFlows() {
    runPending = false;
    timer.cancel();
    hasUnpolledReleases.set(false);
    pollDepartures();
    boolean hasReleased = false;
    for (TrafficClass trafficClass : CLASSES) {
      hasReleased |= releaseClass(trafficClass);
    }
    updateWaitingClass();
    if (waitingFlows.isEmpty()) {
      hasUnpolledReleases.set(!inflightReleases.isEmpty());
    } else if (hasReleased) {
      // A fast network has acknowledged those bytes by now.
      requestRun();
    } else {
      releaseProbes();
      scheduleRun();
    }
  }

  private void updateWaitingClass() {
    TrafficClass mostUrgent = TrafficClass.REPAIR;
    for (BulkFlow flow : waitingFlows) {
      if (!flow.socketFull && flow.getTrafficClass().compareTo(mostUrgent) < 0) {
        mostUrgent = flow.getTrafficClass();
      }
    }
    waitingClass = mostUrgent;
  }

  private boolean releaseClass(TrafficClass trafficClass) {
    boolean hasReleased = false;
    long allowance = window.getAllowance(this, trafficClass, loop.getNanoTime());
    for (BulkFlow flow : allowance == 0 ? List.<BulkFlow>of() : List.copyOf(waitingFlows)) {
      if (flow.getTrafficClass() == trafficClass && tryRelease(flow, allowance)) {
        hasReleased = true;
        allowance = window.getAllowance(this, trafficClass, loop.getNanoTime());
        if (allowance == 0) {
          break;
        }
      }
    }
    return hasReleased;
  }

  private void releaseProbes() {
    long nowNanos = loop.getNanoTime();
    for (BulkFlow flow : List.copyOf(waitingFlows)) {
      if (nowNanos - flow.lastReleaseNanos >= KEEPALIVE_NANOS
          || (nowNanos - flow.nextCheckNanos >= 0
              && window.isProbeDue(/* isFlowIdle= */ true, nowNanos)
              && window.isProbeDue(flow.isIdle(), nowNanos))) {
        release(
            flow, flow.connection.readSendProgress() == null ? UNMEASURED : SendWindow.PROBE_BYTES);
      }
    }
  }

  /** Returns false if the flow's socket has yet to send earlier bytes. */
  private boolean tryRelease(BulkFlow flow, long maxBytes) {
    long nowNanos = loop.getNanoTime();
    if (nowNanos - flow.nextCheckNanos < 0) {
      return false;
    }
    Connection.SendProgress progress = flow.connection.readSendProgress();
    if (progress == null) {
      release(flow, UNMEASURED);
      return true;
    }
    // Bytes that TCP holds back seem to have left once later ones are acknowledged, and so bypass
    // the window. All sockets together may therefore hold only half of it.
    long shareBytes =
        Math.max(
            MIN_SHARE_BYTES, window.getSize(TrafficClass.LIVE_STREAM) / 2 / waitingFlows.size());
    flow.socketFull =
        progress.unsentByteCount()
            > Math.min(shareBytes, window.getSize(flow.getTrafficClass())) / 2;
    if (flow.socketFull) {
      flow.nextCheckNanos =
          nowNanos
              + Math.clamp(
                  (nowNanos - flow.lastReleaseNanos) / 4, POLL_INTERVAL_NANOS, KEEPALIVE_NANOS / 4);
      return false;
    }
    release(
        flow, Longs.min(maxBytes, shareBytes - progress.unsentByteCount(), getMaxReleaseBytes()));
    return true;
  }

  private void release(BulkFlow flow, long maxBytes) {
    long nowNanos = loop.getNanoTime();
    TrafficClass trafficClass = flow.getTrafficClass();
    waitingFlows.remove(flow);
    long heldBytes = flow.getHeldByteCount();
    long connectionEnd = flow.releaseBytes(maxBytes);
    long length = heldBytes - flow.getHeldByteCount();
    if (maxBytes != UNMEASURED && length > 0) {
      long windowEnd = window.recordRelease(trafficClass, length, nowNanos);
      inflightReleases.add(new Release(flow.connection, connectionEnd, windowEnd, length));
    }
    if (length < heldBytes) {
      flow.lastReleaseNanos = nowNanos;
      waitingFlows.add(flow);
    }
  }

  private void pollDepartures() {
    int stride = Math.ceilDiv(inflightReleases.size(), MAX_POLL_COUNT);
    for (int index = inflightReleases.size() - 1; index >= 0; index -= stride) {
      Release release = inflightReleases.get(index);
      Connection.SendProgress progress = release.connection().readSendProgress();
      long missingBytes =
          progress == null
              ? release.length()
              : release.connectionEnd() - progress.acknowledgedByteCount();
      if (missingBytes < release.length()) {
        window.recordDeparture(release.windowEnd() - Math.max(0, missingBytes), loop.getNanoTime());
        break;
      }
    }
    long departedPosition = window.getDepartedPosition();
    inflightReleases.removeIf(release -> release.windowEnd() <= departedPosition);
  }

  private void scheduleRun() {
    long nowNanos = loop.getNanoTime();
    long delayNanos = KEEPALIVE_NANOS;
    for (BulkFlow flow : waitingFlows) {
      delayNanos = Math.min(delayNanos, flow.nextCheckNanos - nowNanos);
    }
    timer = loop.schedule(Math.max(delayNanos, POLL_INTERVAL_NANOS), this::requestRun);
    if (delayNanos > POLL_INTERVAL_NANOS) {
      hasUnpolledReleases.set(!inflightReleases.isEmpty());
      return;
    }
    // Only the loop of a connection can read its acknowledgments.
    for (BulkSender sender : window.listSenders()) {
      if (sender.hasUnpolledReleases.getAndSet(false)) {
        sender.loop.execute(sender::requestRun);
      }
    }
  }
}
