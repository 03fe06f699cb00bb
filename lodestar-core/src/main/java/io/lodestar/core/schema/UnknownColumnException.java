package io.lodestar.core.schema;

/** A name is not in the schema. A client with an old schema refreshes it before it reports this. */
public final class UnknownColumnException extends IllegalArgumentException {
  private static final long serialVersionUID = 1L;

  UnknownColumnException(String message) {
    super(message);
  }
}
