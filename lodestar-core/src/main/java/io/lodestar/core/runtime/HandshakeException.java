package io.lodestar.core.runtime;

import java.io.IOException;

/** A connection was refused during its handshake, so none of its frames was delivered. */
public final class HandshakeException extends IOException {
  private static final long serialVersionUID = 1L;

  private final boolean permanent;

  public HandshakeException(String message, boolean permanent) {
    super(message);
    this.permanent = permanent;
  }

  /** Returns true if a retry cannot help: wrong credentials, protocol version or cluster. */
  public boolean isPermanent() {
    return permanent;
  }
}
