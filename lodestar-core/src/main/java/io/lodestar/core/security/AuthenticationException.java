package io.lodestar.core.security;

/** A certificate or token was refused. The message never contains a secret. */
public final class AuthenticationException extends Exception {
  private static final long serialVersionUID = 1L;

  public AuthenticationException(String message) {
    super(message);
  }
}
