package io.lodestar.core.admin;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.lodestar.core.metadata.TableInfo;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What changed in the {@link ClusterMetadata} after {@code baseVersion}, up to {@code version}. A
 * delta with a {@code baseVersion} of 0 needs no earlier one.
 *
 * @param tableIds the ids of all tables in the metadata, changed or not
 * @param partial whether its tables have only the placement that one node uses
 * @param revokedCallers all of them, or null if there is none
 * @param quotas likewise
 * @param clusterVersion absent in metadata from before release 0.4.0
 */
public record MetadataDelta(
    UUID clusterId,
    long baseVersion,
    long version,
    int lastTableId,
    BucketPlacement controller,
    List<NodeMetadata> nodes,
    List<Integer> tableIds,
    List<TableDelta> tables,
    boolean partial,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<String> revokedCallers,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<Quota> quotas,
    ClusterVersion clusterVersion) {
  public MetadataDelta {
    clusterVersion = Objects.requireNonNullElse(clusterVersion, ClusterVersion.FIRST);
  }

  /**
   * A changed table, with its changed buckets by number.
   *
   * @param retainedBuckets in a partial delta, the unchanged buckets whose placement the node keeps
   */
  public record TableDelta(
      TableInfo info,
      SortedMap<Integer, BucketPlacement> buckets,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<Integer> retainedBuckets,
      @Nullable TableDrop drop,
      long version) {}
}
