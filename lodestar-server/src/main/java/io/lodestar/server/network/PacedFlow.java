package io.lodestar.server.network;

import io.lodestar.core.runtime.Connection;
import io.lodestar.core.runtime.EventLoop;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * The bulk traffic of one connection. While it sends, it reports the state of its path to the
 * {@link BandwidthScheduler} and applies the pacing rate of its class, so the sender only ever sees
 * the connection's usual backpressure. Owned by the connection's loop.
 */
public final class PacedFlow {
  static final long SAMPLE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** The counts are those since the previous sample. */
  record Sample(
      TrafficClass trafficClass,
      double bytesPerSecond,
      long queueingDelayNanos,
      long segmentCount,
      long lostSegmentCount) {}

  /** Below this many bytes per second, a flow cannot congest a network, and is not sampled. */
  private static final int IDLE_RATE = 1 << 10;

  private final BandwidthScheduler scheduler;
  private final EventLoop loop;
  private final Connection connection;
  private final Supplier<TrafficClass> trafficClass;
  private double bytesPerSecond;
  private long pacingRate = BandwidthScheduler.UNLIMITED;
  private boolean sampling;

  public PacedFlow(
      BandwidthScheduler scheduler,
      EventLoop loop,
      Connection connection,
      Supplier<TrafficClass> trafficClass) {
    this.scheduler = scheduler;
    this.loop = loop;
    this.connection = connection;
    this.trafficClass = trafficClass;
  }

  /** Called with each bulk frame. */
  public void startSampling() {
    if (!sampling) {
      Connection.PathStatistics path = connection.readPathStatistics();
      if (path != null) {
        scheduleSample(path);
      }
    }
  }

  /** All flows sample at the same instants, so that their timers share one wake-up. */
  private void scheduleSample(Connection.PathStatistics previous) {
    sampling = true;
    loop.schedule(
        SAMPLE_INTERVAL_NANOS - Math.floorMod(loop.getNanoTime(), SAMPLE_INTERVAL_NANOS),
        () -> takeSample(previous));
  }

  private void takeSample(Connection.PathStatistics previous) {
    sampling = false;
    Connection.PathStatistics path = connection.readPathStatistics();
    if (path == null) {
      return;
    }
    long byteCount = path.acknowledgedBytes() - previous.acknowledgedBytes();
    bytesPerSecond += (byteCount * 1e9 / SAMPLE_INTERVAL_NANOS - bytesPerSecond) / 4;
    var sample =
        new Sample(
            trafficClass.get(),
            bytesPerSecond,
            path.queueingDelayNanos(),
            // Linux's counters wrap around at 32 bits.
            (int) (path.segmentCount() - previous.segmentCount()),
            (int) (path.lostSegmentCount() - previous.lostSegmentCount()));
    long newPacingRate = scheduler.addSample(sample, loop.getNanoTime());
    if (newPacingRate != pacingRate) {
      pacingRate = newPacingRate;
      connection.setPacingRate(pacingRate);
    }
    if (bytesPerSecond > IDLE_RATE || pacingRate != BandwidthScheduler.UNLIMITED) {
      scheduleSample(path);
    }
  }
}
