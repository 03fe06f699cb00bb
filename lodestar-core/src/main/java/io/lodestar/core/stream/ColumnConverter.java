package io.lodestar.core.stream;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.row.Cells;
import io.lodestar.core.schema.DataType;
import io.lodestar.core.schema.Schema;
import java.util.HashMap;
import java.util.Map;

/**
 * Gives the columns of one block the types of the reader's schema. A reader with a fixed schema
 * fails only when it reads a value that does not fit, since a block can hold changes beyond its
 * end.
 */
final class ColumnConverter {
  private final Schema schema;

  /** By change index, a column whose value does not fit. */
  private final Map<Integer, Integer> overflowColumnsByChange = new HashMap<>();

  /** The block's types of the columns that have such a value. */
  private final Map<Integer, DataType> overflowTypesByColumn = new HashMap<>();

  ColumnConverter(Schema schema) {
    this.schema = schema;
  }

  /** Appends the converted cells to {@code sections}, and points {@code position} at them. */
  void convertColumn(
      BlockCursor.ColumnPosition position, DataType type, int changeCount, ByteWriter sections) {
    var cells =
        new ByteReader(
            sections.getArray(), position.cellOffset, position.cellsEnd - position.cellOffset);
    var oldCells =
        new ByteReader(
            sections.getArray(),
            position.oldCellOffset,
            position.oldCellsEnd - position.oldCellOffset);
    byte[] states = sections.getArray();
    position.cellOffset = sections.getLength();
    for (int index = 0; index < changeCount; index++) {
      if ((states[position.statesOffset + index] & ChangeBlock.STATE_NULL) == 0) {
        convertCell(position.column, index, type, cells, sections);
      }
    }
    position.cellsEnd = sections.getLength();
    position.oldCellOffset = sections.getLength();
    for (int index = 0; index < changeCount; index++) {
      if ((states[position.statesOffset + index] & ~ChangeBlock.STATE_NULL)
          == ChangeBlock.STATE_CHANGED) {
        convertCell(position.column, index, type, oldCells, sections);
      }
    }
    position.oldCellsEnd = sections.getLength();
  }

  void checkChange(int changeIndex) {
    if (!overflowColumnsByChange.isEmpty() && overflowColumnsByChange.containsKey(changeIndex)) {
      checkColumn(overflowColumnsByChange.get(changeIndex));
    }
  }

  void checkColumn(int column) {
    DataType type = overflowTypesByColumn.get(column);
    if (type != null) {
      throw new ArithmeticException(
          "column '%s' was widened to %s, and has a value that does not fit the reader's type %s"
              .formatted(schema.getColumn(column).name(), type, schema.getType(column)));
    }
  }

  private void convertCell(
      int column, int changeIndex, DataType type, ByteReader input, ByteWriter output) {
    int offset = input.skip(type.getWidth());
    if (!Cells.convert(type, input.getArray(), offset, schema.getType(column), output)) {
      output.writeZeros(schema.getWidth(column));
      overflowColumnsByChange.put(changeIndex, column);
      overflowTypesByColumn.put(column, type);
    }
  }
}
