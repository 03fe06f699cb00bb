package io.lodestar.server.monitoring;

import io.lodestar.core.admin.BucketHealth;
import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.admin.ClusterStatus;
import io.lodestar.core.admin.HealthProblem;
import io.lodestar.core.admin.TableMetadata;
import io.lodestar.core.admin.TableStatus;
import io.lodestar.core.memory.MemoryBudget;
import io.lodestar.core.memory.MemoryPool;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.stream.ReaderRpcs;
import io.lodestar.core.trace.RequestStage;
import io.lodestar.history.blob.RequestCount;
import io.lodestar.server.bucket.RequestMetrics;
import io.lodestar.server.bucket.transaction.TransactionMetrics;
import io.lodestar.server.bucket.transaction.TransactionSummary;
import io.lodestar.server.clock.ClusterClock;
import io.lodestar.server.history.commit.MaintenanceTotals;
import io.lodestar.server.history.cut.CutStatistics;
import io.lodestar.server.monitoring.ShardSample.BucketSample;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;

/** Converts the samples of one node to Prometheus metrics. */
final class NodeMetrics {
  private static final String PREFIX = "lodestar_";
  private static final double[] LATENCY_BOUNDS_SECONDS =
      DoubleStream.concat(
              RequestMetrics.LATENCY_BOUNDS_MICROS.stream().mapToDouble(micros -> micros / 1e6),
              DoubleStream.of(Double.POSITIVE_INFINITY))
          .toArray();

  private final MetricSnapshots.Builder metrics = MetricSnapshots.builder();
  private final List<ShardSample> shards;

  NodeMetrics(List<ShardSample> shards) {
    this.shards = shards;
  }

  MetricSnapshots build() {
    return metrics.build();
  }

  void addShardMetrics(ClusterMetadata metadata) {
    addRequestMetrics(
        "write",
        "Write operations committed by this node's leaders.",
        metadata,
        ShardSample::writesByTable,
        ShardSample::writeStageNanos);
    addRequestMetrics(
        "lookup",
        "Lookups answered or refused by this node's leaders.",
        metadata,
        ShardSample::lookupsByTable,
        ShardSample::lookupStageNanos);
    addCounter(
        "overload_refusals",
        "Requests refused for a full WAL or a lack of credit.",
        ShardSample::overloadRefusalCount);
    addCounter(
        "expired_requests",
        "Writes and lookups that reached their deadlines in a queue.",
        ShardSample::expiredRequestCount);
    addCounter(
        "expired_rows",
        "Rows that this node's leaders have deleted for a TTL.",
        ShardSample::expiredRowCount);
    addGauge(
        "expiry_delay_seconds",
        "The longest time for which an expired row has been waiting for its delete.",
        shards.stream().mapToLong(ShardSample::expiryDelayMillis).max().orElse(0) / 1e3);
    addCounter(
        "elections",
        "Times that this node has become the leader of a bucket.",
        ShardSample::electionCount);
    addShardGauge("replicas", "Bucket replicas.", ShardSample::replicaCount);
    addShardGauge(
        "leaders",
        "Buckets that this node leads.",
        shard -> shard.buckets().stream().filter(BucketSample::leader).count());
    addShardGauge(
        "replicas_leaderless", "Replicas that know no leader.", ShardSample::leaderlessCount);
    addShardGauge(
        "replicas_recovering",
        "Replicas whose disk is not proven current.",
        ShardSample::recoveringCount);
    addShardGauge(
        "replicas_rebuilding",
        "Replicas whose index is catching up.",
        ShardSample::rebuildingCount);
    addShardGauge(
        "replicas_nonvoting", "Replicas that do not vote yet.", ShardSample::nonvotingCount);
    addShardGauge("wal_bytes", "Size of the WAL.", ShardSample::walBytes);
    addShardGauge(
        "wal_full",
        "Shards that refuse writes for lack of space.",
        shard -> shard.walFull() ? 1 : 0);
    addGauge(
        "wal_stall_seconds",
        "Age of the oldest WAL flush in progress.",
        shards.stream().mapToLong(ShardSample::walStallNanos).max().orElse(0) / 1e9);
    addShardGauge(
        "replication_backlog_bytes",
        "Proposed entries that are not applied yet.",
        ShardSample::backlogBytes);
    addShardGauge(
        "index_disk_bytes", "Size of the index files.", shard -> shard.index().diskBytes());
    addShardGauge(
        "index_dirty_bytes",
        "Index rows that are not flushed yet.",
        shard -> shard.index().dirtyBytes());
    addCounter(
        "index_misses",
        "Index reads that missed the row cache.",
        shard -> shard.index().missCount());
    addCounter(
        "index_block_reads",
        "Index blocks read from disk.",
        shard -> shard.index().blockReadCount());
    addCounter(
        "index_written_bytes",
        "Bytes written by index flushes and merges.",
        shard -> shard.index().flushedBytes() + shard.index().mergedBytes());
    addCounter(
        "index_merged_bytes",
        "Bytes written by index merges.",
        shard -> shard.index().mergedBytes());
    addHistoryLag(metadata);
    addTransactionMetrics();
  }

