package io.lodestar.parquet;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.row.Cells;
import io.lodestar.core.row.ColumnPredicate;
import io.lodestar.core.row.Comparison;
import io.lodestar.core.row.InList;
import io.lodestar.core.schema.DataType;
import io.lodestar.parquet.column.ChunkInfo;
import io.lodestar.parquet.column.ColumnVector;
import io.lodestar.parquet.column.PhysicalTypes;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Evaluates one predicate on the statistics and the decoded pages of files with one layout. */
final class ColumnFilter {
  private final @Nullable InList list;

  /** For a list, {@code EQUAL}. */
  private final Comparison.Operator operator;

  private final List<byte[]> operands;
  private final DataType fileType;

  /** The wider one of the predicate's type and the file's. */
  private final DataType type;

  /** The ascending operands if they are integers, else null. */
  private final long @Nullable [] constants;

  /** The column's field, or -1 if the file predates the column. */
  private final int field;

  private byte[] cell = new byte[0];

  ColumnFilter(ColumnPredicate predicate, DataType predicateType, FileLayout layout) {
    field =
        predicate.column() < layout.getSchema().getColumnCount()
            ? layout.getColumnField(predicate.column())
            : -1;
    fileType = field < 0 ? predicateType : layout.getSchema().getType(predicate.column());
    type = predicateType.widensTo(fileType) ? fileType : predicateType;
    if (predicate instanceof Comparison comparison) {
      list = null;
      operator = comparison.operator();
      operands =
          operator.hasOperand() ? List.of(widenCell(predicateType, comparison.cell())) : List.of();
    } else {
      operator = Comparison.Operator.EQUAL;
      operands =
          ((InList) predicate)
              .cells().stream().map(operand -> widenCell(predicateType, operand)).toList();
      list = new InList(predicate.column(), operands);
    }
    constants =
        operator.hasOperand() && PhysicalTypes.isInteger(type)
            ? operands.stream().mapToLong(ChunkInfo::decodeBound).toArray()
            : null;
  }

  void addField(BitSet fields) {
    if (field >= 0) {
      fields.set(field);
    }
  }

  /** Returns false if the statistics prove that no row of {@code group} matches. */
  boolean mayMatch(FileFooter.Group group) {
    if (fileType.isNested() && field >= 0) {
      // The nulls of a leaf include those inside the values.
      return true;
    }
    long nullCount = field < 0 ? group.rowCount() : group.chunks().get(field).nullCount();
    if (operator == Comparison.Operator.IS_NULL) {
      return nullCount > 0;
    }
    if (nullCount == group.rowCount()) {
      return false;
    }
    if (constants == null) {
      return true;
    }
    ChunkInfo chunk = group.chunks().get(field);
    if (list != null) {
      int index = Arrays.binarySearch(constants, chunk.minValue());
      return index >= 0 || (~index < constants.length && constants[~index] <= chunk.maxValue());
    }
    long constant = constants[0];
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
    if (constants != null) {
      return list != null
          ? Arrays.binarySearch(constants, column.getLong(row)) >= 0
          : operator.accepts(Long.compare(column.getLong(row), constants[0]));
    }
    if (!operator.hasOperand()) {
      return operator == Comparison.Operator.IS_NOT_NULL;
    }
    column.copyCell(row, cell, 0);
    byte[] value = widenCell(fileType, cell);
    return list != null
        ? list.containsCell(type, value, 0)
        : operator.accepts(Cells.compare(type, value, 0, operands.get(0), 0));
  }

  private byte[] widenCell(DataType cellType, byte[] source) {
    if (!cellType.widensTo(type)) {
      return source;
    }
    var output = new ByteWriter(type.getWidth());
    Cells.convert(cellType, source, 0, type, output);
    return output.toByteArray();
  }
}
