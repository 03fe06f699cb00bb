package io.lodestar.core.row;

import io.lodestar.core.schema.DataType;

/**
 * A value of a nested type, which is also an unmodifiable List or Map. It holds its cell, and
 * decodes one level at its first use as a collection, so a row that is only passed on stays as
 * small as it is stored.
 */
public sealed interface NestedValue permits NestedCodec.ListValue, NestedCodec.MapValue {
  DataType getType();

  /** Returns the array that holds the cell. It must not be modified. */
  byte[] getArray();

  int getCellOffset();

  default int getCellLength() {
    return Cells.getLength(getType(), getArray(), getCellOffset());
  }
}
