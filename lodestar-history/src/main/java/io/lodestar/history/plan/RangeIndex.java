package io.lodestar.history.plan;

import static com.google.common.base.Preconditions.checkArgument;

import io.lodestar.core.history.OffsetRange;
import io.lodestar.core.history.VersionRange;
import io.lodestar.core.schema.Schema;
import io.lodestar.history.blob.BlobStore;
import io.lodestar.history.metadata.Base;
import io.lodestar.history.metadata.BasePage;
import io.lodestar.history.metadata.Head;
import io.lodestar.history.metadata.Segment;
import io.lodestar.history.metadata.SegmentIndex;
import io.lodestar.history.metadata.TableStore;
import io.lodestar.parquet.BaseFallback;
import io.lodestar.parquet.BucketHistory;
import io.lodestar.parquet.ChangelogReader;
import io.lodestar.parquet.FileOpener;
import io.lodestar.parquet.FileSlice;
import io.lodestar.parquet.RowCursor;
import io.lodestar.parquet.RowSelection;
import io.lodestar.parquet.SliceOrder;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Searches the history of one head. A search reads the frontiers of log2(segments) segments, then
 * the indexes that overlap the result. Blocks.
 */
public final class RangeIndex {
  private final TableStore store;
  private final Head head;
  private final SegmentSearch search;

  public RangeIndex(TableStore store, Head head) {
    this.store = store;
    this.head = head;
    search = new SegmentSearch(store, head.segments());
  }

  public TableStore getStore() {
    return store;
  }

  public Head getHead() {
    return head;
  }

  /**
   * Returns the first {@code maxCount} entries that overlap the tiered part of {@code range}. They
   * are contiguous, and the first contains the start offset.
   */
  public List<SegmentIndex.Entry> findEntries(OffsetRange range, int maxCount) {
    return findEntries(List.of(range), maxCount, Integer.MAX_VALUE).getFirst();
  }

  /**
   * Returns the entries of each of {@code ranges}, until there are {@code maxTotalCount} in all.
   */
  List<List<SegmentIndex.Entry>> findEntries(
      List<OffsetRange> ranges, int maxCount, int maxTotalCount) {
    return new EntrySearch(store, head, search, ranges, maxCount).findEntries(maxTotalCount);
  }

  /**
   * Returns the first stored entry with a change at or after {@code timestamp}, or null. No such
   * change may have expired.
   */
  public SegmentIndex.@Nullable Entry findEntryByTime(int bucket, long timestamp) {
    return readEntries(bucket, SegmentSearch.Target.ofTime(bucket, timestamp)).stream()
        .filter(entry -> entry.range().maxTimestamp() >= timestamp)
        .findFirst()
        .orElse(null);
  }

  /**
   * Returns the timestamp of the bucket's last change up to {@code maxTimestamp}, or of an earlier
   * one in the same file, or 0 if there is none.
   */
  public long findFloorTimestamp(int bucket, long maxTimestamp) {
    Base base = findEarliestBase(bucket);
    if (base != null && base.timestamp() > maxTimestamp) {
      return 0;
    }
    SegmentIndex.Entry next = findEntryByTime(bucket, maxTimestamp + 1);
    if (next != null && next.range().minTimestamp() <= maxTimestamp) {
      return next.range().minTimestamp();
    }
    long endOffset = next == null ? head.tiered().offsets()[bucket] : next.range().startOffset();
    if (endOffset > head.earliestOffsets()[bucket]) {
      return findEntries(new OffsetRange(bucket, endOffset - 1, endOffset), 1)
          .getFirst()
          .range()
          .maxTimestamp();
    }
    return base == null ? 0 : base.timestamp();
  }

  /** Returns the newest base whose end offset is at most {@code offset}, or null. */
  public @Nullable Base findBase(int bucket, long offset) {
    Base found = null;
    for (Base base : store.readBasePage(head, BasePage.getPageNumber(bucket)).getBases(bucket)) {
      if (base.endOffset() <= offset) {
        found = base;
      }
    }
    return found;
  }

