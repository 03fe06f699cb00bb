package io.lodestar.server.monitoring;

import io.lodestar.core.usage.NodeUsage;
import io.lodestar.server.context.NodeContext;
import io.prometheus.metrics.model.registry.MultiCollector;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Serves this process's {@link NodeUsage}: to the benchmark by RPC, and as metrics. */
public final class UsageService implements MultiCollector {
  private final UsageSampler sampler;

  /** {@code cores} are all that the process may use. */
  public UsageService(List<Integer> cores) {
    sampler = new UsageSampler(Path.of("/proc/self/task"), cores);
  }

  /** Call it on the control loop. */
  public void registerRpc(NodeContext node) {
    Executor executor = node.environment().newBlockingExecutor("usage", 1);
    node.rpcServer()
        .register(
            NodeUsage.GET_USAGE,
            (_, _) -> CompletableFuture.supplyAsync(sampler::sampleUsage, executor));
  }

  @Override
  public MetricSnapshots collect() {
    NodeUsage usage = sampler.sampleUsage();
    return MetricSnapshots.of(
        createCounter("thread_cpu_seconds", "CPU time by thread group.", usage.cpuNanos()),
        createCounter(
            "thread_run_queue_seconds",
            "Time for which runnable threads waited for a core, by thread group.",
            usage.runQueueNanos()));
  }

  private static CounterSnapshot createCounter(
      String name, String help, Map<String, Long> nanosByGroup) {
    var counter = CounterSnapshot.builder().name("lodestar_" + name).help(help);
    nanosByGroup.forEach(
        (group, nanos) ->
            counter.dataPoint(
                CounterDataPointSnapshot.builder()
                    .value((double) nanos / 1e9)
                    .labels(Labels.of("group", group))
                    .build()));
    return counter.build();
  }
}
