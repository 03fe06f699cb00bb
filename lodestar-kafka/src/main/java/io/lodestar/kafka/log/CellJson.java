package io.lodestar.kafka.log;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.US_ASCII;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.io.NumberOutput;
import com.google.common.math.LongMath;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.Bytes;
import io.lodestar.core.json.JsonValues;
import io.lodestar.core.row.RowReader;
import io.lodestar.core.schema.DataType;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.time.LocalDate;
import java.util.concurrent.TimeUnit;

/**
 * Appends exactly what {@link JsonValues#write} does. It formats the usual values straight from
 * their cells, and passes the others to that method; see journal/kafka-gateway.md.
 */
final class CellJson {
  static final byte[] NULL = encodeText("null");

  private static final byte[] TRUE = encodeText("true");
  private static final byte[] FALSE = encodeText("false");

  /** Only several nested values that consist of nulls and field names can reach this. */
  private static final int MAX_RECORD_BYTES = 32 << 20;

  private static final int MAX_LONG_LENGTH = 20;
  private static final long MICROS_PER_DAY = TimeUnit.DAYS.toMicros(1);
  private static final long MICROS_PER_SECOND = TimeUnit.SECONDS.toMicros(1);

  /** The days whose years have four digits and no sign. */
  private static final long MIN_PLAIN_DAY = LocalDate.of(0, 1, 1).toEpochDay();

  private static final long MAX_PLAIN_DAY = LocalDate.of(9999, 12, 31).toEpochDay();

  /** Has the value 1 in each byte. */
  private static final long ONES = 0x0101010101010101L;

  private final ByteWriter output;
  private final JsonGenerator generator;

  CellJson(ByteWriter output) {
    this.output = output;
    generator =
        JsonValues.newGenerator(
            new OutputStream() {
              @Override
              public void write(int value) {
                output.writeByte(value);
              }

              @Override
              public void write(byte[] source, int offset, int length) {
                checkState(
                    output.getLength() + length <= MAX_RECORD_BYTES,
                    "the JSON of a change exceeds %s bytes",
                    MAX_RECORD_BYTES);
                output.writeBytes(source, offset, length);
              }
            });
  }

  static byte[] encodeText(String text) {
    return text.getBytes(US_ASCII);
  }

  void writeCell(RowReader row, int column, DataType type) {
    if (row.isNull(column)) {
      output.writeBytes(NULL);
      return;
    }
    switch (type.kind()) {
      case BOOLEAN -> output.writeBytes(row.getBoolean(column) ? TRUE : FALSE);
      case INT -> writeNumber(row.getInt(column));
      case BIGINT -> writeNumber(row.getLong(column));
      case STRING -> writeString(row, column);
      case DECIMAL -> writeDecimal(row, column, type);
      case TIMESTAMP -> writeTimestamp(row, column);
      default -> writeObject(row, column);
    }
  }

  void writeNumber(long value) {
    int offset = output.reserve(MAX_LONG_LENGTH);
    output.truncate(NumberOutput.outputLong(value, output.getArray(), offset));
  }

  private void writeObject(RowReader row, int column) {
    try {
      JsonValues.write(generator, row.getObject(column));
      generator.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void writeString(RowReader row, int column) {
    byte[] array = row.getArray(column);
    int length = row.getContentLength(column);
    int offset = row.getContentOffset(column);
    if (needsEscapes(array, offset, offset + length)) {
      writeObject(row, column);
    } else {
      output.writeByte('"');
      output.writeBytes(array, offset, length);
      output.writeByte('"');
    }
  }

  /** Looks for a control character, a quote or a backslash in eight bytes at a time. */
  private static boolean needsEscapes(byte[] array, int start, int end) {
    long signBits = 0;
    int offset = start;
    for (; offset + Long.BYTES <= end; offset += Long.BYTES) {
      long word = Bytes.getLong(array, offset);
      // A subtraction sets the sign bit of an ASCII byte that is below the subtrahend.
      signBits |=
          ~word
              & ((word - ONES * ' ')
                  | ((word ^ (ONES * '"')) - ONES)
                  | ((word ^ (ONES * '\\')) - ONES));
    }
    for (; offset < end; offset++) {
      int value = Byte.toUnsignedInt(array[offset]);
      if (value < ' ' || value == '"' || value == '\\') {
        return true;
      }
    }
    return (signBits & (ONES << 7)) != 0;
  }

  private void writeDecimal(RowReader row, int column, DataType type) {
    if (type.precision() > DataType.MAX_COMPACT_PRECISION) {
      writeObject(row, column);
      return;
    }
    long unscaled = row.getLong(column);
    long unit = LongMath.pow(10, type.scale());
    output.writeByte('"');
    if (unscaled < 0) {
      output.writeByte('-');
    }
    writeNumber(Math.abs(unscaled / unit));
    if (type.scale() > 0) {
      writeDigits('.', Math.abs(unscaled % unit), type.scale());
    }
    output.writeByte('"');
  }

  private void writeTimestamp(RowReader row, int column) {
    long micros = row.getLong(column);
    long day = Math.floorDiv(micros, MICROS_PER_DAY);
    if (day < MIN_PLAIN_DAY || day > MAX_PLAIN_DAY) {
      writeObject(row, column);
      return;
    }
    LocalDate date = LocalDate.ofEpochDay(day);
    long second = Math.floorMod(micros, MICROS_PER_DAY) / MICROS_PER_SECOND;
    long fraction = Math.floorMod(micros, MICROS_PER_SECOND);
    writeDigits('"', date.getYear(), 4);
    writeDigits('-', date.getMonthValue(), 2);
    writeDigits('-', date.getDayOfMonth(), 2);
    writeDigits('T', second / 3600, 2);
    writeDigits(':', second / 60 % 60, 2);
    writeDigits(':', second % 60, 2);
    if (fraction % 1000 != 0) {
      writeDigits('.', fraction, 6);
    } else if (fraction != 0) {
      writeDigits('.', fraction / 1000, 3);
    }
    output.writeByte('Z');
    output.writeByte('"');
  }

  /** Writes {@code prefix}, and then {@code value} with leading zeros. */
  private void writeDigits(char prefix, long value, int digitCount) {
    int offset = output.reserve(1 + digitCount);
    byte[] array = output.getArray();
    array[offset] = (byte) prefix;
    for (int index = digitCount; index > 0; index--, value /= 10) {
      array[offset + index] = (byte) ('0' + value % 10);
    }
  }
}
