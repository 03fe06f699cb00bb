package io.lodestar.core.stream;

import io.lodestar.core.change.ChangeType;
import io.lodestar.core.row.Projection;
import io.lodestar.core.row.RowReader;
import io.lodestar.core.schema.Schema;

/**
 * A reusable cursor over changes of several buckets, each bucket's in offset order. It allocates
 * nothing per change, so what its getters return is valid only until {@link #next}. Columns outside
 * the stream's projection are null.
 */
public interface ChangeCursor {
  /** Advances to the next change, or returns false after the last. */
  boolean next();

  /** Returns the schema of the images. It can be a later version in the next cursor. */
  Schema getSchema();

  Projection getProjection();

  int getBucket();

  long getOffset();

  long getTimestampMicros();

  ChangeType getType();

  /** Returns whether this is a delete of a row that has outlived the table's TTL. */
  boolean isExpired();

  /** Returns the version that this change replaces, or {@link ChangeReader#NO_OFFSET}. */
  long getPreviousOffset();

  /** Returns the row before an update or a delete. Throws for an insert. */
  RowReader getBefore();

  /** Returns the row after an insert or an update. Throws for a delete. */
  RowReader getAfter();
}
