package io.lodestar.core.testing;

import static io.lodestar.core.testing.ExpectedFailureInterceptor.expectFailure;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.InvocationInterceptor.Invocation;

class FailureExpectationTest {
  private static final Invocation<Void> FAILING_TEST =
      () -> {
        throw new IllegalStateException("outer", new AssertionError("3 rows\nare missing"));
      };

  @Test
  void acceptsSymptomInCause() {
    assertThatCode(() -> expectFailure(FAILING_TEST, "rows", "rows.are missing"))
        .doesNotThrowAnyException();
  }

  @Test
  void reportsOtherFailure() {
    assertThatThrownBy(() -> expectFailure(FAILING_TEST, "rows", "duplicate"))
        .hasMessageContaining("failed without the symptom")
        .hasCauseInstanceOf(IllegalStateException.class);
  }

  @Test
  void reportsSuccess() {
    assertThatThrownBy(() -> expectFailure(() -> null, "rows", "missing"))
        .hasMessageContaining("passed");
  }
}
