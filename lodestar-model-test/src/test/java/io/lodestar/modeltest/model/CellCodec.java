package io.lodestar.modeltest.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Instant;
import java.time.LocalDate;
import java.util.HexFormat;
import java.util.UUID;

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
    };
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
