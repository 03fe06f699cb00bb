package io.lodestar.parquet.column;

import io.lodestar.core.schema.DataType;
import java.util.UUID;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.DateType;
import org.apache.parquet.format.DecimalType;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.MicroSeconds;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.StringType;
import org.apache.parquet.format.TimeUnit;
import org.apache.parquet.format.TimestampType;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.UUIDType;

/** Maps scalar types to the Parquet types that Iceberg expects. */
public final class PhysicalTypes {
  /** The length of a UUID and of a decimal with more than 18 digits. */
  static final int FIXED_LENGTH = 16;

  private static final int MAX_INT32_PRECISION = 9;

  private PhysicalTypes() {}

  public static SchemaElement newSchemaElement(
      int fieldId, String name, DataType type, boolean required) {
    SchemaElement element =
        new SchemaElement(name)
            .setField_id(fieldId)
            .setType(getPhysicalType(type))
            .setRepetition_type(
                required ? FieldRepetitionType.REQUIRED : FieldRepetitionType.OPTIONAL);
    if (type.getWidth() == FIXED_LENGTH) {
      element.setType_length(FIXED_LENGTH);
    }
    return switch (type.kind()) {
      case STRING, JSON ->
          element
              .setConverted_type(ConvertedType.UTF8)
              .setLogicalType(LogicalType.STRING(new StringType()));
      case DATE ->
          element
              .setConverted_type(ConvertedType.DATE)
              .setLogicalType(LogicalType.DATE(new DateType()));
      case TIMESTAMP ->
          element
              .setConverted_type(ConvertedType.TIMESTAMP_MICROS)
              .setLogicalType(
                  LogicalType.TIMESTAMP(
                      new TimestampType(true, TimeUnit.MICROS(new MicroSeconds()))));
      case DECIMAL ->
          element
              .setConverted_type(ConvertedType.DECIMAL)
              .setPrecision(type.precision())
              .setScale(type.scale())
              .setLogicalType(LogicalType.DECIMAL(new DecimalType(type.scale(), type.precision())));
      case UUID -> element.setLogicalType(LogicalType.UUID(new UUIDType()));
      default -> element;
    };
  }

  /** Returns whether {@code type} is stored as an integer. Only such columns have bounds. */
  public static boolean isInteger(DataType type) {
    Type physicalType = getPhysicalType(type);
    return physicalType == Type.INT32 || physicalType == Type.INT64;
  }

  static Type getPhysicalType(DataType type) {
    return switch (type.kind()) {
      case BOOLEAN -> Type.BOOLEAN;
      case INT, DATE -> Type.INT32;
      case BIGINT, TIMESTAMP -> Type.INT64;
      case FLOAT -> Type.FLOAT;
      case DOUBLE -> Type.DOUBLE;
      case STRING, JSON, BYTES -> Type.BYTE_ARRAY;
      case UUID -> Type.FIXED_LEN_BYTE_ARRAY;
      case DECIMAL ->
          type.getWidth() == FIXED_LENGTH
              ? Type.FIXED_LEN_BYTE_ARRAY
              : type.precision() <= MAX_INT32_PRECISION ? Type.INT32 : Type.INT64;
      case ARRAY, MAP, ROW -> throw new IllegalArgumentException(type + " is not a scalar type");
    };
  }
}
