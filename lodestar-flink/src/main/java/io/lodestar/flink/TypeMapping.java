package io.lodestar.flink;

import static com.google.common.base.Preconditions.checkArgument;

import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.DataType;
import java.util.UUID;
import org.apache.flink.table.api.DataTypes;
import org.apache.flink.table.types.logical.DecimalType;
import org.apache.flink.table.types.logical.LocalZonedTimestampType;
import org.apache.flink.table.types.logical.LogicalType;
import org.apache.flink.table.types.logical.TimestampType;

/** Maps column types between Lodestar and Flink. */
public final class TypeMapping {
  private static final int MICROSECOND_PRECISION = 6;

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
          case STRING, UUID -> DataTypes.STRING();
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
    checkArgument(
        mapped.equals(column.type())
            || (mapped.equals(DataType.STRING) && column.type().equals(DataType.UUID)),
        "column '%s' is declared as %s, but the table has %s; declare it as %s",
        column.name(),
        fieldType,
        column.type(),
        toFlinkType(column));
  }

  static int getTimestampPrecision(LogicalType type) {
    return type instanceof TimestampType timestamp
        ? timestamp.getPrecision()
        : ((LocalZonedTimestampType) type).getPrecision();
  }
}
