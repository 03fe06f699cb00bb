package io.lodestar.core.stream;

import static com.google.common.base.Preconditions.checkState;

import io.lodestar.core.change.ChangeBatch;
import io.lodestar.core.change.ChangeReader;
import io.lodestar.core.change.ChangeType;
import io.lodestar.core.row.Projection;
import io.lodestar.core.row.RowReader;
import io.lodestar.core.schema.Schema;
import java.util.Iterator;
import java.util.List;

/** A {@link ChangeCursor} over changes in the row-wise encoding of the log. */
public final class BatchCursor implements ChangeCursor {
  private static final ChangeBatch NO_BATCH = new ChangeBatch(0, 0, 0, 0, new byte[0], 0, 0);

  private final ChangeReader reader = new ChangeReader();
  private final RowReader before;
  private final RowReader after;
  private final Iterator<ChangeBatch> batches;
  private final Projection projection;
  private ChangeBatch batch = NO_BATCH;

  /** All {@code batches} have the same projection. */
  public BatchCursor(Schema schema, List<ChangeBatch> batches) {
    before = new RowReader(schema);
    after = new RowReader(schema);
    this.batches = batches.iterator();
    projection = batches.isEmpty() ? Projection.ALL : batches.get(0).projection();
  }

  @Override
  public boolean next() {
    while (!reader.next()) {
      if (!batches.hasNext()) {
        return false;
      }
      batch = batches.next();
      reader.wrap(batch);
    }
    return true;
  }

  @Override
  public Schema getSchema() {
    return after.getSchema();
  }

  @Override
  public Projection getProjection() {
    return projection;
  }

  @Override
  public int getBucket() {
    return batch.bucket();
  }

  @Override
  public long getOffset() {
    return reader.getOffset();
  }

  @Override
  public long getTimestampMicros() {
    return batch.timestampMicros();
  }

  @Override
  public ChangeType getType() {
    return reader.getType();
  }

  @Override
  public boolean isExpired() {
    return reader.isExpired();
  }

  @Override
  public long getPreviousOffset() {
    return reader.getPreviousOffset();
  }

  @Override
  public RowReader getBefore() {
    reader.readBefore(before);
    return before;
  }

  @Override
  public RowReader getAfter() {
    checkState(getType() != ChangeType.DELETE, "a delete has no after-image");
    reader.readRow(after);
    return after;
  }
}
