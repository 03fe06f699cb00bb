package io.lodestar.core.row;

/** A term of a scan's filter, which tests one column. */
public sealed interface ColumnPredicate permits Comparison, InList {
  int column();

  boolean test(RowReader row);
}
