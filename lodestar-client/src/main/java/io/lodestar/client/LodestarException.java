package io.lodestar.client;

import org.jspecify.annotations.Nullable;

/** A failed request. Unless it is an {@link OutcomeUnknownException}, the request had no effect. */
public class LodestarException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final ErrorCode code;

  public LodestarException(ErrorCode code, String message) {
    this(code, message, null);
  }

  public LodestarException(ErrorCode code, String message, @Nullable Throwable cause) {
    super(message, cause);
    this.code = code;
  }

  public ErrorCode getCode() {
    return code;
  }

  @Override
  public String getMessage() {
    return String.valueOf(super.getMessage());
  }
}
