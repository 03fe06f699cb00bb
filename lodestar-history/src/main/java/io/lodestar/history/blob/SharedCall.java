package io.lodestar.history.blob;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A read of the blob store that concurrent callers share, so that its load does not grow with their
 * number. Each gets the outcome of a run that started after it asked. Thread-safe and blocking.
 */
public final class SharedCall<T> {
  private final Supplier<T> read;
  private CompletableFuture<?> running = CompletableFuture.completedFuture(null);
  private @Nullable CompletableFuture<T> queued;

  public SharedCall(Supplier<T> read) {
    this.read = read;
  }

  @CanIgnoreReturnValue
  public T getResult() {
    CompletableFuture<T> result;
    CompletableFuture<?> predecessor = null;
    synchronized (this) {
      if (queued == null) {
        queued = new CompletableFuture<>();
        predecessor = running;
      }
      result = queued;
    }
    if (predecessor != null) {
      runAfter(predecessor, result);
    }
    try {
      return result.join();
    } catch (CompletionException e) {
      Throwables.throwIfUnchecked(requireNonNull(e.getCause()));
      throw e;
    }
  }

  private void runAfter(CompletableFuture<?> predecessor, CompletableFuture<T> result) {
    predecessor.handle((_, _) -> true).join();
    synchronized (this) {
      queued = null;
      running = result;
    }
    result.completeAsync(read, Runnable::run);
  }
}
