package io.lodestar.parquet;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** A file is missing, truncated or corrupt. The blob store itself works. */
public class UnreadableFileException extends IOException {
  private static final long serialVersionUID = 1L;

  private final String fileName;

  UnreadableFileException(String fileName, String message, @Nullable Throwable cause) {
    super(message, cause);
    this.fileName = fileName;
  }

  /** Returns the name as {@link FileSlice#getFileName} gives it. */
  public String getFileName() {
    return fileName;
  }
}
