package io.lodestar.parquet;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.Bytes;
import io.lodestar.core.change.ChangeType;
import io.lodestar.core.history.OffsetRange;
import io.lodestar.core.row.Projection;
import io.lodestar.core.schema.Schema;
import io.lodestar.core.stream.ChangeBlock;
import io.lodestar.core.stream.DecodedBlock;
import io.lodestar.parquet.column.ColumnBuffer;
import io.lodestar.parquet.column.ColumnVector;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads slices of changelog files as column-wise blocks, in list order, without assembling rows. A
 * block has the adjacent rows of one page. {@link SliceOrder#groupByFile} gives the order that
 * reads each file once. After an exception the reader must be closed.
 */
public final class BlockReader implements Closeable {
  private static final long LOWEST_BIT_OF_EACH_BYTE = 0x0101010101010101L;

  /** For each byte value, the long whose eight bytes are its bits. */
  private static final long[] BITS_AS_BYTES =
      LongStream.range(0, 256).map(BlockReader::spreadBits).toArray();

  /** The code of each {@link ChangeType}, by the first letter of its label. */
  private static final byte[] TYPE_CODES = new byte[128];

  static {
    for (ChangeType type : ChangeType.values()) {
      TYPE_CODES[type.getLabel().charAt(0)] = (byte) type.getCode();
    }
  }

  /** A column to read. {@code slot} is its value slot, or -1 for a key column. */
  private record ProjectedColumn(int column, int slot) {}

  private final Projection projection;
  private final PageScanner scanner;
  private final List<ProjectedColumn> projectedColumns = new ArrayList<>();
  private @Nullable FileLayout layout;

  /** For each row of the block, byte {@link #maskByteIndex} of its changed-column bitmap. */
  private final byte[] maskBytes = new byte[ColumnBuffer.MAX_ROW_COUNT + Long.BYTES];

  private int maskByteIndex;

  // The block's rows in the page.
  private int startRow;
  private int endRow;

  /**
   * Creates a reader. The slices of each bucket must be contiguous.
   *
   * @param columns the indexes of the columns to read, or null for all that a file has
   */
  public BlockReader(FileOpener opener, @Nullable BitSet columns, List<FileSlice> slices) {
    this(opener, columns, slices, FetchBudget.forStream(1));
  }

  public BlockReader(
      FileOpener opener, @Nullable BitSet columns, List<FileSlice> slices, FetchBudget budget) {
    SliceOrder.checkContiguous(slices);
    projection = new Projection(columns);
    scanner = new PageScanner(new FooterCache(opener), budget, slices, this::selectFields);
  }

  /** Replaces the content of {@code block} with the next changes, or returns false at the end. */
  public boolean readBlock(DecodedBlock block) throws IOException {
    if (!scanner.next()) {
      return false;
    }
    block.reset(requireNonNull(layout).getSchema(), collectRanges());
    ByteWriter output = block.getBuffer();
    writeTypes(output);
    scanner.readDenseField(FileLayout.TIMESTAMP_INDEX).copyCells(startRow, endRow, output);
    writeDistances(output);
    maskByteIndex = -1;
    for (ProjectedColumn column : projectedColumns) {
      writeColumn(column, block);
    }
    return true;
  }

  @Override
  public void close() throws IOException {
    scanner.close();
  }

  private BitSet selectFields(FileLayout newLayout) {
    checkArgument(!newLayout.isBase(), "expected a changelog file, found a base");
    layout = newLayout;
    projectedColumns.clear();
    BitSet fields = new BitSet();
    fields.set(FileLayout.TIMESTAMP_INDEX, FileLayout.PREVIOUS_OFFSET_INDEX + 1);
    fields.set(FileLayout.EXPIRED_INDEX, newLayout.hasExpiredField());
    Schema schema = newLayout.getSchema();
    for (int column = 0, nextSlot = 0; column < schema.getColumnCount(); column++) {
      int slot = schema.isKeyColumn(column) ? -1 : nextSlot++;
      if (projection.contains(column)) {
        projectedColumns.add(new ProjectedColumn(column, slot));
        fields.set(newLayout.getColumnField(column));
        if (slot >= 0) {
          fields.set(FileLayout.CHANGED_INDEX);
          fields.set(newLayout.getOldValueField(slot));
        }
      }
    }
    return fields;
  }

  /** Small buckets share a page, and so a block. */
  private List<OffsetRange> collectRanges() throws IOException {
    ColumnVector offsets = scanner.readField(FileLayout.OFFSET_INDEX);
    List<OffsetRange> ranges = new ArrayList<>();
    startRow = scanner.getStartRow();
    endRow = startRow;
    do {
      long startOffset = offsets.getLong(endRow);
      long endOffset = startOffset + scanner.getEndRow() - endRow;
      ranges.add(new OffsetRange(scanner.getSlice().bucket(), startOffset, endOffset));
      endRow = scanner.getEndRow();
    } while (scanner.extendRun());
    return ranges;
  }

  private void writeTypes(ByteWriter output) throws IOException {
    ColumnVector operations = scanner.readField(FileLayout.OPERATION_INDEX);
    byte[] labels = operations.getContents();
    int offset = output.reserve(endRow - startRow) - startRow;
    byte[] target = output.getArray();
    for (int row = startRow; row < endRow; row++) {
      target[offset + row] = TYPE_CODES[labels[operations.getContentOffset(row)]];
    }
    if (requireNonNull(layout).hasExpiredField()) {
      ColumnVector expiries = scanner.readField(FileLayout.EXPIRED_INDEX);
      for (int row = startRow; row < endRow; row++) {
        if (!expiries.isNull(row)) {
          target[offset + row] = ChangeType.EXPIRY_CODE;
        }
      }
    }
  }

  private void writeDistances(ByteWriter output) throws IOException {
    ColumnVector offsets = scanner.readField(FileLayout.OFFSET_INDEX);
    ColumnVector previousOffsets = scanner.readField(FileLayout.PREVIOUS_OFFSET_INDEX);
    int position = output.reserve((endRow - startRow) * Long.BYTES);
    byte[] target = output.getArray();
    for (int row = startRow; row < endRow; row++, position += Long.BYTES) {
      Bytes.putLong(
          target,
          position,
          previousOffsets.isNull(row) ? 0 : offsets.getLong(row) - previousOffsets.getLong(row));
    }
  }

  private void writeColumn(ProjectedColumn projected, DecodedBlock block) throws IOException {
    FileLayout fileLayout = requireNonNull(layout);
    ByteWriter output = block.getBuffer();
    int slot = projected.slot();
    ColumnVector values = scanner.readDenseField(fileLayout.getColumnField(projected.column()));
    ColumnVector oldValues =
        slot < 0 ? null : scanner.readDenseField(fileLayout.getOldValueField(slot));
    int statesOffset = output.getLength();
    writeStates(slot, values, oldValues, output);
    values.copyCells(startRow, endRow, output);
    int oldCellsOffset = output.getLength();
    if (oldValues != null) {
      oldValues.copyCells(startRow, endRow, output);
    }
    block.finishColumn(projected.column(), statesOffset, oldCellsOffset);
  }

  /** Computes eight states at a time, one in each byte of a long. */
  private void writeStates(
      int slot, ColumnVector values, @Nullable ColumnVector oldValues, ByteWriter output)
      throws IOException {
    int count = endRow - startRow;
    if (oldValues == null) {
      output.writeZeros(count);
      return;
    }
    loadMaskBytes(slot / Byte.SIZE);
    int offset = output.reserve(count + Long.BYTES);
    byte[] target = output.getArray();
    int maskBit = slot % Byte.SIZE;
    for (int index = 0; index < count; index += Long.BYTES) {
      long changed = Bytes.getLong(maskBytes, index) >>> maskBit & LOWEST_BIT_OF_EACH_BYTE;
      long nulls = BITS_AS_BYTES[(int) ~values.getPresenceBits(startRow + index) & 0xff];
      long oldNulls = BITS_AS_BYTES[(int) ~oldValues.getPresenceBits(startRow + index) & 0xff];
      Bytes.putLong(
          target,
          offset + index,
          changed * ChangeBlock.STATE_CHANGED
              | nulls * ChangeBlock.STATE_NULL
              | (changed & oldNulls) * ChangeBlock.STATE_OLD_NULL);
    }
    output.truncate(offset + count);
  }

  private void loadMaskBytes(int byteIndex) throws IOException {
    if (byteIndex == maskByteIndex) {
      return;
    }
    maskByteIndex = byteIndex;
    ColumnVector masks = scanner.readField(FileLayout.CHANGED_INDEX);
    byte[] contents = masks.getContents();
    for (int row = startRow; row < endRow; row++) {
      // The mask of a change that predates an added column can be shorter than the file's.
      boolean hasByte = !masks.isNull(row) && byteIndex < masks.getContentLength(row);
      maskBytes[row - startRow] = hasByte ? contents[masks.getContentOffset(row) + byteIndex] : 0;
    }
  }

  private static long spreadBits(long bits) {
    long bytes = 0;
    for (int bit = 0; bit < Byte.SIZE; bit++) {
      bytes |= (bits >>> bit & 1) << (bit * Byte.SIZE);
    }
    return bytes;
  }
}
