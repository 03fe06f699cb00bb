package io.lodestar.parquet.remote;

import java.io.IOException;

/**
 * The blob store has refused a request, and would refuse its repetition, as with status 403. This
 * says nothing about whether the object exists.
 */
public final class RequestRefusedException extends IOException {
  private static final long serialVersionUID = 1L;

  public RequestRefusedException(String message) {
    super(message);
  }
}