  private void addTransactionMetrics() {
    var events =
        CounterSnapshot.builder()
            .name(PREFIX + "transaction_events")
            .help(
                "Outcomes of the transactions that this node coordinates, and what delayed them.");
    for (TransactionMetrics.Event event : TransactionMetrics.Event.values()) {
      long count =
          shards.stream()
              .mapToLong(shard -> shard.transactionEvents().getOrDefault(event, 0L))
              .sum();
      events.dataPoint(
          CounterDataPointSnapshot.builder()
              .value((double) count)
              .labels(Labels.of("event", event.name().toLowerCase(Locale.ROOT)))
              .build());
    }
    metrics.metricSnapshot(events.build());
    TransactionSummary total =
        shards.stream()
            .map(ShardSample::transactions)
            .reduce(TransactionSummary.EMPTY, TransactionSummary::add);
    addGauge(
        "transactions_pending",
        "Unfinished transactions that this node coordinates.",
        (double) total.coordinatedCount());
    addGauge(
        "transaction_prepares",
        "Parts of transactions that hold rows in this node's leaders.",
        (double) total.preparedCount());
    addGauge(
        "transaction_prepare_age_seconds",
        "Age of the oldest of those parts.",
        total.maxPrepareAgeNanos() / 1e9);
    addGauge(
        "transaction_parts_in_doubt",
        "Parts of transactions that only an operator can end.",
        (double) total.unresolvedCount());
  }

  void addMemoryMetrics(MemoryBudget memory) {
    addGauge("memory_budget_bytes", "The setting memory.budget.", (double) memory.getTotalBytes());
    addPoolGauge("memory_used_bytes", "Memory in use, by class and pool.", memory::getUsedBytes);
    addPoolGauge("memory_limit_bytes", "The current limit of each pool.", memory::getLimitBytes);
  }

  private void addPoolGauge(String name, String help, ToLongFunction<MemoryPool> value) {
    var gauge = GaugeSnapshot.builder().name(PREFIX + name).help(help);
    for (MemoryPool pool : MemoryPool.values()) {
      gauge.dataPoint(
          createPoint(
              (double) value.applyAsLong(pool),
              "class",
              pool.getMemoryClass().name().toLowerCase(Locale.ROOT),
              "pool",
              pool.name().toLowerCase(Locale.ROOT)));
    }
    metrics.metricSnapshot(gauge.build());
  }

  void addMaintenanceMetrics(MaintenanceTotals totals) {
    addCounter(
        "history_compacted_files",
        "Changelog files written by compaction on this node.",
        totals.compactedFileCount());
    addCounter("history_bases", "Bases written on this node.", totals.baseCount());
    addBlobRequests(totals.blobRequests());
  }

  void addCutMetrics(CutStatistics cuts) {
    addGauge("cut_tables", "Tables whose cuts this node publishes.", cuts.tableCount());
    addGauge(
        "cut_blocked_tables", "Those of which the last cut has failed.", cuts.blockedTableCount());
    addGauge(
        "cut_age_seconds",
        "The published cut has every write that is older than this.",
        (double) cuts.maxAgeNanos() / 1e9);
  }

