package io.lodestar.parquet;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.Bytes;
import io.lodestar.core.change.ChangeBatch;
import io.lodestar.core.change.ChangeConverter;
import io.lodestar.core.change.ChangeReader;
import io.lodestar.core.change.ChangeType;
import io.lodestar.core.change.ChangeWriter;
import io.lodestar.core.row.Projection;
import io.lodestar.parquet.column.ColumnVector;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads slices of changelog files as change batches, in list order. {@link SliceOrder#groupByFile}
 * gives the order that reads each file once.
 *
 * <p>A batch is a run of changes with one timestamp, not necessarily one log entry. A change has
 * the value columns of its file's schema, so it can be longer than the original, by null columns
 * that were added before it was tiered.
 */
public final class ChangelogReader implements ChangeSource {
  /** Keeps the batches' arrays below the size that a garbage collector treats as a large object. */
  private static final int MAX_ARRAY_BYTES = 256 << 10;

  private static final int MAX_PREFIX_LENGTH = 5;

  private final Projection projection;
  private final PageScanner scanner;
  private final ByteWriter output = new ByteWriter();
  private final IntArrayList changeOffsets = new IntArrayList();
  private final ArrayDeque<ChangeBatch> batches = new ArrayDeque<>();
  private @Nullable RowAssembler assembler;
  private boolean hasExpiredField;
  private int nextRow;
  private int maxSchemaVersion = Integer.MAX_VALUE;

  /** Null unless the current file has a widening after {@link #maxSchemaVersion}. */
  private @Nullable ChangeConverter converter;

  /**
   * Creates a reader. The slices of each bucket must be contiguous.
   *
   * @param columns the indexes of the columns to read, or null for all that a file has. The others
   *     are null.
   */
  public ChangelogReader(FileOpener opener, @Nullable BitSet columns, List<FileSlice> slices) {
    this(new FooterCache(opener), columns, slices);
  }

  ChangelogReader(FooterCache footers, @Nullable BitSet columns, List<FileSlice> slices) {
    SliceOrder.checkContiguous(slices);
    projection = new Projection(columns);
    scanner = new PageScanner(footers, slices, this::selectFields);
  }

  /**
   * Makes the changes that were written up to {@code version} decodable with that version, although
   * their file may have been written after a widening. Call it before the first read.
   */
  @CanIgnoreReturnValue
  public ChangelogReader limitSchemaVersion(int version) {
    maxSchemaVersion = version;
    return this;
  }

  @Override
  public @Nullable ChangeBatch readBatch() throws IOException {
    if (batches.isEmpty()) {
      if (nextRow == scanner.getEndRow()) {
        if (!scanner.next()) {
          return null;
        }
        nextRow = scanner.getStartRow();
      }
      int startRow = nextRow;
      encodeChanges();
      addBatches(startRow);
    }
    return converter == null ? batches.remove() : converter.convertBatch(batches.remove());
  }

  @Override
  public void close() throws IOException {
    scanner.close();
  }

  /** Decodes a value of {@link FileLayout#OPERATION}, whose labels differ in their first letter. */
  static ChangeType getChangeType(ColumnVector operations, int row) {
    byte letter = operations.getContents()[operations.getContentOffset(row)];
    return letter == 'u'
        ? ChangeType.UPDATE
        : letter == 'i' ? ChangeType.INSERT : ChangeType.DELETE;
  }

  private BitSet selectFields(FileLayout layout) {
    checkArgument(!layout.isBase(), "expected a changelog file, found a base");
    assembler = new RowAssembler(layout, projection);
    converter =
        layout.getSchema().isWidenedAfter(maxSchemaVersion)
            ? new ChangeConverter(layout.getSchema(), maxSchemaVersion)
            : null;
    BitSet fields = new BitSet();
    fields.set(FileLayout.TIMESTAMP_INDEX, FileLayout.PREVIOUS_OFFSET_INDEX + 1);
    hasExpiredField = layout.hasExpiredField();
    fields.set(FileLayout.EXPIRED_INDEX, hasExpiredField);
    fields.set(FileLayout.CHANGED_INDEX, assembler.hasValueColumns());
    assembler.addRowFields(fields);
    assembler.addOldValueFields(fields);
    return fields;
  }

  /** Encodes the next rows of the current run into {@link #output}. */
  private void encodeChanges() throws IOException {
    RowAssembler rows = requireNonNull(assembler);
    rows.loadRows(scanner);
    rows.loadOldValues(scanner);
    ColumnVector operations = scanner.readField(FileLayout.OPERATION_INDEX);
    ColumnVector previousOffsets = scanner.readField(FileLayout.PREVIOUS_OFFSET_INDEX);
    ColumnVector masks =
        rows.hasValueColumns() ? scanner.readField(FileLayout.CHANGED_INDEX) : null;
    ColumnVector expiries = hasExpiredField ? scanner.readField(FileLayout.EXPIRED_INDEX) : null;
    output.clear();
    changeOffsets.clear();
    // Neighboring values mostly have length prefixes of the same length.
    int valuePrefixLength = 1;
    for (int endRow = scanner.getEndRow();
        nextRow < endRow && output.getLength() < MAX_ARRAY_BYTES;
        nextRow++) {
      changeOffsets.add(output.getLength());
      ChangeType type = getChangeType(operations, nextRow);
      ChangeWriter.writeHeader(
          output,
          expiries == null || expiries.isNull(nextRow) ? type.getCode() : ChangeType.EXPIRY_CODE,
          type == ChangeType.INSERT ? ChangeReader.NO_OFFSET : previousOffsets.getLong(nextRow));
      int position = output.reserve(rows.getMaxRowLength() + 3 * MAX_PREFIX_LENGTH);
      byte[] array = output.getArray();
      position = finishSection(array, position, 1, rows.writeKey(nextRow, array, position + 1));
      int valueOffset = position + valuePrefixLength;
      int valueEnd = rows.writeValue(nextRow, array, valueOffset);
      position = finishSection(array, position, valuePrefixLength, valueEnd);
      valuePrefixLength = Bytes.getVarIntLength(valueEnd - valueOffset);
      if (type == ChangeType.UPDATE) {
        position =
            finishSection(array, position, 1, rows.writeUndo(nextRow, masks, array, position + 1));
      }
      output.truncate(position);
    }
    changeOffsets.add(output.getLength());
  }

  /**
   * Writes the length prefix of a section, moves the section if the prefix needs other than {@code
   * reservedLength} bytes, and returns its end.
   */
  private static int finishSection(byte[] array, int prefixOffset, int reservedLength, int end) {
    int length = end - prefixOffset - reservedLength;
    int prefixLength = Bytes.getVarIntLength(length);
    if (prefixLength != reservedLength) {
      System.arraycopy(
          array, prefixOffset + reservedLength, array, prefixOffset + prefixLength, length);
    }
    return Bytes.putVarLong(array, prefixOffset, length) + length;
  }

  /**
   * Divides the encoded changes of the rows from {@code firstRow} wherever the timestamp changes.
   */
  private void addBatches(int firstRow) throws IOException {
    ColumnVector offsets = scanner.readField(FileLayout.OFFSET_INDEX);
    ColumnVector timestamps = scanner.readField(FileLayout.TIMESTAMP_INDEX);
    byte[] array = output.toByteArray();
    int bucket = scanner.getSlice().bucket();
    for (int start = firstRow, end = firstRow + 1; start < nextRow; end++) {
      long timestampMicros = timestamps.getLong(start);
      if (end == nextRow || timestamps.getLong(end) != timestampMicros) {
        int arrayOffset = changeOffsets.getInt(start - firstRow);
        batches.add(
            new ChangeBatch(
                bucket,
                offsets.getLong(start),
                timestampMicros,
                end - start,
                array,
                arrayOffset,
                changeOffsets.getInt(end - firstRow) - arrayOffset,
                projection));
        start = end;
      }
    }
  }
}
