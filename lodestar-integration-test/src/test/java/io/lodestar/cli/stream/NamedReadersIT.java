package io.lodestar.cli.stream;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lodestar.cli.CliRun;
import io.lodestar.cli.Main;
import io.lodestar.client.Field;
import io.lodestar.client.Lodestar;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.TableSpec;
import io.lodestar.client.internal.query.ChangeQuery;
import io.lodestar.client.internal.query.ResultSink;
import io.lodestar.client.internal.query.ScanAdmission;
import io.lodestar.client.stream.ChangeStream;
import io.lodestar.client.stream.NamedReaders;
import io.lodestar.client.stream.StreamOptions;
import io.lodestar.client.stream.StreamStart;
import io.lodestar.client.stream.TablePosition;
import io.lodestar.core.schema.Schema;
import io.lodestar.launcher.ProcessCluster;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NamedReadersIT {
  private String servers;

  @Test
  void readerKeepsChangesThatALongerPipelineDiscards(@TempDir Path directory) throws Exception {
    try (var cluster = ProcessCluster.start(directory, ProcessCluster.createTestSpec(1));
        var client = Lodestar.connectToCluster(cluster.getServers())) {
      servers = cluster.getServers();
      createSmallTable(client);

      CliRun refused = CliRun.run("", "changes", "small", "--reader=piped", "--server=" + servers);
      assertThat(refused.expectExitCode(2).err()).contains("--commit printed", "--commit none");
      assertThat(refused.out()).isEmpty();
      assertThat(runPipeline("none", "sort | head -1")).hasSize(1);
      assertThat(runPipeline("printed", "cat")).as("the remaining changes").hasSize(3);
      assertThat(runPipeline("printed", "cat")).isEmpty();
    }
  }

  @Test
  void resetFencesTheWorkersOfTheEarlierGeneration(@TempDir Path directory) {
    try (var cluster = ProcessCluster.start(directory, ProcessCluster.createTestSpec(1));
        var client = Lodestar.connectToCluster(cluster.getServers())) {
      servers = cluster.getServers();
      createSmallTable(client);
      String[] read = {"changes", "small", "--reader=job", "--commit=none", "--positions"};
      List<String> positions = runCommand(read).getField("position");
      assertThat(runCommand("readers").getLines()).isEmpty();

      assertThat(
              runCommand("readers", "small", "--commit=job", "--to", positions.getLast())
                  .getField("lag"))
          .containsExactly("0");
      assertCommitIsRefused(positions.getFirst(), "a commit cannot lower it to 0");
      assertThat(runCommand("readers", "small", "--reset=job", "--to=earliest").getField("lag"))
          .containsExactly("3");
      assertCommitIsRefused(positions.getLast(), "the request is from generation 0");

      String resumed = runCommand(read).getField("position").getLast();
      runCommand("readers", "small", "--commit=job", "--to", resumed);
      assertThat(runCommand("readers", "small", "--fence=job").getField("lag"))
          .containsExactly("0");
      assertCommitIsRefused(resumed, "resume it again");
      assertThat(runCommand("changes", "small", "--reader=job", "--commit=printed").getLines())
          .isEmpty();
    }
  }

  @Test
  void followerOutlivesALateCommitOfItsPredecessorButNotAFence(@TempDir Path directory) {
    try (var cluster = ProcessCluster.start(directory, ProcessCluster.createTestSpec(1));
        var client = Lodestar.connectToCluster(cluster.getServers())) {
      createSmallTable(client);
      Table table = client.openTable("small");
      NamedReaders readers = table.getReaders();

      readAfterResuming(table, "late", () -> readers.commitOffsets("late", Map.of(0, 2L)));

      assertThat(readers.findOffsets("late").getOffset(0)).isEqualTo(3);
      assertThatThrownBy(
              () -> readAfterResuming(table, "fenced", () -> readers.startGeneration("fenced")))
          .hasMessageContaining("the request is from generation 0");
    }
  }

  /** Reads as {@code --commit printed} does, and runs {@code edit} before the first commit. */
  private static void readAfterResuming(Table table, String readerName, Runnable edit) {
    var sink =
        new ResultSink() {
          @Override
          public void begin(List<String> fieldNames) {
            edit.run();
          }

          @Override
          public void accept(Object[] values) {}

          @Override
          public void checkpoint(Supplier<String> position) {}
        };
    new ChangeQuery(
            "earliest",
            null,
            null,
            false,
            null,
            readerName,
            /* commitsOffsets= */ true,
            /* includesExpired= */ false)
        .run(table, sink, ScanAdmission.WHOLE_PROCESS);
  }

  private void assertCommitIsRefused(String position, String expectedMessage) {
    CliRun run =
        CliRun.run("", "readers", "small", "--commit=job", "--to", position, "--server", servers);
    assertThat(run.expectExitCode(1).err()).contains(expectedMessage);
  }

  @Test
  void refusesCommitBeyondTheEndOfABucket(@TempDir Path directory) {
    try (var cluster = ProcessCluster.start(directory, ProcessCluster.createTestSpec(1));
        var client = Lodestar.connectToCluster(cluster.getServers())) {
      createSmallTable(client);
      NamedReaders readers = client.openTable("small").getReaders();
      String expected = "offset 4 is beyond the end offset 3 of bucket 0";
      readers.commitOffsets("job", Map.of(0, 3L));

      for (TablePosition offsets :
          List.of(TablePosition.parse("0:4"), readers.findOffsets("job").withOffset(0, 4))) {
        assertThatThrownBy(() -> readers.commitOffsets("job", offsets)).hasMessage(expected);
      }
      TablePosition future = readers.findOffsets("job").withOffset(0, 4).withEpochs(Map.of(0, 7));
      assertThatThrownBy(() -> readers.commitOffsets("job", future))
          .hasMessage("the position is from epoch 7 of bucket 0, which is only in epoch 0");
      CliRun run =
          CliRun.run(
              "",
              "changes",
              "small",
              "--reader=new",
              "--commit=printed",
              "--from=0:4",
              "--follow",
              "--server=" + cluster.getServers());

      assertThat(run.err()).contains("beyond the end");
      assertThat(readers.findOffsets("new").getOffsets()).isEmpty();
      assertThat(readers.findOffsets("job").getOffsets()).isEqualTo(Map.of(0, 3L));
    }
  }

  @Test
  void readerResumesFromItsCommittedOffsetsAcrossARestart(@TempDir Path directory)
      throws Exception {
    try (var cluster = ProcessCluster.start(directory, ProcessCluster.createTestSpec(1));
        var client = Lodestar.connectToCluster(cluster.getServers())) {
      servers = cluster.getServers();
      var spec =
          TableSpec.of("counters", CounterWorkload.SCHEMA).withBucketCount(4).withReplicaCount(1);
      Table table = client.createTable(spec);
      var workload = new CounterWorkload(table);
      workload.runWrites(100);
      int firstCount = (int) workload.getChangeCount();
      assertThat(
              runCommand("changes", "counters", "--commit=printed", "--reader", "job-1").getLines())
          .hasSize(firstCount);
      assertThat(
              runCommand(
                      "changes",
                      "counters",
                      "--commit=printed",
                      "--reader",
                      "tail",
                      "--from",
                      "latest")
                  .getLines())
          .isEmpty();

      workload.runWrites(100);
      cluster.killNode(1);
      cluster.startAll();
      int lag = (int) workload.getChangeCount() - firstCount;
      assertThat(runCommand("readers").getField("lag")).containsExactly("" + lag, "" + lag);
      assertThat(runCommand("readers", "counters", "--buckets").getLines()).hasSize(8);
      assertThat(
              runCommand(
                      "changes",
                      "counters",
                      "--commit=printed",
                      "--reader",
                      "job-1",
                      "--from",
                      "snapshot")
                  .getLines())
          .hasSize(lag);
      assertThat(runCommand("readers", "counters", "--delete", "tail").getField("lag"))
          .containsExactly("0");

      // A bucket without a committed offset starts at the fallback.
      table.getReaders().commitOffsets("partial", Map.of(2, 3L));
      var start = new StreamStart.Committed("partial", StreamStart.EARLIEST);
      try (ChangeStream stream = table.openStream(StreamOptions.DEFAULT.withStart(start))) {
        assertThat(stream.getStartOffsets().getOffsets())
            .isEqualTo(Map.of(0, 0L, 1, 0L, 2, 3L, 3, 0L));
      }
      assertThatThrownBy(() -> table.getReaders().commitOffsets("job-1", Map.of(4, 0L)))
          .hasMessage("bucket 4 is outside 0..3 of table 'counters'");
      assertThatThrownBy(() -> table.getReaders().commitOffsets("a b", Map.of()))
          .hasMessageContaining("invalid reader name 'a b'");

      String position =
          runCommand("changes", "counters", "--positions").getField("position").getLast();
      assertThat(runCommand("changes", "counters", "--from", position).getLines()).isEmpty();
      runCommand("table", "restore", "copy", "--from", "counters");
      client.getAdmin().dropTable("counters");
      assertThat(client.createTable(spec).getReaders().listLags()).isEmpty();
      assertPositionIsRefused(client.openTable("copy"), position);
      assertPositionIsRefused(client.openTable("counters"), position);
    }
  }

  private void assertPositionIsRefused(Table table, String text) {
    String expected = "the position belongs to table";
    TablePosition position = TablePosition.parse(text);
    assertThatThrownBy(
            () ->
                table.openStream(
                    StreamOptions.DEFAULT.withStart(new StreamStart.AtOffsets(position))))
        .hasMessageContaining(expected);
    assertThatThrownBy(() -> table.newScan().asOfEndOffsets(position).plan())
        .hasMessageContaining(expected);
    assertThatThrownBy(() -> table.getReaders().commitOffsets("job-1", position))
        .hasMessageContaining(expected);
    assertThat(
            CliRun.run("", "changes", table.getInfo().name(), "--from", text, "--server", servers)
                .expectExitCode(1)
                .err())
        .contains(expected);
  }

  private static void createSmallTable(Lodestar client) {
    Table table =
        client.createTable(
            TableSpec.of("small", Schema.parse("id BIGINT", "id"))
                .withBucketCount(1)
                .withReplicaCount(1));
    for (long id = 0; id < 3; id++) {
      table.upsertRow(Row.of(Field.ofLong("id"), id));
    }
  }

  /** Pipes the changes of a named reader into {@code consumer}, and returns the lines it prints. */
  private List<String> runPipeline(String commitMode, String consumer) throws Exception {
    String java = ProcessHandle.current().info().command().orElseThrow();
    Process shell =
        new ProcessBuilder(
                "bash",
                "-o",
                "pipefail",
                "-c",
                "\"$@\" | " + consumer,
                "bash",
                java,
                "-XX:TieredStopAtLevel=1",
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName(),
                "changes",
                "small",
                "--reader=piped",
                "--commit=" + commitMode,
                "--server=" + servers)
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    List<String> lines = shell.inputReader().lines().toList();
    assertThat(shell.waitFor()).as("the pipeline's exit code").isZero();
    return lines;
  }

  private CliRun runCommand(String... arguments) {
    List<String> all = new ArrayList<>(List.of(arguments));
    all.addAll(List.of("--server", servers));
    return CliRun.run("", all.toArray(String[]::new)).expectExitCode(0);
  }
}
