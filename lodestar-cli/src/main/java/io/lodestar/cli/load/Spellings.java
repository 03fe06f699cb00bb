package io.lodestar.cli.load;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import io.lodestar.core.schema.Column;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Stream;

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
    /** A number such as 1.234. */
    AMBIGUOUS_POINT,
    /** A number such as 1,234. */
    AMBIGUOUS_COMMA,
    /** A date such as 01.31.2027. */
    MONTH_FIRST,
    /** A date such as 31/01/2027. */
    DAY_FIRST,
    /** A date such as 01/02/2027. */
    AMBIGUOUS_DATE,
    // The separators of the dates that end with the year.
    DATE_WITH_SLASHES,
    DATE_WITH_HYPHENS,
    DATE_WITH_POINTS
  }

  private final SetMultimap<Evidence, String> columnNames;

  /** The distinct evidence of the sections, which repeated headers separate. */
  private final Set<SetMultimap<Evidence, String>> finishedSections = new HashSet<>();

  private SetMultimap<Evidence, String> currentSection = HashMultimap.create();
  private long sectionIndex;

  Spellings() {
    this(HashMultimap.create());
  }

  private Spellings(SetMultimap<Evidence, String> columnNames) {
    this.columnNames = columnNames;
  }

  /** Attributes later evidence to the section {@code index}, which must not decrease. */
  void selectSection(long index) {
    if (index != sectionIndex) {
      finishedSections.add(currentSection);
      currentSection = HashMultimap.create();
      sectionIndex = index;
    }
  }

  Stream<Spellings> streamSections() {
    return Stream.concat(finishedSections.stream(), Stream.of(currentSection)).map(Spellings::new);
  }

  void addEvidence(Evidence evidence, Column column) {
    if (currentSection.put(evidence, column.name())) {
      columnNames.put(evidence, column.name());
    }
  }

  boolean hasEvidence(Evidence evidence) {
    return columnNames.containsKey(evidence);
  }

  boolean hasEvidence(Evidence evidence, Column column) {
    return columnNames.containsEntry(evidence, column.name());
  }
}
