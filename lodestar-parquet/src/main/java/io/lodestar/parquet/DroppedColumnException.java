package io.lodestar.parquet;

/** A scan uses a column that was dropped after it was planned, and that a newer base lacks. */
public final class DroppedColumnException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  DroppedColumnException(String columnName) {
    super("column '" + columnName + "', which the scan uses, was dropped");
  }
}
