package io.lodestar.server.monitoring;

import io.lodestar.core.stream.ReaderRpcs;
import io.lodestar.core.trace.RequestStage;
import io.lodestar.server.bucket.RequestMetrics;
import io.lodestar.server.bucket.transaction.TransactionMetrics;
import io.lodestar.server.bucket.transaction.TransactionSummary;
import io.lodestar.storage.index.IndexStatistics;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The counters and gauges of one shard at one moment.
 *
 * @param leaderlessCount replicas that know no leader
 * @param rebuildingCount replicas whose index is catching up
 * @param buckets the replicas that lead, or know no leader
 */
record ShardSample(
    Map<Integer, RequestMetrics.Totals> writesByTable,
    Map<Integer, RequestMetrics.Totals> lookupsByTable,
    Map<RequestStage, Long> writeStageNanos,
    Map<RequestStage, Long> lookupStageNanos,
    long overloadRefusalCount,
    long expiredRequestCount,
    long expiredRowCount,
    long expiryDelayMillis,
    long electionCount,
    int replicaCount,
    int leaderlessCount,
    int recoveringCount,
    int rebuildingCount,
    int nonvotingCount,
    long walBytes,
    boolean walFull,
    long walStallNanos,
    long backlogBytes,
    IndexStatistics index,
    TransactionSummary transactions,
    Map<TransactionMetrics.Event, Long> transactionEvents,
    List<BucketSample> buckets) {

  /**
   * One replica of a bucket. The lag, the row count and the sizes may be {@link #UNKNOWN}.
   *
   * @param requestCount a counter of its changes, lookups and writes that changed nothing
   * @param historyLagMillis the age of its oldest change that is not tiered
   * @param historyLagLowerBound whether that change may be older, as after a restart
   * @param maxRowCount its index entries, which include replaced rows until they are merged
   */
  record BucketSample(
      int tableId,
      int bucket,
      boolean leader,
      long endOffset,
      long requestCount,
      long lookupCount,
      long historyLagMillis,
      boolean historyLagLowerBound,
      long maxRowCount,
      long indexBytes,
      long hotLogBytes) {
    static final long UNKNOWN = -1;

    /** Returns the highest end offset of each bucket. */
    static ReaderRpcs.EndOffsets collectEndOffsets(Stream<BucketSample> samples) {
      Map<Integer, Map<Integer, Long>> tables = new TreeMap<>();
      samples.forEach(
          sample ->
              tables
                  .computeIfAbsent(sample.tableId(), _ -> new TreeMap<>())
                  .merge(sample.bucket(), sample.endOffset(), Math::max));
      return new ReaderRpcs.EndOffsets(tables);
    }
  }
}
