package io.lodestar.storage.wal;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.core.runtime.Environment;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.core.runtime.Network;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/** Runs the tasks of one loop and its executors on the calling thread, in a seeded order. */
public final class SteppedEnvironment implements Environment, EventLoop {
  /** Thrown by {@link #halt}. It is an error, so that no handler in the WAL catches it. */
  public static final class HaltError extends Error {
    private static final long serialVersionUID = 1L;

    HaltError(String reason, Throwable cause) {
      super(reason, cause);
    }
  }

  private record ScheduledTask(long timeNanos, Runnable task) {}

  private final RandomGenerator random;
  private final ArrayDeque<Runnable> loopTasks = new ArrayDeque<>();
  private final List<ArrayDeque<Runnable>> queues = new ArrayList<>(List.of(loopTasks));
  private final PriorityQueue<ScheduledTask> timers =
      new PriorityQueue<>(Comparator.comparingLong(ScheduledTask::timeNanos));
  private long timeNanos;

  public SteppedEnvironment(RandomGenerator random) {
    this.random = random;
  }

  /** Runs one task, and returns false if none is ready. */
  public boolean runTask() {
    var readyQueues = queues.stream().filter(queue -> !queue.isEmpty()).toList();
    if (!readyQueues.isEmpty()) {
      readyQueues.get(random.nextInt(readyQueues.size())).remove().run();
    }
    return !readyQueues.isEmpty();
  }

  /** Runs the loop's tasks, but none of the executors'. */
  public void runLoopTasks() {
    while (!loopTasks.isEmpty()) {
      loopTasks.remove().run();
    }
  }

  public void runUntilIdle() {
    for (int taskCount = 0; runTask(); taskCount++) {
      assertThat(taskCount).as("task count without becoming idle").isLessThan(1_000_000);
    }
  }

  void advanceTime(long deltaMillis) {
    timeNanos += TimeUnit.MILLISECONDS.toNanos(deltaMillis);
    while (!timers.isEmpty() && timers.peek().timeNanos() <= timeNanos) {
      loopTasks.add(timers.remove().task());
    }
  }

  /** Runs everything that is due within the next second. */
  public void runOneSecond() {
    for (int i = 0; i < 10; i++) {
      advanceTime(100);
      runUntilIdle();
    }
  }

  @Override
  public void execute(Runnable task) {
    loopTasks.add(task);
  }

  @Override
  public Timer schedule(long delayNanos, Runnable task) {
    var scheduledTask = new ScheduledTask(timeNanos + delayNanos, task);
    timers.add(scheduledTask);
    return () -> {
      if (!timers.remove(scheduledTask)) {
        loopTasks.remove(task);
      }
    };
  }

  @Override
  public long getNanoTime() {
    return timeNanos;
  }

  @Override
  public long getCurrentTimeMicros() {
    return timeNanos / 1000;
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public EventLoop newEventLoop(String name) {
    return this;
  }

  @Override
  public Executor newBlockingExecutor(String name, int threadCount) {
    var queue = new ArrayDeque<Runnable>();
    queues.add(queue);
    return queue::add;
  }

  @Override
  public Network getNetwork() {
    throw new UnsupportedOperationException("the WAL uses no network");
  }

  @Override
  public void halt(String reason, Throwable cause) {
    throw new HaltError(reason, cause);
  }
}
