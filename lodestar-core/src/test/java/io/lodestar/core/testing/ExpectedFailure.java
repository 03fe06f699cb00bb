package io.lodestar.core.testing;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks a test that asserts the right behavior, which an open bug breaks. The test passes only if
 * it fails with that bug's symptom.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(ExpectedFailureInterceptor.class)
public @interface ExpectedFailure {
  /** The NAME of {@code journal/bugs/NAME.md}. */
  String bug();

  /**
   * A regular expression that occurs in the {@code toString()} of the failure or of one of its
   * causes. A dot also matches a line break.
   */
  String symptom();
}
