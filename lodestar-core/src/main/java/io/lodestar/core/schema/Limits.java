package io.lodestar.core.schema;

/** The sizes above which input is refused. */
public final class Limits {
  public static final int MAX_COLUMN_COUNT = 1000;

  /** The limit on the columns that a table has ever had, plus its drops, renames and widenings. */
  public static final int MAX_SCHEMA_VERSION = 1023;

  /** The limit on the {@code ARRAY}, {@code MAP} and {@code ROW} types around a scalar type. */
  public static final int MAX_NESTING_DEPTH = 16;

  /** The limit on {@link DataType#countDescendants} of all columns that a table has ever had. */
  public static final int MAX_NESTED_FIELD_COUNT = 1000;

  /**
   * The limit on the scalars in one nested value. A null or empty part counts as {@link
   * DataType#countLeaves} of its type, since Parquet stores that many levels for it.
   */
  public static final int MAX_NESTED_SCALAR_COUNT = 1 << 18;

  /** The limit on the field names of all rows in one nested value, which its JSON repeats. */
  public static final int MAX_NESTED_NAME_BYTES = 4 << 20;

  public static final int MAX_NAME_LENGTH = 128;
  public static final int MAX_BUCKET_COUNT = 65_536;
  public static final int MAX_KEY_BYTES = 8 << 10;

  /** The limit on the encoded key plus the encoded value of one row. */
  public static final int MAX_ROW_BYTES = 1 << 20;

  public static final int MAX_BATCH_OPERATION_COUNT = 1000;
  public static final int MAX_TRANSACTION_OPERATION_COUNT = 100;

  /** The limit on one encoded operation or atomic batch, and on the changes that it makes. */
  public static final int MAX_OPERATION_BYTES = 4 << 20;

  /** The number of writes that one session may have sent to a bucket without confirming them. */
  public static final int MAX_UNCONFIRMED_WRITE_COUNT = 65_536;

  /** The unconfirmed writes that a session may have even if its bucket is short of memory. */
  public static final int SMALL_WINDOW_WRITE_COUNT = 32;

  private Limits() {}

  /**
   * Returns how many writes a session may have in progress while its bucket holds many results. A
   * bulk writer soon has a full window, and a short-lived client leaves few results.
   */
  public static int getProportionalWindow(long confirmedWriteCount) {
    return (int)
        Math.max(
            SMALL_WINDOW_WRITE_COUNT,
            Math.min(MAX_UNCONFIRMED_WRITE_COUNT, confirmedWriteCount / 16));
  }
}
