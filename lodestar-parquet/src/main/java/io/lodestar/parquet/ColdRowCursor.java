package io.lodestar.parquet;

import static java.util.Objects.requireNonNull;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.change.ChangeType;
import io.lodestar.core.row.Projection;
import io.lodestar.core.row.RowConverter;
import io.lodestar.parquet.column.ColumnBuffer;
import io.lodestar.parquet.column.ColumnVector;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The rows of base and changelog files that are neither deletes nor superseded, and that match a
 * filter.
 */
final class ColdRowCursor implements RowCursor, PageScanner.Selector {
  private final RowSelection selection;
  private final Projection projection;
  private final IntFunction<BucketProgress> buckets;
  private final Predicate<FileFooter.Group> groupFilter;
  private final PageScanner scanner;
  private final int[] selectedRows = new int[ColumnBuffer.MAX_ROW_COUNT];
  private byte[] encodedRow = new byte[0];
  private List<ColumnFilter> filters = List.of();
  private boolean isBase;
  private @Nullable RowAssembler assembler;

  /** Null unless the current file has a widening that the selection's schema lacks. */
  private @Nullable RowConverter converter;

  private final ByteWriter convertedValue = new ByteWriter();
  private @Nullable ColumnVector versions;
  private @Nullable ColumnVector timestamps;
  private int selectedCount;
  private int nextIndex;
  private int bucket;
  private long runEndVersion;
  private int row;
  private int keyLength;
  private int valueLength;

  ColdRowCursor(
      FooterCache footers,
      FetchBudget budget,
      List<FileSlice> slices,
      RowSelection selection,
      IntFunction<BucketProgress> buckets,
      Predicate<FileFooter.Group> groupFilter) {
    this.groupFilter = groupFilter;
    this.selection = selection;
    this.buckets = buckets;
    projection = new Projection(selection.columns());
    scanner = new PageScanner(footers, budget, slices, this);
  }

  PageScanner getScanner() {
    return scanner;
  }

  @Override
  public BitSet selectFields(FileLayout layout) {
    isBase = layout.isBase();
    if (isBase) {
      selection.checkNoDroppedColumn(layout.getSchema());
    }
    assembler = new RowAssembler(layout, projection);
    converter =
        layout.getSchema().isWidenedAfter(selection.schema().getVersion())
            ? new RowConverter(layout.getSchema())
            : null;
    filters = selection.createFilters(layout, column -> true);
    BitSet fields = new BitSet();
    fields.set(FileLayout.TIMESTAMP_INDEX);
    fields.set(FileLayout.OPERATION_INDEX, !isBase);
    assembler.addRowFields(fields);
    filters.forEach(filter -> filter.addField(fields));
    return fields;
  }

  @Override
  public boolean isGroupSelected(FileFooter.Group group) {
    return groupFilter.test(group) && filters.stream().allMatch(filter -> filter.mayMatch(group));
  }

  @Override
  public void onSliceEnd(FileSlice slice) {
    buckets.apply(slice.bucket()).recordExamined(slice.endOffset());
  }

  @Override
  public boolean next() throws IOException {
    while (nextIndex == selectedCount) {
      if (runEndVersion > 0) {
        buckets.apply(bucket).recordExamined(runEndVersion);
      }
      if (!scanner.next()) {
        return false;
      }
      selectRows();
    }
    row = selectedRows[nextIndex++];
    RowAssembler rows = requireNonNull(assembler);
    if (encodedRow.length < rows.getMaxRowLength()) {
      encodedRow = new byte[2 * rows.getMaxRowLength()];
    }
    keyLength = rows.writeKey(row, encodedRow, 0);
    valueLength = rows.writeValue(row, encodedRow, keyLength) - keyLength;
    if (converter != null) {
      narrowValue(converter);
    }
    return true;
  }

  @Override
  public Projection getProjection() {
    return projection;
  }

  @Override
  public int getBucket() {
    return bucket;
  }

  @Override
  public long getVersion() {
    return requireNonNull(versions).getLong(row);
  }

  @Override
  public long getTimestampMicros() {
    return requireNonNull(timestamps).getLong(row);
  }

  @Override
  public byte[] getArray() {
    return encodedRow;
  }

  @Override
  public int getKeyOffset() {
    return 0;
  }

  @Override
  public int getKeyLength() {
    return keyLength;
  }

  @Override
  public int getValueOffset() {
    return keyLength;
  }

  @Override
  public int getValueLength() {
    return valueLength;
  }

  @Override
  public void close() throws IOException {
    scanner.close();
  }

  /**
   * A row that is newer than the selection's schema stays as it is, unless columns are selected.
   */
  private void narrowValue(RowConverter fileConverter) {
    convertedValue.clear();
    if (fileConverter.convertValue(
        encodedRow, keyLength, selection.schema().getValueColumnCount(), convertedValue)) {
      valueLength = convertedValue.getLength();
      System.arraycopy(convertedValue.getArray(), 0, encodedRow, keyLength, valueLength);
    } else if (selection.columns() != null) {
      throw new ArithmeticException(
          "version %d of bucket %d was written after a widening, and does not fit the scan's columns %s"
              .formatted(getVersion(), bucket, selection.schema().getColumns()));
    }
  }

  /** Selects the rows of the current run. A column is not decoded once no row remains. */
  private void selectRows() throws IOException {
    FileSlice slice = scanner.getSlice();
    bucket = slice.bucket();
    SupersededVersions superseded = buckets.apply(bucket).getSuperseded();
    ColumnVector offsets = scanner.readField(FileLayout.OFFSET_INDEX);
    ColumnVector operations = isBase ? null : scanner.readField(FileLayout.OPERATION_INDEX);
    int count = 0;
    for (int candidate = scanner.getStartRow(); candidate < scanner.getEndRow(); candidate++) {
      long version = offsets.getLong(candidate);
      boolean isLive =
          version >= slice.startOffset()
              && version < slice.endOffset()
              && !superseded.contains(version)
              && (operations == null
                  || ChangelogReader.getChangeType(operations, candidate) != ChangeType.DELETE);
      selectedRows[count] = candidate;
      count += isLive ? 1 : 0;
    }
    for (int index = 0; index < filters.size() && count > 0; index++) {
      count = filters.get(index).retainMatches(scanner, selectedRows, count);
    }
    if (count > 0) {
      versions = offsets;
      timestamps = scanner.readField(FileLayout.TIMESTAMP_INDEX);
      requireNonNull(assembler).loadRows(scanner);
    }
    runEndVersion = scanner.getRunEndOffset();
    selectedCount = count;
    nextIndex = 0;
  }
}
