package io.lodestar.server.stream;

import static java.util.Objects.requireNonNull;

import io.lodestar.core.change.ChangeBatch;
import io.lodestar.core.history.OffsetRange;
import io.lodestar.core.schema.Schema;
import io.lodestar.core.stream.ChangeBlock;
import java.util.BitSet;
import java.util.List;
import java.util.Map;

/** An encoded block that any subscriber of its channel may be sent, now or from the cache. */
final class SharedBlock {
  /** What a range costs here and in the cache's index. */
  private static final int RANGE_OVERHEAD_BYTES = 160;

  final ChangeBlock block;
  final Schema schema;

  /** The source of each range. A later feed of the same bucket may be of another epoch. */
  final List<BucketFeed> feeds;

  /** That of the newest change that was encoded together with this block. */
  final long timestampMicros;

  final long changeCount;
  final long byteCount;

  /** For a published block, the number of changes that its channel published before it. */
  long precedingChangeCount;

  private final BitSet columns;

  SharedBlock(
      ChangeBlock block,
      Schema schema,
      BitSet columns,
      Map<Integer, BucketFeed> feedsByBucket,
      long timestampMicros) {
    this.timestampMicros = timestampMicros;
    this.block = block;
    this.schema = schema;
    this.columns = columns;
    List<OffsetRange> ranges = block.getRanges();
    feeds =
        ranges.stream().map(range -> requireNonNull(feedsByBucket.get(range.bucket()))).toList();
    changeCount = ranges.stream().mapToLong(OffsetRange::countChanges).sum();
    byteCount = block.getByteCount() + (long) RANGE_OVERHEAD_BYTES * ranges.size();
  }

  static long findNewestTimestamp(List<ChangeBatch> batches) {
    long timestampMicros = 0;
    for (ChangeBatch batch : batches) {
      timestampMicros = Math.max(timestampMicros, batch.timestampMicros());
    }
    return timestampMicros;
  }

  boolean hasColumns(BitSet projection) {
    var missing = (BitSet) projection.clone();
    missing.andNot(columns);
    return missing.isEmpty();
  }
}
