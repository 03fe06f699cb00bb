package io.lodestar.core.row;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.Bytes;
import io.lodestar.core.bytes.MalformedDataException;
import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.DataType;
import io.lodestar.core.schema.Limits;
import java.util.List;

/**
 * Checks that an untrusted nested cell is canonical. Parquet stores only its scalars, so any other
 * cell would have different bytes in history than in the index.
 */
final class NestedValidator {
  private final ByteReader input;
  private final NestedSize size = new NestedSize();

  private NestedValidator(ByteReader input) {
    this.input = input;
  }

  /** {@code offset} and {@code length} are those of the cell's content. */
  static boolean isValid(DataType type, byte[] array, int offset, int length) {
    try {
      new NestedValidator(new ByteReader(array, offset, length)).validateContent(type, length);
      return true;
    } catch (MalformedDataException e) {
      return false;
    }
  }

  private void validateContent(DataType type, int length) {
    long end = (long) input.getPosition() + length;
    List<Column> children = type.children();
    boolean isRow = type.kind() == DataType.Kind.ROW;
    Column key = type.kind() == DataType.Kind.MAP ? children.get(0) : null;
    int count = isRow ? children.size() : input.readVarInt();
    check(count <= Limits.MAX_NESTED_SCALAR_COUNT);
    if (isRow) {
      size.addNames(type);
    } else if (count == 0) {
      size.addLeaves(type);
    }
    byte[] array = input.getArray();
    int nullsOffset = input.skip(Bytes.getBitmapLength(count));
    check(
        count % Byte.SIZE == 0
            || (array[input.getPosition() - 1] & 0xff) >>> (count % Byte.SIZE) == 0);
    int lastKeyOffset = 0;
    for (int index = 0; index < count; index++) {
      if (key != null) {
        int keyOffset = input.getPosition();
        validateCell(key);
        check(index == 0 || Cells.compare(key.type(), array, lastKeyOffset, array, keyOffset) < 0);
        lastKeyOffset = keyOffset;
      }
      Column child = children.get(isRow ? index : children.size() - 1);
      if (Bytes.getBit(array, nullsOffset, index)) {
        size.addLeaves(child.type());
      } else {
        validateCell(child);
      }
      check(size.findExceededLimit() == null);
    }
    check(input.getPosition() == end);
  }

  private void validateCell(Column column) {
    if (column.type().isNested()) {
      validateContent(column.type(), input.readVarInt());
    } else {
      size.addLeaves(column.type());
      Cells.validate(column, input);
    }
  }

  private static void check(boolean isCanonical) {
    if (!isCanonical) {
      throw new MalformedDataException("the nested cell is not canonical");
    }
  }
}
