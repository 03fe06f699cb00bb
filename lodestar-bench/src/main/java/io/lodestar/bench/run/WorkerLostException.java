package io.lodestar.bench.run;

/** The connection to a process of the run has closed, or timed out. */
final class WorkerLostException extends IllegalStateException {
  private static final long serialVersionUID = 1;

  WorkerLostException(String message, Throwable cause) {
    super(message, cause);
  }
}
