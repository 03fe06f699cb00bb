package io.lodestar.server.api;

import io.lodestar.core.json.JsonValues.Projection;
import io.lodestar.core.row.RowReader;
import io.lodestar.core.schema.Schema;
import java.nio.ByteBuffer;
import java.util.BitSet;

/** A copy of a row's cells. Unlike a decoded row, it takes only one bit for a null. */
final class EncodedRow {
  private final Schema schema;
  private final BitSet nullColumns;
  private final byte[] cells;

  EncodedRow(RowReader row) {
    schema = row.getSchema();
    nullColumns = new BitSet(schema.getColumnCount());
    cells = new byte[row.sumCellLengths()];
    ByteBuffer output = ByteBuffer.wrap(cells);
    for (int column = 0; column < schema.getColumnCount(); column++) {
      if (row.isNull(column)) {
        nullColumns.set(column);
      } else {
        output.put(row.getArray(column), row.getCellOffset(column), row.getCellLength(column));
      }
    }
  }

  Projection toProjection() {
    var row = new RowReader(schema);
    row.wrapCells(cells);
    for (int column = 0, position = 0; column < schema.getColumnCount(); column++) {
      position = row.setCell(column, position, nullColumns.get(column));
    }
    return new Projection(row, schema.getColumnIndexes());
  }
}
