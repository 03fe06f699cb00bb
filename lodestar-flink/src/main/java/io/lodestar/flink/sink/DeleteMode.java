package io.lodestar.flink.sink;

/** What a sink does with a key that leaves the query's result. */
public enum DeleteMode {
  /** Deletes the row. */
  ROW,
  /** Sets the sink's own columns to null, so that other writers' columns stay. */
  COLUMNS
}
