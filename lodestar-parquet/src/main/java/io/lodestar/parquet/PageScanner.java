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

  private final FooterCache footers;
  private final List<FileSlice> slices;
  private final Selector selector;
  private final ZstdDecompressCtx decompressor = new ZstdDecompressCtx();
  private final ChunkFetcher fetcher = new ChunkFetcher();
  private final List<ChunkReader> readers = new ArrayList<>();
  private @Nullable RangeSource source;
  private @Nullable FileFooter footer;
  private BitSet fields = new BitSet();

  /** The row groups that the current and the directly following slices of this file need. */
  private final BitSet neededGroups = new BitSet();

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
    this.footers = footers;
    this.slices = slices.stream().filter(slice -> slice.startOffset() < slice.endOffset()).toList();
    this.selector = selector;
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
      if (neededGroups.get(groupIndex)) {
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
        || getFirstRow(findRange(next), next) != nextRow) {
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
    closeSource();
  }

  private void closeSource() throws IOException {
    RangeSource openSource = source;
    source = null;
    if (openSource != null) {
      openSource.close();
    }
  }

  private void beginSlice(int index) throws IOException {
    FileSlice slice = slices.get(index);
    if (index == 0 || !slice.location().equals(slices.get(index - 1).location())) {
      beginFile(index);
    }
    BucketRange range = findRange(slice);
    nextRow = getFirstRow(range, slice);
    sliceEndRow = getEndRow(range, slice);
  }

  private void beginFile(int firstSlice) throws IOException {
    closeSource();
    FileSlice first = slices.get(firstSlice);
    source = footers.openFile(first);
    FileFooter newFooter = footers.getFooter(first, source);
    FileLayout layout = newFooter.layout();
    if (footer == null || !footer.layout().hasSameFields(layout)) {
      fields = selector.selectFields(layout);
      fields.set(FileLayout.OFFSET_INDEX);
      readers.clear();
      layout
          .getFields()
          .forEach(
              field -> readers.add(new ChunkReader(field.type(), field.required(), decompressor)));
    }
    footer = newFooter;
    fetcher.clear();
    wrappedGroup = -1;
    neededGroups.clear();
    for (int index = firstSlice;
        index < slices.size() && slices.get(index).location().equals(first.location());
        index++) {
      FileSlice slice = slices.get(index);
      BucketRange range = findRange(slice);
      if (range.rowCount() > 0) {
        int lastGroup = newFooter.findGroup(getEndRow(range, slice) - 1);
        for (int group = newFooter.findGroup(getFirstRow(range, slice));
            group <= lastGroup;
            group++) {
          neededGroups.set(group, selector.isGroupSelected(newFooter.groups().get(group)));
        }
      }
    }
  }

  private BucketRange findRange(FileSlice slice) throws CorruptFileException {
    return requireNonNull(footer).getRange(slice);
  }

  /** The versions of a base are sparse, so its slices are widened to their whole range. */
  private long getFirstRow(BucketRange range, FileSlice slice) {
    return range.firstRow() + (isBase() ? 0 : slice.startOffset() - range.startOffset());
  }

  private long getEndRow(BucketRange range, FileSlice slice) {
    return range.firstRow()
        + (isBase() ? range.rowCount() : slice.endOffset() - range.startOffset());
  }

  private boolean isBase() {
    return requireNonNull(footer).layout().isBase();
  }

  private void wrapGroup(FileFooter currentFooter, int group) throws IOException {
    if (group == wrappedGroup) {
      return;
    }
    if (fetcher.getChunkOffsets(group) == null) {
      BitSet groups = (BitSet) neededGroups.clone();
      groups.clear(0, group);
      fetcher.fetch(
          requireNonNull(source), getSlice().getFileName(), currentFooter, fields, groups);
    }
    int[] offsets = requireNonNull(fetcher.getChunkOffsets(group));
    List<ChunkInfo> chunks = currentFooter.groups().get(group).chunks();
    for (int field = fields.nextSetBit(0); field >= 0; field = fields.nextSetBit(field + 1)) {
      readers.get(field).wrap(chunks.get(field), fetcher.getArray(), offsets[field]);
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
