package io.lodestar.kafka.log;

import static io.lodestar.kafka.log.CellJson.encodeText;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.change.ChangeType;
import io.lodestar.core.row.RowReader;
import io.lodestar.core.schema.DataType;
import io.lodestar.core.schema.Schema;
import io.lodestar.core.stream.ChangeCursor;
import io.lodestar.kafka.table.TopicName;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Writes a change's key, followed by its value, into a reused buffer. The names of tables and
 * columns are ASCII identifiers, so they need no escapes.
 */
final class RecordJson {
  private static final int MAX_RETAINED_BYTES = 64 << 10;
  private static final byte[] BEFORE = encodeText("{\"before\":");
  private static final byte[] AFTER = encodeText(",\"after\":");
  private static final byte[] INSERT = encodeText("},\"op\":\"c\",\"ts_ms\":");
  private static final byte[] UPDATE = encodeText("},\"op\":\"u\",\"ts_ms\":");
  private static final byte[] DELETE = encodeText("},\"op\":\"d\",\"ts_ms\":");
  private static final byte[] EXPIRED = encodeText(",\"expired\":true");
  private static final byte[] MICROS = encodeText(",\"ts_us\":");

  /** {@code prefix} has all that precedes the value: a brace or comma, the name and a colon. */
  private record Field(int column, DataType type, byte[] prefix) {}

  private final boolean hasEnvelopes;
  private final byte[] sourcePrefix;
  private final ByteWriter output = new ByteWriter();
  private final CellJson cells = new CellJson(output);
  private @Nullable Schema schema;
  private Field[] keyFields = {};
  private Field[] rowFields = {};
  private int keyLength;
  private boolean isExpired;

  RecordJson(TopicName topic) {
    hasEnvelopes = topic.hasEnvelopes();
    sourcePrefix = encodeText(",\"source\":{\"table\":\"" + topic.table() + "\",\"ts_ms\":");
  }

  byte[] getArray() {
    return output.getArray();
  }

  int getKeyLength() {
    return keyLength;
  }

  boolean isExpired() {
    return isExpired;
  }

  /** Returns 0 for a tombstone. */
  int getValueLength() {
    return output.getLength() - keyLength;
  }

  void writeChange(ChangeCursor change) {
    output.clearAndTrim(MAX_RETAINED_BYTES);
    boolean isDelete = change.getType() == ChangeType.DELETE;
    isExpired = isDelete && change.isExpired();
    RowReader row = isDelete ? change.getBefore() : change.getAfter();
    updateSchema(row.getSchema());
    writeFields(row, keyFields);
    keyLength = output.getLength();
    if (hasEnvelopes) {
      writeEnvelope(change);
    } else if (!isDelete) {
      writeFields(row, rowFields);
    }
  }

  @SuppressWarnings("ReferenceEquality") // Comparing the columns would cost more than writing them.
  private void updateSchema(Schema current) {
    if (current != schema) {
      schema = current;
      keyFields =
          createFields(
              current,
              IntStream.range(0, current.getKeyColumnCount()).map(current::getKeyColumn).toArray());
      rowFields = createFields(current, current.getColumnIndexes());
    }
  }

  private static Field[] createFields(Schema schema, int[] columns) {
    var fields = new Field[columns.length];
    for (int index = 0; index < columns.length; index++) {
      String prefix =
          (index == 0 ? "{\"" : ",\"") + schema.getColumn(columns[index]).name() + "\":";
      fields[index] = new Field(columns[index], schema.getType(columns[index]), encodeText(prefix));
    }
    return fields;
  }

  private void writeEnvelope(ChangeCursor change) {
    ChangeType type = change.getType();
    long timestampMillis = change.getTimestampMicros() / 1000;
    output.writeBytes(BEFORE);
    writeFields(type == ChangeType.INSERT ? null : change.getBefore(), rowFields);
    output.writeBytes(AFTER);
    writeFields(type == ChangeType.DELETE ? null : change.getAfter(), rowFields);
    output.writeBytes(sourcePrefix);
    cells.writeNumber(timestampMillis);
    output.writeBytes(
        switch (type) {
          case INSERT -> INSERT;
          case UPDATE -> UPDATE;
          case DELETE -> DELETE;
        });
    cells.writeNumber(timestampMillis);
    output.writeBytes(MICROS);
    cells.writeNumber(change.getTimestampMicros());
    if (isExpired) {
      output.writeBytes(EXPIRED);
    }
    output.writeByte('}');
  }

  private void writeFields(@Nullable RowReader row, Field[] fields) {
    if (row == null) {
      output.writeBytes(CellJson.NULL);
      return;
    }
    for (Field field : fields) {
      output.writeBytes(field.prefix());
      cells.writeCell(row, field.column(), field.type());
    }
    output.writeByte('}');
  }
}
