package io.lodestar.server.http;

import io.lodestar.server.concurrent.StallDetector;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SelectStrategy;
import io.netty.util.IntSupplier;
import io.netty.util.concurrent.EventExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Bounds how long input has waited in the kernel, as it does while the process is paused. An
 * idempotency key may have expired meanwhile. Each call concerns the event loop that makes it.
 */
final class ArrivalClock implements SelectStrategy {
  /** A time that precedes a socket's unread input, and the loop's total stall until then. */
  record Mark(long nanos, long stallNanos) {}

  private static final class LoopState {
    final StallDetector stalls = new StallDetector(System::nanoTime);
    Mark idleMark = new Mark(System.nanoTime(), 0);
  }

  private final ThreadLocal<LoopState> states = ThreadLocal.withInitial(LoopState::new);

  /** {@code loops} must use this object as their {@link SelectStrategy}. */
  void startStallDetectors(EventLoopGroup loops) {
    for (EventExecutor loop : loops) {
      var unused =
          loop.scheduleWithFixedDelay(
              () -> states.get().stalls.recordTick(),
              0,
              StallDetector.TICK_NANOS,
              TimeUnit.NANOSECONDS);
    }
  }

  @Override
  public int calculateStrategy(IntSupplier selectNow, boolean hasTasks) throws Exception {
    Mark mark = createMark();
    int readyCount = selectNow.get();
    if (hasTasks || readyCount > 0) {
      return readyCount;
    }
    states.get().idleMark = mark;
    return SELECT;
  }

  Mark createMark() {
    return new Mark(System.nanoTime(), states.get().stalls.getTotalStallNanos());
  }

  /** Returns when no channel that the loop was reading had any input. */
  Mark getIdleMark() {
    return states.get().idleMark;
  }

  /** Returns a mark for a connection that another loop has dated to {@code minConnectNanos}. */
  Mark markConnection(long minConnectNanos) {
    long arrivalNanos = getMinArrivalNanos(getIdleMark());
    long nanos = minConnectNanos - arrivalNanos < 0 ? minConnectNanos : arrivalNanos;
    return new Mark(nanos, states.get().stalls.getTotalStallNanos() - (System.nanoTime() - nanos));
  }

  /**
   * Dates the input that is read now from a socket that was empty at {@code mark}. The mark alone
   * would be too old for a socket that always has input. A stall counts twice, for its backlog.
   */
  long getMinArrivalNanos(Mark mark) {
    return getMinArrivalNanos(mark, 0);
  }

  /** The input may also have waited for {@code pausedNanos}, in which its socket was not read. */
  long getMinArrivalNanos(Mark mark, long pausedNanos) {
    long nowNanos = System.nanoTime();
    long stallNanos = states.get().stalls.getTotalStallNanos() - mark.stallNanos();
    return nowNanos - Math.min(2 * stallNanos + pausedNanos, nowNanos - mark.nanos());
  }
}
