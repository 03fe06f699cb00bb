package io.lodestar.server.http;

import io.lodestar.server.concurrent.StallDetector;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SelectStrategy;
import io.netty.util.IntSupplier;
import io.netty.util.concurrent.EventExecutor;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;

/**
 * Bounds how long input has waited in the kernel, as it does while the process is paused. An
 * idempotency key may have expired meanwhile.
 */
final class ArrivalClock implements SelectStrategy {
  private final long startNanos = System.nanoTime();
  private final List<StallDetector> loopStalls = new CopyOnWriteArrayList<>();
  private final ThreadLocal<Long> idleNanos = ThreadLocal.withInitial(() -> startNanos);

  /** {@code loops} must use this object as their {@link SelectStrategy}. */
  void startStallDetectors(EventLoopGroup loops) {
    for (EventExecutor loop : loops) {
      var stalls = new StallDetector(System::nanoTime);
      loopStalls.add(stalls);
      var unused =
          loop.scheduleWithFixedDelay(
              stalls::recordTick, 0, StallDetector.TICK_NANOS, TimeUnit.NANOSECONDS);
    }
  }

  @Override
  public int calculateStrategy(IntSupplier selectNow, boolean hasTasks) throws Exception {
    long nowNanos = System.nanoTime();
    int readyCount = selectNow.get();
    if (hasTasks || readyCount > 0) {
      return readyCount;
    }
    idleNanos.set(nowNanos);
    return SELECT;
  }

  /** Returns when no channel that the calling event loop was reading had any input. */
  long getIdleNanos() {
    return idleNanos.get();
  }

  /**
   * Dates the input that is read now, which arrived after {@code emptyNanos}. Every loop's stalls
   * count, since another may have accepted the connection.
   */
  long getMinArrivalNanos(long emptyNanos) {
    long nowNanos = System.nanoTime();
    long stallNanos =
        loopStalls.stream().mapToLong(StallDetector::getRecentStallNanos).max().orElseThrow();
    return nowNanos - Math.min(stallNanos, nowNanos - emptyNanos);
  }
}
