package io.lodestar.parquet;

import java.io.IOException;

/** A file fails its checksum, has an unknown format, or does not hold what a plan says. */
public final class CorruptFileException extends IOException {
  private static final long serialVersionUID = 1L;

  CorruptFileException(String fileName, String problem) {
    super(fileName + " is corrupt: " + problem);
  }
}
