package io.lodestar.core.row;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.Bytes;
import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.DataType;
import io.lodestar.core.schema.Limits;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Encodes one array, map or row as the canonical cell that {@link NestedCursor} describes. Entries
 * and fields can come in any order. An item is null unless a value follows it. Invalid input throws
 * {@link IllegalArgumentException}, after which the builder is unusable.
 */
public final class NestedBuilder {
  private static final int ABSENT = -1;

  private final Column column;
  private final DataType.Kind kind;
  private final List<Column> children;
  private final Column root;
  private final NestedSize size;

  /** By child, the builders of nested items, which are reused. */
  private final @Nullable NestedBuilder[] childBuilders;

  /** Each item's key, if any, and value, in the order of arrival. */
  private final ByteWriter items = new ByteWriter();

  private final IntArrayList itemOffsets = new IntArrayList();

  /** For a row, the item of each field. */
  private final int[] itemsByField;

  private int currentChild;

  public NestedBuilder(Column column) {
    this(column, column, new NestedSize());
  }

  private NestedBuilder(Column column, Column root, NestedSize size) {
    this.column = column;
    this.root = root;
    this.size = size;
    kind = column.type().kind();
    children = column.type().children();
    childBuilders = new NestedBuilder[children.size()];
    itemsByField = new int[kind == DataType.Kind.ROW ? children.size() : 0];
    Arrays.fill(itemsByField, ABSENT);
    currentChild = children.size() - 1;
  }

  /** Returns a list or a map as a value of {@code column}. */
  static NestedValue convertValue(Column column, Object value) {
    if (value instanceof NestedValue nested && nested.getType().equals(column.type())) {
      return nested;
    }
    var builder = new NestedBuilder(column);
    builder.addItems(value);
    return builder.build();
  }

  public Column getColumn() {
    return column;
  }

  /** Starts the next element of an array. */
  public void addElement() {
    String limit =
        items.getLength() > Limits.MAX_ROW_BYTES ? Limits.MAX_ROW_BYTES + " bytes" : null;
    checkLimit(
        itemOffsets.size() > Limits.MAX_NESTED_SCALAR_COUNT
            ? Limits.MAX_NESTED_SCALAR_COUNT + " scalars and nulls"
            : limit);
    itemOffsets.add(items.getLength());
  }

  /** Starts the next entry of a map. */
  public void addEntry(@Nullable Object key) {
    checkArgument(key != null, "column '%s' has a null key", column.name());
    addElement();
    Column keyColumn = children.get(0);
    size.addLeaves(keyColumn.type());
    try {
      Cells.write(keyColumn, TypeCodec.of(keyColumn.type()).normalizeKey(keyColumn, key), items);
    } catch (IllegalArgumentException e) {
      throw Values.addParent(e, column, keyColumn, null);
    }
  }

  /**
   * Starts a field of a row. The search begins after the last field, since most input is in order.
   */
  public void addField(@Nullable Object name) {
    for (int step = 0; step < children.size(); step++) {
      currentChild = currentChild + 1 == children.size() ? 0 : currentChild + 1;
      if (children.get(currentChild).name().equals(name)) {
        checkArgument(
            itemsByField[currentChild] == ABSENT,
            "column '%s' has the field '%s' twice",
            column.name(),
            name);
        itemsByField[currentChild] = itemOffsets.size();
        addElement();
        return;
      }
    }
    throw Values.newUnknownFieldException(column, name);
  }

  /** Returns the column of the current item's value. */
  public Column getItemColumn() {
    return children.get(currentChild);
  }

  /** Gives the current item any value that {@link Values#convert} accepts. */
  public void setValue(Object value) {
    Column child = getItemColumn();
    if (child.type().isNested()) {
      beginNestedValue().addItems(value);
      endNestedValue();
    } else {
      size.addLeaves(child.type());
      Cells.write(child, value, items);
    }
  }

  /** Returns the builder of the current item's value, which {@link #endNestedValue} completes. */
  @CanIgnoreReturnValue
  public NestedBuilder beginNestedValue() {
    NestedBuilder builder = childBuilders[currentChild];
    if (builder == null) {
      builder = new NestedBuilder(getItemColumn(), root, size);
      childBuilders[currentChild] = builder;
    }
    return builder;
  }

  public void endNestedValue() {
    beginNestedValue().writeCell(items);
  }

