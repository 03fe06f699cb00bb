package io.lodestar.cli.output;

import java.io.IOException;

/** The reader of standard output has gone, as in {@code lodestar scan orders | head}. */
public final class OutputClosedException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  OutputClosedException(IOException cause) {
    super("standard output was closed", cause);
  }
}
