package io.lodestar.storage.wal;

import java.io.IOException;
import java.nio.file.Path;

/**
 * Listing, opening or reading segments failed. Unlike a wrong checksum, that does not prove that
 * data is lost.
 */
public final class UnreadableWalException extends IOException {
  private static final long serialVersionUID = 1;

  UnreadableWalException(Path path, IOException cause) {
    super("cannot read %s: %s".formatted(path, cause.getMessage()), cause);
  }
}
