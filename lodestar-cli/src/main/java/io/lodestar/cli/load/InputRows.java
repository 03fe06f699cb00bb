package io.lodestar.cli.load;

import io.lodestar.core.row.NestedValue;
import io.lodestar.core.row.NestedValues;
import io.lodestar.core.row.RowBuilder;
import io.lodestar.core.row.Values;
import io.lodestar.core.schema.Column;
import java.io.Closeable;
import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import org.jspecify.annotations.Nullable;

/** The rows of an input file in any format, as values of the table's columns. */
record InputRows(InputFile file, FieldSource fields, TextConverter converter, InputOptions options)
    implements Closeable {
  /**
   * Assigns the next row's values to the cleared {@code row}, or returns false after the last. An
   * invalid value throws {@link IllegalArgumentException}, which names the column.
   */
  boolean readRow(RowBuilder row) throws IOException {
    return fields.readRow(
        (index, field) -> {
          if (field instanceof String text) {
            NumberText.checkKeyNotation(row.getSchema(), index, text);
          }
          row.set(index, convertValue(row.getSchema().getColumn(index), field));
        });
  }

  @Override
  public void close() throws IOException {
    try (file) {
      fields.close();
    }
  }

  private @Nullable Object convertValue(Column column, @Nullable Object field) {
    if (column.type().isNested()
        && field != null
        && !(field instanceof String || field instanceof NestedValue)) {
      return NestedValues.mapChildren(column, field, this::convertValue);
    }
    Object value = field instanceof String text ? converter.convert(column, text) : field;
    if (value instanceof Instant time) {
      if (options.truncatesTimestamps) {
        return time.truncatedTo(ChronoUnit.MICROS);
      }
      try {
        Values.checkTimestampPrecision(column, time);
      } catch (IllegalArgumentException e) {
        throw new IllegalArgumentException(e.getMessage() + "; pass --truncate-timestamps", e);
      }
    }
    return value;
  }
}
