package io.lodestar.core.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.core.runtime.EventLoop;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class FlushQueueTest {
  private static final long STEP_NANOS = 100_000;
  private final ManualLoop loop = new ManualLoop();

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
    loop.advanceTime(60_000_000_000L);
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
      loop.advanceTime(100_000_000);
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
      loop.advanceTime(STEP_NANOS);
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

  private static final class ManualLoop implements EventLoop {
    private record Task(long dueNanos, Runnable action) {}

    private final List<Task> tasks = new ArrayList<>();
    private long nowNanos;

    void advanceTime(long nanos) {
      nowNanos += nanos;
      List<Task> dueTasks = tasks.stream().filter(task -> task.dueNanos() <= nowNanos).toList();
      tasks.removeAll(dueTasks);
      dueTasks.forEach(task -> task.action().run());
    }

    @Override
    public void execute(Runnable action) {
      schedule(0, action);
    }

    @Override
    public Timer schedule(long delayNanos, Runnable action) {
      var task = new Task(nowNanos + delayNanos, action);
      tasks.add(task);
      return () -> tasks.remove(task);
    }

    @Override
    public long getNanoTime() {
      return nowNanos;
    }

    @Override
    public long getCurrentTimeMicros() {
      return nowNanos / 1000;
    }

    @Override
    public RandomGenerator getRandom() {
      return new SplittableRandom(1);
    }
  }
}
