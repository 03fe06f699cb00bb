package io.lodestar.storage.wal;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.core.runtime.Environment;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.core.runtime.ManualEventLoop;
import io.lodestar.core.runtime.Network;
import io.lodestar.storage.disk.SystemCalls;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/** Runs the tasks of one loop and its executors on the calling thread, in a seeded order. */
public final class SteppedEnvironment extends ManualEventLoop implements Environment {
  /** Thrown by {@link #halt}. It is an error, so that no handler in the WAL catches it. */
  public static final class HaltError extends Error {
    private static final long serialVersionUID = 1L;

    HaltError(String reason, Throwable cause) {
      super(reason, cause);
    }
  }

  private final List<ArrayDeque<Runnable>> queues = new ArrayList<>();

  private final List<Runnable> signalHandlers = new ArrayList<>();

  public SteppedEnvironment(RandomGenerator random) {
    super(random);
  }

  /** Runs one task of the loop or of an executor, and returns false if none is ready. */
  public boolean runTask() {
    if (!signalHandlers.isEmpty() && getRandom().nextInt(4) == 0) {
      signalHandlers.forEach(Runnable::run);
    }
    List<Runnable> choices = new ArrayList<>();
    if (hasDueTask()) {
      choices.add(this::runNextTask);
    }
    queues.stream()
        .filter(queue -> !queue.isEmpty())
        .forEach(queue -> choices.add(() -> queue.remove().run()));
    if (!choices.isEmpty()) {
      choices.get(getRandom().nextInt(choices.size())).run();
    }
    return !choices.isEmpty();
  }

  public void runUntilIdle() {
    for (int taskCount = 0; runTask(); taskCount++) {
      assertThat(taskCount).as("task count without becoming idle").isLessThan(1_000_000);
    }
  }

  /** Runs until idle, and with asynchronous reads also until {@code isDone}. */
  public void runUntilIdle(BooleanSupplier isDone) {
    long deadlineNanos = System.nanoTime() + Duration.ofMinutes(1).toNanos();
    do {
      runUntilIdle();
    } while (!signalHandlers.isEmpty()
        && !isDone.getAsBoolean()
        && System.nanoTime() < deadlineNanos);
  }

  /** Polls {@code onSignal} between tasks, instead of watching the descriptor. */
  @Override
  public int openEventDescriptor(Runnable onSignal) {
    signalHandlers.add(onSignal);
    int eventfdCall = SystemCalls.selectConstant(290, 19);
    return (int) SystemCalls.invokeCall(eventfdCall, 0, 0, 0, 0, 0);
  }

  /** Runs everything that is due within the next second. */
  public void runOneSecond() {
    for (int i = 0; i < 10; i++) {
      advanceTime(Duration.ofMillis(100));
      runUntilIdle();
    }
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
