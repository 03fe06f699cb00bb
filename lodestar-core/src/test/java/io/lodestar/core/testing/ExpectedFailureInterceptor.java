package io.lodestar.core.testing;

import java.lang.reflect.Method;
import java.util.regex.Pattern;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;

/** Implements {@link ExpectedFailure}. */
final class ExpectedFailureInterceptor implements InvocationInterceptor {
  @Override
  public void interceptTestMethod(
      Invocation<Void> invocation,
      ReflectiveInvocationContext<Method> invocationContext,
      ExtensionContext extensionContext) {
    ExpectedFailure expected =
        invocationContext.getExecutable().getAnnotation(ExpectedFailure.class);
    expectFailure(invocation, expected.bug(), expected.symptom());
  }

  @Override
  public void interceptTestTemplateMethod(
      Invocation<Void> invocation,
      ReflectiveInvocationContext<Method> invocationContext,
      ExtensionContext extensionContext) {
    interceptTestMethod(invocation, invocationContext, extensionContext);
  }

  static void expectFailure(Invocation<Void> invocation, String bug, String symptom) {
    Pattern pattern = Pattern.compile(symptom, Pattern.DOTALL);
    try {
      invocation.proceed();
    } catch (Throwable failure) {
      for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
        if (pattern.matcher(cause.toString()).find()) {
          return;
        }
      }
      throw new AssertionError(
          "The test of bug '%s' failed without the symptom /%s/: %s"
              .formatted(bug, symptom, failure),
          failure);
    }
    throw new AssertionError(
        "The test of bug '%s' passed. Remove its @ExpectedFailure and its known issue."
            .formatted(bug));
  }
}
