package io.lodestar.history.commit;

/**
 * The cluster's blob store lacks a data file of an update, which must therefore be written again.
 */
public final class MissingFileException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  MissingFileException(String location) {
    super(
        "the controller cannot see all of "
            + location
            + "; all nodes must share one blob.location");
  }
}
