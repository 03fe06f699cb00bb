package io.lodestar.core.row;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.Bytes;
import io.lodestar.core.bytes.MalformedDataException;
import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.DataType;
import io.lodestar.core.schema.SchemaMismatchException;

/**
 * Operations on encoded cells. A cell is one non-null value, as its {@link TypeCodec} writes it.
 */
public final class Cells {
  private Cells() {}

  /** Decodes a cell to the Java class that {@link Values} names for {@code type}. */
  public static Object read(DataType type, byte[] array, int offset) {
    return TypeCodec.of(type).readCell(type, array, offset);
  }

  /** Encodes {@code value} after {@link Values#convert}, whose exceptions it passes on. */
  public static void write(Column column, Object value, ByteWriter output) {
    TypeCodec.of(column.type()).writeCell(column.type(), Values.convert(column, value), output);
  }

  /**
   * Skips one untrusted cell, or throws {@link MalformedDataException} if it is not a value of
   * {@code column}.
   */
  public static void validate(Column column, ByteReader input) {
    DataType type = column.type();
    int width = type.getWidth();
    int length = width == DataType.VARIABLE_WIDTH ? input.readVarInt() : width;
    int offset = input.skip(length);
    byte[] array = input.getArray();
    // The server does this for each cell, and these calls inline where a virtual one would not.
    boolean isValid =
        switch (type.kind()) {
          case INT, BIGINT, FLOAT, DOUBLE, BYTES, DATE, TIMESTAMP, UUID -> true;
          case BOOLEAN -> BooleanCodec.isValid(array, offset);
          case DECIMAL -> DecimalCodec.isValid(type, array, offset);
          case STRING -> StringCodec.isUtf8(array, offset, length);
          case JSON -> JsonCodec.isValid(array, offset, length);
          case ARRAY, MAP, ROW -> NestedValidator.isValid(type, array, offset, length);
        };
    if (!isValid) {
      throw new MalformedDataException("column '" + column.name() + "' holds an invalid " + type);
    }
  }

  /** Throws {@link SchemaMismatchException} if {@link #compare} is undefined for {@code column}. */
  public static void checkComparable(Column column) {
    if (column.type().isNested()) {
      throw new SchemaMismatchException(
          "column '%s' has type %s and cannot be compared; a condition can only test it with IS [NOT] NULL"
              .formatted(column.name(), column.type()),
          null);
    }
  }

  /**
   * Orders two cells. Strings, bytes and UUIDs compare as unsigned bytes. The two floating-point
   * zeros are equal, and NaN is equal to itself and above every number.
   */
  public static int compare(
      DataType type, byte[] left, int leftOffset, byte[] right, int rightOffset) {
    return TypeCodec.of(type).compareCells(type, left, leftOffset, right, rightOffset);
  }

  /**
   * Writes the sum of two numeric cells, or throws {@link ArithmeticException} if it overflows
   * {@code type}.
   */
  public static void writeSum(
      DataType type,
      byte[] left,
      int leftOffset,
      byte[] right,
      int rightOffset,
      ByteWriter output) {
    TypeCodec.of(type).writeSum(type, left, leftOffset, right, rightOffset, output);
  }

  /**
   * Writes a cell of {@code type} as one of {@code newType}, where either type widens to the other
   * or they are equal. Returns false, having written nothing, if the value does not fit exactly.
   */
  @CanIgnoreReturnValue
  public static boolean convert(
      DataType type, byte[] array, int offset, DataType newType, ByteWriter output) {
    if (type.equals(newType)) {
      output.writeBytes(array, offset, getLength(type, array, offset));
      return true;
    }
    return TypeCodec.of(newType).convertCell(newType, type, array, offset, output);
  }

  /** Returns the length of a valid cell. */
  public static int getLength(DataType type, byte[] array, int offset) {
    int width = type.getWidth();
    return width == DataType.VARIABLE_WIDTH ? getContentEnd(array, offset) - offset : width;
  }

  /** Returns the offset of the content of a string or bytes cell. */
  public static int getContentOffset(byte[] array, int offset) {
    return offset + Bytes.getVarIntLength(Bytes.getVarInt(array, offset));
  }

  static int getContentEnd(byte[] array, int offset) {
    return getContentOffset(array, offset) + Bytes.getVarInt(array, offset);
  }

  static float getFloat(byte[] array, int offset) {
    return Float.intBitsToFloat(Bytes.getInt(array, offset));
  }

  static double getDouble(byte[] array, int offset) {
    return Double.longBitsToDouble(Bytes.getLong(array, offset));
  }
}
