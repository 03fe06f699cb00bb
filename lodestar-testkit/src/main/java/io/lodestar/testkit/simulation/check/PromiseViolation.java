package io.lodestar.testkit.simulation.check;

import com.google.errorprone.annotations.FormatMethod;
import org.jspecify.annotations.Nullable;

/** A broken promise. Its message starts with the promise's number, or with a checker's rule. */
public final class PromiseViolation extends AssertionError {
  private static final long serialVersionUID = 1L;

  @FormatMethod
  public PromiseViolation(String format, @Nullable Object... arguments) {
    super(String.format(format, arguments));
  }
}
