package io.lodestar.core.runtime;

import java.time.Duration;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.random.RandomGenerator;

/**
 * An event loop in virtual time, whose tasks run only when a test asks, on the test's thread. Other
 * modules get it from this module's test jar.
 */
public class ManualEventLoop implements EventLoop {
  private record Task(long dueNanos, long order, Runnable action) {}

  private final PriorityQueue<Task> tasks =
      new PriorityQueue<>(Comparator.comparingLong(Task::dueNanos).thenComparingLong(Task::order));
  private final RandomGenerator random;
  private long nowNanos;
  private long taskCount;

  public ManualEventLoop(RandomGenerator random) {
    this.random = random;
  }

  /** Moves the clock without running a task. */
  public void advanceTime(Duration duration) {
    nowNanos += duration.toNanos();
  }

  public boolean hasDueTask() {
    return !tasks.isEmpty() && tasks.peek().dueNanos() <= nowNanos;
  }

  /** Runs the earliest task, after moving the clock to its time if that is in the future. */
  public void runNextTask() {
    Task task = tasks.remove();
    nowNanos = Math.max(nowNanos, task.dueNanos());
    task.action().run();
  }

  /** Runs tasks until none is due, without moving the clock. */
  public void runDueTasks() {
    runFor(Duration.ZERO);
  }

  /** Runs each task of the next {@code duration} at its time. */
  public void runFor(Duration duration) {
    long endNanos = nowNanos + duration.toNanos();
    while (!tasks.isEmpty() && tasks.peek().dueNanos() <= endNanos) {
      runNextTask();
    }
    nowNanos = endNanos;
  }

  @Override
  public void execute(Runnable action) {
    schedule(0, action);
  }

  @Override
  public Timer schedule(long delayNanos, Runnable action) {
    var task = new Task(nowNanos + delayNanos, taskCount++, action);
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
    return random;
  }
}
