package io.lodestar.core.schema;

import org.jspecify.annotations.Nullable;

/**
 * A request is invalid, but a later version of the schema could accept it. A client refreshes its
 * schema before it reports this.
 */
public class SchemaMismatchException extends IllegalArgumentException {
  private static final long serialVersionUID = 1L;

  public SchemaMismatchException(String message, @Nullable Throwable cause) {
    super(message, cause);
  }
}
