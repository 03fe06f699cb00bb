package io.lodestar.parquet;

/** A file fails its checksum, has an unknown format, or does not hold what a plan says. */
public final class CorruptFileException extends UnreadableFileException {
  private static final long serialVersionUID = 1L;

  CorruptFileException(String fileName, String problem) {
    super(fileName, fileName + " is corrupt: " + problem, null);
  }
}
