package io.lodestar.server.clock;

import io.lodestar.core.admin.ClockRpcs;
import io.lodestar.core.runtime.EventLoop;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A node's estimate of the cluster time: its monotonic clock plus an offset that {@link
 * ClockSynchronizer} takes from a majority of wall clocks. It may be read on any thread.
 *
 * <p>The maximum skew of 1 s covers a right clock's own error (50 ms), the spread of agreeing
 * clocks (250), half a round trip (200), {@link #TOLERANCE_MICROS} (250) and a drift of 200 ppm
 * during {@link #HOLDOVER_MICROS} (240).
 */
public final class ClusterClock {

  /** A wall clock this close to the estimate is used instead, because NTP is more precise. */
  private static final long TOLERANCE_MICROS = TimeUnit.MILLISECONDS.toMicros(250);

  /** How long an offset stays verified without a new agreement. */
  private static final long HOLDOVER_MICROS = TimeUnit.MINUTES.toMicros(20);

  /** A time since the epoch. Unless it is {@code verified}, it is only a lower bound. */
  public record Reading(long micros, boolean verified) {
    /**
     * Returns whether {@code timeMicros} is later by more than the maximum skew of right clocks.
     */
    public boolean isInFuture(long timeMicros) {
      return timeMicros > micros + ClockRpcs.MAX_SKEW_MICROS;
    }
  }

  /** Offsets are from the monotonic clock, on which {@code expiryMicros} ends the verification. */
  private record Estimate(long offsetMicros, long wallOffsetMicros, long expiryMicros) {}

  private record Step(long fromMicros, long toMicros) {}

  private final EventLoop loop;
  private volatile @Nullable Estimate estimate;
  private volatile Step lastStep = new Step(0, 0);
  private OptionalLong agreedOffsetMicros = OptionalLong.empty();

  public ClusterClock(EventLoop loop) {
    this.loop = loop;
  }

  public Reading readTime() {
    Estimate current = estimate;
    if (current == null) {
      return new Reading(0, false);
    }
    long wallMicros = loop.getCurrentTimeMicros();
    long monotonicMicros = getMonotonicMicros();
    long estimatedMicros = monotonicMicros + current.offsetMicros();
    boolean verified = monotonicMicros < current.expiryMicros();
    if (Math.abs(wallMicros - estimatedMicros) <= TOLERANCE_MICROS) {
      return new Reading(wallMicros, verified);
    }
    // A wall clock that has jumped ahead may be right: a suspend stops the monotonic clock.
    boolean hasJumped =
        wallMicros - monotonicMicros > current.wallOffsetMicros() + TOLERANCE_MICROS;
    return new Reading(estimatedMicros, verified && !hasJumped);
  }

  /** Returns how far this node's wall clock is ahead of the cluster time, if that is known. */
  public OptionalLong findWallClockErrorMicros() {
    Estimate current = estimate;
    return current == null
        ? OptionalLong.empty()
        : OptionalLong.of(getWallOffsetMicros() - current.offsetMicros());
  }

  /** Returns whether the cluster time last jumped ahead from before {@code timeMicros} to it. */
  public boolean hasSteppedOver(long timeMicros) {
    Step step = lastStep;
    return step.fromMicros() < timeMicros
        && timeMicros <= step.toMicros() + ClockRpcs.MAX_SKEW_MICROS;
  }

  long getMonotonicMicros() {
    return loop.getNanoTime() / 1000;
  }

  long getWallOffsetMicros() {
    return loop.getCurrentTimeMicros() - getMonotonicMicros();
  }

  void setAgreedOffset(long offsetMicros) {
    long monotonicMicros = getMonotonicMicros();
    long previousMicros = agreedOffsetMicros.orElse(offsetMicros);
    if (Math.abs(offsetMicros - previousMicros) > ClockRpcs.MAX_SKEW_MICROS) {
      lastStep = new Step(monotonicMicros + previousMicros, monotonicMicros + offsetMicros);
    }
    agreedOffsetMicros = OptionalLong.of(offsetMicros);
    estimate = new Estimate(offsetMicros, getWallOffsetMicros(), monotonicMicros + HOLDOVER_MICROS);
  }

  /** Takes a lower bound of the offset, unless an earlier agreement still holds. */
  void offerMinOffset(long offsetMicros) {
    if (!readTime().verified()) {
      estimate = new Estimate(offsetMicros, getWallOffsetMicros(), Long.MIN_VALUE);
    }
  }
}