  /**
   * Like {@link #findBase}, but older than the bucket's end offset in {@code unreadableBases},
   * unless retention has left no alternative.
   */
  @Nullable Base findReadableBase(int bucket, long offset, Map<Integer, Long> unreadableBases) {
    long maxOffset = Math.min(offset, unreadableBases.getOrDefault(bucket, Long.MAX_VALUE) - 1);
    return findBase(bucket, Math.max(maxOffset, head.earliestOffsets()[bucket]));
  }

  /** Returns the base at the bucket's earliest offset, or null if nothing has expired. */
  public @Nullable Base findEarliestBase(int bucket) {
    long earliestOffset = head.earliestOffsets()[bucket];
    return earliestOffset == 0 ? null : findBase(bucket, earliestOffset);
  }

  /**
   * Expired changes stay until their segment is removed, and restores and compactions copy them.
   */
  public long findFirstStoredOffset(int bucket) {
    if (head.earliestOffsets()[bucket] == 0 || head.segments().isEmpty()) {
      return head.earliestOffsets()[bucket];
    }
    Segment oldest = head.segments().getFirst();
    List<SegmentIndex.Entry> entries = store.readIndex(oldest).getEntries(bucket);
    return entries.isEmpty()
        ? store.readFrontier(oldest).offsets()[bucket]
        : entries.getFirst().range().startOffset();
  }

  void checkBucket(int bucket) {
    int bucketCount = head.table().bucketCount();
    checkArgument(
        bucket >= 0 && bucket < bucketCount,
        "bucket %s is outside 0..%s of table '%s'",
        bucket,
        bucketCount - 1,
        head.table().name());
  }

  /** Throws {@link IllegalArgumentException} unless {@code offset} is within cold history. */
  public void checkReadable(int bucket, long offset) {
    checkArgument(
        offset >= head.earliestOffsets()[bucket] && offset <= head.tiered().offsets()[bucket],
        "offset %s of bucket %s is outside the history of table '%s', %s..%s",
        offset,
        bucket,
        head.table().name(),
        head.earliestOffsets()[bucket],
        head.tiered().offsets()[bucket]);
  }

  /**
   * Opens the changes of {@code ranges}, file by file, so buckets interleave. They may be below the
   * earliest offsets.
   */
  public ChangelogReader openChanges(List<OffsetRange> ranges) {
    List<FileSlice> slices = ranges.stream().flatMap(range -> findSlices(range).stream()).toList();
    return new ChangelogReader(createOpener(), null, SliceOrder.groupByFile(slices));
  }

  /** Opens the rows of {@code bucket} that are live after its changes below {@code endOffset}. */
  public RowCursor openRows(Schema schema, int bucket, long endOffset) {
    return openRows(schema, VersionRange.ofAllRows(bucket, endOffset));
  }

  public RowCursor openRows(Schema schema, VersionRange range) {
    return new IndexScanSource(this, new BaseFallback()).openRows(schema, List.of(range));
  }

  /** Like {@link #openRows(Schema, VersionRange)}, but reads only the key columns. */
  public RowCursor openKeys(Schema schema, VersionRange range) {
    var columns = new BitSet();
    schema.getPrimaryKey().forEach(name -> columns.set(schema.getColumnIndex(name)));
    return new IndexScanSource(this, new BaseFallback())
        .openRows(new RowSelection(schema, columns, List.of()), List.of(range));
  }

  /** Returns about how many rows of a base and changes a cursor over {@code range} examines. */
  public long estimateRowCount(VersionRange range) {
    Base base = findBase(range.bucket(), range.endOffset());
    long baseEndOffset = base == null ? 0 : base.endOffset();
    long rowCount = Math.max(0, range.endVersion() - Math.max(baseEndOffset, range.startVersion()));
    for (Base.BaseFile file : base == null ? List.<Base.BaseFile>of() : base.files()) {
      long overlap =
          Math.min(file.endOffset(), range.endVersion())
              - Math.max(file.startOffset(), range.startVersion());
      if (overlap > 0) {
        rowCount +=
            Math.round(
                (double) overlap / (file.endOffset() - file.startOffset()) * file.rowCount());
      }
    }
    return rowCount;
  }

