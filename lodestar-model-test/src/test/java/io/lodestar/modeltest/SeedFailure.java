package io.lodestar.modeltest;

import com.google.common.base.Ascii;
import com.google.common.base.Throwables;

/** A step that failed for one seed. {@code context} describes the table and the environment. */
record SeedFailure(long seed, Phase phase, String stepName, String context, Throwable cause) {
  private static final int MAX_CONTEXT_LENGTH = 1500;

  @Override
  public String toString() {
    return "FAILED seed "
        + seed
        + ", "
        + phase
        + ", "
        + stepName
        + "; rerun it with: bin/model-test "
        + seed
        + "\n  "
        + Ascii.truncate(context, MAX_CONTEXT_LENGTH, "...")
        + "\n  "
        + Throwables.getStackTraceAsString(cause);
  }
}
