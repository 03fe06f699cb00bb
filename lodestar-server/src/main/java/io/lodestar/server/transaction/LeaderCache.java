package io.lodestar.server.transaction;

import io.lodestar.core.admin.AdminRpcs;
import io.lodestar.core.admin.BucketPlacement;
import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.admin.TableMetadata;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.server.bucket.Bucket;
import io.lodestar.server.context.NodeContext;
import io.lodestar.server.shard.Shard;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** A shard's guesses of the leaders of all buckets. Used on its loop. */
final class LeaderCache {
  private static final long FETCH_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** The hosts of a table's buckets, for a node whose metadata lacks them. */
  private static final class FetchedTable {
    final Map<Integer, List<Integer>> hostsByBucket = new HashMap<>();
    long version;
    long nextFetchNanos;
    boolean isFetching;

    FetchedTable(long nowNanos) {
      nextFetchNanos = nowNanos;
    }
  }

  private final NodeContext node;
  private final Shard shard;
  private final PlacementFetcher fetcher;
  private final Runnable onFetched;
  private final Long2IntMap leaderIds = new Long2IntOpenHashMap();
  private final Map<Integer, FetchedTable> fetchedTables = new HashMap<>();

  LeaderCache(NodeContext node, Shard shard, PlacementFetcher fetcher, Runnable onFetched) {
    this.node = node;
    this.shard = shard;
    this.fetcher = fetcher;
    this.onFetched = onFetched;
  }

  /** Returns the leader that this shard's own replica follows, or {@link NodeInfo#NO_NODE}. */
  int findKnownLeader(long groupId) {
    Bucket bucket = shard.findBucket(groupId);
    return bucket == null ? NodeInfo.NO_NODE : bucket.getLeaderId();
  }

  /** Returns {@link NodeInfo#NO_NODE} while the bucket's placement is unknown. */
  int guessLeader(long groupId) {
    int leaderId = leaderIds.get(groupId);
    return leaderId != NodeInfo.NO_NODE ? leaderId : selectNextHost(groupId, NodeInfo.NO_NODE);
  }

  void setLeader(long groupId, int nodeId) {
    leaderIds.put(groupId, nodeId);
  }

  /** Guesses the host after {@code nodeId}, which does not lead or does not answer. */
  int selectNextHost(long groupId, int nodeId) {
    List<Integer> hosts = listHosts(groupId);
    int nextId =
        hosts.isEmpty() ? NodeInfo.NO_NODE : hosts.get((hosts.indexOf(nodeId) + 1) % hosts.size());
    leaderIds.put(groupId, nextId);
    return nextId;
  }

  void forgetRemovedTables() {
    ClusterMetadata metadata = node.metadata().get();
    leaderIds.keySet().removeIf((long id) -> metadata.isTableRemoved(GroupIds.getTableId(id)));
    fetchedTables.keySet().removeIf(metadata::isTableRemoved);
  }

  private List<Integer> listHosts(long groupId) {
    ClusterMetadata metadata = node.metadata().get();
    BucketPlacement placement = metadata.findPlacement(groupId);
    TableMetadata table = metadata.tables().get(GroupIds.getTableId(groupId));
    if (placement != null || table == null) {
      return placement == null ? List.of() : placement.getHosts();
    }
    FetchedTable fetched =
        fetchedTables.computeIfAbsent(
            table.info().id(), _ -> new FetchedTable(shard.getLoop().getNanoTime()));
    if (fetched.version < table.version()) {
      fetchHosts(table, fetched);
    }
    return fetched.hostsByBucket.getOrDefault(GroupIds.getBucket(groupId), List.of());
  }

  private void fetchHosts(TableMetadata table, FetchedTable fetched) {
    if (fetched.isFetching || shard.getLoop().getNanoTime() - fetched.nextFetchNanos < 0) {
      return;
    }
    fetched.isFetching = true;
    var query = new AdminRpcs.PlacementQuery(table.info().id(), fetched.version, null);
    CompletableFuture.supplyAsync(node.metadata(), node.controlLoop())
        .thenCompose(metadata -> fetcher.fetchPlacement(metadata, table, query))
        .whenCompleteAsync(
            (placement, failure) -> {
              fetched.isFetching = false;
              fetched.nextFetchNanos = shard.getLoop().getNanoTime() + FETCH_INTERVAL_NANOS;
              if (failure == null && placement.version() >= fetched.version) {
                fetched.hostsByBucket.putAll(placement.replicas());
                fetched.version = placement.complete() ? placement.version() : fetched.version;
              }
              onFetched.run();
            },
            shard.getLoop());
  }
}
