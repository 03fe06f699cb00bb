package io.lodestar.bench.load;

import java.util.concurrent.TimeUnit;

/** A monotonic clock whose zero is the same instant in all processes of a run. */
public record RunClock(long originNanos) {
  public long getNanos() {
    return System.nanoTime() - originNanos;
  }

  public void sleepUntil(long nanos) throws InterruptedException {
    TimeUnit.NANOSECONDS.sleep(nanos - getNanos());
  }
}
