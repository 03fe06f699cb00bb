package io.lodestar.core.schema;

import java.util.List;

/** A name is not in the schema. */
public final class UnknownColumnException extends SchemaMismatchException {
  private static final long serialVersionUID = 1L;

  UnknownColumnException(String name, List<Column> columns) {
    this(
        "unknown column '"
            + name
            + "'; the columns are "
            + columns.stream().map(Column::name).toList());
  }

  UnknownColumnException(String message) {
    super(message, null);
  }
}