  /** Opens the rows of some buckets that are live after the changes below their end offsets. */
  public RowCursor openRows(Schema schema, Map<Integer, Long> endOffsets) {
    return new IndexScanSource(this, new BaseFallback())
        .openRows(
            schema,
            endOffsets.entrySet().stream()
                .map(entry -> VersionRange.ofAllRows(entry.getKey(), entry.getValue()))
                .toList());
  }

  /** Opens the rows of {@code base} without its files. It must be above the earliest offset. */
  public RowCursor recomputeRows(Base base) {
    var fallback = new BaseFallback();
    fallback.excludeBase(base.bucket(), base.endOffset());
    return new IndexScanSource(this, fallback)
        .openRows(
            head.table().schema(),
            List.of(VersionRange.ofAllRows(base.bucket(), base.endOffset())));
  }

  /** Returns the slices of {@code range}, for {@link #createOpener}. */
  public List<FileSlice> findSlices(OffsetRange range) {
    return findEntries(range, Integer.MAX_VALUE).stream()
        .map(
            entry ->
                new FileSlice(
                    store.getLocation(entry.fileName()),
                    entry.fileLength(),
                    range.bucket(),
                    Math.max(entry.range().startOffset(), range.startOffset()),
                    Math.min(entry.range().endOffset(), range.endOffset())))
        .toList();
  }

  /** Returns an opener for the slices of this index. */
  public FileOpener createOpener() {
    return store.createOpener();
  }

  BucketHistory findHistory(int bucket, long endOffset, Map<Integer, Long> unreadableBases) {
    Base base = findReadableBase(bucket, endOffset, unreadableBases);
    long baseEndOffset = base == null ? 0 : base.endOffset();
    List<FileSlice> baseSlices = base == null ? List.of() : store.getSlices(bucket, base.files());
    List<FileSlice> changes = findSlices(new OffsetRange(bucket, baseEndOffset, endOffset));
    return new BucketHistory(bucket, baseSlices, baseEndOffset, changes, endOffset);
  }

  /**
   * Overlaps the requests that {@link #findEntries} will make for {@code ranges}, if the store is
   * remote. The two methods that follow do the same for other searches.
   */
  void prefetchEntries(List<OffsetRange> ranges, int maxCount) {
    if (isRemote()) {
      List<SegmentSearch.Span> spans = new ArrayList<>();
      for (OffsetRange range : ranges) {
        long endOffset = Math.min(range.endOffset(), head.tiered().offsets()[range.bucket()]);
        if (range.startOffset() < endOffset) {
          spans.add(
              new SegmentSearch.Span(
                  SegmentSearch.Target.ofChange(range.bucket(), range.startOffset()),
                  SegmentSearch.Target.ofChange(range.bucket(), endOffset - 1)));
        }
      }
      search.prefetchIndexes(spans, (long) maxCount * head.table().bucketCount());
    }
  }

  void prefetchEntriesByTime(List<Integer> buckets, long timestamp) {
    if (isRemote()) {
      search.prefetchIndexes(
          buckets.stream()
              .map(bucket -> SegmentSearch.Target.ofTime(bucket, timestamp))
              .map(target -> new SegmentSearch.Span(target, target))
              .toList(),
          Long.MAX_VALUE);
    }
  }

  void prefetchBases(List<Integer> buckets) {
    if (isRemote()) {
      BlobStore blobs = store.getBlobStore();
      blobs.callAll(
          buckets.stream()
              .map(BasePage::getPageNumber)
              .distinct()
              .limit(blobs.getMaxConcurrentCalls())
              .<Supplier<BasePage>>map(page -> () -> store.readBasePage(head, page))
              .toList());
    }
  }

  boolean isRemote() {
    return store.getBlobStore().getMaxConcurrentCalls() > 1;
  }

  private List<SegmentIndex.Entry> readEntries(int bucket, SegmentSearch.Target target) {
    Segment segment = search.findSegment(target);
    return segment == null ? List.of() : store.readIndex(segment).getEntries(bucket);
  }
}
