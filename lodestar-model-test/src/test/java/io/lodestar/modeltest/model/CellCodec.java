package io.lodestar.modeltest.model;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Comparators;
import java.io.ByteArrayOutputStream;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Instant;
import java.time.LocalDate;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.IntStream;

/** The cell encoding of docs/reference/formats/rows.md. */
public final class CellCodec {
  private static final int MAX_LONG_PRECISION = 18;
  private static final int WIDE_BYTES = 16;

  private CellCodec() {}

  public static byte[] encodeCell(ModelColumn column, Object value) {
    return switch (column.kind()) {
      case BOOLEAN -> new byte[] {(byte) ((Boolean) value ? 1 : 0)};
      case INT -> allocateBuffer(4).putInt((Integer) value).array();
      case BIGINT -> allocateBuffer(8).putLong((Long) value).array();
      case FLOAT -> allocateBuffer(4).putInt(Float.floatToIntBits((Float) value)).array();
      case DOUBLE -> allocateBuffer(8).putLong(Double.doubleToLongBits((Double) value)).array();
      case DECIMAL -> encodeUnscaled(column, ((BigDecimal) value).unscaledValue());
      case STRING, JSON -> prependLength(((String) value).getBytes(UTF_8));
      case BYTES -> prependLength(((ByteString) value).toArray());
      case DATE -> allocateBuffer(4).putInt((int) ((LocalDate) value).toEpochDay()).array();
      case TIMESTAMP ->
          allocateBuffer(8).putLong(ModelValues.toEpochMicros((Instant) value)).array();
      case UUID -> HexFormat.of().parseHex(value.toString().replace("-", ""));
      case ARRAY, MAP, ROW ->
          throw new IllegalArgumentException("no key has the type of " + column);
    };
  }

  /** Decodes a cell that has no length prefix. */
  public static Object decodeContent(ModelColumn column, byte[] content) {
    ByteBuffer buffer = ByteBuffer.wrap(content).order(ByteOrder.LITTLE_ENDIAN);
    return switch (column.kind()) {
      case BOOLEAN -> content[0] == 1;
      case INT -> buffer.getInt();
      case BIGINT -> buffer.getLong();
      case FLOAT -> buffer.getFloat();
      case DOUBLE -> buffer.getDouble();
      case DECIMAL ->
          column.precision() <= MAX_LONG_PRECISION
              ? BigDecimal.valueOf(buffer.getLong(), column.scale())
              : new BigDecimal(new BigInteger(content), column.scale());
      case STRING, JSON -> new String(content, UTF_8);
      case BYTES -> ByteString.copyOf(content);
      case DATE -> LocalDate.ofEpochDay(buffer.getInt());
      case TIMESTAMP -> ModelValues.toInstant(buffer.getLong());
      case UUID -> new UUID(buffer.order(ByteOrder.BIG_ENDIAN).getLong(), buffer.getLong());
      case ARRAY, MAP, ROW -> decodeNested(column, buffer);
    };
  }

  private static Object decodeNested(ModelColumn column, ByteBuffer buffer) {
    List<ModelColumn> children = column.children();
    int count = column.kind() == ValueKind.ROW ? children.size() : readVarInt(buffer);
    BitSet nulls = BitSet.valueOf(readBytes(buffer, Math.ceilDiv(count, Byte.SIZE)));
    List<Integer> indexes = IntStream.range(0, count).boxed().toList();
    Function<Integer, Object> readItem =
        index ->
            nulls.get(index)
                ? null
                : readCell(
                    column.kind() == ValueKind.ROW ? children.get(index) : children.getLast(),
                    buffer);
    Object value =
        switch (column.kind()) {
          case ARRAY -> indexes.stream().map(readItem).toList();
          case MAP ->
              ModelValues.buildMap(indexes, _ -> readCell(children.getFirst(), buffer), readItem);
          default -> ModelValues.buildMap(indexes, index -> children.get(index).name(), readItem);
        };
    checkState(
        !buffer.hasRemaining() && nulls.length() <= count, "a cell of %s is not canonical", column);
    checkState(
        column.kind() != ValueKind.MAP
            || Comparators.isInStrictOrder(
                ((Map<?, ?>) value).keySet(), ModelValues::compareValues),
        "the keys of %s do not ascend",
        value);
    return value;
  }

  private static Object readCell(ModelColumn column, ByteBuffer buffer) {
    int length =
        switch (column.kind()) {
          case BOOLEAN -> 1;
          case INT, FLOAT, DATE -> 4;
          case BIGINT, DOUBLE, TIMESTAMP -> 8;
          case DECIMAL -> column.precision() <= MAX_LONG_PRECISION ? 8 : WIDE_BYTES;
          case UUID -> WIDE_BYTES;
          case STRING, JSON, BYTES, ARRAY, MAP, ROW -> readVarInt(buffer);
        };
    return decodeContent(column, readBytes(buffer, length));
  }

  private static int readVarInt(ByteBuffer buffer) {
    int first = Byte.toUnsignedInt(buffer.get());
    return first < 128 ? first : first - 128 + 128 * readVarInt(buffer);
  }

  private static byte[] readBytes(ByteBuffer buffer, int count) {
    byte[] bytes = new byte[count];
    buffer.get(bytes);
    return bytes;
  }

  private static byte[] encodeUnscaled(ModelColumn column, BigInteger unscaled) {
    return column.precision() <= MAX_LONG_PRECISION
        ? allocateBuffer(8).putLong(unscaled.longValueExact()).array()
        : ByteBuffer.allocate(WIDE_BYTES)
            .putLong(unscaled.shiftRight(64).longValue())
            .putLong(unscaled.longValue())
            .array();
  }

  private static byte[] prependLength(byte[] content) {
    var output = new ByteArrayOutputStream();
    int remaining = content.length;
    for (; remaining >= 128; remaining /= 128) {
      output.write(128 + remaining % 128);
    }
    output.write(remaining);
    output.writeBytes(content);
    return output.toByteArray();
  }

  private static ByteBuffer allocateBuffer(int length) {
    return ByteBuffer.allocate(length).order(ByteOrder.LITTLE_ENDIAN);
  }
}
