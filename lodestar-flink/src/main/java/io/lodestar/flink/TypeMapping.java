package io.lodestar.flink;

import static com.google.common.base.Preconditions.checkArgument;

import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.DataType;
import io.lodestar.core.schema.Schema;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.apache.flink.table.api.DataTypes;
import org.apache.flink.table.types.logical.DecimalType;
import org.apache.flink.table.types.logical.LocalZonedTimestampType;
import org.apache.flink.table.types.logical.LogicalType;
import org.apache.flink.table.types.logical.LogicalTypeRoot;
import org.apache.flink.table.types.logical.RowType;
import org.apache.flink.table.types.logical.TimestampType;
import org.apache.flink.table.types.logical.utils.LogicalTypeChecks;
import org.jspecify.annotations.Nullable;

/** Maps column types between Lodestar and Flink. */
public final class TypeMapping {
  static final int MICROSECOND_PRECISION = 6;
  private static final int UUID_LENGTH = 36;

  private TypeMapping() {}

  public static org.apache.flink.table.types.DataType toFlinkType(Column column) {
    List<Column> children = column.type().children();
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
          case ARRAY -> DataTypes.ARRAY(toFlinkType(children.get(0)));
          // As in Flink's own DDL, the key is declared without NOT NULL.
          case MAP ->
              DataTypes.MAP(toFlinkType(children.get(0)).nullable(), toFlinkType(children.get(1)));
          case ROW ->
              DataTypes.ROW(
                  children.stream()
                      .map(field -> DataTypes.FIELD(field.name(), toFlinkType(field)))
                      .toList());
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
          case ARRAY -> DataType.ofArray(toChildType(name, type, 0));
          case MAP -> DataType.ofMap(toChildType(name, type, 0), toChildType(name, type, 1));
          case ROW -> {
            List<String> names = ((RowType) type).getFieldNames();
            yield DataType.ofRow(
                IntStream.range(0, names.size())
                    .mapToObj(
                        index -> new Column(names.get(index), toChildType(name, type, index), true))
                    .toList());
          }
          default ->
              throw new IllegalArgumentException(
                  "column '" + name + "' has type " + type + ", which Lodestar does not support");
        };
    return new Column(name, columnType, type.isNullable());
  }

  private static DataType toChildType(String columnName, LogicalType parent, int index) {
    return toColumn(columnName, parent.getChildren().get(index)).type();
  }

  static void checkCompatible(Column column, LogicalType fieldType) {
    checkDeclaration(
        isCompatible(column.type(), toColumn(column.name(), fieldType).type()),
        column,
        fieldType,
        "the table has " + column.type());
  }

  private static boolean isCompatible(DataType type, DataType declared) {
    if (!type.isNested()) {
      return declared.equals(type)
          || (declared.equals(DataType.STRING) && (type.isText() || type.equals(DataType.UUID)));
    }
    List<Column> children = type.children();
    List<Column> declaredChildren = declared.children();
    return declared.kind() == type.kind()
        && declaredChildren.size() == children.size()
        && IntStream.range(0, children.size())
            .allMatch(
                index ->
                    children.get(index).name().equals(declaredChildren.get(index).name())
                        && isCompatible(
                            children.get(index).type(), declaredChildren.get(index).type()));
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
      String reason = findFalsePromise(column, field.getType(), schema.isKeyColumn(index));
      checkDeclaration(reason == null, column, field.getType(), reason);
    }
  }

  /** Returns why {@code type} cannot hold every value of {@code column}, or null if it can. */
  private static @Nullable String findFalsePromise(Column column, LogicalType type, boolean isKey) {
    if (column.nullable() && !type.isNullable()) {
      return "it can be null";
    }
    List<Column> children = column.type().children();
    for (int index = 0; index < children.size(); index++) {
      Column child = children.get(index);
      // Of all children, only the key of a map is not nullable.
      String reason = findFalsePromise(child, type.getChildren().get(index), !child.nullable());
      if (reason != null) {
        return "for its part '" + child.name() + "', " + reason;
      }
    }
    return switch (column.type().kind()) {
      case STRING, JSON, BYTES ->
          isVariableLength(type) && LogicalTypeChecks.getLength(type) == Integer.MAX_VALUE
              ? null
              : "its values can have any length";
      case UUID ->
          (isVariableLength(type)
                  ? LogicalTypeChecks.getLength(type) >= UUID_LENGTH
                  : LogicalTypeChecks.getLength(type) == UUID_LENGTH)
              ? null
              : "a UUID has " + UUID_LENGTH + " characters";
      case TIMESTAMP ->
          !isKey || getTimestampPrecision(type) == MICROSECOND_PRECISION
              ? null
              : "keys that differ by a microsecond would merge";
      default -> null;
    };
  }

  private static boolean isVariableLength(LogicalType type) {
    return type.isAnyOf(LogicalTypeRoot.VARCHAR, LogicalTypeRoot.VARBINARY);
  }

  private static void checkDeclaration(
      boolean isValid, Column column, LogicalType fieldType, @Nullable String reason) {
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
