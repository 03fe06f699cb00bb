package io.lodestar.core.admin;

import io.lodestar.core.metadata.TableInfo;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A table and the placement of its buckets. {@code version} is the metadata version of the last
 * change to any field.
 *
 * @param drop null unless the table was dropped
 */
public record TableMetadata(
    TableInfo info, List<BucketPlacement> buckets, @Nullable TableDrop drop, long version) {
  public TableMetadata {
    buckets = List.copyOf(buckets);
  }

  public boolean isDropped() {
    return drop != null;
  }

  /** Returns false once another table may take this one's name. */
  public boolean holdsName() {
    return drop == null || !drop.fenced();
  }

  /** Returns the numbers of the buckets whose placement is not {@link BucketPlacement#UNKNOWN}. */
  public List<Integer> listKnownBuckets() {
    return IntStream.range(0, buckets.size())
        .filter(bucket -> buckets.get(bucket).isKnown())
        .boxed()
        .toList();
  }
}
