package io.lodestar.parquet;

import io.lodestar.core.row.Projection;
import io.lodestar.core.row.RowReader;
import java.io.Closeable;
import java.io.IOException;

/**
 * A cursor over live rows. Versions ascend within a bucket, and buckets may interleave. The getters
 * describe the current row, whose bytes are valid until the next call of {@link #next}.
 */
public interface RowCursor extends Closeable {
  /** Advances to the next row, or returns false after the last. */
  boolean next() throws IOException;

  int getBucket();

  /** Returns the offset of the change that wrote the row. */
  long getVersion();

  /** Returns the timestamp of that change. */
  long getTimestampMicros();

  /** Returns the columns that the encoded key and value have. */
  default Projection getProjection() {
    return Projection.ALL;
  }

  /** Returns the array that holds the encoded key and value. */
  byte[] getArray();

  int getKeyOffset();

  int getKeyLength();

  int getValueOffset();

  int getValueLength();

  /** Points {@code row} at the current row. */
  default void readRow(RowReader row) {
    row.wrapProjectedKey(getArray(), getKeyOffset(), getProjection());
    row.wrapValue(getArray(), getValueOffset());
  }
}