  private void addBlobRequests(List<RequestCount> counts) {
    var counter =
        CounterSnapshot.builder()
            .name(PREFIX + "blob_requests")
            .help("Requests of this node to its S3 service, with each repetition.");
    for (RequestCount series : counts) {
      String outcome = series.outcome().name().toLowerCase(Locale.ROOT);
      counter.dataPoint(
          CounterDataPointSnapshot.builder()
              .value((double) series.count())
              .labels(Labels.of("operation", series.operation(), "outcome", outcome))
              .build());
    }
    metrics.metricSnapshot(counter.build());
  }

  void addClockMetrics(ClusterClock clock) {
    addGauge(
        "clock_verified",
        "1 if this node has the time from a majority of clocks that agree.",
        clock.readTime().verified() ? 1 : 0);
    addGauge(
        "clock_offset_seconds",
        "How far this node's wall clock is ahead of the cluster time.",
        clock.findWallClockErrorMicros().orElse(0) / 1e6);
  }

  /** Adds the metrics of the whole cluster. */
  void addClusterMetrics(ClusterStatus status) {
    addGauge(
        "health",
        "0 if the cluster is healthy, 1 if it is degraded, 2 if writes or lookups fail.",
        switch (status.health()) {
          case HEALTHY -> 0;
          case DEGRADED -> 1;
          case UNAVAILABLE -> 2;
        });
    addProblems(status.problems());
    var buckets = GaugeSnapshot.builder().name(PREFIX + "buckets").help("Buckets by health.");
    for (TableStatus table : status.tables()) {
      for (BucketHealth health : BucketHealth.values()) {
        buckets.dataPoint(
            createPoint(
                table.countBuckets(health),
                "table",
                table.name(),
                "health",
                health.name().toLowerCase(Locale.ROOT)));
      }
    }
    metrics.metricSnapshot(buckets.build());
    addGauge("nodes", "Members of the cluster.", status.nodes().size());
    addGauge(
        "nodes_down",
        "Members without heartbeats.",
        (double) status.nodes().stream().filter(node -> !node.live()).count());
    var slowNodes =
        GaugeSnapshot.builder()
            .name(PREFIX + "node_slow")
            .help("1 for each member that its peers find slow.");
    status
        .nodes()
        .forEach(
            node ->
                slowNodes.dataPoint(
                    createPoint(node.slow() ? 1 : 0, "node", String.valueOf(node.node().id()))));
    metrics.metricSnapshot(slowNodes.build());
  }

  void addGauge(String name, String help, double value) {
    metrics.metricSnapshot(
        GaugeSnapshot.builder()
            .name(PREFIX + name)
            .help(help)
            .dataPoint(createPoint(value))
            .build());
  }

  /** Returns the end offsets of the buckets that this node leads. */
  ReaderRpcs.EndOffsets getEndOffsets() {
    return BucketSample.collectEndOffsets(streamBuckets().filter(BucketSample::leader));
  }

  private Stream<BucketSample> streamBuckets() {
    return shards.stream().flatMap(shard -> shard.buckets().stream());
  }

  void addReaderLags(List<ReaderRpcs.Lag> lags) {
    var gauge =
        GaugeSnapshot.builder()
            .name(PREFIX + "reader_lag_changes")
            .help(
                "Changes after a named reader's committed offsets, in the buckets that this node leads.");
    lags.forEach(
        lag ->
            gauge.dataPoint(
                createPoint(
                    (double) lag.changeCount(), "table", lag.table(), "reader", lag.reader())));
    metrics.metricSnapshot(gauge.build());
  }

  private void addHistoryLag(ClusterMetadata metadata) {
    Map<String, Long> lagsByTable = new TreeMap<>();
    for (BucketSample bucket : streamBuckets().toList()) {
      TableMetadata table = metadata.findTable(bucket.tableId());
      if (table != null) {
        lagsByTable.merge(table.info().name(), bucket.historyLagMillis(), Math::max);
      }
    }
    var gauge =
        GaugeSnapshot.builder()
            .name(PREFIX + "history_lag_seconds")
            .help(
                "Age of the oldest unpublished change in this node's replicas that lead or know no leader.");
    lagsByTable.forEach(
        (table, lagMillis) ->
            gauge.dataPoint(
                createPoint(
                    lagMillis == BucketSample.UNKNOWN ? Double.NaN : lagMillis / 1e3,
                    "table",
                    table)));
    metrics.metricSnapshot(gauge.build());
  }

