package io.lodestar.history.commit;

/** An update does not apply to the head, so repeating it cannot succeed. */
public final class CommitConflictException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  CommitConflictException(String message) {
    super(message);
  }
}
