package io.lodestar.cli.load;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import io.lodestar.core.schema.Column;

/**
 * What all the values of a file reveal about how it writes numbers and dates. It is a set, so it
 * cannot depend on the order of the rows.
 */
final class Spellings {
  enum Evidence {
    /** A number such as 2.5 or 1,234,567. */
    DECIMAL_POINT,
    /** A number such as 2,5 or 1.234.567. */
    DECIMAL_COMMA,
    /** 1,234, or 1.234 as an integer: ambiguous, but not how programs write numbers. */
    LOCALIZED_NUMBER,
    /** A date such as 01.31.2027. */
    MONTH_FIRST
  }

  private final SetMultimap<Evidence, String> columnNames = HashMultimap.create();

  void addEvidence(Evidence evidence, Column column) {
    columnNames.put(evidence, column.name());
  }

  boolean hasEvidence(Evidence evidence) {
    return columnNames.containsKey(evidence);
  }

  boolean hasEvidence(Evidence evidence, Column column) {
    return columnNames.containsEntry(evidence, column.name());
  }
}
