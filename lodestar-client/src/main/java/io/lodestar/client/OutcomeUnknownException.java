package io.lodestar.client;

import org.jspecify.annotations.Nullable;

/**
 * A write was sent, and its result did not arrive in time. It took effect at most once, and may
 * still do so. Submitting it again can apply it twice, unless it has an idempotency key or a guard.
 *
 * <p>It also reports an idempotency key whose result may have expired, or may have been on a node
 * that was declared lost. That attempt had no effect.
 */
public final class OutcomeUnknownException extends LodestarException {
  private static final long serialVersionUID = 1L;

  public OutcomeUnknownException(String message) {
    this(message, null);
  }

  public OutcomeUnknownException(String message, @Nullable Throwable cause) {
    super(ErrorCode.OUTCOME_UNKNOWN, message, cause);
  }
}
