package io.lodestar.parquet.remote;

import java.io.IOException;

/** The blob store has refused a request because of its request rate. */
public final class ThrottledException extends IOException {
  private static final long serialVersionUID = 1L;

  public ThrottledException(String message) {
    super(message);
  }

  /** S3 answers {@code SlowDown} with status 503, and other services with 429. */
  public static boolean isThrottlingStatus(int status) {
    return status == 503 || status == 429;
  }
}