  private void addRequestMetrics(
      String kind,
      String help,
      ClusterMetadata metadata,
      Function<ShardSample, Map<Integer, RequestMetrics.Totals>> totalsByTable,
      Function<ShardSample, Map<RequestStage, Long>> stageNanos) {
    var counter = CounterSnapshot.builder().name(PREFIX + kind + "s").help(help);
    var latencies =
        HistogramSnapshot.builder()
            .name(PREFIX + kind + "_latency_seconds")
            .help(
                "Time from a request's arrival at its leader to the response, for a sample of requests.");
    for (TableInfo table : metadata.listLiveTables()) {
      RequestMetrics.Totals totals =
          shards.stream()
              .flatMap(shard -> Stream.ofNullable(totalsByTable.apply(shard).get(table.id())))
              .reduce(RequestMetrics.Totals.createEmpty(), RequestMetrics.Totals::add);
      Labels labels = Labels.of("table", table.name());
      counter.dataPoint(
          CounterDataPointSnapshot.builder().value((double) totals.count()).labels(labels).build());
      // A histogram has many series, and a node may serve few of a cluster's tables.
      if (Arrays.stream(totals.latencyCounts()).anyMatch(count -> count > 0)) {
        latencies.dataPoint(
            HistogramDataPointSnapshot.builder()
                .classicHistogramBuckets(
                    ClassicHistogramBuckets.of(LATENCY_BOUNDS_SECONDS, totals.latencyCounts()))
                .sum(totals.latencySumMicros() / 1e6)
                .labels(labels)
                .build());
      }
    }
    var stages =
        CounterSnapshot.builder()
            .name(PREFIX + kind + "_stage_seconds")
            .help("Time that the sampled requests have spent in each stage.");
    for (RequestStage stage : RequestStage.values()) {
      long nanos =
          shards.stream().mapToLong(shard -> stageNanos.apply(shard).getOrDefault(stage, 0L)).sum();
      if (nanos > 0) {
        stages.dataPoint(
            CounterDataPointSnapshot.builder()
                .value(nanos / 1e9)
                .labels(Labels.of("stage", stage.getLabel()))
                .build());
      }
    }
    metrics
        .metricSnapshot(counter.build())
        .metricSnapshot(latencies.build())
        .metricSnapshot(stages.build());
  }

  /** A kind that affects no table has one series without that label. */
  private void addProblems(List<HealthProblem> problems) {
    var gauge =
        GaugeSnapshot.builder()
            .name(PREFIX + "problem")
            .help("1 for each current problem and affected table.");
    for (HealthProblem.Kind kind : HealthProblem.Kind.values()) {
      String label = kind.name().toLowerCase(Locale.ROOT);
      Optional<HealthProblem> problem =
          problems.stream().filter(candidate -> candidate.kind() == kind).findAny();
      List<String> tables = problem.map(HealthProblem::tables).orElse(List.of());
      tables.forEach(table -> gauge.dataPoint(createPoint(1, "kind", label, "table", table)));
      if (tables.isEmpty()) {
        gauge.dataPoint(createPoint(problem.isPresent() ? 1 : 0, "kind", label));
      }
    }
    metrics.metricSnapshot(gauge.build());
  }

  private void addShardGauge(String name, String help, ToLongFunction<ShardSample> value) {
    addGauge(name, help, (double) shards.stream().mapToLong(value).sum());
  }

  private void addCounter(String name, String help, ToLongFunction<ShardSample> value) {
    addCounter(name, help, shards.stream().mapToLong(value).sum());
  }

  private void addCounter(String name, String help, long total) {
    var point = CounterDataPointSnapshot.builder().value((double) total).build();
    metrics.metricSnapshot(
        CounterSnapshot.builder().name(PREFIX + name).help(help).dataPoint(point).build());
  }

  private static GaugeDataPointSnapshot createPoint(double value, String... labels) {
    return GaugeDataPointSnapshot.builder().value(value).labels(Labels.of(labels)).build();
  }
}
