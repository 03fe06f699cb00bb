package io.lodestar.core.stream;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.Bytes;
import io.lodestar.core.bytes.MalformedDataException;
import io.lodestar.core.change.ChangeBatch;
import io.lodestar.core.change.ChangeType;
import io.lodestar.core.change.ChangeWriter;
import io.lodestar.core.row.RowReader;
import io.lodestar.core.schema.Schema;
import java.util.ArrayList;
import java.util.List;

/** Converts the changes of a cursor to the row-wise encoding of the log. */
public final class ChangeBatches {
  private ChangeBatches() {}

  /** Consumes {@code cursor}. The batches have its projection. */
  public static List<ChangeBatch> copyOf(ChangeCursor cursor) {
    List<ChangeBatch> batches = new ArrayList<>();
    int[] keyColumns = cursor.getProjection().listKeyColumns(cursor.getSchema());
    var changes = new ByteWriter();
    var key = new ByteWriter();
    var value = new ByteWriter();
    for (boolean hasChange = cursor.next(); hasChange; ) {
      int bucket = cursor.getBucket();
      long baseOffset = cursor.getOffset();
      long timestampMicros = cursor.getTimestampMicros();
      int changeCount = 0;
      changes.clear();
      do {
        writeChange(cursor, keyColumns, key, value, changes);
        changeCount++;
        hasChange = cursor.next();
      } while (hasChange
          && cursor.getBucket() == bucket
          && cursor.getTimestampMicros() == timestampMicros);
      byte[] array = changes.toByteArray();
      batches.add(
          new ChangeBatch(
              bucket,
              baseOffset,
              timestampMicros,
              changeCount,
              array,
              0,
              array.length,
              cursor.getProjection()));
    }
    return batches;
  }

  private static void writeChange(
      ChangeCursor cursor, int[] keyColumns, ByteWriter key, ByteWriter value, ByteWriter output) {
    ChangeType type = cursor.getType();
    RowReader row = type == ChangeType.DELETE ? cursor.getBefore() : cursor.getAfter();
    Schema schema = row.getSchema();
    key.clear();
    for (int column : keyColumns) {
      if (row.isNull(column)) {
        throw new MalformedDataException(
            "key column " + column + " is null at offset " + cursor.getOffset());
      }
      row.copyCell(column, key);
    }
    value.clear();
    value.writeVarInt(schema.getValueColumnCount());
    int nullsOffset = value.writeZeros(Bytes.getBitmapLength(schema.getValueColumnCount()));
    for (int slot = 0; slot < schema.getValueColumnCount(); slot++) {
      if (row.isNull(schema.getValueColumn(slot))) {
        Bytes.setBit(value.getArray(), nullsOffset, slot);
      } else {
        row.copyCell(schema.getValueColumn(slot), value);
      }
    }
    ChangeWriter.writeHeader(
        output,
        cursor.isExpired() ? ChangeType.EXPIRY_CODE : type.getCode(),
        cursor.getPreviousOffset());
    output.writeSizedBytes(key.getArray(), 0, key.getLength());
    output.writeSizedBytes(value.getArray(), 0, value.getLength());
    if (type == ChangeType.UPDATE) {
      ChangeWriter.writeUndo(output, cursor.getBefore(), row);
    }
  }
}
