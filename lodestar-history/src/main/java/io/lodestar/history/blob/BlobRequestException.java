package io.lodestar.history.blob;

import java.io.IOException;

/** A remote store has refused a request or given no answer, which says nothing about an object. */
public final class BlobRequestException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  BlobRequestException(String action, IOException cause) {
    super("cannot " + action + ": " + cause.getMessage(), cause);
  }
}
