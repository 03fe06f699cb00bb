package io.lodestar.flink;

import static com.google.common.base.Preconditions.checkArgument;

import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.DataType;
import io.lodestar.core.schema.Schema;
import java.util.UUID;
import org.apache.flink.table.api.DataTypes;
import org.apache.flink.table.types.logical.DecimalType;
import org.apache.flink.table.types.logical.LocalZonedTimestampType;
import org.apache.flink.table.types.logical.LogicalType;
import org.apache.flink.table.types.logical.LogicalTypeRoot;
import org.apache.flink.table.types.logical.RowType;
import org.apache.flink.table.types.logical.TimestampType;
import org.apache.flink.table.types.logical.utils.LogicalTypeChecks;

/** Maps column types between Lodestar and Flink. */
public final class TypeMapping {
  static final int MICROSECOND_PRECISION = 6;
  private static final int UUID_LENGTH = 36;

  private TypeMapping() {}

  public static org.apache.flink.table.types.DataType toFlinkType(Column column) {
    var type =
        switch (column.type().kind()) {
          case BOOLEAN -> DataTypes.BOOLEAN();
          case INT -> DataTypes.INT();
          case BIGINT -> DataTypes.BIGINT();
          case FLOAT -> DataTypes.FLOAT();
          case DOUBLE -> DataTypes.DOUBLE();
          case DECIMAL -> DataTypes.DECIMAL(column.type().precision(), column.type().scale());
          case STRING, JSON, UUID -> DataTypes.STRING();
          case BYTES -> DataTypes.BYTES();
          case DATE -> DataTypes.DATE();
          case TIMESTAMP -> DataTypes.TIMESTAMP_LTZ(MICROSECOND_PRECISION);
        };
    return column.nullable() ? type : type.notNull();
  }

  /** Returns the column that holds every value of a Flink field. */
  public static Column toColumn(String name, LogicalType type) {
    DataType columnType =
        switch (type.getTypeRoot()) {
          case BOOLEAN -> DataType.BOOLEAN;
          case INTEGER -> DataType.INT;
          case BIGINT -> DataType.BIGINT;
          case FLOAT -> DataType.FLOAT;
          case DOUBLE -> DataType.DOUBLE;
          case DECIMAL ->
              DataType.ofDecimal(
                  ((DecimalType) type).getPrecision(), ((DecimalType) type).getScale());
          case CHAR, VARCHAR -> DataType.STRING;
          case BINARY, VARBINARY -> DataType.BYTES;
          case DATE -> DataType.DATE;
          case TIMESTAMP_WITH_LOCAL_TIME_ZONE, TIMESTAMP_WITHOUT_TIME_ZONE -> {
            checkArgument(
                getTimestampPrecision(type) <= MICROSECOND_PRECISION,
                "column '%s' has type %s, but timestamps hold microseconds at most",
                name,
                type);
            yield DataType.TIMESTAMP;
          }
          default ->
              throw new IllegalArgumentException(
                  "column '" + name + "' has type " + type + ", which Lodestar does not support");
        };
    return new Column(name, columnType, type.isNullable());
  }

  static void checkCompatible(Column column, LogicalType fieldType) {
    DataType mapped = toColumn(column.name(), fieldType).type();
    checkDeclaration(
        mapped.equals(column.type())
            || (mapped.equals(DataType.STRING)
                && (column.type().isText() || column.type().equals(DataType.UUID))),
        column,
        fieldType,
        "the table has " + column.type());
  }

  /** Checks that each field of a sink's row has a column of its type. */
  public static void checkWritable(Schema schema, RowType rowType) {
    for (RowType.RowField field : rowType.getFields()) {
      checkCompatible(schema.getColumn(schema.getColumnIndex(field.getName())), field.getType());
    }
  }

  /**
   * Checks also that no field promises more than its column does. The planner relies on a source's
   * types without enforcing them: it removes {@code IS NOT NULL} from a {@code NOT NULL} field.
   */
  public static void checkReadable(Schema schema, RowType rowType) {
    checkWritable(schema, rowType);
    for (RowType.RowField field : rowType.getFields()) {
      int index = schema.getColumnIndex(field.getName());
      Column column = schema.getColumn(index);
      LogicalType type = field.getType();
      checkDeclaration(type.isNullable() || !column.nullable(), column, type, "it can be null");
      switch (column.type().kind()) {
        case STRING, JSON, BYTES ->
            checkDeclaration(
                isVariableLength(type) && LogicalTypeChecks.getLength(type) == Integer.MAX_VALUE,
                column,
                type,
                "its values can have any length");
        case UUID ->
            checkDeclaration(
                isVariableLength(type)
                    ? LogicalTypeChecks.getLength(type) >= UUID_LENGTH
                    : LogicalTypeChecks.getLength(type) == UUID_LENGTH,
                column,
                type,
                "a UUID has " + UUID_LENGTH + " characters");
        case TIMESTAMP ->
            checkDeclaration(
                !schema.isKeyColumn(index) || getTimestampPrecision(type) == MICROSECOND_PRECISION,
                column,
                type,
                "keys that differ by a microsecond would merge");
        default -> {}
      }
    }
  }

  private static boolean isVariableLength(LogicalType type) {
    return type.isAnyOf(LogicalTypeRoot.VARCHAR, LogicalTypeRoot.VARBINARY);
  }

  private static void checkDeclaration(
      boolean isValid, Column column, LogicalType fieldType, String reason) {
    checkArgument(
        isValid,
        "column '%s' is declared as %s, but %s; declare it as %s",
        column.name(),
        fieldType,
        reason,
        toFlinkType(column));
  }

  static int getTimestampPrecision(LogicalType type) {
    return type instanceof TimestampType timestamp
        ? timestamp.getPrecision()
        : ((LocalZonedTimestampType) type).getPrecision();
  }
}
