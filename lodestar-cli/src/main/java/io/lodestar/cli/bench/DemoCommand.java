package io.lodestar.cli.bench;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.io.Resources;
import io.lodestar.bench.load.LocalWorker;
import io.lodestar.bench.load.Metrics;
import io.lodestar.bench.lodestar.LodestarAdapter;
import io.lodestar.bench.report.Report;
import io.lodestar.bench.run.Coordinator;
import io.lodestar.bench.workload.WorkloadFile;
import io.lodestar.cli.ExitCodes;
import io.lodestar.cli.StandardStreams;
import java.io.IOException;
import java.net.URL;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** A short, checked run with a failover, on a temporary cluster. */
@Command(
    name = "demo",
    description = "Starts a cluster, runs a workload, kills a leader and checks the three views.")
public final class DemoCommand implements Callable<Integer> {
  @Spec private @Nullable CommandSpec command;

  @Override
  public Integer call() throws IOException, InterruptedException {
    StandardStreams streams = StandardStreams.of(requireNonNull(command));
    Consumer<String> progress = streams.err()::println;
    URL resource = Resources.getResource(DemoCommand.class, "demo.yaml");
    WorkloadFile file =
        WorkloadFile.parseText(Resources.toString(resource, StandardCharsets.UTF_8));
    var adapter = new LodestarAdapter();
    long seed = new SplittableRandom().nextLong(1L << 32);
    Report report =
        new ClusterDirectory(Path.of(System.getProperty("java.io.tmpdir")), false, progress)
            .runOnCluster(
                file.toWorkload(),
                servers ->
                    new Coordinator(
                            file,
                            adapter,
                            servers,
                            List.of(new LocalWorker(adapter)),
                            seed,
                            progress)
                        .runWorkload());
    if (!report.isCorrect()) {
      report.listFindings().forEach(progress);
      return ExitCodes.FAILURE;
    }
    streams.out().write(formatSummary(report.toJson()).getBytes(StandardCharsets.UTF_8));
    return ExitCodes.SUCCESS;
  }

  private static String formatSummary(JsonNode report) {
    JsonNode counts = report.path("counts");
    JsonNode fault = report.path("faults").path(0);
    return """

        Writes    %,d applied and %,d with a failed condition; median %.1f ms
        Lookups   %,d, each compared with the stream; median %.1f ms
        Stream    %,d changes delivered to live readers; median %.1f ms after the write
        History   %d as-of queries and a full scan, each equal to the replayed stream
        Replicas  %d indexes, each equal to the others of its bucket
        Failover  node %d was killed; requests and readers stalled for at most %.0f ms, and %d failed

        Acknowledgments, lookups, stream and history agree: 0 violations.
        """
        .formatted(
            counts.path(Metrics.APPLIED_WRITES).asLong(),
            counts.path(Metrics.CONDITION_FAILED_WRITES).asLong(),
            report.path("write_p50_ms").asDouble(),
            counts.path(Metrics.FOUND_LOOKUPS).asLong()
                + counts.path(Metrics.ABSENT_LOOKUPS).asLong(),
            report.path("lookup_p50_ms").asDouble(),
            counts.path(Metrics.LIVE_CHANGES).asLong(),
            report.path("delivery_p50_ms").asDouble(),
            report.path("history_query_count").asLong(),
            report.path("compared_replica_count").asInt(),
            fault.path("node").asInt(),
            fault.path("stall_ms").asDouble(),
            report.path("failed_request_count").asLong());
  }
}
