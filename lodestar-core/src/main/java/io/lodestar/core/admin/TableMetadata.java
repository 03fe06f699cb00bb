package io.lodestar.core.admin;

import io.lodestar.core.metadata.TableInfo;
import java.util.List;

/**
 * A table and the placement of its buckets. {@code version} is the metadata version of the last
 * change to either.
 */
public record TableMetadata(TableInfo info, List<BucketPlacement> buckets, long version) {
  public TableMetadata {
    buckets = List.copyOf(buckets);
  }
}
