package io.lodestar.core.net;

import io.lodestar.core.runtime.EventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.ScheduledFuture;
import io.netty.util.internal.PlatformDependent;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * One thread whose iteration reads the sockets, runs the timers, flushes, runs the tasks that were
 * queued before it began running tasks, and then flushes again.
 *
 * <p>Tasks have their own queue because Netty drains its queue until it is empty: a task that
 * resubmits itself would keep the sockets waiting.
 */
final class NettyEventLoop implements EventLoop {
  private static final ThreadLocal<Boolean> IS_LOOP_THREAD = ThreadLocal.withInitial(() -> false);

  private final Queue<Runnable> tasks = PlatformDependent.newMpscQueue();
  private final Queue<Runnable> finalTasks = new ArrayDeque<>();
  private final Queue<Runnable> urgentFlushes = new ArrayDeque<>();
  private final Queue<Runnable> responseFlushes = new ArrayDeque<>();
  private final Set<NettyConnection> connections = new LinkedHashSet<>();
  private final FrameBufferPool frameBuffers = new FrameBufferPool();
  private final RandomGenerator random;
  private final Consumer<Throwable> failureHandler;
  private final IoLoop ioLoop;

  NettyEventLoop(
      String name, IoHandlerFactory handlerFactory, long seed, Consumer<Throwable> failureHandler) {
    this.failureHandler = failureHandler;
    random = new SplittableRandom(seed);
    ioLoop = new IoLoop(name, handlerFactory);
    // Netty starts the thread on the first task.
    ioLoop.execute(() -> IS_LOOP_THREAD.set(true));
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    ioLoop.wakeUp();
  }

  @Override
  public void executeWithoutWakeUp(Runnable task) {
    tasks.add(task);
  }

  @Override
  public void executeBeforeFlush(Runnable task) {
    finalTasks.add(task);
  }

  @Override
  public int openEventDescriptor(Runnable onSignal) {
    return ioLoop.isCompatible(EventDescriptor.class)
        ? EventDescriptor.open(ioLoop, () -> runTask(onSignal), this::reportFailure)
        : -1;
  }

  @Override
  public Timer schedule(long delayNanos, Runnable task) {
    try {
      ScheduledFuture<?> future =
          ioLoop.schedule(() -> runTask(task), delayNanos, TimeUnit.NANOSECONDS);
      return () -> future.cancel(false);
    } catch (RejectedExecutionException shutDown) {
      return () -> {};
    }
  }

  @Override
  public long getNanoTime() {
    return System.nanoTime();
  }

  @Override
  public long getCurrentTimeMicros() {
    Instant now = Instant.now();
    return now.getEpochSecond() * 1_000_000 + now.getNano() / 1000;
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  static boolean isLoopThread() {
    return IS_LOOP_THREAD.get();
  }

  SingleThreadIoEventLoop getIoLoop() {
    return ioLoop;
  }

  FrameBufferPool getFrameBuffers() {
    return frameBuffers;
  }

  void addConnection(NettyConnection connection) {
    connections.add(connection);
  }

  void removeConnection(NettyConnection connection) {
    connections.remove(connection);
  }

  /** Queues {@code flush}. Replication and requests go before the many responses to clients. */
  void requestFlush(Runnable flush, boolean toClient) {
    (toClient ? responseFlushes : urgentFlushes).add(flush);
  }

  /** Runs the flushes that were queued before the call. */
  private static void runFlushes(Queue<Runnable> flushes) {
    for (int remaining = flushes.size(); remaining > 0; remaining--) {
      flushes.remove().run();
    }
  }

  void runTask(Runnable task) {
    try {
      task.run();
    } catch (Throwable e) {
      reportFailure(e);
    }
  }

  void reportFailure(Throwable failure) {
    failureHandler.accept(failure);
  }

  /** Sends the queued frames, closes the connections, and lets the thread end. */
  void shutDown() {
    execute(
        () -> {
          List.copyOf(connections).forEach(NettyConnection::close);
          ioLoop.shutdownGracefully(0, 1, TimeUnit.SECONDS);
        });
  }

  private final class IoLoop extends SingleThreadIoEventLoop {
    IoLoop(String name, IoHandlerFactory handlerFactory) {
      super(null, new DefaultThreadFactory(name, /* daemon= */ true), handlerFactory);
    }

    void wakeUp() {
      if (!inEventLoop() && !isTerminated()) {
        wakeup(false);
      }
    }

    @Override
    protected boolean hasTasks() {
      return super.hasTasks()
          || !tasks.isEmpty()
          || !finalTasks.isEmpty()
          || !urgentFlushes.isEmpty()
          || !responseFlushes.isEmpty();
    }

    @Override
    protected void afterRunningAllTasks() {
      super.afterRunningAllTasks();
      // What was answered while reading, such as a heartbeat, must not wait for the tasks.
      runFlushes(urgentFlushes);
      for (int remaining = tasks.size(); remaining > 0; remaining--) {
        // Unqualified, this would be Netty's static runTask, through which a failure ends the
        // thread.
        NettyEventLoop.this.runTask(tasks.remove());
      }
      for (int remaining = finalTasks.size(); remaining > 0; remaining--) {
        NettyEventLoop.this.runTask(finalTasks.remove());
      }
      runFlushes(urgentFlushes);
      runFlushes(responseFlushes);
    }
  }
}
