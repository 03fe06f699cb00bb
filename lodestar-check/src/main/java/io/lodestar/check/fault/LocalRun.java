package io.lodestar.check.fault;

import io.lodestar.check.load.Recorder;
import io.lodestar.core.units.Units;
import io.lodestar.launcher.ClusterSpec;
import io.lodestar.launcher.ProcessCluster;
import io.lodestar.testkit.event.EventLog;
import io.lodestar.testkit.event.ItemRows;
import io.lodestar.testkit.process.ClockAgent;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * A recording on a local cluster of its own, during faults.
 *
 * @param settings server settings, which override those that make tiering and maintenance frequent
 * @param seed chooses the schema and the faults; the load and the timing differ in each run
 */
public record LocalRun(
    int nodeCount,
    int replicaCount,
    Map<String, String> settings,
    int writesPerSecond,
    List<FaultKind> faultKinds,
    Duration duration,
    long seed) {
  private static final String PLAN_LIFETIME = "history.plan-lifetime";
  private static final String DEFAULT_PLAN_LIFETIME = "5s";
  private static final int MIN_PLAN_LIFETIMES_PER_ERASURE = 10;

  private static final Map<String, String> DEFAULT_SETTINGS =
      Map.ofEntries(
          Map.entry("wal.segment-size", "256KiB"),
          // Segments of the default size are compressed, and these would not be.
          Map.entry("wal.compression", "true"),
          Map.entry("wal.retained-size", "0"),
          Map.entry("index.memory", "512KiB"),
          Map.entry("memory.budget", "16MiB"),
          Map.entry("history.compaction-interval", "5s"),
          Map.entry("history.base-interval", "10s"),
          Map.entry(PLAN_LIFETIME, DEFAULT_PLAN_LIFETIME),
          Map.entry("controller.snapshot-entries", "50"),
          Map.entry("balance.leader-delay", "2s"),
          Map.entry("repair.delay", "4s"));

  /** Starts the cluster in {@code directory}, and records to {@code file}. */
  public void recordRun(Path directory, Path file) throws IOException {
    ClusterSpec spec =
        ProcessCluster.createTestSpec(nodeCount)
            .withSettings(DEFAULT_SETTINGS)
            .withSettings(settings)
            .withJvmOptions(List.of(ClockAgent.createJvmOption(directory)));
    // One more node replaces a lost one.
    for (int nodeId = 1; nodeId <= nodeCount + 1; nodeId++) {
      spec = ProcessCluster.addBlobLink(spec, directory, nodeId);
    }
    try (var log = new EventLog(file);
        var cluster = ProcessCluster.startWithProxies(directory, spec);
        var gateways = new FailingGateways(directory, cluster.getServers(), seed);
        var recorder =
            new Recorder(
                log,
                cluster.getServers(),
                cluster.getNodes().stream().map(node -> node.getHttpAddress().toString()).toList(),
                replicaCount,
                ItemRows.drawSchema(seed))) {
      recorder.startLoad(writesPerSecond);
      String planLifetime = settings.getOrDefault(PLAN_LIFETIME, DEFAULT_PLAN_LIFETIME);
      recorder.startErasure(
          Units.parseDuration(planLifetime).multipliedBy(MIN_PLAN_LIFETIMES_PER_ERASURE));
      recorder.startKafkaConsumers(gateways.getAddresses());
      new FaultInjector(cluster, log, recorder::waitForHistory, seed)
          .injectFaults(faultKinds, duration);
      gateways.stopFaults();
      recorder.finishRecording(!faultKinds.contains(FaultKind.SHIFT_ALL_CLOCKS));
    }
  }
}
