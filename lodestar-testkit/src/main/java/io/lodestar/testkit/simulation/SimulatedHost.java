package io.lodestar.testkit.simulation;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;

/** A machine: what outlives the processes on it. */
public final class SimulatedHost {
  private static final long MIN_IO_NANOS = 20_000;
  private static final Duration DEFAULT_IO_LATENCY = Duration.ofMillis(1);

  final String name;

  /** The hosts that packets from this one do not reach. */
  final Set<String> blockedTargets = new HashSet<>();

  boolean powered;

  /** Whether a firewall drops what others send on connections that they open to this host. */
  boolean dropsInboundConnections;

  ToLongFunction<byte[]> frameDelayNanos = _ -> 0;
  long clockOffsetMicros;
  long linkRate = Long.MAX_VALUE;

  /** When the last queued byte will have left the link. */
  long linkIdleNanos;

  long sentByteCount;

  private long maxIoNanos = DEFAULT_IO_LATENCY.toNanos();
  private final List<Runnable> recoveryListeners = new ArrayList<>();

  SimulatedHost(String name) {
    this.name = name;
  }

  public String getName() {
    return name;
  }

  /** Sets the wall clock's distance from the true time. */
  public void setClockOffset(Duration offset) {
    clockOffsetMicros = TimeUnit.MICROSECONDS.convert(offset);
  }

  public boolean isClockBehindByOver(Duration lag) {
    return -clockOffsetMicros > TimeUnit.MICROSECONDS.convert(lag);
  }

  /** Makes each blocking task take between a quarter of {@code latency} and all of it. */
  public void setIoLatency(Duration latency) {
    maxIoNanos = Math.max(MIN_IO_NANOS, latency.toNanos());
  }

  /**
   * Delays each frame that this host sends, and those behind it, by what {@code delayNanos} returns
   * for it.
   */
  public void setFrameDelay(ToLongFunction<byte[]> delayNanos) {
    frameDelayNanos = delayNanos;
  }

  /** Limits what all connections of this host send together; {@link Long#MAX_VALUE} does not. */
  public void setLinkRate(long bytesPerSecond) {
    linkRate = bytesPerSecond;
  }

  /** Returns the length of all frames that have left this host. */
  public long getSentByteCount() {
    return sentByteCount;
  }

  /** Running tasks keep their duration. */
  public void resetIoLatency() {
    setIoLatency(DEFAULT_IO_LATENCY);
  }

  /** Gives the running tasks that started on a slow disk a new duration, at the current latency. */
  public void rescheduleSlowTasks() {
    recoveryListeners.forEach(Runnable::run);
    recoveryListeners.clear();
  }

  long drawIoNanos(RandomGenerator random) {
    return random.nextLong(maxIoNanos / 4, maxIoNanos);
  }

  /** Runs {@code listener} at the next {@link #rescheduleSlowTasks}, if the disk is slow now. */
  void addRecoveryListener(Runnable listener) {
    if (maxIoNanos > DEFAULT_IO_LATENCY.toNanos()) {
      recoveryListeners.add(listener);
    }
  }

  boolean canReach(SimulatedHost target) {
    return blockedTargets.isEmpty() || !blockedTargets.contains(target.name);
  }
}
