package io.lodestar.server.network;

import io.lodestar.core.runtime.Connection;

/**
 * A connection whose bulk frames wait for the {@link SendWindow}. Its other frames wait only behind
 * those. Owned by the connection's loop.
 */
public final class BulkConnection extends BulkFlow {
  /** Frames of at most this length are too short to form a queue. */
  private static final int MAX_UNHELD_BYTES = 1 << 10;

  private final BulkSender sender;
  private final Runnable drainListener;
  private boolean holding;
  private long releasedByteCount;

  // Each frame waits for those before it, so they inherit the class of the last live frame.
  private long liveEndByteCount;
  private long backgroundEndByteCount;
  private TrafficClass backgroundClass = TrafficClass.CATCH_UP;

  /** {@code drainListener} runs whenever {@link #isHoldingBackgroundFrame} has become false. */
  public BulkConnection(BulkSender sender, Connection connection, Runnable drainListener) {
    super(connection);
    this.sender = sender;
    this.drainListener = drainListener;
  }

  /** Must directly precede the send of a frame of {@code length} bytes. */
  public void holdNextFrame(TrafficClass trafficClass, int length) {
    // Without a link there is no queue to bound, and each piece of a frame costs a wake-up.
    boolean bypassesWindow = trafficClass == TrafficClass.LIVE_STREAM && connection.isLoopback();
    if (!holding && length > MAX_UNHELD_BYTES && !bypassesWindow) {
      holding = true;
      releasedByteCount = connection.getSentByteCount();
      connection.setSendLimit(releasedByteCount);
      sender.addFlow(this);
    }
    if (trafficClass == TrafficClass.LIVE_STREAM) {
      liveEndByteCount = connection.getSentByteCount() + length;
    } else {
      backgroundClass = trafficClass;
      backgroundEndByteCount = connection.getSentByteCount() + length;
    }
  }

  /** Returns whether a frame of a class below {@link TrafficClass#LIVE_STREAM} is held. */
  public boolean isHoldingBackgroundFrame() {
    return holding && releasedByteCount < backgroundEndByteCount;
  }

  @Override
  long getHeldByteCount() {
    return holding ? connection.getSentByteCount() - releasedByteCount : 0;
  }

  @Override
  TrafficClass getTrafficClass() {
    return releasedByteCount < liveEndByteCount ? TrafficClass.LIVE_STREAM : backgroundClass;
  }

  @Override
  boolean isIdle() {
    Connection.SendProgress progress = connection.readSendProgress();
    return progress != null && progress.acknowledgedByteCount() >= releasedByteCount;
  }

  @Override
  long releaseBytes(long maxBytes) {
    long heldBytes = getHeldByteCount();
    boolean wasHoldingBackgroundFrame = isHoldingBackgroundFrame();
    // A short rest, such as that of a live frame's header, must not wait in a lower class.
    holding = heldBytes - MAX_UNHELD_BYTES > maxBytes;
    releasedByteCount += holding ? maxBytes : heldBytes;
    connection.setSendLimit(holding ? releasedByteCount : Long.MAX_VALUE);
    if (wasHoldingBackgroundFrame && !isHoldingBackgroundFrame()) {
      sender.getLoop().execute(drainListener);
    }
    return releasedByteCount;
  }
}
