package io.lodestar.check.endpoint;

/** A failure that a fault explains. Any other exception of an {@link Endpoint} is a violation. */
public final class UnavailableException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public UnavailableException(String message) {
    super(message);
  }
}
