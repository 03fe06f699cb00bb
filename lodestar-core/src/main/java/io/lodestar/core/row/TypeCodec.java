package io.lodestar.core.row;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.DataType;
import java.util.Arrays;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Everything that depends on a column's type: its cell, its Java class, its text and its order.
 * {@link Cells} and {@link Values} add what all types share. Each method's {@code type} has this
 * codec's kind.
 */
public abstract class TypeCodec {
  /** If TypeCodec's own initializer created its subclasses, two threads could deadlock. */
  private static final class Instances {
    static final TypeCodec[] BY_KIND =
        Arrays.stream(DataType.Kind.values()).map(TypeCodec::createCodec).toArray(TypeCodec[]::new);
  }

  TypeCodec() {}

  @SuppressWarnings("EnumOrdinal") // It runs for each cell.
  public static TypeCodec of(DataType type) {
    return Instances.BY_KIND[type.kind().ordinal()];
  }

  private static TypeCodec createCodec(DataType.Kind kind) {
    return switch (kind) {
      case BOOLEAN -> new BooleanCodec();
      case INT -> new IntCodec();
      case BIGINT -> new BigintCodec();
      case FLOAT -> new FloatCodec();
      case DOUBLE -> new DoubleCodec();
      case DECIMAL -> new DecimalCodec();
      case STRING -> new StringCodec();
      case BYTES -> new BytesCodec();
      case DATE -> new DateCodec();
      case TIMESTAMP -> new TimestampCodec();
      case UUID -> new UuidCodec();
      case JSON -> new JsonCodec();
      case ARRAY, MAP, ROW -> new NestedCodec();
    };
  }

  /** Returns whether the JSON string {@code text} is meant as the text form of a value. */
  public boolean isTextForm(String text) {
    return true;
  }

  /**
   * Returns {@code value} as this type's class. If it does not fit, returns null or throws {@link
   * ArithmeticException} or {@link NumberFormatException}.
   */
  abstract @Nullable Object convertValue(DataType type, Object value);

  /** Returns an argument for {@link #convertValue}, which may exceed the type's range. */
  abstract Object parseText(String text);

  /** Returns the one form of {@code value} in a key, since keys are compared as bytes. */
  Object normalizeKey(Column column, Object value) {
    return value;
  }

  /** A {@code value} of another type is its own neighbor, which {@link #convertValue} refuses. */
  Literal locateLiteral(DataType type, Object value) {
    return new Literal(value, 0);
  }

  /**
   * Returns the lowest value, if {@link #locateLiteral} can return another one than it is given.
   */
  Object getMinValue(DataType type) {
    throw new IllegalArgumentException(type + " has no minimum");
  }

  abstract Object readCell(DataType type, byte[] array, int offset);

  /** {@code value} is a result of {@link #convertValue}. */
  abstract void writeCell(DataType type, Object value, ByteWriter output);

  /** Returns whether {@code value}, in the width of the type, is a valid cell. */
  boolean holdsLong(DataType type, long value) {
    return false;
  }

  abstract int compareCells(
      DataType type, byte[] left, int leftOffset, byte[] right, int rightOffset);

  /** Throws {@link ArithmeticException} if the sum overflows {@code type}. */
  void writeSum(
      DataType type,
      byte[] left,
      int leftOffset,
      byte[] right,
      int rightOffset,
      ByteWriter output) {
    throw new IllegalArgumentException(type + " is not numeric");
  }

  /**
   * Writes a cell of the wider or narrower {@code sourceType} as one of {@code type}. Returns
   * false, having written nothing, if the value does not fit exactly.
   */
  boolean convertCell(
      DataType type, DataType sourceType, byte[] array, int offset, ByteWriter output) {
    throw new IllegalArgumentException("cannot convert " + sourceType + " to " + type);
  }

  static void checkNoOverflow(boolean inRange) {
    if (!inRange) {
      throw new ArithmeticException("overflow");
    }
  }
}
