package io.lodestar.parquet;

import static com.google.common.base.Preconditions.checkArgument;

import io.lodestar.core.change.ChangeBatch;
import io.lodestar.core.change.ChangeReader;
import io.lodestar.core.change.ChangeType;
import io.lodestar.parquet.column.ColumnVector;
import java.io.Closeable;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Predicate;

/** The first pass of a scan: adds the previous offsets of changes to their buckets' windows. */
final class SupersededCollector implements PageScanner.Selector, Closeable {
  private final RowSelection selection;
  private final IntFunction<BucketProgress> buckets;
  private final Predicate<FileFooter.Group> groupFilter;
  private final PageScanner scanner;
  private List<ColumnFilter> keyFilters = List.of();

  SupersededCollector(
      FooterCache footers,
      FetchBudget budget,
      List<FileSlice> slices,
      RowSelection selection,
      IntFunction<BucketProgress> buckets,
      Predicate<FileFooter.Group> groupFilter) {
    this.groupFilter = groupFilter;
    this.selection = selection;
    this.buckets = buckets;
    scanner = new PageScanner(footers, budget, slices, this);
  }

  PageScanner getScanner() {
    return scanner;
  }

  @Override
  public BitSet selectFields(FileLayout layout) {
    checkArgument(!layout.isBase(), "expected a changelog file, found a base");
    // A change has the key of the row that it replaces.
    keyFilters = selection.createFilters(layout, selection.schema()::isKeyColumn);
    BitSet fields = new BitSet();
    fields.set(FileLayout.PREVIOUS_OFFSET_INDEX);
    return fields;
  }

  @Override
  public boolean isGroupSelected(FileFooter.Group group) {
    return groupFilter.test(group)
        && keyFilters.stream().allMatch(filter -> filter.mayMatch(group));
  }

  @Override
  public void onSliceEnd(FileSlice slice) {
    buckets.apply(slice.bucket()).recordCollected(slice.endOffset());
  }

  void collectFiles() throws IOException {
    while (scanner.next()) {
      BucketProgress progress = buckets.apply(scanner.getSlice().bucket());
      SupersededVersions superseded = progress.getSuperseded();
      ColumnVector previousOffsets = scanner.readField(FileLayout.PREVIOUS_OFFSET_INDEX);
      for (int row = scanner.getStartRow(); row < scanner.getEndRow(); row++) {
        if (!previousOffsets.isNull(row)) {
          superseded.add(previousOffsets.getLong(row));
        }
      }
      progress.recordCollected(scanner.getRunEndOffset());
    }
  }

  /** {@code source} must continue where the files end. */
  void collectHotLog(ChangeSource source) throws IOException {
    ChangeReader change = new ChangeReader();
    for (ChangeBatch batch = source.readBatch(); batch != null; batch = source.readBatch()) {
      BucketProgress progress = buckets.apply(batch.bucket());
      SupersededVersions superseded = progress.getSuperseded();
      change.wrap(batch);
      while (change.next()) {
        if (change.getType() != ChangeType.INSERT) {
          superseded.add(change.getPreviousOffset());
        }
        progress.recordCollected(change.getOffset() + 1);
      }
    }
  }

  @Override
  public void close() throws IOException {
    scanner.close();
  }
}
