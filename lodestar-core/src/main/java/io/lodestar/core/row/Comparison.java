package io.lodestar.core.row;

import static com.google.common.base.Preconditions.checkArgument;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.MalformedDataException;
import io.lodestar.core.schema.DataType;
import io.lodestar.core.schema.Schema;
import org.jspecify.annotations.Nullable;

/**
 * Compares a column with a constant, in a write's condition or a scan's filter. As in SQL, a null
 * column satisfies only {@code IS NULL}.
 *
 * @param cell the encoded constant; empty for the two null tests
 */
public record Comparison(int column, Operator operator, byte[] cell)
    implements Condition, ColumnPredicate {
  /** How the column relates to the constant. */
  public enum Operator {
    EQUAL(0),
    NOT_EQUAL(1),
    LESS(2),
    LESS_OR_EQUAL(3),
    GREATER(4),
    GREATER_OR_EQUAL(5),
    IS_NULL(6),
    IS_NOT_NULL(7);

    private static final Operator[] BY_CODE = values();

    private final int code;

    Operator(int code) {
      this.code = code;
    }

    public int getCode() {
      return code;
    }

    public static Operator fromCode(int code) {
      if (code < 0 || code >= BY_CODE.length) {
        throw new MalformedDataException("unknown comparison operator " + code);
      }
      return BY_CODE[code];
    }

    public boolean hasOperand() {
      return this != IS_NULL && this != IS_NOT_NULL;
    }

    /** Applies this operator to {@code column} of {@code row}, and the cell at {@code offset}. */
    public boolean test(RowReader row, int column, byte[] array, int offset) {
      if (row.isNull(column) || !hasOperand()) {
        return this == (row.isNull(column) ? IS_NULL : IS_NOT_NULL);
      }
      return accepts(
          Cells.compare(
              row.getSchema().getType(column),
              row.getArray(column),
              row.getCellOffset(column),
              array,
              offset));
    }

    /**
     * Applies this operator to a non-null value, given the sign of its comparison with the
     * constant.
     */
    public boolean accepts(int order) {
      return switch (this) {
        case EQUAL -> order == 0;
        case NOT_EQUAL -> order != 0;
        case LESS -> order < 0;
        case LESS_OR_EQUAL -> order <= 0;
        case GREATER -> order > 0;
        case GREATER_OR_EQUAL -> order >= 0;
        case IS_NULL -> false;
        case IS_NOT_NULL -> true;
      };
    }
  }

  /**
   * Creates a comparison. {@code value} is null exactly for the two null tests. If it exceeds the
   * column's precision or range, the result is an equivalent comparison with a value of the column.
   */
  public static Comparison of(
      Schema schema, String columnName, Operator operator, @Nullable Object value) {
    checkArgument(
        operator.hasOperand() == (value != null),
        "operator %s on column '%s' cannot take the value %s",
        operator,
        columnName,
        value);
    int column = schema.getColumnIndex(columnName);
    if (value == null) {
      return new Comparison(column, operator, new byte[0]);
    }
    Cells.checkComparable(schema.getColumn(column));
    DataType type = schema.getType(column);
    Literal literal = TypeCodec.of(type).locateLiteral(type, value);
    if (literal.order() == 0) {
      return ofColumnValue(schema, column, operator, literal.neighbor());
    }
    boolean isAbove = literal.order() > 0;
    return switch (operator) {
      case LESS, LESS_OR_EQUAL ->
          ofColumnValue(
              schema, column, isAbove ? Operator.LESS_OR_EQUAL : Operator.LESS, literal.neighbor());
      case GREATER, GREATER_OR_EQUAL ->
          ofColumnValue(
              schema,
              column,
              isAbove ? Operator.GREATER : Operator.GREATER_OR_EQUAL,
              literal.neighbor());
      // No row equals the constant, and none is below the minimum.
      case EQUAL ->
          ofColumnValue(schema, column, Operator.LESS, TypeCodec.of(type).getMinValue(type));
      default -> new Comparison(column, Operator.IS_NOT_NULL, new byte[0]);
    };
  }

  private static Comparison ofColumnValue(
      Schema schema, int column, Operator operator, Object value) {
    ByteWriter cell = new ByteWriter();
    Cells.write(schema.getColumn(column), value, cell);
    return new Comparison(column, operator, cell.toByteArray());
  }

  @Override
  public boolean test(RowReader row) {
    return operator.test(row, column, cell, 0);
  }
}
