package io.lodestar.core.admin;

import io.lodestar.core.metadata.TableInfo;
import java.util.List;
import java.util.SortedMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What changed in the {@link ClusterMetadata} after {@code baseVersion}, up to {@code version}. A
 * delta with a {@code baseVersion} of 0 is the complete metadata.
 *
 * @param tableIds the ids of all tables in the metadata, changed or not
 */
public record MetadataDelta(
    UUID clusterId,
    long baseVersion,
    long version,
    int lastTableId,
    BucketPlacement controller,
    List<NodeMetadata> nodes,
    List<Integer> tableIds,
    List<TableDelta> tables) {

  /** A changed table, with its changed buckets by number. */
  public record TableDelta(
      TableInfo info,
      SortedMap<Integer, BucketPlacement> buckets,
      @Nullable TableDrop drop,
      long version) {}
}
