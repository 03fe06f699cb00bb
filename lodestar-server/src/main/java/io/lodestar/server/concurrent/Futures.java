package io.lodestar.server.concurrent;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.core.rpc.Empty;
import io.lodestar.core.rpc.RpcError;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.core.runtime.EventLoop;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Composes futures on an event loop, with its clock. */
public final class Futures {
  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private Futures() {}

  /** Fails {@code future} with {@link RpcError#DEADLINE_EXCEEDED} after {@code timeoutNanos}. */
  @CanIgnoreReturnValue
  public static <T> CompletableFuture<T> withTimeout(
      EventLoop loop, long timeoutNanos, CompletableFuture<T> future) {
    EventLoop.Timer timer =
        loop.schedule(
            timeoutNanos,
            () ->
                future.completeExceptionally(
                    new RpcException(
                        RpcError.DEADLINE_EXCEEDED,
                        "no result within "
                            + TimeUnit.NANOSECONDS.toMillis(timeoutNanos)
                            + " ms")));
    future.whenCompleteAsync((_, _) -> timer.cancel(), loop);
    return future;
  }

  /** Completes with true once {@code condition} holds, or with false after {@code timeoutNanos}. */
  public static CompletableFuture<Boolean> pollUntil(
      EventLoop loop, long timeoutNanos, BooleanSupplier condition) {
    var result = new CompletableFuture<Boolean>();
    pollCondition(loop, loop.getNanoTime() + timeoutNanos, condition, result);
    return result;
  }

  /** Runs a blocking task on {@code executor}, and completes on {@code loop}. */
  public static <T> CompletableFuture<T> callBlocking(
      Executor executor, EventLoop loop, Callable<T> task) {
    var result = new CompletableFuture<T>();
    executor.execute(
        () -> {
          try {
            T value = task.call();
            loop.execute(() -> result.complete(value));
          } catch (Exception e) {
            loop.execute(() -> result.completeExceptionally(e));
          }
        });
    return result;
  }

  /** Completes with all values, in order, or with a failure if any future fails. */
  public static <T> CompletableFuture<List<T>> collectAll(List<CompletableFuture<T>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> futures.stream().map(CompletableFuture::join).toList());
  }

  /** Completes, once all futures have, with the values of those that succeeded, in order. */
  public static <T> CompletableFuture<List<T>> collectSuccessful(
      List<CompletableFuture<T>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
        .handle(
            (_, failure) ->
                futures.stream()
                    .filter(future -> !future.isCompletedExceptionally())
                    .map(CompletableFuture::join)
                    .toList());
  }

  /** Completes after {@code delayNanos}. */
  public static CompletableFuture<Empty> sleep(EventLoop loop, long delayNanos) {
    var result = new CompletableFuture<Empty>();
    loop.schedule(delayNanos, () -> result.complete(Empty.INSTANCE));
    return result;
  }

  /**
   * Runs {@code step} while {@code condition} holds, each time in a new task, or until it fails.
   */
  public static CompletableFuture<Empty> repeatWhile(
      EventLoop loop, BooleanSupplier condition, Supplier<CompletableFuture<?>> step) {
    var result = new CompletableFuture<Empty>();
    loop.execute(() -> runStep(loop, condition, step, result));
    return result;
  }

  private static void runStep(
      EventLoop loop,
      BooleanSupplier condition,
      Supplier<CompletableFuture<?>> step,
      CompletableFuture<Empty> result) {
    if (!condition.getAsBoolean()) {
      result.complete(Empty.INSTANCE);
      return;
    }
    step.get()
        .whenComplete(
            (_, failure) -> {
              if (failure == null) {
                loop.execute(() -> runStep(loop, condition, step, result));
              } else {
                result.completeExceptionally(failure);
              }
            });
  }

  private static void pollCondition(
      EventLoop loop,
      long deadlineNanos,
      BooleanSupplier condition,
      CompletableFuture<Boolean> result) {
    boolean holds = condition.getAsBoolean();
    if (holds || loop.getNanoTime() - deadlineNanos >= 0) {
      result.complete(holds);
    } else {
      loop.schedule(
          POLL_INTERVAL_NANOS, () -> pollCondition(loop, deadlineNanos, condition, result));
    }
  }
}
