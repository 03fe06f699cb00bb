package io.lodestar.cli.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.lodestar.cli.CliRun;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@code bench} and {@code demo} on clusters of real processes. */
@Timeout(600)
class BenchIT {
  @TempDir private Path directory;

  @Test
  void demoSurvivesLossOfLeader() {
    CliRun run = CliRun.run("", "demo").expectExitCode(0);

    assertThat(run.err()).contains("fault: kill on node");
    assertThat(run.out()).contains("0 violations");
  }

  @Test
  void keepsPromisesThroughProcessNetworkAndBlobFaults() throws IOException {
    JsonNode report =
        runSmallWorkload(
            "faults",
            "--duration=22s",
            "--override=readers=[{count: 1}, {projection: a}, {start: history, speed: 2}]",
            """
            --override=faults=[
              {at: 1s, duration: 2s, action: kill}, {at: 6s, duration: 3s, action: pause},
              {at: 10s, duration: 3s, action: partition}, {at: 14s, duration: 1s, action: stop},
              {at: 18s, duration: 2s, action: stop_blob_store}]""");

    assertThat(report.path("faults")).hasSize(5);
    assertThat(report.path("faults").path(0).path("reader_stall_ms").asDouble()).isPositive();
    assertThat(report.path("history_query_count").asInt()).isPositive();
  }

  @Test
  void keepsPromisesWhenDiskComesBackOldOrEmpty() throws IOException {
    for (String action : List.of("restore_disk", "wipe_disk")) {
      JsonNode report =
          runSmallWorkload(
              "faults",
              "--duration=12s",
              "--override=readers=[{count: 1}]",
              "--override=faults=[{at: 1s, duration: 6s, action: " + action + "}]");

      assertThat(report.path("faults").path(0).path("action").asText()).isEqualTo(action);
    }
  }

  @Test
  void checksColumnsOfEveryTypeAndReportsMissedLimit() throws IOException {
    Path workload = directory.resolve("types.yaml");
    Files.writeString(
        workload,
        """
        writes: {rate: 1}
        lookups: {per_write: 1}
        readers: [{count: 1}, {start: earliest}]
        tables:
          - name: all_types
            keys: 1
            buckets: 1
            distribution: {type: sequential}
            columns:
              - {name: id, type: uuid, role: key}
              - {name: write_id, type: bigint, role: write_id}
              - {name: a, type: boolean}
              - {name: b, type: int}
              - {name: c, type: double}
              - {name: d, type: date}
              - {name: e, type: timestamp}
              - {name: f, type: string}
              - {name: g, type: bytes}
              - {name: h, type: uuid}
            operations: [{type: insert}, {type: update, set: [a, c, g, h]}, {type: delete}]
        """);

    JsonNode report =
        runWorkloadFile(
            workload,
            "--duration=4s",
            "--override=limits.stolen_ratio=1",
            "--override=limits.write_p99=0");
    assertThat(report.path("missed_limits").toString()).contains("write p99");
    assertThat(report.path("writes_per_second_per_core").isNull()).isTrue();
    for (String field :
        List.of(
            "server_cpu_micros_per_write",
            "server_allocated_bytes_per_write",
            "packets_per_write")) {
      assertThat(report.path(field).asDouble()).as(field).isPositive();
    }
    for (String pointer :
        List.of(
            "/stages_ms/slowest_write/fsync",
            "/stages_ms/slowest_lookup/network",
            "/thread_groups/shards/cpu_micros_per_write",
            "/nodes/0/computing_cores")) {
      assertThat(report.at(pointer).asDouble()).as(pointer).isPositive();
    }
    assertThat(report.fieldNames())
        .toIterable()
        .contains("compacted_file_count", "base_count", "index_merged_bytes");

    assertThat(report.path("counts").path("found_lookups").asLong()).isPositive();
  }

  @Test
  void refusesRunThatCannotFitOnDisk() {
    CliRun run =
        CliRun.run(
            "",
            "bench",
            "../workloads/memory.yaml",
            "--duration=3000d",
            "--dir=" + directory,
            "--override=tables.1.operations=[{type: upsert}]");

    assertThat(run.expectExitCode(1).err()).contains("GB free");
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void namesInvalidOption() {
    CliRun run = CliRun.run("", "bench", "../workloads/memory.yaml", "--set=wal.sise=1");

    assertThat(run.expectExitCode(2).err()).contains("wal.sise");
  }

  private JsonNode runSmallWorkload(String profile, String... options) throws IOException {
    return runWorkloadFile(Path.of("../workloads", profile + ".yaml"), options);
  }

  private JsonNode runWorkloadFile(Path workload, String... options) throws IOException {
    Path reportFile = directory.resolve("report.json");
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "bench",
                workload.toString(),
                "--report=" + reportFile,
                "--dir=" + directory,
                "--rate=1000",
                "--keys=5000",
                "--buckets=10",
                "--warmup=0",
                "--cores-per-node=0",
                "--override=clients.count=3",
                "--override=writes.batch_size=5",
                "--jvm-option=-Xmx768m",
                "--jvm-option=-XX:TieredStopAtLevel=1",
                "--set=shards=2",
                "--set=tiering.interval=1s",
                "--set=wal.segment-size=1MiB",
                "--set=wal.retained-size=0"));
    arguments.addAll(List.of(options));

    CliRun run = CliRun.run("", arguments.toArray(String[]::new));
    // Whether the generator keeps its schedule depends on the machine.
    assertThat(run.exitCode()).as(run.err()).isIn(0, 3);

    assertThat(run.getField("violation_count")).containsExactly("0");
    JsonNode report = CliRun.parseJson(Files.readString(reportFile));
    assertThat(run.exitCode()).isEqualTo(report.path("limits_met").asBoolean() ? 0 : 3);
    assertThat(report.path("compared_replica_count").asInt()).isGreaterThanOrEqualTo(3 * 10);
    assertThat(report.path("checked").asBoolean()).isTrue();
    assertThat(report.path("writes_per_second").asLong()).isPositive();
    return report;
  }
}
