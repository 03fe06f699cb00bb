package io.lodestar.storage.index;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.MalformedDataException;
import io.lodestar.storage.index.engine.RowIterator;
import io.lodestar.storage.index.engine.RowLayout;
import io.lodestar.storage.index.engine.SymbolTable;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive encoded rows in a range of an array, with a read position. Safe to pass to a thread.
 */
public final class RowBatch {
  private final byte[] array;
  private final int offset;
  private final int length;
  private final @Nullable SymbolTable symbols;
  private int position;

  public RowBatch(byte[] array, int offset, int length) {
    this(array, offset, length, /* symbols= */ null);
  }

  /** If {@code symbols} is not null, it encodes the values. */
  public RowBatch(byte[] array, int offset, int length, @Nullable SymbolTable symbols) {
    this.symbols = symbols;
    this.array = array;
    this.offset = offset;
    this.length = length;
    this.position = offset;
  }

  public byte[] getArray() {
    return array;
  }

  public int getOffset() {
    return offset;
  }

  public int getLength() {
    return length;
  }

  public @Nullable SymbolTable getSymbols() {
    return symbols;
  }

  /** Returns the remaining rows with plain values. */
  public RowBatch decodeValues() {
    if (symbols == null) {
      return this;
    }
    var output = new ByteWriter(2 * length);
    IndexRow row = new IndexRow();
    for (int rowOffset = position; readRow(row); rowOffset = position) {
      symbols.decodeRow(array, rowOffset, output);
    }
    return new RowBatch(output.getArray(), 0, output.getLength());
  }

  /** Returns the remaining rows, which must be sorted. */
  public RowIterator iterateRows() {
    IndexRow row = new IndexRow();
    return new RowIterator() {
      @Override
      public boolean advance() {
        setRow(RowBatch.this.array, position);
        return readRow(row);
      }
    };
  }

  /**
   * Points {@code row} at the next row. Returns false at the end of the batch.
   *
   * @throws MalformedDataException if the row extends beyond the batch
   */
  public boolean readRow(IndexRow row) {
    int remainingLength = offset + length - position;
    if (remainingLength == 0) {
      return false;
    }
    if (remainingLength < RowLayout.HEADER_LENGTH
        || Integer.compareUnsigned(RowLayout.getValueLength(array, position), remainingLength) > 0
        || RowLayout.getLength(array, position) > remainingLength) {
      throw new MalformedDataException(
          "index row at offset "
              + position
              + " exceeds the remaining "
              + remainingLength
              + " bytes");
    }
    row.wrap(array, position);
    position += RowLayout.getLength(array, position);
    return true;
  }
}
