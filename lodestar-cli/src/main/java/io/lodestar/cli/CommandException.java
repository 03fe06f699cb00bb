package io.lodestar.cli;

/**
 * Ends a command with a message and exit code 1. For invalid input, which has exit code 2, throw
 * {@link IllegalArgumentException}.
 */
public final class CommandException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public CommandException(String message) {
    super(message);
  }

  public CommandException(String message, Throwable cause) {
    super(message, cause);
  }
}
