package io.lodestar.check.endpoint;

import io.lodestar.client.Row;
import io.lodestar.core.schema.Schema;
import io.lodestar.testkit.event.Event.ProjectedDelivery;
import io.lodestar.testkit.event.ItemRows;
import io.lodestar.testkit.event.ProjectedRow;
import io.lodestar.testkit.event.StreamedChange;
import org.jspecify.annotations.Nullable;

/** One change, with the columns that its stream selected. */
public record RowChange(
    int bucket, long offset, long timestampMicros, @Nullable Row before, @Nullable Row after) {
  /** Converts a change that has all columns of {@code schema}. */
  public StreamedChange toChange(Schema schema) {
    return new StreamedChange(
        bucket,
        offset,
        timestampMicros,
        before == null ? null : ItemRows.toItem(schema, before),
        after == null ? null : ItemRows.toItem(schema, after));
  }

  public ProjectedDelivery toProjectedDelivery(long streamId) {
    return new ProjectedDelivery(
        streamId,
        bucket,
        offset,
        timestampMicros,
        before == null ? null : ProjectedRow.copyOf(before),
        after == null ? null : ProjectedRow.copyOf(after));
  }
}
