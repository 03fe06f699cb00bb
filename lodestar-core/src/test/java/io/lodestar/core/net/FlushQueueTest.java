package io.lodestar.core.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.core.runtime.ManualEventLoop;
import java.time.Duration;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class FlushQueueTest {
  private static final Duration STEP = Duration.ofNanos(100_000);
  private final ManualEventLoop loop = new ManualEventLoop(new SplittableRandom(1));

  @Test
  void sharesRateEvenlyAmongBusyConnections() {
    int[] flushCounts = runBusyConnections(new FlushQueue(loop, 4000), 100);

    assertThat(Arrays.stream(flushCounts).sum()).isBetween(3980, 4001);
    assertThat(Arrays.stream(flushCounts)).allMatch(count -> count >= 39 && count <= 41);
  }

  @Test
  void flushesInEveryIterationWithoutLimit() {
    assertThat(runBusyConnections(new FlushQueue(loop, 0), 3)).containsOnly(10_000);
  }

  @Test
  void delaysOnlyFlushesBeyondBurstAfterIdlePeriod() {
    var queue = new FlushQueue(loop, 4000);
    loop.runFor(Duration.ofMinutes(1));
    int[] flushCount = {0};
    for (int i = 0; i < 100; i++) {
      queue.add(() -> flushCount[0]++);
    }
    queue.runDueFlushes();

    assertThat(flushCount[0]).isEqualTo(41);
    assertThat(queue.hasDueFlushes()).isFalse();
  }

  @Test
  void keepsRateWhenIterationsAreSlow() {
    var queue = new FlushQueue(loop, 500);
    int[] flushCounts = new int[100];
    for (int index = 0; index < flushCounts.length; index++) {
      requestFlushes(queue, flushCounts, index);
    }
    for (int step = 0; step <= 10; step++) {
      queue.runDueFlushes();
      loop.runFor(Duration.ofMillis(100));
    }

    assertThat(Arrays.stream(flushCounts).sum()).isEqualTo(501);
  }

  /** Runs one second in which each connection requests a flush right after its previous one. */
  private int[] runBusyConnections(FlushQueue queue, int connectionCount) {
    int[] flushCounts = new int[connectionCount];
    for (int index = 0; index < connectionCount; index++) {
      requestFlushes(queue, flushCounts, index);
    }
    for (int step = 0; step < 10_000; step++) {
      loop.runFor(STEP);
      queue.runDueFlushes();
    }
    return flushCounts;
  }

  private static void requestFlushes(FlushQueue queue, int[] flushCounts, int index) {
    queue.add(
        () -> {
          flushCounts[index]++;
          requestFlushes(queue, flushCounts, index);
        });
  }
}
