package io.lodestar.bench.report;

import com.fasterxml.jackson.databind.JsonNode;
import io.lodestar.bench.check.Violations;
import io.lodestar.bench.workload.Fault;
import io.lodestar.bench.workload.Workload;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Everything that a run measured. Times are in seconds from the end of the warm-up.
 *
 * @param serverCores the provisioned cores of all servers, or 0 if unknown
 * @param windows empty unless the workload has a {@code recovery_time}
 * @param maxRequestMicros see {@link Worker.Results}, merged over all processes
 * @param failure why the run ended early, if it did
 */
public record RunRecord(
    Workload workload,
    JsonNode workloadTree,
    long seed,
    int processCount,
    int serverCores,
    boolean checked,
    int comparedReplicaCount,
    double preloadRowsPerSecond,
    List<Measurements> intervals,
    List<Window> windows,
    List<TimelinePoint> timeline,
    List<InjectedFault> faults,
    List<Step> steps,
    List<Phase> phases,
    long[] maxRequestMicros,
    long[] maxDeliveryMicros,
    Violations.Summary violations,
    List<String> errors,
    @Nullable String failure) {

  /** The resources of one server process. {@code cpuCores} is an average since the last point. */
  public record ServerUsage(
      int node, double cpuCores, long residentBytes, long threadCount, long descriptorCount) {}

  /** A few seconds of the run, which end at {@code second}. */
  public record TimelinePoint(
      long second, Measurements measurements, List<ServerUsage> servers, long usedDiskBytes) {}

  /** A few seconds outside the recovery time of every fault. */
  public record Window(long startSecond, long endSecond, Measurements measurements) {}

  /** One rate step, and the time that its requests and its readers needed after its end. */
  public record Step(
      long writeRate,
      Measurements measurements,
      double requestBacklogSeconds,
      double readerBacklogSeconds) {}

  /** A phase of the run, which lasts until the next begins. */
  public record Phase(String name, long startUnixMillis) {}

  /** A fault as it happened. {@code node} is 0 for the blob store. */
  public record InjectedFault(
      Fault fault,
      int node,
      double startSecond,
      double undoSecond,
      @Nullable IndexRebuild indexRebuild) {}

  /**
   * The size of a wiped node's indexes once they are complete, and the time from its start until
   * then.
   */
  public record IndexRebuild(long byteCount, double seconds) {}
}
