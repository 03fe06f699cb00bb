package io.lodestar.core.row;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.Bytes;
import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.DataType;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import org.jspecify.annotations.Nullable;

/** {@code TIMESTAMP}: the microseconds since the epoch in eight bytes, little-endian. */
final class TimestampCodec extends TypeCodec {
  private static final Instant MIN_VALUE = Timestamps.toInstant(Long.MIN_VALUE);
  private static final Instant MAX_VALUE = Timestamps.toInstant(Long.MAX_VALUE);

  @Override
  @Nullable Object convertValue(DataType type, Object value) {
    return value instanceof Instant instant
        ? Timestamps.toInstant(Timestamps.toMicros(instant))
        : null;
  }

  @Override
  Object parseText(String text) {
    return Timestamps.parse(text);
  }

  @Override
  Object normalizeKey(Column column, Object value) {
    // Truncation would merge distinct keys.
    Values.checkTimestampPrecision(column, value);
    return value;
  }

  @Override
  Literal locateLiteral(DataType type, Object value) {
    if (!(value instanceof Instant time)) {
      return new Literal(value, 0);
    }
    Instant neighbor = Literal.clamp(time.truncatedTo(ChronoUnit.MICROS), MIN_VALUE, MAX_VALUE);
    return new Literal(neighbor, time.compareTo(neighbor));
  }

  @Override
  Object getMinValue(DataType type) {
    return MIN_VALUE;
  }

  @Override
  Object readCell(DataType type, byte[] array, int offset) {
    return Timestamps.toInstant(Bytes.getLong(array, offset));
  }

  @Override
  void writeCell(DataType type, Object value, ByteWriter output) {
    output.writeLong(Timestamps.toMicros((Instant) value));
  }

  @Override
  boolean holdsLong(DataType type, long value) {
    return true;
  }

  @Override
  int compareCells(DataType type, byte[] left, int leftOffset, byte[] right, int rightOffset) {
    return Long.compare(Bytes.getLong(left, leftOffset), Bytes.getLong(right, rightOffset));
  }
}
