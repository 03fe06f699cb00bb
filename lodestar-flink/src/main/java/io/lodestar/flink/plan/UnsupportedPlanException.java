package io.lodestar.flink.plan;

/** The connector cannot prove that a job's result is right. The message says what to change. */
public final class UnsupportedPlanException extends IllegalArgumentException {
  private static final long serialVersionUID = 1L;

  public UnsupportedPlanException(String message) {
    super(message);
  }
}
