package io.lodestar.kafka.log;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.io.SerializedString;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.change.ChangeType;
import io.lodestar.core.json.JsonValues;
import io.lodestar.core.row.RowReader;
import io.lodestar.core.schema.Schema;
import io.lodestar.core.stream.ChangeCursor;
import io.lodestar.kafka.table.TopicName;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Writes a change's key, followed by its value, into a reused buffer. */
final class RecordJson {
  private static final int MAX_RETAINED_BYTES = 64 << 10;
  private static final SerializedString BEFORE = new SerializedString("before");
  private static final SerializedString AFTER = new SerializedString("after");
  private static final SerializedString SOURCE = new SerializedString("source");
  private static final SerializedString TABLE = new SerializedString("table");
  private static final SerializedString OPERATION = new SerializedString("op");
  private static final SerializedString MILLIS = new SerializedString("ts_ms");
  private static final SerializedString MICROS = new SerializedString("ts_us");

  private final boolean hasEnvelopes;
  private final SerializedString tableName;
  private final ByteWriter output = new ByteWriter();
  private final JsonGenerator generator;
  private @Nullable Schema schema;
  private SerializedString[] columnNames = {};
  private int[] columns = {};
  private int keyLength;

  RecordJson(TopicName topic) {
    hasEnvelopes = topic.hasEnvelopes();
    tableName = new SerializedString(topic.table());
    generator =
        JsonValues.newGenerator(
            new OutputStream() {
              @Override
              public void write(int value) {
                output.writeByte(value);
              }

              @Override
              public void write(byte[] source, int offset, int length) {
                output.writeBytes(source, offset, length);
              }
            });
  }

  byte[] getArray() {
    return output.getArray();
  }

  int getKeyLength() {
    return keyLength;
  }

  /** Returns 0 for a tombstone. */
  int getValueLength() {
    return output.getLength() - keyLength;
  }

  void writeChange(ChangeCursor change) {
    output.clearAndTrim(MAX_RETAINED_BYTES);
    boolean isDelete = change.getType() == ChangeType.DELETE;
    RowReader row = isDelete ? change.getBefore() : change.getAfter();
    updateSchema(row.getSchema());
    try {
      writeKey(row);
      generator.flush();
      keyLength = output.getLength();
      if (hasEnvelopes) {
        writeEnvelope(change);
      } else if (!isDelete) {
        writeRow(row);
      }
      generator.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @SuppressWarnings("ReferenceEquality") // Comparing the columns would cost more than writing them.
  private void updateSchema(Schema current) {
    if (current != schema) {
      schema = current;
      columns = current.getColumnIndexes();
      columnNames =
          IntStream.range(0, current.getColumnCount())
              .mapToObj(column -> new SerializedString(current.getColumn(column).name()))
              .toArray(SerializedString[]::new);
    }
  }

  private void writeEnvelope(ChangeCursor change) throws IOException {
    ChangeType type = change.getType();
    long timestampMillis = change.getTimestampMicros() / 1000;
    generator.writeStartObject();
    generator.writeFieldName(BEFORE);
    writeRow(type == ChangeType.INSERT ? null : change.getBefore());
    generator.writeFieldName(AFTER);
    writeRow(type == ChangeType.DELETE ? null : change.getAfter());
    generator.writeFieldName(SOURCE);
    generator.writeStartObject();
    generator.writeFieldName(TABLE);
    generator.writeString(tableName);
    generator.writeFieldName(MILLIS);
    generator.writeNumber(timestampMillis);
    generator.writeEndObject();
    generator.writeFieldName(OPERATION);
    generator.writeString(
        switch (type) {
          case INSERT -> "c";
          case UPDATE -> "u";
          case DELETE -> "d";
        });
    generator.writeFieldName(MILLIS);
    generator.writeNumber(timestampMillis);
    generator.writeFieldName(MICROS);
    generator.writeNumber(change.getTimestampMicros());
    generator.writeEndObject();
  }

  private void writeKey(RowReader row) throws IOException {
    generator.writeStartObject();
    for (int slot = 0; slot < row.getSchema().getKeyColumnCount(); slot++) {
      writeField(row, row.getSchema().getKeyColumn(slot));
    }
    generator.writeEndObject();
  }

  private void writeRow(@Nullable RowReader row) throws IOException {
    if (row == null) {
      generator.writeNull();
      return;
    }
    generator.writeStartObject();
    for (int column : columns) {
      writeField(row, column);
    }
    generator.writeEndObject();
  }

  private void writeField(RowReader row, int column) throws IOException {
    generator.writeFieldName(columnNames[column]);
    if (row.isNull(column)) {
      generator.writeNull();
      return;
    }
    switch (row.getSchema().getType(column).kind()) {
      case INT -> generator.writeNumber(row.getInt(column));
      case BIGINT -> generator.writeNumber(row.getLong(column));
      case STRING ->
          generator.writeUTF8String(
              row.getArray(column), row.getContentOffset(column), row.getContentLength(column));
      default -> JsonValues.write(generator, row.getObject(column));
    }
  }
}
