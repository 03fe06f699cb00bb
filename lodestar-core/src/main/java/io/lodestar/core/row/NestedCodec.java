package io.lodestar.core.row;

import com.google.common.collect.ForwardingList;
import com.google.common.collect.ForwardingMap;
import com.google.common.collect.Maps;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.schema.DataType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.RandomAccess;
import org.jspecify.annotations.Nullable;

/**
 * {@code ARRAY}, {@code MAP} and {@code ROW}, whose cells {@link NestedCursor} describes. {@link
 * NestedBuilder} converts their values. They have no order, and their text is JSON.
 */
final class NestedCodec extends TypeCodec {
  static final class ListValue extends ForwardingList<@Nullable Object>
      implements NestedValue, RandomAccess {
    private final DataType type;
    private final byte[] array;
    private final int offset;
    private volatile @Nullable List<@Nullable Object> decoded;

    ListValue(DataType type, byte[] array, int offset) {
      this.type = type;
      this.array = array;
      this.offset = offset;
    }

    @Override
    public DataType getType() {
      return type;
    }

    @Override
    public byte[] getArray() {
      return array;
    }

    @Override
    public int getCellOffset() {
      return offset;
    }

    @Override
    protected List<@Nullable Object> delegate() {
      List<@Nullable Object> result = decoded;
      if (result == null) {
        var cursor = new NestedCursor(type, array, offset);
        List<@Nullable Object> elements = new ArrayList<>(cursor.getCount());
        while (cursor.next()) {
          elements.add(readValue(cursor, array));
        }
        result = Collections.unmodifiableList(elements);
        decoded = result;
      }
      return result;
    }
  }

  static final class MapValue extends ForwardingMap<Object, @Nullable Object>
      implements NestedValue {
    private final DataType type;
    private final byte[] array;
    private final int offset;
    private volatile @Nullable Map<Object, @Nullable Object> decoded;

    MapValue(DataType type, byte[] array, int offset) {
      this.type = type;
      this.array = array;
      this.offset = offset;
    }

    @Override
    public DataType getType() {
      return type;
    }

    @Override
    public byte[] getArray() {
      return array;
    }

    @Override
    public int getCellOffset() {
      return offset;
    }

    @Override
    protected Map<Object, @Nullable Object> delegate() {
      Map<Object, @Nullable Object> result = decoded;
      if (result == null) {
        var cursor = new NestedCursor(type, array, offset);
        Map<Object, @Nullable Object> entries =
            Maps.newLinkedHashMapWithExpectedSize(cursor.getCount());
        while (cursor.next()) {
          Object key =
              type.kind() == DataType.Kind.ROW
                  ? type.children().get(cursor.getIndex()).name()
                  : Cells.read(cursor.getKeyType(), array, cursor.getKeyOffset());
          entries.put(key, readValue(cursor, array));
        }
        result = Collections.unmodifiableMap(entries);
        decoded = result;
      }
      return result;
    }
  }

  @Override
  public boolean isTextForm(String text) {
    return false;
  }

  @Override
  Object readCell(DataType type, byte[] array, int offset) {
    return wrapCell(type, Arrays.copyOfRange(array, offset, Cells.getContentEnd(array, offset)), 0);
  }

  /** The value and its parts keep {@code array}, which must not change. */
  static NestedValue wrapCell(DataType type, byte[] array, int offset) {
    return type.kind() == DataType.Kind.ARRAY
        ? new ListValue(type, array, offset)
        : new MapValue(type, array, offset);
  }

  @Override
  Object convertValue(DataType type, Object value) {
    throw newScalarOnlyException(type);
  }

  @Override
  Object parseText(String text) {
    throw new IllegalArgumentException("the text of a nested value must be parsed as JSON");
  }

  @Override
  void writeCell(DataType type, Object value, ByteWriter output) {
    var nested = (NestedValue) value;
    output.writeBytes(nested.getArray(), nested.getCellOffset(), nested.getCellLength());
  }

  @Override
  int compareCells(DataType type, byte[] left, int leftOffset, byte[] right, int rightOffset) {
    throw newScalarOnlyException(type);
  }

  private static @Nullable Object readValue(NestedCursor cursor, byte[] array) {
    if (cursor.isNull()) {
      return null;
    }
    DataType type = cursor.getValueType();
    return type.isNested()
        ? wrapCell(type, array, cursor.getValueOffset())
        : Cells.read(type, array, cursor.getValueOffset());
  }

  private static IllegalArgumentException newScalarOnlyException(DataType type) {
    return new IllegalArgumentException(type + " is not a scalar type");
  }
}
