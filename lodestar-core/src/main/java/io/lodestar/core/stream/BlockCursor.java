package io.lodestar.core.stream;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.Bytes;
import io.lodestar.core.bytes.MalformedDataException;
import io.lodestar.core.change.ChangeReader;
import io.lodestar.core.change.ChangeType;
import io.lodestar.core.history.OffsetRange;
import io.lodestar.core.row.Projection;
import io.lodestar.core.row.RowReader;
import io.lodestar.core.schema.DataType;
import io.lodestar.core.schema.Schema;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A {@link ChangeCursor} over one {@link ChangeBlock} frame at a time. The images point into the
 * decoded columns, so no row is assembled. Invalid input throws {@link MalformedDataException}.
 */
public final class BlockCursor implements ChangeCursor {
  /** The read positions of one column in the decoded block. */
  static final class ColumnPosition {
    int column;
    int statesOffset;
    int cellOffset;
    int cellsEnd;
    int oldCellOffset;
    int oldCellsEnd;
  }

  private static final int MAX_IDLE_BUFFER_BYTES = 4 << 20;

  private final Schema schema;
  private final Projection projection;
  private final ByteWriter decoded = new ByteWriter();
  private final ColumnPosition[] positions;
  private final RowReader row;
  private final RowReader before;

  /** Null unless a column of the block has another type than in {@link #schema}. */
  private @Nullable ColumnConverter converter;

  private byte[] array = decoded.getArray();
  private List<OffsetRange> ranges = List.of();
  private int columnCount;
  private int changeCount;
  private int timestampsOffset;
  private int distancesOffset;
  private int changeIndex = -1;

  /** The change that {@link #before} shows. The old cells up to its own have been consumed. */
  private int beforeIndex;

  private int rangeIndex;
  private int bucket;
  private long offset;
  private long rangeEndOffset;

  public BlockCursor(Schema schema) {
    this(schema, Projection.ALL);
  }

  public BlockCursor(Schema schema, Projection projection) {
    this.projection = projection;
    this.schema = schema;
    row = new RowReader(schema);
    before = new RowReader(schema);
    positions = new ColumnPosition[schema.getColumnCount()];
    Arrays.setAll(positions, unused -> new ColumnPosition());
  }

  /** Decompresses {@code frame}, and positions the cursor before its first change. */
  @CanIgnoreReturnValue
  public BlockCursor wrap(byte[] frame) {
    return wrap(frame, schema);
  }

  /** Like {@link #wrap(byte[])}, for a frame of {@code frameSchema} or of an earlier version. */
  @CanIgnoreReturnValue
  public BlockCursor wrap(byte[] frame, Schema frameSchema) {
    converter = null;
    changeCount = 0;
    var input = new ByteReader(frame);
    ranges = ChangeBlock.readRanges(input);
    long count = ranges.stream().mapToLong(OffsetRange::countChanges).sum();
    if (count > ChangeBlock.MAX_CHANGE_COUNT) {
      throw new MalformedDataException(
          count + " changes exceed the limit of " + ChangeBlock.MAX_CHANGE_COUNT);
    }
    decoded.clearAndTrim(MAX_IDLE_BUFFER_BYTES);
    decodeExactly(input, (int) count);
    timestampsOffset = decodeExactly(input, (int) count * Long.BYTES);
    distancesOffset = decodeExactly(input, (int) count * Long.BYTES);
    for (columnCount = 0; input.hasRemaining(); columnCount++) {
      decodeColumn(input, frameSchema, (int) count);
    }
    rewind(decoded.getArray(), (int) count);
    return this;
  }

  /** Positions the cursor before the first change of {@code block}, which is not copied. */
  @CanIgnoreReturnValue
  public BlockCursor wrap(DecodedBlock block) {
    ranges = block.getRanges();
    int count = (int) ranges.stream().mapToLong(OffsetRange::countChanges).sum();
    timestampsOffset = count;
    distancesOffset = timestampsOffset + count * Long.BYTES;
    columnCount = 0;
    converter = null;
    for (DecodedBlock.Column column : block.getColumns()) {
      ColumnPosition position = positions[columnCount++];
      position.column = column.index();
      position.statesOffset = column.statesOffset();
      position.cellOffset = column.statesOffset() + count;
      position.cellsEnd = column.oldCellsOffset();
      position.oldCellOffset = column.oldCellsOffset();
      position.oldCellsEnd = column.endOffset();
      convertColumn(position, block.getSchema().getType(column.index()), count, block.getBuffer());
    }
    rewind(block.getBuffer().getArray(), count);
    return this;
  }

  /** Returns the offsets of the block's changes, in their order. */
  public List<OffsetRange> getRanges() {
    return ranges;
  }

  /** Returns the type of the block's change number {@code index}, from 0. */
  public ChangeType getTypeAt(int index) {
    return ChangeType.fromCode(array[Objects.checkIndex(index, changeCount)]);
  }

  /** Locates one projected column of the whole block. Call it before the first {@link #next}. */
  public void readColumn(int column, ColumnValues values) {
    checkState(changeIndex < 0, "the block is already being read by row");
    for (int i = 0; i < columnCount; i++) {
      if (positions[i].column == column) {
        if (converter != null) {
          converter.checkColumn(column);
        }
        values.locateValues(array, schema.getWidth(column), changeCount, positions[i]);
        return;
      }
    }
    checkArgument(
        column >= 0 && column < positions.length && projection.contains(column),
        "column %s is not among the stream's columns",
        column);
    // The column was added after the block's changes were encoded.
    values.setNulls(changeCount);
  }

