package io.lodestar.parquet;

import io.lodestar.core.row.Cells;
import io.lodestar.core.row.Comparison;
import io.lodestar.core.schema.DataType;
import io.lodestar.parquet.column.ChunkInfo;
import io.lodestar.parquet.column.ColumnVector;
import io.lodestar.parquet.column.PhysicalTypes;
import java.io.IOException;
import java.util.BitSet;

/** Evaluates one comparison on the statistics and the decoded pages of files with one layout. */
final class ColumnFilter {
  private final Comparison comparison;
  private final Comparison.Operator operator;
  private final DataType type;
  private final boolean comparesIntegers;
  private final long constant;

  /** The column's field, or -1 if the file predates the column. */
  private final int field;

  private byte[] cell = new byte[0];

  ColumnFilter(Comparison comparison, DataType type, FileLayout layout) {
    this.comparison = comparison;
    this.type = type;
    operator = comparison.operator();
    comparesIntegers = operator.hasOperand() && PhysicalTypes.isInteger(type);
    constant = comparesIntegers ? ChunkInfo.decodeBound(comparison.cell()) : 0;
    field =
        comparison.column() < layout.getSchema().getColumnCount()
            ? layout.getColumnField(comparison.column())
            : -1;
  }

  void addField(BitSet fields) {
    if (field >= 0) {
      fields.set(field);
    }
  }

  /** Returns false if the statistics prove that no row of {@code group} matches. */
  boolean mayMatch(FileFooter.Group group) {
    long nullCount = field < 0 ? group.rowCount() : group.chunks().get(field).nullCount();
    if (operator == Comparison.Operator.IS_NULL) {
      return nullCount > 0;
    }
    if (nullCount == group.rowCount()) {
      return false;
    }
    if (!comparesIntegers) {
      return true;
    }
    ChunkInfo chunk = group.chunks().get(field);
    for (int order = Long.signum(Long.compare(chunk.minValue(), constant));
        order <= Long.compare(chunk.maxValue(), constant);
        order++) {
      if (operator.accepts(order)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Keeps the matching ones among the first {@code count} of {@code rows}, and returns their
   * number.
   */
  int retainMatches(PageScanner scanner, int[] rows, int count) throws IOException {
    if (field < 0) {
      return operator == Comparison.Operator.IS_NULL ? count : 0;
    }
    ColumnVector column = scanner.readField(field);
    if (cell.length < column.getMaxCellLength() + ColumnVector.PADDING) {
      cell = new byte[column.getMaxCellLength() + ColumnVector.PADDING];
    }
    int matchCount = 0;
    for (int index = 0; index < count; index++) {
      int row = rows[index];
      rows[matchCount] = row;
      matchCount += matches(column, row) ? 1 : 0;
    }
    return matchCount;
  }

  private boolean matches(ColumnVector column, int row) {
    if (column.isNull(row)) {
      return operator == Comparison.Operator.IS_NULL;
    }
    if (comparesIntegers) {
      return operator.accepts(Long.compare(column.getLong(row), constant));
    }
    if (!operator.hasOperand()) {
      return operator == Comparison.Operator.IS_NOT_NULL;
    }
    column.copyCell(row, cell, 0);
    return operator.accepts(Cells.compare(type, cell, 0, comparison.cell(), 0));
  }
}
