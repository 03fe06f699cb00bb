package io.lodestar.server.controller;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.admin.NodeMetadata;
import io.lodestar.core.admin.TableMetadata;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Encodes for each node the changes that it uses, and only once those that nodes share. */
public final class DeltaCache {
  private static final int MAX_ENTRY_COUNT = 16;

  /** The buckets that each node hosts at one version of a table. */
  private record HostIndex(long tableVersion, ListMultimap<Integer, Integer> bucketsByNode) {}

  private final Map<Long, byte[]> deltasByBaseVersion = new HashMap<>();
  private final Map<Integer, HostIndex> indexesByTableId = new HashMap<>();
  private long version;

  /**
   * Returns the encoded changes that {@code nodeId} needs after {@code knownVersion}, or null if
   * there are none or {@code metadata} is partial. {@link NodeInfo#NO_NODE} gets the complete
   * metadata.
   */
  public byte @Nullable [] getDelta(ClusterMetadata metadata, long knownVersion, int nodeId) {
    if (knownVersion >= metadata.version() || metadata.partial()) {
      return null;
    }
    selectVersion(metadata);
    NodeMetadata node = metadata.nodes().get(nodeId);
    if (node == null || (!node.partial() && node.version() > knownVersion)) {
      // The node may have been partial at knownVersion.
      return getSharedDelta(metadata, 0);
    }
    if (node.partial()
        && metadata.tables().values().stream().anyMatch(table -> table.version() > knownVersion)) {
      return MetadataCodec.encode(
          metadata.createPartialDelta(knownVersion, table -> listHostedBuckets(table, nodeId)));
    }
    return getSharedDelta(metadata, knownVersion);
  }

  /**
   * Adds the complete changes of {@code metadata} after {@code baseVersion}, which are encoded
   * already.
   */
  void putDelta(ClusterMetadata metadata, long baseVersion, byte[] delta) {
    selectVersion(metadata);
    deltasByBaseVersion.put(baseVersion, delta);
  }

  private void selectVersion(ClusterMetadata metadata) {
    if (version != metadata.version() || deltasByBaseVersion.size() > MAX_ENTRY_COUNT) {
      version = metadata.version();
      deltasByBaseVersion.clear();
      indexesByTableId.keySet().retainAll(metadata.tables().keySet());
    }
  }

  private byte[] getSharedDelta(ClusterMetadata metadata, long baseVersion) {
    return deltasByBaseVersion.computeIfAbsent(
        baseVersion, base -> MetadataCodec.encode(metadata, base));
  }

  private List<Integer> listHostedBuckets(TableMetadata table, int nodeId) {
    HostIndex index = indexesByTableId.get(table.info().id());
    if (index == null || index.tableVersion() != table.version()) {
      index = new HostIndex(table.version(), ArrayListMultimap.create());
      for (int bucket = 0; bucket < table.buckets().size(); bucket++) {
        for (int hostId : table.buckets().get(bucket).getHosts()) {
          index.bucketsByNode().put(hostId, bucket);
        }
      }
      indexesByTableId.put(table.info().id(), index);
    }
    return index.bucketsByNode().get(nodeId);
  }
}
