package io.lodestar.core.stream;

import io.lodestar.core.bytes.MalformedDataException;
import io.lodestar.core.change.ChangeType;
import io.lodestar.core.history.OffsetRange;
import io.lodestar.core.row.Projection;
import io.lodestar.core.row.RowReader;
import io.lodestar.core.schema.Schema;
import java.util.List;

/** Skips the changes of a shared block that were meant for other readers. */
public final class SelectionCursor implements ChangeCursor {
  private final ChangeCursor source;
  private final List<OffsetRange> ranges;
  private int rangeIndex;

  /** {@code ranges} are parts of the ranges of {@code source}, in the same order. */
  public SelectionCursor(ChangeCursor source, List<OffsetRange> ranges) {
    this.source = source;
    this.ranges = ranges;
  }

  @Override
  public boolean next() {
    while (rangeIndex < ranges.size()) {
      OffsetRange range = ranges.get(rangeIndex);
      if (!source.next()) {
        throw new MalformedDataException("the block lacks the selected " + range);
      }
      if (getBucket() == range.bucket() && getOffset() >= range.startOffset()) {
        rangeIndex += getOffset() + 1 == range.endOffset() ? 1 : 0;
        return true;
      }
    }
    return false;
  }

  @Override
  public Schema getSchema() {
    return source.getSchema();
  }

  @Override
  public Projection getProjection() {
    return source.getProjection();
  }

  @Override
  public int getBucket() {
    return source.getBucket();
  }

  @Override
  public long getOffset() {
    return source.getOffset();
  }

  @Override
  public long getTimestampMicros() {
    return source.getTimestampMicros();
  }

  @Override
  public ChangeType getType() {
    return source.getType();
  }

  @Override
  public boolean isExpired() {
    return source.isExpired();
  }

  @Override
  public long getPreviousOffset() {
    return source.getPreviousOffset();
  }

  @Override
  public RowReader getBefore() {
    return source.getBefore();
  }

  @Override
  public RowReader getAfter() {
    return source.getAfter();
  }
}
