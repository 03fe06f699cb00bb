package io.lodestar.core.stream;

import static java.util.Objects.requireNonNull;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.history.OffsetRange;
import io.lodestar.core.schema.Schema;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The uncompressed sections of a {@link ChangeBlock}, adjacent in one reusable buffer. Cold history
 * is delivered in this form, so that a {@link BlockCursor} reads it exactly like the hot log.
 *
 * <p>The producer appends the types, the timestamps and the distances to {@link #getBuffer}, and
 * then the states, cells and old cells of each column in ascending order.
 */
public final class DecodedBlock {
  /** The offsets of one column's sections. Its cells start after one state per change. */
  record Column(int index, int statesOffset, int oldCellsOffset, int endOffset) {}

  private final ByteWriter buffer = new ByteWriter();
  private final List<Column> columns = new ArrayList<>();
  private List<OffsetRange> ranges = List.of();
  private @Nullable Schema schema;

  /** Discards the content, and starts a block with the changes of {@code newRanges}. */
  public void reset(Schema newSchema, List<OffsetRange> newRanges) {
    schema = newSchema;
    ranges = newRanges;
    columns.clear();
    buffer.clear();
  }

  public ByteWriter getBuffer() {
    return buffer;
  }

  /** Records the column whose sections were appended last. */
  public void finishColumn(int column, int statesOffset, int oldCellsOffset) {
    columns.add(new Column(column, statesOffset, oldCellsOffset, buffer.getLength()));
  }

  /** Returns a schema that has all columns of the block. */
  public Schema getSchema() {
    return requireNonNull(schema);
  }

  public List<OffsetRange> getRanges() {
    return ranges;
  }

  /** Returns the approximate heap size, unused capacity included. */
  public long getRetainedBytes() {
    return buffer.getArray().length + 32L * (ranges.size() + columns.size() + 8);
  }

  List<Column> getColumns() {
    return columns;
  }
}
