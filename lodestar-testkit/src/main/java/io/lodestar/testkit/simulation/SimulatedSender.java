package io.lodestar.testkit.simulation;

import java.util.ArrayDeque;

/**
 * Takes the frames of one connection through its pacing rate and its host's link. Like TCP, it
 * keeps one window in the link's queue, so busy connections share the link equally and delay each
 * other.
 */
final class SimulatedSender {
  static final int SEGMENT_BYTES = 1448;

  private static final int WINDOW_BYTES = 64 << 10;
  private static final int PACED_BURSTS_PER_SECOND = 200;

  private record Frame(int length, Runnable departureAction) {}

  private final Simulation simulation;
  private final SimulatedHost host;
  private final Runnable progressListener;
  private final ArrayDeque<Frame> frames = new ArrayDeque<>();
  private long pacingRate = Long.MAX_VALUE;
  private long queueingDelayNanos;

  /** The bytes of {@link #frames}, those in the link's queue, and those that have left. */
  private long byteCount;

  private long queuedByteCount;
  private long departedByteCount;
  private boolean awaitingPacing;

  /** Invalidates the bursts of dropped frames. */
  private int dropCount;

  SimulatedSender(Simulation simulation, SimulatedHost host, Runnable progressListener) {
    this.simulation = simulation;
    this.host = host;
    this.progressListener = progressListener;
  }

  long getQueueingDelayNanos() {
    return queueingDelayNanos;
  }

  /** Returns how much of the next frame has left. */
  long getPartialByteCount() {
    return departedByteCount;
  }

  void setPacingRate(long bytesPerSecond) {
    pacingRate = bytesPerSecond;
  }

  /** Runs {@code departureAction} once the frame has left, which without limits is at once. */
  void transmit(int length, Runnable departureAction) {
    if (frames.isEmpty() && pacingRate == Long.MAX_VALUE && host.linkRate == Long.MAX_VALUE) {
      queueingDelayNanos = 0;
      departureAction.run();
      return;
    }
    frames.add(new Frame(length, departureAction));
    byteCount += length;
    transmitBurst();
  }

  /** Returns the length of the frames, none of which will leave. */
  long dropFrames() {
    long droppedByteCount = byteCount;
    frames.clear();
    byteCount = 0;
    queuedByteCount = 0;
    departedByteCount = 0;
    dropCount++;
    return droppedByteCount;
  }

  private void transmitBurst() {
    while (!frames.isEmpty() && frames.getFirst().length() <= departedByteCount) {
      Frame frame = frames.remove();
      byteCount -= frame.length();
      departedByteCount -= frame.length();
      frame.departureAction().run();
    }
    long burstBytes =
        Math.min(
            Math.min(byteCount - departedByteCount, WINDOW_BYTES) - queuedByteCount,
            Math.max(SEGMENT_BYTES, pacingRate / PACED_BURSTS_PER_SECOND));
    if (awaitingPacing || burstBytes == 0) {
      return;
    }
    long nowNanos = simulation.getNanoTime();
    long startNanos = Math.max(nowNanos, host.linkIdleNanos);
    queueingDelayNanos = startNanos - nowNanos;
    host.linkIdleNanos = startNanos + burstBytes * 1_000_000_000 / host.linkRate;
    queuedByteCount += burstBytes;
    int initialDropCount = dropCount;
    simulation.addEvent(
        host.linkIdleNanos,
        null,
        () -> {
          if (dropCount == initialDropCount) {
            queuedByteCount -= burstBytes;
            departedByteCount += burstBytes;
            progressListener.run();
            transmitBurst();
          }
        });
    awaitingPacing = true;
    simulation.addEvent(
        nowNanos + burstBytes * 1_000_000_000 / pacingRate,
        null,
        () -> {
          awaitingPacing = false;
          transmitBurst();
        });
  }
}
