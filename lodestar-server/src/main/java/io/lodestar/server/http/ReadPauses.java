package io.lodestar.server.http;

import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Measures how long a connection's input has waited because its reading was paused for earlier
 * requests. Not thread-safe.
 */
final class ReadPauses {
  /**
   * The client's send buffer cannot be measured, so its input counts only the delays above this.
   * All delays would add up without bound on a pipeline that is deep but makes progress.
   */
  static final long MAX_ORDINARY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The bytes from {@code byteOffset} on arrived after {@code pausedNanos} of pauses in all. */
  private record Arrival(long byteOffset, long pausedNanos) {}

  private record Delay(long endNanos, long weightedNanos) {}

  private final ArrayDeque<Arrival> arrivals = new ArrayDeque<>(0);
  private final ArrayDeque<Delay> longDelays = new ArrayDeque<>(0);
  private long longDelayNanos;
  private long readByteCount;
  private long pausedNanos;

  /** The value of {@link #pausedNanos} before the next unread byte arrived. */
  private long arrivalPausedNanos;

  /** The start of the pause, or its last progress. Null while the connection is read. */
  private @Nullable Long progressNanos;

  void startPause(long nowNanos) {
    if (progressNanos == null) {
      progressNanos = nowNanos;
    }
  }

  /** Records that the next queued message is needed. */
  void recordProgress(long nowNanos) {
    if (progressNanos != null) {
      long delayNanos = nowNanos - progressNanos;
      progressNanos = nowNanos;
      pausedNanos += delayNanos;
      if (delayNanos > MAX_ORDINARY_DELAY_NANOS) {
        // Like a stall, it counts twice, for its backlog.
        longDelays.add(new Delay(nowNanos, 2 * delayNanos));
        longDelayNanos += longDelays.getLast().weightedNanos();
      }
    }
  }

  void endPause(long nowNanos) {
    recordProgress(nowNanos);
    progressNanos = null;
  }

  /** Records a socket read that has left {@code unreadByteCount} in the receive buffer. */
  void recordRead(int byteCount, int unreadByteCount) {
    readByteCount += byteCount;
    long endOffset = readByteCount + unreadByteCount;
    while (!arrivals.isEmpty() && arrivals.getLast().byteOffset() >= endOffset) {
      arrivals.removeLast();
    }
    arrivals.add(new Arrival(endOffset, pausedNanos));
    while (!arrivals.isEmpty() && arrivals.getFirst().byteOffset() <= readByteCount) {
      arrivalPausedNanos = arrivals.removeFirst().pausedNanos();
    }
  }

  /** Records that all unread input was sent after {@code nanos}. */
  void discardDelaysBefore(long nanos) {
    while (!longDelays.isEmpty() && longDelays.getFirst().endNanos() - nanos <= 0) {
      longDelayNanos -= longDelays.removeFirst().weightedNanos();
    }
  }

  /** Returns how long the input that is read now may have waited for pauses. */
  long getWaitNanos() {
    return Math.max(pausedNanos - arrivalPausedNanos, longDelayNanos);
  }
}
