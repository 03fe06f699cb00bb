package io.lodestar.cli.kafka;

import static io.lodestar.cli.kafka.GatewayFixture.TIMEOUT;
import static io.lodestar.cli.kafka.ItemWriter.BUCKET_COUNT;
import static io.lodestar.cli.kafka.ReceivedRecord.assertChanges;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.lodestar.launcher.Polling;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.GroupState;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The unchanged clients and tools that {@code .ci/install-tools} installs, as processes. */
@Tag("integration")
@Timeout(300)
class KafkaClientsIT {
  private static final Path TOOLS = Path.of("../build/tools/kafka").toAbsolutePath();
  private static final String KCAT_FORMAT = "%p\\t%o\\t%T\\t%k\\t%s\\n";

  @TempDir static Path directory;
  private static GatewayFixture fixture;
  private static ItemWriter items;

  @BeforeAll
  static void startCluster() {
    fixture =
        new GatewayFixture(
            directory,
            GatewayFixture.createSpec(1),
            2,
            List.of("--compression", "gzip"),
            GatewayFixture.JVM_OPTIONS);
    items = new ItemWriter(fixture, "items");
    fixture.writeUntilCold("items", () -> items.writeChanges(100));
  }

  @AfterAll
  static void stopCluster() {
    fixture.close();
  }

  @Test
  void groupsOfEachClientReadAndCommitEveryChange() throws IOException {
    String servers = fixture.getBootstrapServers();
    String topic = "items.changes";
    Map<String, List<String>> commands =
        Map.of(
            "kcat",
            listArguments(
                "kcat -u -q -X auto.offset.reset=earliest -X auto.commit.interval.ms=200 -b",
                servers,
                "-f",
                KCAT_FORMAT,
                "-G",
                "kcat",
                topic),
            "kafkajs",
            List.of("node", "../examples/kafka/consume.js", servers, topic, "kafkajs"),
            "java-3.9",
            createJavaCommand(
                List.of("kafka-clients"),
                PrintingConsumer.class.getName(),
                List.of(servers, topic, "java-3.9")));
    Map<String, Process> processes = new HashMap<>();
    try {
      for (var command : commands.entrySet()) {
        processes.put(command.getKey(), startProcess(command.getKey(), command.getValue()));
      }
      waitForCommits(processes);
      items.writeChanges(500);
      waitForCommits(processes);
    } finally {
      processes.values().forEach(Process::destroyForcibly);
    }

    List<JsonNode> changes = fixture.listChanges("items");
    for (String name : commands.keySet()) {
      // A group repeats records if a stall of the machine moves its coordinator.
      List<ReceivedRecord> records = parseRecords(Files.readString(directory.resolve(name)));
      assertChanges(topic, records.stream().distinct().toList(), changes);
    }
  }

  @Test
  void groupMissesNoChangeWhenOneMemberIsKilledAndAnotherPaused() throws Exception {
    List<String> command =
        createJavaCommand(
            List.of(),
            PrintingConsumer.class.getName(),
            List.of(fixture.getBootstrapServers(), "items.changes", "workers"));
    List<Process> members = new ArrayList<>();
    items.startWriting();
    try (var admin = fixture.newAdmin()) {
      for (int index = 0; index < 3; index++) {
        members.add(startProcess("member-" + index, command));
      }
      waitForMembers(admin, 3);
      members.get(0).destroyForcibly().waitFor();
      runProcess(List.of("sh", "-c", "kill -STOP " + members.get(1).pid()));
      long faultNanos = System.nanoTime();
      waitForMembers(admin, 1);
      System.out.printf(
          "one member has all partitions after %d ms%n",
          (System.nanoTime() - faultNanos) / 1_000_000);
      runProcess(List.of("sh", "-c", "kill -CONT " + members.get(1).pid()));
      waitForMembers(admin, 2);
      items.stopWriting();
      waitForCommits(Map.of("workers", members.get(2)));
    } finally {
      items.stopWriting();
      members.forEach(Process::destroyForcibly);
    }

    List<ReceivedRecord> records = new ArrayList<>();
    for (int index = 0; index < members.size(); index++) {
      // A kill can cut the last line, also within a character.
      String output = new String(Files.readAllBytes(directory.resolve("member-" + index)), UTF_8);
      records.addAll(parseRecords(output.substring(0, output.lastIndexOf('\n') + 1)));
    }
    assertChanges(
        "items.changes",
        records.stream()
            .distinct()
            .sorted(Comparator.comparingLong(ReceivedRecord::offset))
            .toList(),
        fixture.listChanges("items"));
  }

