package io.lodestar.server.audit;

import com.google.common.collect.ImmutableSortedMap;
import io.lodestar.core.history.OffsetRange;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.rpc.Empty;
import io.lodestar.history.HistoryReader;
import io.lodestar.history.metadata.Base;
import io.lodestar.history.metadata.BasePage;
import io.lodestar.history.metadata.SegmentIndex;
import io.lodestar.history.metadata.TableStore;
import io.lodestar.history.plan.RangeIndex;
import io.lodestar.parquet.FileSlice;
import io.lodestar.parquet.FileVerifier;
import io.lodestar.parquet.UnreadableFileException;
import java.io.IOException;
import java.util.List;

/**
 * Verifies all columns of a bucket's files, of which outside engines read more than scans do.
 * Blocking.
 */
record ColumnAudit(HistoryReader reader, TableInfo table, int bucket) {
  /** Bounds the time for which one call occupies a thread, and uses one head. */
  private static final int MAX_FILE_COUNT = 16;

  /** Verifies the next changelog files from {@code startOffset} on, and returns where they end. */
  long verifyChangelogFiles(long startOffset, long endOffset) throws IOException {
    RangeIndex index = reader.openIndex(table);
    TableStore store = index.getStore();
    long offset = Math.clamp(index.findFirstStoredOffset(bucket), startOffset, endOffset);
    List<SegmentIndex.Entry> entries =
        index.findEntries(new OffsetRange(bucket, offset, endOffset), MAX_FILE_COUNT);
    for (SegmentIndex.Entry entry : entries) {
      long fileEndOffset = entry.range().endOffset();
      try {
        FileVerifier.verifySlice(
            store.createOpener(),
            new FileSlice(
                store.getLocation(entry.fileName()),
                entry.fileLength(),
                bucket,
                offset,
                fileEndOffset));
      } catch (UnreadableFileException e) {
        if (!isCurrent(entry, offset)) {
          return offset;
        }
        reader.getStore().reportReadFailure(e);
        throw e;
      }
      offset = fileEndOffset;
    }
    return entries.isEmpty() ? endOffset : offset;
  }

  /**
   * Has the damaged bases repaired. Only the earliest fails the audit, since no replay replaces it.
   */
  Empty verifyBases() throws IOException {
    RangeIndex index = reader.openIndex(table);
    TableStore store = index.getStore();
    for (Base base :
        store.readBasePage(index.getHead(), BasePage.getPageNumber(bucket)).getBases(bucket)) {
      try {
        for (FileSlice slice : store.getSlices(bucket, base.files())) {
          FileVerifier.verifyFile(store.createOpener(), slice);
        }
      } catch (UnreadableFileException e) {
        store.reportUnreadableBases(ImmutableSortedMap.of(bucket, base.endOffset()));
        if (base.equals(reader.openIndex(table).findEarliestBase(bucket))) {
          throw e;
        }
      }
    }
    return Empty.INSTANCE;
  }

  /** Returns false if compaction, a repair or retention has removed the file of {@code entry}. */
  private boolean isCurrent(SegmentIndex.Entry entry, long offset) {
    RangeIndex index = reader.openIndex(table);
    return index.findFirstStoredOffset(bucket) <= offset
        && index.findEntries(new OffsetRange(bucket, offset, offset + 1), 1).contains(entry);
  }
}
