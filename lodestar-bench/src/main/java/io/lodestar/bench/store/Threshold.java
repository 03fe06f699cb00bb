package io.lodestar.bench.store;

/** The predicate {@code column >= minimum}, which is false for a null. */
public record Threshold(int column, long minimum) {
  public boolean test(Row row) {
    return !row.isNull(column) && row.getLong(column) >= minimum;
  }
}
