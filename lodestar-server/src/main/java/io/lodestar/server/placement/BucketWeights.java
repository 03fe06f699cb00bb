package io.lodestar.server.placement;

import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.admin.TableMetadata;
import io.lodestar.core.metadata.GroupIds;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;

/**
 * How many ordinary buckets each bucket counts as. The weights are coarse on purpose: the buckets
 * of an evenly loaded table all get the same one, so that noise in the measurements moves nothing.
 */
final class BucketWeights {
  /** A bucket counts as several only at this multiple of its table's median. */
  private static final int OUTLIER_RATIO = 3;

  /** The weight of a bucket that is as large as the mean of all tables. */
  private static final int MEAN_TABLE_WEIGHT = 4;

  // Smaller values count as these, since their load is negligible.
  private static final long MIN_SIZE_BYTES = 32 << 20;
  private static final long MIN_REQUESTS_PER_SECOND = 100;

  private final Long2IntOpenHashMap outlierWeights = new Long2IntOpenHashMap();
  private final Int2IntOpenHashMap tableWeights = new Int2IntOpenHashMap();

  /** A bucket whose {@code measure} is negative counts as an ordinary one. */
  private BucketWeights(ClusterMetadata metadata, LongUnaryOperator measure) {
    double totalValue = 0;
    long bucketCount = 0;
    var medians = new TreeMap<Integer, Long>();
    for (TableMetadata table : metadata.tables().values()) {
      long[] values =
          IntStream.range(0, table.buckets().size())
              .mapToLong(table.info()::getGroupId)
              .map(measure)
              .toArray();
      long[] known = Arrays.stream(values).filter(value -> value >= 0).sorted().toArray();
      if (known.length == 0) {
        continue;
      }
      long median = known[(known.length - 1) / 2];
      for (int bucket = 0; bucket < values.length; bucket++) {
        if (values[bucket] >= OUTLIER_RATIO * median) {
          outlierWeights.put(
              table.info().getGroupId(bucket), (int) Math.min(values[bucket] / median, 1000));
        }
      }
      medians.put(table.info().id(), median);
      totalValue += (double) median * values.length;
      bucketCount += values.length;
    }
    double meanValue = totalValue / (double) bucketCount;
    medians.forEach(
        (tableId, median) ->
            tableWeights.put(
                (int) tableId,
                Math.clamp(Math.round(MEAN_TABLE_WEIGHT * (double) median / meanValue), 1, 1000)));
  }

  /** Returns the weights of replicas. A move copies the rows, so it follows only the size. */
  static BucketWeights weighBySize(ClusterMetadata metadata, Map<Long, BucketLoad> loads) {
    return new BucketWeights(
        metadata,
        groupId ->
            Math.max(MIN_SIZE_BYTES, loads.getOrDefault(groupId, BucketLoad.UNKNOWN).sizeBytes()));
  }

  /** Returns the weights of leaders, which evaluate the writes and serve the lookups. */
  static BucketWeights weighByRate(ClusterMetadata metadata, Map<Long, BucketLoad> loads) {
    return new BucketWeights(
        metadata,
        groupId -> {
          long rate = loads.getOrDefault(groupId, BucketLoad.UNKNOWN).requestsPerSecond();
          return rate == BucketLoad.UNKNOWN_RATE ? rate : Math.max(MIN_REQUESTS_PER_SECOND, rate);
        });
  }

  /** Returns the weight among the buckets of the same table. */
  int getWeightInTable(long groupId) {
    return outlierWeights.getOrDefault(groupId, 1);
  }

  /** Returns the weight among the buckets of all tables. */
  int getWeightInCluster(long groupId) {
    return getWeightInTable(groupId)
        * tableWeights.getOrDefault(GroupIds.getTableId(groupId), MEAN_TABLE_WEIGHT);
  }
}
