package io.lodestar.parquet;

import static java.util.Objects.requireNonNull;

import com.github.luben.zstd.ZstdDecompressCtx;
import io.lodestar.parquet.column.ChunkInfo;
import io.lodestar.parquet.column.ChunkReader;
import io.lodestar.parquet.column.ColumnVector;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Visits the rows of a list of slices in list order, one run at a time. A run is the part of a
 * slice in one page. Consecutive slices of one file share requests and decoded pages, and a column
 * is decoded only when it is requested. After an exception the scanner must be closed.
 */
final class PageScanner implements Closeable {
  /** Chooses the fields and row groups to read. */
  interface Selector {
    /**
     * Returns the indexes of the fields to fetch. Called before the first run of each new layout.
     */
    BitSet selectFields(FileLayout layout);

    default boolean isGroupSelected(FileFooter.Group group) {
      return true;
    }
  }

  private final List<FileSlice> slices;
  private final Selector selector;
  private final ZstdDecompressCtx decompressor = new ZstdDecompressCtx();
  private final GroupPrefetcher prefetcher;
  private final List<ChunkReader> readers = new ArrayList<>();
  private @Nullable FileFooter footer;
  private BitSet fields = new BitSet();

  private int sliceIndex = -1;
  private int wrappedGroup = -1;

  // Rows of the file.
  private long nextRow;
  private long sliceEndRow;

  // The current run, as rows of the page, and the page's first row in its row group.
  private int startRow;
  private int endRow;
  private int pageStartRow;

  PageScanner(FooterCache footers, List<FileSlice> slices, Selector selector) {
    this.slices = slices.stream().filter(slice -> slice.startOffset() < slice.endOffset()).toList();
    this.selector = selector;
    prefetcher = new GroupPrefetcher(footers, this.slices);
  }

  /** Advances to the next run, or returns false after the last. */
  boolean next() throws IOException {
    while (true) {
      while (nextRow >= sliceEndRow) {
        if (sliceIndex + 1 == slices.size()) {
          return false;
        }
        beginSlice(++sliceIndex);
      }
      FileFooter currentFooter = requireNonNull(footer);
      int groupIndex = currentFooter.findGroup(nextRow);
      FileFooter.Group group = currentFooter.groups().get(groupIndex);
      if (groupIndex == wrappedGroup || selector.isGroupSelected(group)) {
        wrapGroup(currentFooter, groupIndex);
        beginRun(group);
        return true;
      }
      nextRow = group.getEndRow();
    }
  }

  /**
   * Extends the current run with the rows of the next slice, if they follow it in the same page.
   * That slice becomes the current one.
   */
  boolean extendRun() throws IOException {
    int pageRowCount = readers.get(FileLayout.OFFSET_INDEX).getPageEndRow() - pageStartRow;
    if (endRow == pageRowCount || sliceIndex + 1 == slices.size()) {
      return false;
    }
    FileSlice next = slices.get(sliceIndex + 1);
    if (!next.location().equals(getSlice().location())
        || requireNonNull(footer).findRows(next).startRow() != nextRow) {
      return false;
    }
    beginSlice(++sliceIndex);
    int rowCount = (int) Math.min(pageRowCount - endRow, sliceEndRow - nextRow);
    endRow += rowCount;
    nextRow += rowCount;
    return true;
  }

  FileSlice getSlice() {
    return slices.get(sliceIndex);
  }

  /** Returns the run's first row in the page. */
  int getStartRow() {
    return startRow;
  }

  int getEndRow() {
    return endRow;
  }

  /** Returns the current page of {@link FileLayout#OFFSET} or of a selected field. */
  ColumnVector readField(int field) throws IOException {
    return readers.get(field).readPage(pageStartRow);
  }

  /** Like {@link #readField}, with {@link ChunkReader#readDensePage}. */
  ColumnVector readDenseField(int field) throws IOException {
    return readers.get(field).readDensePage(pageStartRow);
  }

  @Override
  public void close() throws IOException {
    decompressor.close();
    prefetcher.close();
  }

  private void beginSlice(int index) throws IOException {
    FileSlice slice = slices.get(index);
    if (index == 0 || !slice.location().equals(slices.get(index - 1).location())) {
      beginFile();
    }
    FileFooter.Rows rows = requireNonNull(footer).findRows(slice);
    nextRow = rows.startRow();
    sliceEndRow = rows.endRow();
  }

  private void beginFile() throws IOException {
    FileFooter newFooter = prefetcher.nextFile();
    FileLayout layout = newFooter.layout();
    if (footer == null || !footer.layout().hasSameFields(layout)) {
      fields = selector.selectFields(layout);
      fields.set(FileLayout.OFFSET_INDEX);
      prefetcher.setSelection(layout, fields, selector::isGroupSelected);
      readers.clear();
      layout
          .getFields()
          .forEach(
              field -> readers.add(new ChunkReader(field.type(), field.required(), decompressor)));
    }
    footer = newFooter;
    wrappedGroup = -1;
  }

  private void wrapGroup(FileFooter currentFooter, int group) throws IOException {
    if (group == wrappedGroup) {
      return;
    }
    int[] offsets = prefetcher.nextGroup(group);
    List<ChunkInfo> chunks = currentFooter.groups().get(group).chunks();
    for (int field = fields.nextSetBit(0); field >= 0; field = fields.nextSetBit(field + 1)) {
      readers.get(field).wrap(chunks.get(field), prefetcher.getBuffer(), offsets[field]);
    }
    wrappedGroup = group;
  }

  private void beginRun(FileFooter.Group group) throws IOException {
    int groupRow = (int) (nextRow - group.firstRow());
    ChunkReader offsets = readers.get(FileLayout.OFFSET_INDEX);
    offsets.readPage(groupRow);
    pageStartRow = offsets.getPageStartRow();
    int rowCount = (int) Math.min(offsets.getPageEndRow() - groupRow, sliceEndRow - nextRow);
    startRow = groupRow - pageStartRow;
    endRow = startRow + rowCount;
    nextRow += rowCount;
  }
}
