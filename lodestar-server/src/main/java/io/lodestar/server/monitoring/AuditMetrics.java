package io.lodestar.server.monitoring;

import io.lodestar.server.audit.AuditStatus;
import io.lodestar.server.audit.ContinuousAuditor;
import io.lodestar.server.concurrent.Futures;
import io.prometheus.metrics.model.registry.MultiCollector;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.util.List;
import java.util.function.ToDoubleFunction;

/** Converts the state of a node's continuous audit to Prometheus metrics. */
record AuditMetrics(List<ContinuousAuditor> auditors) implements MultiCollector {
  private static final String PREFIX = "lodestar_audit_";

  @Override
  public MetricSnapshots collect() {
    List<AuditStatus> shards =
        Monitor.awaitResult(
            Futures.collectAll(auditors.stream().map(ContinuousAuditor::fetchStatus).toList()));
    List<AuditStatus.Replica> replicas =
        shards.stream().flatMap(shard -> shard.replicas().stream()).toList();
    long maxAgeMicros = replicas.stream().mapToLong(AuditStatus.Replica::ageMicros).max().orElse(0);
    long hashedBytes = shards.stream().mapToLong(AuditStatus::hashedBytes).sum();
    return MetricSnapshots.of(
        createReplicaGauge(
            "agreement_timestamp_seconds",
            "The last time at which the replica's index was equal to history, or 0.",
            replicas,
            replica -> replica.agreementMicros() / 1e6),
        createReplicaGauge(
            "different",
            "1 if the replica's last comparison with history found a difference.",
            replicas,
            replica -> replica.isDifferent() ? 1 : 0),
        createReplicaGauge(
            "consecutive_failures",
            "Audits since the replica's last comparison that could not read their input.",
            replicas,
            AuditStatus.Replica::failureCount),
        GaugeSnapshot.builder()
            .name(PREFIX + "age_seconds")
            .help("The longest time that a replica of this node has gone without an agreement.")
            .dataPoint(GaugeDataPointSnapshot.builder().value(maxAgeMicros / 1e6).build())
            .build(),
        CounterSnapshot.builder()
            .name(PREFIX + "hashed_bytes")
            .help("Rows that the audit has read, as audit.rate counts them.")
            .dataPoint(CounterDataPointSnapshot.builder().value((double) hashedBytes).build())
            .build());
  }

  private static GaugeSnapshot createReplicaGauge(
      String name,
      String help,
      List<AuditStatus.Replica> replicas,
      ToDoubleFunction<AuditStatus.Replica> value) {
    var gauge = GaugeSnapshot.builder().name(PREFIX + name).help(help);
    for (AuditStatus.Replica replica : replicas) {
      gauge.dataPoint(
          GaugeDataPointSnapshot.builder()
              .value(value.applyAsDouble(replica))
              .labels(
                  Labels.of("table", replica.table(), "bucket", Integer.toString(replica.bucket())))
              .build());
    }
    return gauge.build();
  }
}
