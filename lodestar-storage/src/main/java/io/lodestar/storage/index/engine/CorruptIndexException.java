package io.lodestar.storage.index.engine;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Stored rows are missing, unreadable or fail their checksum. */
public final class CorruptIndexException extends IOException {
  private static final long serialVersionUID = 1L;

  private final transient @Nullable KeyRange range;

  public CorruptIndexException(String message) {
    super(message);
    range = null;
  }

  public CorruptIndexException(String message, Throwable cause) {
    super(message, cause);
    range = null;
  }

  /** Confines {@code failure} to the reads of {@code range}. */
  public CorruptIndexException(CorruptIndexException failure, KeyRange range) {
    super(failure.getMessage(), failure.getCause());
    this.range = range;
  }

  /** Returns the keys whose reads the damage affects, or null if it may affect all. */
  public @Nullable KeyRange getRange() {
    return range;
  }
}
