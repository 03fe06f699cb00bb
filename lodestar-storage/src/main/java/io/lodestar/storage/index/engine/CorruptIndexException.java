package io.lodestar.storage.index.engine;

import java.io.IOException;

/** Stored rows are missing, unreadable or fail their checksum. */
public final class CorruptIndexException extends IOException {
  private static final long serialVersionUID = 1L;

  public CorruptIndexException(String message) {
    super(message);
  }

  public CorruptIndexException(String message, Throwable cause) {
    super(message, cause);
  }
}
