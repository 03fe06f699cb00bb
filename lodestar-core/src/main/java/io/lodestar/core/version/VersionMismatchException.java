package io.lodestar.core.version;

/** The two sides of a handshake have no protocol version that they may use. */
public final class VersionMismatchException extends Exception {
  private static final long serialVersionUID = 1L;

  private final boolean permanent;

  VersionMismatchException(String message, boolean permanent) {
    super(message);
    this.permanent = permanent;
  }

  /** Returns true if a retry cannot help. */
  public boolean isPermanent() {
    return permanent;
  }
}
