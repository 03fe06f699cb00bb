package io.lodestar.storage.index.runs;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.storage.index.engine.CorruptIndexException;
import io.lodestar.storage.index.engine.RowLayout;
import io.lodestar.storage.index.engine.SymbolTable;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Verifies consecutive blocks of a {@link BlockPage}, and parses the rows that are complete in
 * them. {@link BlockWriter} describes format 4. Legacy blocks hold whole rows in {@link RowLayout}.
 */
final class BlockDecoder {
  private static final int MAX_IDLE_CAPACITY = 64 << 10;
  private static final int MIN_ROW_LENGTH = 4;

  /** The blocks' rows from {@link #nextOffset} on, without trailers. */
  private final ByteWriter rows = new ByteWriter(0);

  private boolean isLegacy;
  private @Nullable SymbolTable symbols;

  /** Whether a row starts in the blocks so far. The bytes before the first one are dropped. */
  private boolean hasRowStart;

  private int nextOffset;

  /** In format 4, the offset of the current row's version. */
  private int rowOffset;

  private long bucketKeyPart;
  private int fieldOffset;

  /** Prepares for the blocks of another page. */
  void reset(Run run) {
    isLegacy = run.getDescriptor().isLegacy();
    symbols = run.getSymbols();
    clear();
  }

  /** Frees the memory of a large row. */
  void clear() {
    rows.clearAndTrim(MAX_IDLE_CAPACITY);
    hasRowStart = false;
    nextOffset = 0;
  }

  /** Appends the block of {@code length} bytes that was read from {@code position} of the file. */
  void addBlock(RunFile file, long position, byte[] array, int offset, int length)
      throws CorruptIndexException {
    file.verifySection(position, array, offset, length - RunFile.CHECKSUM_LENGTH);
    int end =
        offset + length - (isLegacy ? RunFile.CHECKSUM_LENGTH : PagedBlockIndex.TRAILER_LENGTH);
    int start =
        isLegacy || hasRowStart
            ? offset
            : offset + ((array[end] & 0xff) | (array[end + 1] & 0xff) << Byte.SIZE);
    if (nextOffset > 0) {
      int remainingLength = rows.getLength() - nextOffset;
      System.arraycopy(rows.getArray(), nextOffset, rows.getArray(), 0, remainingLength);
      rows.truncate(remainingLength);
      nextOffset = 0;
    }
    if (start < end) {
      hasRowStart = true;
      rows.writeBytes(array, start, end - start);
    }
  }

  /** Moves to the next row, or returns false if the blocks so far do not have all of it. */
  boolean advance() {
    byte[] array = rows.getArray();
    // No row is shorter than this, and no varint of a row's length is longer.
    if (rows.getLength() - nextOffset < MIN_ROW_LENGTH) {
      return false;
    }
    if (isLegacy) {
      rowOffset = nextOffset;
      nextOffset += RowLayout.getLength(array, rowOffset);
      bucketKeyPart = RowLayout.getBucketKeyPart(RowLayout.getSortKey(array, rowOffset));
      return true;
    }
    fieldOffset = nextOffset;
    int bodyLength = (int) readField(array);
    if (bodyLength == 0 || bodyLength > rows.getLength() - fieldOffset) {
      return false;
    }
    nextOffset = fieldOffset + bodyLength;
    long field = readField(array);
    bucketKeyPart = ((field & 1) == 0 ? bucketKeyPart : Long.MIN_VALUE) + (field >>> 1 << 32);
    rowOffset = fieldOffset;
    return true;
  }

  /** Returns the {@link RowLayout#getBucketKeyPart} of the current row. */
  long getBucketKeyPart() {
    return bucketKeyPart;
  }

  boolean hasKey(byte[] key) {
    byte[] array = rows.getArray();
    if (isLegacy) {
      return RowLayout.hasKey(array, rowOffset, key, 0, key.length);
    }
    fieldOffset = rowOffset;
    long unusedVersion = readField(array);
    int keyLength = (int) readField(array);
    return Arrays.equals(array, fieldOffset, fieldOffset + keyLength, key, 0, key.length);
  }

  /**
   * Replaces the content of {@code output} with the current row in {@link RowLayout}.
   *
   * @param outputSymbols encodes the value unless it is null or the value is empty
   */
  void copyRow(@Nullable SymbolTable outputSymbols, ByteWriter output) {
    byte[] array = rows.getArray();
    long version;
    int keyLength;
    if (isLegacy) {
      version = RowLayout.getVersion(array, rowOffset);
      keyLength = RowLayout.getKeyLength(array, rowOffset);
      fieldOffset = rowOffset + RowLayout.HEADER_LENGTH;
    } else {
      fieldOffset = rowOffset;
      version = readField(array) - 1;
      keyLength = (int) readField(array);
    }
    output.clear();
    output.reserve(RowLayout.HEADER_LENGTH);
    int valueOffset = fieldOffset + keyLength;
    if (symbols == outputSymbols || valueOffset == nextOffset) {
      output.writeBytes(array, fieldOffset, nextOffset - fieldOffset);
    } else {
      output.writeBytes(array, fieldOffset, keyLength);
      convertValue(array, valueOffset, outputSymbols, output);
    }
    RowLayout.writeHeader(
        output.getArray(),
        0,
        bucketKeyPart | RowLayout.hashKey(array, fieldOffset, keyLength),
        version,
        keyLength,
        output.getLength() - RowLayout.HEADER_LENGTH - keyLength);
  }

  private void convertValue(
      byte[] array, int valueOffset, @Nullable SymbolTable outputSymbols, ByteWriter output) {
    if (symbols != null && outputSymbols != null) {
      var value = new ByteWriter();
      symbols.decodeValue(array, valueOffset, value);
      outputSymbols.encodeValue(value.getArray(), 0, value.getLength(), output);
    } else if (symbols != null) {
      symbols.decodeValue(array, valueOffset, output);
    } else if (outputSymbols != null) {
      outputSymbols.encodeValue(array, valueOffset, nextOffset - valueOffset, output);
    }
  }

  private long readField(byte[] array) {
    int offset = fieldOffset;
    long next = array[offset++];
    long value = next & 0x7f;
    for (int shift = 7; next < 0; shift += 7) {
      next = array[offset++];
      value |= (next & 0x7f) << shift;
    }
    fieldOffset = offset;
    return value;
  }
}
