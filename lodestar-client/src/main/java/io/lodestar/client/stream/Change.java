package io.lodestar.client.stream;

import io.lodestar.client.Row;
import io.lodestar.core.change.ChangeType;
import io.lodestar.core.row.Timestamps;
import io.lodestar.core.stream.ChangeCursor;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * One immutable change, with the stream's columns.
 *
 * @param before null for an insert
 * @param after null for a delete
 * @param expired whether this is a delete of a row that has outlived the table's TTL
 */
public record Change(
    int bucket,
    long offset,
    Instant timestamp,
    ChangeType type,
    @Nullable Row before,
    @Nullable Row after,
    boolean expired) {

  /** Decodes {@code columns} of the cursor's current change. */
  public static Change copyOf(ChangeCursor cursor, int[] columns) {
    ChangeType type = cursor.getType();
    return new Change(
        cursor.getBucket(),
        cursor.getOffset(),
        Timestamps.toInstant(cursor.getTimestampMicros()),
        type,
        type == ChangeType.INSERT ? null : Row.copyOf(cursor.getBefore(), columns),
        type == ChangeType.DELETE ? null : Row.copyOf(cursor.getAfter(), columns),
        cursor.isExpired());
  }
}
