package io.lodestar.core.runtime;

import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;

/** Finds the exception with which a future failed. */
public final class FutureFailures {
  private FutureFailures() {}

  /** Returns {@code failure} without the exceptions in which futures have wrapped it. */
  public static Throwable unwrapFailure(Throwable failure) {
    Throwable cause = failure.getCause();
    return cause != null
            && (failure instanceof CompletionException || failure instanceof ExecutionException)
        ? unwrapFailure(cause)
        : failure;
  }
}
