package io.lodestar.testkit.simulation;

import java.util.ArrayDeque;

/**
 * Takes the frames of one connection through its send limit and its host's link. Like TCP, it keeps
 * one window in the link's queue, so busy connections share the link equally and delay each other.
 */
final class SimulatedSender {
  private static final int WINDOW_BYTES = 64 << 10;
  private static final int BURST_BYTES = 16 << 10;

  private record Frame(long endByteCount, Runnable departureAction) {}

  private record Acknowledgment(long arrivalNanos, long byteCount) {}

  private final Simulation simulation;
  private final SimulatedHost host;
  private final Runnable progressListener;
  private final ArrayDeque<Frame> frames = new ArrayDeque<>();
  private final ArrayDeque<Acknowledgment> acknowledgments = new ArrayDeque<>();

  // Counts since the connection opened. Each is at most the one before it.
  private long sentByteCount;
  private long queuedByteCount;
  private long departedByteCount;
  private long acknowledgedByteCount;

  /** The end of the last frame that has left. */
  private long departedFrameByteCount;

  private long limit = Long.MAX_VALUE;

  /** Invalidates the bursts of dropped frames. */
  private int dropCount;

  SimulatedSender(Simulation simulation, SimulatedHost host, Runnable progressListener) {
    this.simulation = simulation;
    this.host = host;
    this.progressListener = progressListener;
  }

  long getSentByteCount() {
    return sentByteCount;
  }

  /** Returns the bytes below the limit that are not yet in the link's queue. */
  long getUnsentByteCount() {
    return Math.max(0, Math.min(sentByteCount, limit) - queuedByteCount);
  }

  /** Returns the bytes that left a round trip ago. */
  long getAcknowledgedByteCount() {
    while (!acknowledgments.isEmpty()
        && acknowledgments.getFirst().arrivalNanos() <= simulation.getNanoTime()) {
      acknowledgedByteCount = acknowledgments.remove().byteCount();
    }
    return acknowledgedByteCount;
  }

  void setLimit(long byteCount) {
    limit = byteCount;
    transmitBursts();
  }

  /** Runs {@code departureAction} once the frame has left, which without limits is at once. */
  void transmit(int length, Runnable departureAction) {
    sentByteCount += length;
    frames.add(new Frame(sentByteCount, departureAction));
    transmitBursts();
  }

  /** Returns the length of the frames, none of which will leave. */
  long dropFrames() {
    long droppedByteCount = sentByteCount - departedFrameByteCount;
    frames.clear();
    queuedByteCount = sentByteCount;
    departedByteCount = sentByteCount;
    departedFrameByteCount = sentByteCount;
    dropCount++;
    return droppedByteCount;
  }

  private void transmitBursts() {
    if (host.linkRate == Long.MAX_VALUE && queuedByteCount == departedByteCount) {
      queuedByteCount += getUnsentByteCount();
      recordDeparture(queuedByteCount);
      return;
    }
    recordDeparture(departedByteCount);
    while (getUnsentByteCount() > 0 && queuedByteCount - departedByteCount < WINDOW_BYTES) {
      long burstBytes = Math.min(getUnsentByteCount(), BURST_BYTES);
      host.linkIdleNanos =
          Math.max(simulation.getNanoTime(), host.linkIdleNanos)
              + burstBytes * 1_000_000_000 / host.linkRate;
      queuedByteCount += burstBytes;
      long endByteCount = queuedByteCount;
      int initialDropCount = dropCount;
      simulation.addEvent(
          host.linkIdleNanos,
          null,
          () -> {
            if (dropCount == initialDropCount) {
              recordDeparture(endByteCount);
              transmitBursts();
            }
          });
    }
  }

  private void recordDeparture(long byteCount) {
    boolean hasAdvanced = byteCount > departedByteCount;
    if (hasAdvanced) {
      host.sentByteCount += byteCount - departedByteCount;
      departedByteCount = byteCount;
      long unused = getAcknowledgedByteCount();
      long arrivalNanos = simulation.getNanoTime() + simulation.getNetwork().getRoundTripNanos();
      acknowledgments.add(new Acknowledgment(arrivalNanos, byteCount));
    }
    while (!frames.isEmpty() && frames.getFirst().endByteCount() <= departedByteCount) {
      Frame frame = frames.remove();
      departedFrameByteCount = frame.endByteCount();
      frame.departureAction().run();
    }
    if (hasAdvanced && departedFrameByteCount < departedByteCount) {
      progressListener.run();
    }
  }
}
