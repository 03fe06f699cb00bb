package io.lodestar.core.row;

import io.lodestar.core.schema.DataType;
import io.lodestar.core.schema.Schema;
import java.util.Collection;
import java.util.List;
import java.util.TreeSet;

/**
 * Tests whether a column equals one of some constants. A null column equals none.
 *
 * @param cells the encoded constants, distinct and ascending by {@link Cells#compare}
 */
public record InList(int column, List<byte[]> cells) implements ColumnPredicate {
  public InList {
    cells = List.copyOf(cells);
  }

  /** Compares like {@link Comparison#of}, so a value that the column cannot hold matches no row. */
  public static InList of(Schema schema, String columnName, Collection<?> values) {
    int column = schema.getColumnIndex(columnName);
    Cells.checkComparable(schema.getColumn(column));
    DataType type = schema.getType(column);
    TreeSet<byte[]> cells = new TreeSet<>((left, right) -> Cells.compare(type, left, 0, right, 0));
    for (Object value : values) {
      Comparison equality = Comparison.of(schema, columnName, Comparison.Operator.EQUAL, value);
      if (equality.operator() == Comparison.Operator.EQUAL) {
        cells.add(equality.cell());
      }
    }
    return new InList(column, List.copyOf(cells));
  }

  @Override
  public boolean test(RowReader row) {
    return !row.isNull(column)
        && containsCell(
            row.getSchema().getType(column), row.getArray(column), row.getCellOffset(column));
  }

  /** Returns whether a constant equals the cell at {@code offset}. */
  public boolean containsCell(DataType type, byte[] array, int offset) {
    int low = 0;
    int high = cells.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      int order = Cells.compare(type, cells.get(middle), 0, array, offset);
      if (order == 0) {
        return true;
      } else if (order < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return false;
  }
}
