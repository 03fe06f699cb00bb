package io.lodestar.parquet;

import java.io.IOException;

/** A base is unreadable, and retention has removed the changes from which it was computed. */
public final class LostBaseException extends IOException {
  private static final long serialVersionUID = 1L;

  public LostBaseException(IOException damage) {
    super(
        damage.getMessage()
            + "; this base cannot be recomputed, because retention has removed its changes",
        damage);
  }
}
