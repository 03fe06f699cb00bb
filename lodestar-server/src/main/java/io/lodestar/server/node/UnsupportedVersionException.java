package io.lodestar.server.node;

/** The node's release is too old or too new for its cluster. */
public final class UnsupportedVersionException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  UnsupportedVersionException(String message) {
    super(message);
  }
}