  @Override
  public boolean next() {
    if (changeIndex + 1 >= changeCount) {
      return false;
    }
    changeIndex++;
    if (++offset == rangeEndOffset) {
      OffsetRange range = ranges.get(rangeIndex++);
      bucket = range.bucket();
      offset = range.startOffset();
      rangeEndOffset = range.endOffset();
    }
    for (int i = 0; i < columnCount; i++) {
      ColumnPosition position = positions[i];
      boolean isNull = (array[position.statesOffset + changeIndex] & ChangeBlock.STATE_NULL) != 0;
      position.cellOffset =
          locateCell(row, position.column, position.cellOffset, position.cellsEnd, isNull);
    }
    return true;
  }

  @Override
  public Schema getSchema() {
    return schema;
  }

  @Override
  public Projection getProjection() {
    return projection;
  }

  @Override
  public int getBucket() {
    return bucket;
  }

  @Override
  public long getOffset() {
    return offset;
  }

  @Override
  public long getTimestampMicros() {
    return Bytes.getLong(array, timestampsOffset + changeIndex * Long.BYTES);
  }

  @Override
  public ChangeType getType() {
    return ChangeType.fromCode(array[changeIndex]);
  }

  @Override
  public boolean isExpired() {
    return array[changeIndex] == ChangeType.EXPIRY_CODE;
  }

  @Override
  public long getPreviousOffset() {
    return getType() == ChangeType.INSERT
        ? ChangeReader.NO_OFFSET
        : offset - Bytes.getLong(array, distancesOffset + changeIndex * Long.BYTES);
  }

  @Override
  public RowReader getBefore() {
    ChangeType type = getType();
    checkState(type != ChangeType.INSERT, "an insert has no before-image");
    if (converter != null) {
      converter.checkChange(changeIndex);
    }
    if (type == ChangeType.DELETE) {
      return row;
    }
    if (beforeIndex < changeIndex) {
      for (int i = 0; i < columnCount; i++) {
        locateOldCell(positions[i]);
      }
      beforeIndex = changeIndex;
    }
    return before;
  }

  @Override
  public RowReader getAfter() {
    checkState(getType() != ChangeType.DELETE, "a delete has no after-image");
    if (converter != null) {
      converter.checkChange(changeIndex);
    }
    return row;
  }

  private void rewind(byte[] sections, int count) {
    array = sections;
    changeCount = count;
    changeIndex = -1;
    beforeIndex = -1;
    rangeIndex = 0;
    offset = 0;
    rangeEndOffset = 1;
    row.wrapCells(array);
    before.wrapCells(array);
    for (int column = 0; column < positions.length; column++) {
      row.setCell(column, 0, true);
      before.setCell(column, 0, true);
    }
  }

  private void locateOldCell(ColumnPosition position) {
    int column = position.column;
    int state = 0;
    // This also skips the old cells of the updates whose before-image was not read.
    for (int index = beforeIndex + 1; index <= changeIndex; index++) {
      state = array[position.statesOffset + index];
      if ((state & ChangeBlock.STATE_CHANGED) != 0) {
        boolean isNull = (state & ChangeBlock.STATE_OLD_NULL) != 0;
        position.oldCellOffset =
            locateCell(before, column, position.oldCellOffset, position.oldCellsEnd, isNull);
      }
    }
    if ((state & ChangeBlock.STATE_CHANGED) == 0) {
      before.setCell(column, row.getCellOffset(column), row.isNull(column));
    }
  }

  private static int locateCell(
      RowReader target, int column, int start, int sectionEnd, boolean isNull) {
    try {
      int end = target.setCell(column, start, isNull);
      if (end >= start && end <= sectionEnd) {
        return end;
      }
    } catch (IndexOutOfBoundsException e) {
      throw new MalformedDataException("the cells of column " + column + " are truncated", e);
    }
    throw new MalformedDataException("the cells of column " + column + " are truncated");
  }

  private void convertColumn(
      ColumnPosition position, DataType type, int count, ByteWriter sections) {
    if (!type.equals(schema.getType(position.column))) {
      if (converter == null) {
        converter = new ColumnConverter(schema);
      }
      converter.convertColumn(position, type, count, sections);
    }
  }

  private void decodeColumn(ByteReader input, Schema frameSchema, int count) {
    int reference = input.readVarInt();
    int column = frameSchema.resolveReference(reference);
    int minColumn = columnCount == 0 ? 0 : positions[columnCount - 1].column + 1;
    if (column < minColumn || column >= positions.length) {
      throw new MalformedDataException(
          "column " + column + " is outside " + minColumn + ".." + (positions.length - 1));
    }
    ColumnPosition position = positions[columnCount];
    position.column = column;
    position.statesOffset = decodeExactly(input, count);
    position.cellOffset = decodeSection(input);
    position.cellsEnd = decoded.getLength();
    position.oldCellOffset = decodeSection(input);
    position.oldCellsEnd = decoded.getLength();
    convertColumn(position, frameSchema.getReferenceType(reference), count, decoded);
  }

  @CanIgnoreReturnValue
  private int decodeExactly(ByteReader input, int length) {
    int start = decodeSection(input);
    if (decoded.getLength() - start != length) {
      throw new MalformedDataException(
          "a section has " + (decoded.getLength() - start) + " bytes; expected " + length);
    }
    return start;
  }

  private int decodeSection(ByteReader input) {
    int start = decoded.getLength();
    SectionCodec.decodeSection(input, ChangeBlock.MAX_DECODED_BYTES - start, decoded);
    return start;
  }
}
