package io.lodestar.core.protocol;

import io.lodestar.core.schema.SchemaMismatchException;
import io.lodestar.core.schema.UnknownColumnException;

/** Names the operation of a list that caused an error, as in {@code ops[2]: ...}. */
public final class OperationErrors {
  private OperationErrors() {}

  public static String formatMessage(String listName, int index, RuntimeException cause) {
    return listName + "[" + index + "]: " + cause.getMessage();
  }

  /** An unknown column stays as it is, because its type makes the client refresh its schema. */
  public static IllegalArgumentException addIndex(
      String listName, int index, IllegalArgumentException cause) {
    return cause instanceof UnknownColumnException
        ? cause
        : cause instanceof SchemaMismatchException
            ? new SchemaMismatchException(formatMessage(listName, index, cause), cause)
            : new IllegalArgumentException(formatMessage(listName, index, cause), cause);
  }
}