  @Test
  void kcatReadsRowsAndTombstonesUpToTheEnd() throws Exception {
    items.writeChanges(50);

    String output =
        runProcess(
            listArguments(
                "kcat -C -e -t items -b", fixture.getBootstrapServers(), "-f", KCAT_FORMAT));

    assertChanges("items", parseRecords(output), fixture.listChanges("items"));
  }

  @Test
  void toolsDescribeTopicsAndResetGroups() throws Exception {
    String groupCommand = "consumer.group.ConsumerGroupCommand";
    assertThat(runTool("TopicCommand", "--describe --topic items"))
        .contains("PartitionCount: " + BUCKET_COUNT, "retention.ms=-1");

    runTool(groupCommand, "--group tool --topic items --reset-offsets --to-latest --execute");
    runTool(groupCommand, "--group tool --all-topics --reset-offsets --shift-by -2 --execute");

    // The columns are the group, topic, partition, current offset, end offset and lag.
    assertThat(runTool(groupCommand, "--group tool --describe").lines())
        .filteredOn(line -> line.matches("tool +items +\\d+ +\\d+ +\\d+ +2 .*"))
        .hasSize(BUCKET_COUNT);
  }

  private static void waitForMembers(Admin admin, int memberCount) {
    Polling.waitUntil(
        memberCount + " members share the partitions",
        TIMEOUT,
        () ->
            admin
                .describeConsumerGroups(List.of("workers"))
                .describedGroups()
                .get("workers")
                .toCompletionStage()
                .handle(
                    (group, _) ->
                        group != null
                            && group.groupState() == GroupState.STABLE
                            && group.members().size() == memberCount)
                .toCompletableFuture()
                .join());
  }

  private static void waitForCommits(Map<String, Process> processes) {
    long changeCount = fixture.listChanges("items").size();
    processes.forEach(
        (name, process) ->
            Polling.waitUntil(
                "group " + name + " has committed " + changeCount + " changes",
                TIMEOUT,
                () -> {
                  assertThat(process.isAlive()).as("%s is running", name).isTrue();
                  var position = items.table.getReaders().findOffsets(name + ".changes");
                  return position.getOffsets().values().stream().mapToLong(Long::longValue).sum()
                      == changeCount;
                }));
  }

  private static List<ReceivedRecord> parseRecords(String output) {
    return output
        .lines()
        .map(line -> line.split("\t", -1))
        .map(
            fields ->
                new ReceivedRecord(
                    Integer.parseInt(fields[0]),
                    Long.parseLong(fields[1]),
                    Long.parseLong(fields[2]),
                    fields[3],
                    fields[4].isEmpty() ? null : fields[4]))
        .toList();
  }

  private static String runTool(String className, String arguments) throws Exception {
    return runProcess(
        createJavaCommand(
            List.of("kafka-tools", "kafka-storage", "kafka-server", "jopt-simple"),
            "org.apache.kafka.tools." + className,
            listArguments(arguments, "--bootstrap-server", fixture.getBootstrapServers())));
  }

  /** The installed {@code jars} precede those of the tests. */
  private static List<String> createJavaCommand(
      List<String> jars, String className, List<String> arguments) {
    List<String> classpath = new ArrayList<>();
    jars.forEach(jar -> classpath.add(TOOLS.resolve(jar + ".jar").toString()));
    Stream.of(System.getProperty("java.class.path").split(File.pathSeparator, -1))
        .filter(path -> jars.stream().noneMatch(jar -> path.contains("/" + jar + "/")))
        .forEach(classpath::add);
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(
        listArguments(
            "-Xmx256m -XX:TieredStopAtLevel=1 -Dstdout.encoding=UTF-8 -Dorg.slf4j.simpleLogger.defaultLogLevel=warn -cp",
            String.join(File.pathSeparator, classpath),
            className));
    command.addAll(arguments);
    return command;
  }

  private static List<String> listArguments(String words, String... others) {
    return Stream.concat(Stream.of(words.split(" ", -1)), Stream.of(others)).toList();
  }

  private static String runProcess(List<String> command) throws Exception {
    Process process = startProcess("output", command);
    try {
      assertThat(process.waitFor()).isZero();
    } finally {
      process.destroyForcibly();
    }
    return Files.readString(directory.resolve("output"), UTF_8);
  }

  private static Process startProcess(String outputName, List<String> command) throws IOException {
    var builder =
        new ProcessBuilder(command).redirectOutput(directory.resolve(outputName).toFile());
    builder.environment().put("NODE_PATH", TOOLS.resolve("node_modules").toString());
    Process process = builder.start();
    Thread.startVirtualThread(() -> process.errorReader().lines().forEach(System.err::println));
    return process;
  }
}
