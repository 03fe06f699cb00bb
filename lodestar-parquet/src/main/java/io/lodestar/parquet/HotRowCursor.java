package io.lodestar.parquet;

import static java.util.Objects.requireNonNull;

import io.lodestar.core.change.ChangeBatch;
import io.lodestar.core.change.ChangeReader;
import io.lodestar.core.change.ChangeType;
import io.lodestar.core.row.ColumnPredicate;
import io.lodestar.core.row.Projection;
import io.lodestar.core.row.RowReader;
import java.io.IOException;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** The rows of encoded changes that are neither deletes nor superseded, and that match a filter. */
final class HotRowCursor implements RowCursor {
  private final ChangeSource source;
  private final ColumnPredicate[] filter;
  private final IntFunction<SupersededVersions> buckets;
  private final ChangeReader change = new ChangeReader();
  private final RowReader row;
  private @Nullable SupersededVersions superseded;
  private int bucket;
  private long timestampMicros;

  HotRowCursor(
      ChangeSource source, RowSelection selection, IntFunction<SupersededVersions> buckets) {
    this.source = source;
    this.buckets = buckets;
    filter = selection.filter().toArray(ColumnPredicate[]::new);
    row = new RowReader(selection.schema());
  }

  @Override
  public boolean next() throws IOException {
    while (true) {
      while (change.next()) {
        if (change.getType() != ChangeType.DELETE
            && !requireNonNull(superseded).contains(change.getOffset())
            && matchesFilter()) {
          return true;
        }
      }
      ChangeBatch batch = source.readBatch();
      if (batch == null) {
        return false;
      }
      bucket = batch.bucket();
      timestampMicros = batch.timestampMicros();
      superseded = buckets.apply(bucket);
      change.wrap(batch);
    }
  }

  @Override
  public Projection getProjection() {
    return change.getProjection();
  }

  @Override
  public int getBucket() {
    return bucket;
  }

  @Override
  public long getVersion() {
    return change.getOffset();
  }

  @Override
  public long getTimestampMicros() {
    return timestampMicros;
  }

  @Override
  public byte[] getArray() {
    return change.getArray();
  }

  @Override
  public int getKeyOffset() {
    return change.getKeyOffset();
  }

  @Override
  public int getKeyLength() {
    return change.getKeyLength();
  }

  @Override
  public int getValueOffset() {
    return change.getValueOffset();
  }

  @Override
  public int getValueLength() {
    return change.getValueLength();
  }

  @Override
  public void close() throws IOException {
    source.close();
  }

  private boolean matchesFilter() {
    if (filter.length > 0) {
      change.readRow(row);
    }
    for (ColumnPredicate predicate : filter) {
      if (!predicate.test(row)) {
        return false;
      }
    }
    return true;
  }
}
