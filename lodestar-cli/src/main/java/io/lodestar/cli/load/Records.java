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

  /** Returns whether a field of the current record has quotes. */
  default boolean hasQuotedField() {
    return false;
  }

  /** Returns whether the first field of the current record has quotes. */
  default boolean startsWithQuote() {
    return false;
  }

  /** Returns the line on which the current record starts, counted from where the reader stood. */
  long getLine();
}
