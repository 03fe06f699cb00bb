package io.lodestar.cli.output;

import io.lodestar.core.json.JsonLinesWriter;
import io.lodestar.core.json.JsonValues;
import io.lodestar.core.row.Values;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/** Prints results that have the same fields. Not thread-safe. */
public abstract class ResultPrinter implements AutoCloseable {
  /** A value whose field is left out of a JSON line, and is empty in the other formats. */
  public static final Object ABSENT = JsonLinesWriter.ABSENT;

  ResultPrinter() {}

  /** Buffers one result: a value per field, each {@link #ABSENT} or one that JsonValues writes. */
  public final void print(@Nullable Object... values) {
    try {
      writeResult(values);
    } catch (IOException e) {
      throw translate(e);
    }
  }

  /** Buffers a line that holds only a stream's position. Requires the JSON Lines format. */
  public final void printPosition(String position) {
    try {
      writePosition(position);
    } catch (IOException e) {
      throw translate(e);
    }
  }

  public final void flush() {
    try {
      flushResults();
    } catch (IOException e) {
      throw translate(e);
    }
  }

  @Override
  public final void close() {
    flush();
  }

  abstract void writeResult(@Nullable Object[] values) throws IOException;

  void writePosition(String position) throws IOException {
    throw new UnsupportedOperationException("only JSON Lines output has position lines");
  }

  abstract void flushResults() throws IOException;

  /** Returns the text of a value in a table or CSV cell. Nested values are JSON. */
  static String formatCell(@Nullable Object value) {
    if (value == null || ABSENT.equals(value)) {
      return "";
    }
    return JsonValues.isNested(value) ? JsonValues.format(value) : Values.format(value);
  }

  private static RuntimeException translate(IOException failure) {
    return "Broken pipe".equals(failure.getMessage())
        ? new OutputClosedException(failure)
        : new UncheckedIOException("cannot write the output: " + failure.getMessage(), failure);
  }
}
