package io.lodestar.parquet;

import static java.util.Objects.requireNonNull;

import com.github.luben.zstd.ZstdDecompressCtx;
import io.lodestar.core.bytes.RetentionLimit;
import io.lodestar.core.schema.DataType;
import io.lodestar.parquet.column.ChunkInfo;
import io.lodestar.parquet.column.ChunkReader;
import io.lodestar.parquet.column.ColumnVector;
import io.lodestar.parquet.column.NestedAssembler;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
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

    /** Called once the consumer has advanced past {@code slice}. */
    default void onSliceEnd(FileSlice slice) throws IOException {}
  }

  private final List<FileSlice> slices;
  private final Selector selector;
  private final ZstdDecompressCtx decompressor = new ZstdDecompressCtx();
  private final GroupPrefetcher prefetcher;
  private final List<ChunkReader> readers = new ArrayList<>();

  /** By field, null unless it is nested and selected. */
  private @Nullable NestedAssembler[] assemblers = new NestedAssembler[0];

  private @Nullable CompletableFuture<FileFooter> firstFooter;
  private @Nullable FileFooter footer;
  private @Nullable FileLayout layout;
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
    this(footers, FetchBudget.forStream(1), slices, selector);
  }

  PageScanner(FooterCache footers, FetchBudget budget, List<FileSlice> slices, Selector selector) {
    this.slices = slices.stream().filter(slice -> slice.startOffset() < slice.endOffset()).toList();
    this.selector = selector;
    prefetcher = new GroupPrefetcher(footers, budget, this.slices);
  }

  /** Starts to read the first footers, if that is asynchronous. Must precede {@link #next}. */
  void requestFooters() {
    firstFooter = prefetcher.requestFirstFooter();
  }

  /**
   * Lets {@code successor}, which has the same budget and has requested its footers, fetch ahead
   * once all requests of this scanner have started.
   */
  void setSuccessor(PageScanner successor) {
    prefetcher.setSuccessor(successor::prefetch);
  }

  /** Advances to the next run, or returns false after the last. */
  boolean next() throws IOException {
    while (true) {
      while (nextRow >= sliceEndRow) {
        if (sliceIndex >= 0) {
          selector.onSliceEnd(getSlice());
        }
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

  FileFooter getFooter() {
    return requireNonNull(footer);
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

  /** Returns the offset that follows the run's last row, within its slice. */
  long getRunEndOffset() throws IOException {
    return Math.min(
        readField(FileLayout.OFFSET_INDEX).getLong(endRow - 1) + 1, getSlice().endOffset());
  }

  /** Returns the current page of {@link FileLayout#OFFSET} or of a selected field. */
  ColumnVector readField(int field) throws IOException {
    NestedAssembler assembler = assemblers[field];
    return assembler == null
        ? readers.get(field).readPage(pageStartRow)
        : assembler.readPage(readers.get(FileLayout.OFFSET_INDEX).getPageIndex());
  }

  /** Like {@link #readField}, with {@link ChunkReader#readDensePage}. */
  ColumnVector readDenseField(int field) throws IOException {
    NestedAssembler assembler = assemblers[field];
    return assembler == null
        ? readers.get(field).readDensePage(pageStartRow)
        : assembler.readDensePage(readers.get(FileLayout.OFFSET_INDEX).getPageIndex());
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

  private @Nullable CompletableFuture<?> prefetch() throws IOException {
    if (!slices.isEmpty()) {
      if (firstFooter == null || !firstFooter.isDone()) {
        return firstFooter;
      }
      if (firstFooter.isCompletedExceptionally()) {
        return null;
      }
      selectLayout(firstFooter.join().layout());
    }
    return prefetcher.startFetches(/* isBatchNeeded= */ false);
  }

  private void beginFile() throws IOException {
    footer = prefetcher.nextFile();
    selectLayout(footer.layout());
    wrappedGroup = -1;
  }

  private void selectLayout(FileLayout newLayout) {
    if (layout == null || !layout.hasSameFields(newLayout)) {
      layout = newLayout;
      fields = selector.selectFields(newLayout);
      fields.set(FileLayout.OFFSET_INDEX);
      readers.clear();
      newLayout.getLeaves().forEach(leaf -> readers.add(new ChunkReader(leaf, decompressor)));
      assemblers = new NestedAssembler[readers.size()];
      newLayout.forEachNestedField(this::selectLeaves);
      prefetcher.setSelection(newLayout, fields, selector::isGroupSelected);
    }
  }

  /** Selects all leaves of a nested field if its index is selected. */
  private void selectLeaves(DataType type, int field) {
    if (fields.get(field)) {
      int endLeaf = field + type.countLeaves();
      fields.set(field, endLeaf);
      assemblers[field] = new NestedAssembler(type, readers.subList(field, endLeaf));
    }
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
    pageStartRow = -1;
  }

  /** Called at the start of a page, of which only the offsets have been read. */
  private void trimPageBuffers() {
    RetentionLimit retention = RetentionLimit.forPages();
    for (int field = fields.nextSetBit(0); field >= 0; field = fields.nextSetBit(field + 1)) {
      if (field != FileLayout.OFFSET_INDEX) {
        readers.get(field).trimPageBuffers(retention);
      }
      NestedAssembler assembler = assemblers[field];
      if (assembler != null) {
        assembler.discardPage(retention);
      }
    }
  }

  private void beginRun(FileFooter.Group group) throws IOException {
    int groupRow = (int) (nextRow - group.firstRow());
    ChunkReader offsets = readers.get(FileLayout.OFFSET_INDEX);
    offsets.readPage(groupRow);
    if (pageStartRow != offsets.getPageStartRow()) {
      pageStartRow = offsets.getPageStartRow();
      trimPageBuffers();
    }
    int rowCount = (int) Math.min(offsets.getPageEndRow() - groupRow, sliceEndRow - nextRow);
    startRow = groupRow - pageStartRow;
    endRow = startRow + rowCount;
    nextRow += rowCount;
  }
}
