package io.lodestar.cli.load;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Splits delimited text of one dialect into records. */
interface Records {
  /** As many as a spreadsheet has columns. */
  int MAX_FIELD_COUNT = 16_384;

  /** Returns the fields of the next record in a reused list, or null after the last. */
  @Nullable List<@Nullable String> readRecord() throws IOException;

  /** Returns the line on which the current record starts, counted from where the reader stood. */
  long getLine();
}