  /** Returns {@code failure}, which concerns the current item's value, with the path to that. */
  public IllegalArgumentException addPath(IllegalArgumentException failure) {
    int item = itemOffsets.size() - 1;
    Object index =
        kind == DataType.Kind.ARRAY
            ? (Object) item
            : kind == DataType.Kind.MAP ? readKey(item) : null;
    return failure instanceof LimitException
        ? failure
        : Values.addParent(failure, column, getItemColumn(), index);
  }

  public NestedValue build() {
    var cell = new ByteWriter(items.getLength() + Bytes.getBitmapLength(itemOffsets.size()) + 16);
    writeCell(cell);
    return NestedCodec.wrapCell(column.type(), cell.getArray(), 0);
  }

  /** Unlike other failures, it concerns the whole value and gets no path. */
  private static final class LimitException extends IllegalArgumentException {
    private static final long serialVersionUID = 1L;

    LimitException(String message) {
      super(message);
    }
  }

  private void addItems(Object value) {
    if (kind == DataType.Kind.ARRAY && value instanceof List<?> elements) {
      for (Object element : elements) {
        addElement();
        setNullableValue(element);
      }
    } else if (kind != DataType.Kind.ARRAY && value instanceof Map<?, ?> entries) {
      for (Map.Entry<?, ?> entry : entries.entrySet()) {
        if (kind == DataType.Kind.MAP) {
          addEntry(entry.getKey());
        } else {
          addField(entry.getKey());
        }
        setNullableValue(entry.getValue());
      }
    } else {
      throw Values.newMismatchException(column, value, null);
    }
  }

  private void setNullableValue(@Nullable Object value) {
    try {
      if (value != null) {
        setValue(value);
      }
    } catch (IllegalArgumentException e) {
      throw addPath(e);
    }
  }

  /** Appends the cell, and clears this builder. */
  private void writeCell(ByteWriter output) {
    int count = kind == DataType.Kind.ROW ? children.size() : itemOffsets.size();
    int @Nullable [] order =
        kind == DataType.Kind.ROW ? itemsByField : kind == DataType.Kind.MAP ? sortEntries() : null;
    itemOffsets.add(items.getLength());
    int lengthOffset = output.reserve(1);
    if (kind == DataType.Kind.ROW) {
      size.addNames(column.type());
    } else {
      output.writeVarInt(count);
    }
    if (count == 0) {
      size.addLeaves(column.type());
    }
    int nullsOffset = output.writeZeros(Bytes.getBitmapLength(count));
    for (int index = 0; index < count; index++) {
      int item = order == null ? index : order[index];
      int start = item == ABSENT ? 0 : itemOffsets.getInt(item);
      int length = item == ABSENT ? 0 : itemOffsets.getInt(item + 1) - start;
      output.writeBytes(items.getArray(), start, length);
      // No cell is empty.
      if (length
          == (kind == DataType.Kind.MAP
              ? Cells.getLength(getKeyType(), items.getArray(), start)
              : 0)) {
        Bytes.setBit(output.getArray(), nullsOffset, index);
        size.addLeaves(
            children.get(kind == DataType.Kind.ROW ? index : children.size() - 1).type());
      }
    }
    output.finishSizedSection(lengthOffset);
    checkLimit(size.findExceededLimit());
    items.clear();
    itemOffsets.clear();
    Arrays.fill(itemsByField, ABSENT);
  }

  private int[] sortEntries() {
    int[] order = new int[itemOffsets.size()];
    Arrays.setAll(order, item -> item);
    IntArrays.mergeSort(order, this::compareKeys);
    for (int index = 1; index < order.length; index++) {
      if (compareKeys(order[index - 1], order[index]) == 0) {
        throw Values.newDuplicateKeyException(column, readKey(order[index]));
      }
    }
    return order;
  }

  private int compareKeys(int leftItem, int rightItem) {
    byte[] array = items.getArray();
    return Cells.compare(
        getKeyType(), array, itemOffsets.getInt(leftItem), array, itemOffsets.getInt(rightItem));
  }

  private Object readKey(int item) {
    return Cells.read(getKeyType(), items.getArray(), itemOffsets.getInt(item));
  }

  private DataType getKeyType() {
    return children.get(0).type();
  }

  private void checkLimit(@Nullable String exceededLimit) {
    if (exceededLimit != null) {
      throw new LimitException(
          "column '%s' has more than %s in one value".formatted(root.name(), exceededLimit));
    }
  }
}
