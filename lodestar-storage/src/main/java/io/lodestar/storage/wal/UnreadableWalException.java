package io.lodestar.storage.wal;

import java.io.IOException;
import java.nio.file.Path;

/** A read of a segment failed. Unlike a wrong checksum, that does not prove that data is lost. */
public final class UnreadableWalException extends IOException {
  private static final long serialVersionUID = 1;

  UnreadableWalException(Path segment, long offset, IOException cause) {
    super("cannot read offset %d of %s: %s".formatted(offset, segment, cause.getMessage()), cause);
  }
}
