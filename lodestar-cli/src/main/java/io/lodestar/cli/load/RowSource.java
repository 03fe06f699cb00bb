package io.lodestar.cli.load;

import io.lodestar.core.row.RowBuilder;
import java.io.Closeable;
import java.io.IOException;

/**
 * The rows of an input file. Invalid input throws {@link IllegalArgumentException}, which names the
 * column.
 */
interface RowSource extends Closeable {
  /** Assigns the next row's values to the cleared {@code row}, or returns false after the last. */
  boolean readRow(RowBuilder row) throws IOException;

  /** Returns the number, from 1, of the line or row that was read last or that failed. */
  long getPosition();

  /** Returns what {@link #getPosition} counts. */
  default String getPositionUnit() {
    return "line";
  }

  /** Returns the fraction of the file that has been read, or NaN if its length is unknown. */
  double getProgress();
}
