package io.lodestar.cli.load;

import java.io.Closeable;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * The fields of an input file in one format. Invalid input throws {@link IllegalArgumentException}.
 */
interface FieldSource extends Closeable {
  interface Sink {
    /** A {@code value} that is a string is still to be converted to the type of {@code column}. */
    void acceptField(int column, @Nullable Object value);
  }

  /** Passes the next row's fields to {@code sink}, or returns false after the last. */
  boolean readRow(Sink sink) throws IOException;

  /** Returns whether the format is customary in locales in which 1.234 is above a thousand. */
  default boolean suggestsDecimalComma() {
    return false;
  }

  /**
   * Consumes the input, and returns false if a quick search of it rules out numbers with a decimal
   * comma.
   */
  default boolean mayHaveDecimalComma() throws IOException {
    return true;
  }

  /** Returns the number, from 1, of the line or row that was read last or that failed. */
  long getPosition();

  /** Returns the number of repeated headers above the current row. */
  default long getSectionIndex() {
    return 0;
  }

  /** Returns what {@link #getPosition} counts. */
  default String getPositionUnit() {
    return "line";
  }

  /** Returns the fraction of the file that has been read. */
  double getProgress();
}
