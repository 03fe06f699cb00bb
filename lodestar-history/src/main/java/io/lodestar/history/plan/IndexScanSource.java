package io.lodestar.history.plan;

import com.google.common.collect.ImmutableSortedMap;
import io.lodestar.core.history.VersionRange;
import io.lodestar.core.schema.Schema;
import io.lodestar.parquet.AsOfReader;
import io.lodestar.parquet.BaseFallback;
import io.lodestar.parquet.BucketHistory;
import io.lodestar.parquet.LostBaseException;
import io.lodestar.parquet.RowCursor;
import io.lodestar.parquet.RowSelection;
import io.lodestar.parquet.ScanMemory;
import io.lodestar.parquet.ScanSource;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Plans a reader's buckets from a {@link RangeIndex}. If a base is unreadable, it reports that, and
 * plans from an older one.
 */
final class IndexScanSource implements ScanSource {
  private static final Logger LOG = LoggerFactory.getLogger(IndexScanSource.class);

  private final RangeIndex index;
  private final BaseFallback fallback;

  IndexScanSource(RangeIndex index, BaseFallback fallback) {
    this.index = index;
    this.fallback = fallback;
  }

  RowCursor openRows(Schema schema, List<VersionRange> ranges) {
    return openRows(RowSelection.selectAll(schema), ranges);
  }

  RowCursor openRows(RowSelection selection, List<VersionRange> ranges) {
    ranges.forEach(range -> index.checkReadable(range.bucket(), range.endOffset()));
    return new AsOfReader(index.createOpener(), selection, ranges, this, ScanMemory.DEFAULT);
  }

  @Override
  public List<BucketHistory> planHistories(List<VersionRange> ranges) {
    Map<Integer, Long> unreadableBases = fallback.getUnreadableBases();
    return ranges.stream()
        .map(range -> index.findHistory(range.bucket(), range.endOffset(), unreadableBases))
        .toList();
  }

  @Override
  public void handleFailure(
      IOException failure, List<BucketHistory> histories, boolean hasProgressed)
      throws IOException {
    BucketHistory history = BaseFallback.findOwner(failure, histories);
    if (history == null) {
      throw failure;
    }
    if (history.baseEndOffset() == index.getHead().earliestOffsets()[history.bucket()]) {
      throw new LostBaseException(failure);
    }
    LOG.warn("Replaying the changelog instead of a base: {}", failure.getMessage());
    fallback.excludeBase(history.bucket(), history.baseEndOffset());
    index
        .getStore()
        .reportUnreadableBases(ImmutableSortedMap.of(history.bucket(), history.baseEndOffset()));
  }
}
