package io.lodestar.core.row;

import static com.google.common.base.Preconditions.checkArgument;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.Bytes;
import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.DataType;
import io.lodestar.core.schema.Limits;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Encodes lists and maps as the canonical cells that {@link NestedCursor} describes. */
final class NestedWriter {
  private final ByteWriter output;
  private long scalarCount;

  private NestedWriter(ByteWriter output) {
    this.output = output;
  }

  /**
   * Appends the cell of {@code value}. If a part of it does not fit, appends nothing, and throws
   * {@link IllegalArgumentException} with that part's path.
   */
  static void writeValue(Column column, Object value, ByteWriter output) {
    int start = output.getLength();
    try {
      new NestedWriter(output).writeCell(column, value);
    } catch (ScalarLimitException e) {
      output.truncate(start);
      throw new IllegalArgumentException(
          "column '%s' has more than %s scalars and nulls in one value"
              .formatted(column.name(), Limits.MAX_NESTED_SCALAR_COUNT),
          e);
    } catch (IllegalArgumentException e) {
      output.truncate(start);
      throw e;
    }
  }

  /** Unlike other failures, it concerns the whole value and gets no path. */
  private static final class ScalarLimitException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private void writeCell(Column column, Object value) {
    DataType type = column.type();
    if (!type.isNested()) {
      addScalars(1);
      Cells.write(column, value, output);
      return;
    }
    int lengthOffset = output.reserve(1);
    if (type.kind() == DataType.Kind.ARRAY && value instanceof List<?> elements) {
      writeArray(column, elements.toArray());
    } else if (type.kind() == DataType.Kind.MAP && value instanceof Map<?, ?> entries) {
      writeMap(column, entries.entrySet().toArray(new Map.Entry<?, ?>[0]));
    } else if (type.kind() == DataType.Kind.ROW && value instanceof Map<?, ?> fields) {
      writeRow(column, fields);
    } else {
      throw Values.newMismatchException(column, value, null);
    }
    output.finishSizedSection(lengthOffset);
  }

  private void writeArray(Column column, @Nullable Object[] elements) {
    Column element = column.type().children().get(0);
    int nullsOffset = writeHeader(column, elements.length);
    for (int index = 0; index < elements.length; index++) {
      try {
        writeItem(element, elements[index], nullsOffset, index);
      } catch (IllegalArgumentException e) {
        throw Values.addParent(e, column, element, index);
      }
    }
  }

  private void writeMap(Column column, Map.Entry<?, ?>[] entries) {
    DataType keyType = column.type().children().get(0).type();
    Column value = column.type().children().get(1);
    int nullsOffset = writeHeader(column, entries.length);
    addScalars(entries.length);
    var keyCells = new ByteWriter();
    int[] keyOffsets = new int[entries.length + 1];
    int[] order = new int[entries.length];
    for (int index = 0; index < entries.length; index++) {
      writeKey(column, entries[index].getKey(), keyCells);
      keyOffsets[index + 1] = keyCells.getLength();
      order[index] = index;
    }
    byte[] keys = keyCells.getArray();
    IntArrays.mergeSort(
        order,
        (left, right) -> Cells.compare(keyType, keys, keyOffsets[left], keys, keyOffsets[right]));
    for (int index = 0; index < order.length; index++) {
      int keyOffset = keyOffsets[order[index]];
      if (index > 0
          && Cells.compare(keyType, keys, keyOffsets[order[index - 1]], keys, keyOffset) == 0) {
        throw Values.newDuplicateKeyException(column, Cells.read(keyType, keys, keyOffset));
      }
      output.writeBytes(keys, keyOffset, keyOffsets[order[index] + 1] - keyOffset);
      try {
        writeItem(value, entries[order[index]].getValue(), nullsOffset, index);
      } catch (IllegalArgumentException e) {
        throw Values.addParent(e, column, value, Cells.read(keyType, keys, keyOffset));
      }
    }
  }

  private static void writeKey(Column map, @Nullable Object key, ByteWriter keyCells) {
    checkArgument(key != null, "column '%s' has a null key", map.name());
    Column column = map.type().children().get(0);
    try {
      Cells.write(column, TypeCodec.of(column.type()).normalizeKey(column, key), keyCells);
    } catch (IllegalArgumentException e) {
      throw Values.addParent(e, map, column, null);
    }
  }

  /** Fields that {@code values} lacks are null. */
  private void writeRow(Column column, Map<?, ?> values) {
    List<Column> fields = column.type().children();
    int nullsOffset = output.writeZeros(Bytes.getBitmapLength(fields.size()));
    int foundCount = 0;
    for (int index = 0; index < fields.size(); index++) {
      Column field = fields.get(index);
      Object value = values.get(field.name());
      foundCount += value != null || values.containsKey(field.name()) ? 1 : 0;
      try {
        writeItem(field, value, nullsOffset, index);
      } catch (IllegalArgumentException e) {
        throw Values.addParent(e, column, field, null);
      }
    }
    if (foundCount < values.size()) {
      for (Object name : values.keySet()) {
        if (fields.stream().noneMatch(field -> field.name().equals(name))) {
          throw Values.newUnknownFieldException(column, name);
        }
      }
    }
  }

  /** Returns the offset of the null bitmap. */
  private int writeHeader(Column column, int count) {
    if (count == 0) {
      addScalars(column.type().countLeaves());
    }
    output.writeVarInt(count);
    return output.writeZeros(Bytes.getBitmapLength(count));
  }

  private void writeItem(Column column, @Nullable Object value, int nullsOffset, int index) {
    if (value == null) {
      addScalars(column.type().countLeaves());
      Bytes.setBit(output.getArray(), nullsOffset, index);
    } else {
      writeCell(column, value);
    }
  }

  private void addScalars(int count) {
    scalarCount += count;
    if (scalarCount > Limits.MAX_NESTED_SCALAR_COUNT) {
      throw new ScalarLimitException();
    }
  }
}
