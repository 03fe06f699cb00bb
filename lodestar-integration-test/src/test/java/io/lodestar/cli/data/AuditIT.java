package io.lodestar.cli.data;

import static io.lodestar.client.internal.ClientInternals.getContext;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.lodestar.cli.CliRun;
import io.lodestar.client.Lodestar;
import io.lodestar.client.internal.routing.ClientContext;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.Bytes;
import io.lodestar.core.change.ChangeBatch;
import io.lodestar.core.change.ChangeReader;
import io.lodestar.core.change.ChangeType;
import io.lodestar.core.change.ChangeWriter;
import io.lodestar.core.history.HistoryPlan;
import io.lodestar.core.history.HistoryRpcs;
import io.lodestar.core.history.OffsetRange;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.net.NettyEnvironment;
import io.lodestar.core.net.TransportConfig;
import io.lodestar.core.row.RowBuilder;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.core.schema.Schema;
import io.lodestar.launcher.LocalNode;
import io.lodestar.launcher.Polling;
import io.lodestar.launcher.ProcessCluster;
import io.lodestar.parquet.ChangelogReader;
import io.lodestar.parquet.ChangelogWriter;
import io.lodestar.parquet.FileOpener;
import io.lodestar.parquet.FileSlice;
import io.lodestar.parquet.PlanSlices;
import io.lodestar.storage.disk.DiskScheduler;
import io.lodestar.storage.disk.LocalDisk;
import io.lodestar.storage.index.BucketIndex;
import io.lodestar.storage.index.IndexFactory;
import io.lodestar.storage.index.IndexOptions;
import io.lodestar.storage.index.ShardIndex;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@code lodestar audit} and the continuous audit, with rows injected in the nodes' files. */
final class AuditIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @TempDir static Path directory;
  private static ProcessCluster cluster;
  private static Lodestar client;

  @BeforeAll
  static void startCluster() {
    cluster =
        ProcessCluster.start(
            directory,
            ProcessCluster.createTestSpec(3)
                .withSetting("wal.retained-size", "0")
                .withSetting("index.peer-copy-rows", "2000000000")
                .withSetting("audit.interval", "500ms"));
    client = Lodestar.connectToCluster(cluster.getServers());
  }

  @AfterAll
  static void stopCluster() {
    client.close();
    cluster.close();
  }

  @Test
  void findsNoDifferenceOnLiveTableWithAddedColumnAndRebuiltReplica() throws Exception {
    TableInfo table = createTable("live", 4);
    runAudit("live").expectExitCode(0);
    writeRows("live", 3000, "first");
    runCommand("", "table", "add-column", "live", "extra INT").expectExitCode(0);
    waitUntilTiered(table, 3000);
    // While a leader's log is complete, a wiped replica replays that instead of cold history.
    Polling.waitUntil(
        "the changes have left the hot log",
        TIMEOUT,
        () ->
            runCommand("", "table", "buckets", "live").getLines().stream()
                .allMatch(bucket -> bucket.path("hot_start_offset").asLong() > 0));

    var isWriting = new AtomicBoolean(true);
    CompletableFuture<Void> load =
        CompletableFuture.runAsync(
            () -> {
              while (isWriting.get()) {
                String operations =
                    IntStream.range(0, 300)
                        .mapToObj(
                            id ->
                                id % 7 == 0
                                    ? "{\"op\":\"delete\",\"key\":{\"id\":%d}}\n".formatted(id)
                                    : "{\"op\":\"update\",\"key\":{\"id\":%d},\"add\":{\"extra\":1}}\n"
                                        .formatted(id % 50))
                        .collect(Collectors.joining());
                runCommand(operations, "write", "live").expectExitCode(0);
              }
            });
    try {
      CliRun audit = runAudit("live").expectExitCode(0);
      assertThat(audit.getField("status")).hasSize(4 * 4).containsOnly("equal");

      cluster.killNode(3);
      assertThat(runAudit("live").expectExitCode(1).getField("status"))
          .containsOnly("equal", "unavailable");
      cluster.wipeDisk(3);
      cluster.startAll();
      Polling.waitUntil(
          "node 3 has rebuilt its indexes", TIMEOUT, () -> isComplete(runAudit("live")));
      assertThat(Files.readString(cluster.getNode(3).getLogFile()))
          .contains("was filled from cold history");
      waitUntilReplicasAgree("live", 4);
    } finally {
      isWriting.set(false);
    }
    load.get();
    for (LocalNode node : cluster.getNodes()) {
      assertThat(Files.readAllLines(node.getLogFile()))
          .noneMatch(line -> line.contains("lodestar audit live"));
    }
  }

  @Test
  void namesKeysPlantedInIndex() throws Exception {
    TableInfo table = createTable("indexed", 1);
    writeRows("indexed", 2000, "original");
    cluster.stopNode(2);
    editIndex(
        2,
        table,
        index -> {
          putRow(index, table.schema(), 999_999, "injected");
          putRow(index, table.schema(), 7, "changed");
          byte[] key = new RowBuilder(table.schema()).set("id", 8).toKey();
          index.delete(key, 0, key.length, table.schema().hashBucketKey(key, 0, key.length));
        });
    cluster.startAll();

    List<JsonNode> lines = findDifferentViews(runAudit("indexed").expectExitCode(1));
    assertThat(lines).hasSize(1);
    assertThat(lines.getFirst().get("bucket").asInt()).isZero();
    assertThat(lines.getFirst().get("node").asInt()).isEqualTo(2);
    assertThat(describeKeys(lines.getFirst()))
        .containsExactlyInAnyOrder("999999 unexpected_row", "7 different_row", "8 missing_row");

    Polling.waitUntil(
        "node 2 reports the difference",
        TIMEOUT,
        () -> fetchMetric(2, "different", "indexed").equals(List.of(1.0)));
    assertThat(fetchMetric(1, "different", "indexed")).containsExactly(0.0);
    assertThat(fetchMetric(3, "different", "indexed")).containsExactly(0.0);
    assertThat(Files.readString(cluster.getNode(2).getLogFile()))
        .contains("'lodestar audit indexed --bucket 0 --from-newest-base' names the keys");

    // The runbook's repair.
    cluster.stopNode(2);
    for (int shard = 0; shard < 2; shard++) {
      MoreFiles.deleteRecursively(
          cluster.getNode(2).getDataDirectory().resolve("shard-" + shard + "/index"),
          RecursiveDeleteOption.ALLOW_INSECURE);
    }
    cluster.startAll();
    waitUntilReplicasAgree("indexed", 1);
  }

  @Test
  void namesKeyPlantedInParquetFile() throws Exception {
    TableInfo table = createTable("tiered", 1);
    String longNote =
        IntStream.range(0, 20)
            .mapToObj(i -> new UUID(i * 0x9e3779b97f4a7c15L, ~i).toString())
            .collect(Collectors.joining());
    writeRows("tiered", 1, longNote);
    waitUntilTiered(table, 1);
    runAudit("tiered").expectExitCode(0);

    ClientContext context = getContext(client.openTable("tiered")).getClient();
    var request =
        new HistoryRpcs.PlanRequest(
            HistoryRpcs.TableReference.of(table), List.of(new OffsetRange(0, 0, 1)), 10);
    HistoryPlan plan = context.call(HistoryRpcs.PLAN_CHANGES, request).get();
    injectInsert(table.schema(), PlanSlices.getChanges(plan, plan.buckets().getFirst()).getFirst());

    // Until the hot log is cut, history differs from the stream. Afterwards, the indexes do.
    CliRun audit = runAudit("tiered").expectExitCode(1);
    List<JsonNode> lines = findDifferentViews(audit);
    assertThat(lines).as(audit.out()).isNotEmpty();
    for (JsonNode line : lines) {
      assertThat(describeKeys(line))
          .containsExactlyInAnyOrderElementsOf(
              line.get("view").asText().equals("history")
                  ? List.of("0 missing_row", "555 unexpected_row")
                  : List.of("0 unexpected_row", "555 missing_row"));
    }
    for (LocalNode node : cluster.getNodes()) {
      Polling.waitUntil(
          "node " + node.getId() + " reports the difference",
          TIMEOUT,
          () -> fetchMetric(node.getId(), "different", "tiered").equals(List.of(1.0)));
    }
  }

  @Test
  void rejectsUnknownBucket() {
    createTable("small", 2);
    assertThat(runCommand("", "audit", "small", "--bucket", "2").expectExitCode(2).err())
        .contains("bucket 2 is outside 0..1");
  }

  /** Replaces a file that holds one change by a valid file of equal length that inserts key 555. */
  private static void injectInsert(Schema schema, FileSlice slice) throws IOException {
    long timestampMicros;
    try (ChangelogReader reader =
        new ChangelogReader(FileOpener.newDefault(), null, List.of(slice))) {
      timestampMicros = reader.readBatch().timestampMicros();
    }
    RowBuilder row = new RowBuilder(schema).set("id", 555).set("note", "injected");
    ByteWriter change = new ByteWriter();
    ChangeWriter.writeHeader(change, ChangeType.INSERT, ChangeReader.NO_OFFSET);
    change.writeSizedBytes(row.toKey());
    change.writeSizedBytes(row.toValue());
    var output = new ByteArrayOutputStream();
    try (ChangelogWriter writer = new ChangelogWriter(schema, output)) {
      writer.append(
          new ChangeBatch(0, 0, timestampMicros, 1, change.getArray(), 0, change.getLength()));
      writer.finish();
    }
    // Padding goes before the tail: a checksum, the footer, its length and a magic number.
    byte[] injected = output.toByteArray();
    int tailLength = Bytes.getInt(injected, injected.length - 8) + 12;
    assertThat((long) injected.length).isLessThanOrEqualTo(slice.fileLength());
    byte[] padded = Arrays.copyOf(injected, (int) slice.fileLength());
    System.arraycopy(
        injected, injected.length - tailLength, padded, padded.length - tailLength, tailLength);
    String location = slice.location();
    Files.write(
        location.startsWith("file:") ? Path.of(URI.create(location)) : Path.of(location), padded);
  }

  /** Edits the index of a stopped node, and keeps its state, so that the node notices nothing. */
  private static void editIndex(int nodeId, TableInfo table, Consumer<BucketIndex> edit)
      throws Exception {
    long groupId = table.getGroupId(0);
    Path path =
        cluster
            .getNode(nodeId)
            .getDataDirectory()
            .resolve("shard-" + GroupIds.getShard(groupId, 2) + "/index");
    try (NettyEnvironment environment = NettyEnvironment.forClient(TransportConfig.DEFAULT)) {
      EventLoop loop = environment.newEventLoop("editor");
      var options = new IndexOptions(16 << 20);
      ShardIndex shard =
          new IndexFactory(environment, new DiskScheduler(environment, new LocalDisk()), options)
              .open(loop, path);
      var flushed = new CompletableFuture<Void>();
      var listener =
          new BucketIndex.Listener() {
            BucketIndex index;

            @Override
            public Supplier<byte[]> captureState() {
              byte[] capturedState = index.getDurableState();
              return () -> capturedState;
            }

            @Override
            public void onStateDurable(byte[] state) {
              shard.close();
              flushed.complete(null);
            }

            @Override
            public void onCorruption(Throwable cause) {
              flushed.completeExceptionally(cause);
            }
          };
      loop.execute(
          () -> {
            listener.index = shard.openBucket(groupId, listener);
            edit.accept(listener.index);
            listener.index.requestFlush();
          });
      flushed.get(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    }
  }

  private static void putRow(BucketIndex index, Schema schema, int id, String note) {
    RowBuilder row = new RowBuilder(schema).set("id", id).set("note", note);
    byte[] key = row.toKey();
    byte[] value = row.toValue();
    index.put(
        key, 0, key.length, schema.hashBucketKey(key, 0, key.length), value, 0, value.length, id);
  }

  private static TableInfo createTable(String name, int bucketCount) {
    runCommand(
            "",
            "table",
            "create",
            name,
            "--columns",
            "id INT, note STRING",
            "--primary-key",
            "id",
            "--buckets",
            Integer.toString(bucketCount))
        .expectExitCode(0);
    return client.openTable(name).getInfo();
  }

  private static void writeRows(String table, int rowCount, String note) {
    String operations =
        IntStream.range(0, rowCount)
            .mapToObj(
                id ->
                    "{\"op\":\"upsert\",\"row\":{\"id\":%d,\"note\":\"%s\"}}\n".formatted(id, note))
            .collect(Collectors.joining());
    runCommand(operations, "write", table).expectExitCode(0);
    // Every replica has the rows once an audit finds them all at one offset.
    Polling.waitUntil(
        "all replicas have applied the rows",
        TIMEOUT,
        () ->
            runAudit(table).getLines().stream()
                    .filter(line -> line.has("node"))
                    .mapToLong(line -> line.path("end_offset").asLong())
                    .sum()
                == 3L * rowCount);
  }

  private static void waitUntilTiered(TableInfo table, long changeCount) {
    Polling.waitUntil(
        "the changes are tiered",
        TIMEOUT,
        () ->
            runAudit(table.name()).getLines().stream()
                    .filter(line -> line.get("view").asText().equals("history"))
                    .mapToLong(line -> line.path("end_offset").asLong())
                    .sum()
                == changeCount);
  }

  private static void waitUntilReplicasAgree(String table, int bucketCount) {
    double startSeconds = Instant.now().toEpochMilli() / 1e3;
    for (LocalNode node : cluster.getNodes()) {
      Polling.waitUntil(
          "the replicas of node " + node.getId() + " agree with history",
          TIMEOUT,
          () ->
              fetchMetric(node.getId(), "agreement_timestamp_seconds", table).stream()
                      .filter(seconds -> seconds > startSeconds)
                      .count()
                  == bucketCount);
      assertThat(fetchMetric(node.getId(), "different", table)).containsOnly(0.0);
    }
  }

  /** Returns the values of {@code lodestar_audit_NAME} for a node's replicas of {@code table}. */
  private static List<Double> fetchMetric(int nodeId, String name, String table) {
    URI uri = URI.create("http://" + cluster.getNode(nodeId).getHttpAddress() + "/metrics");
    try (HttpClient http = HttpClient.newHttpClient()) {
      return http.sendAsync(HttpRequest.newBuilder(uri).build(), BodyHandlers.ofLines())
          .join()
          .body()
          .filter(line -> line.startsWith("lodestar_audit_" + name + "{"))
          .filter(line -> line.contains("table=\"" + table + "\""))
          .map(line -> Double.valueOf(line.substring(line.indexOf(' '))))
          .toList();
    }
  }

  private static boolean isComplete(CliRun audit) {
    assertThat(findDifferentViews(audit)).isEmpty();
    return audit.exitCode() == 0;
  }

  private static List<JsonNode> findDifferentViews(CliRun audit) {
    return audit.getLines().stream()
        .filter(line -> line.get("status").asText().equals("different"))
        .toList();
  }

  private static List<String> describeKeys(JsonNode line) {
    return line.get("keys")
        .valueStream()
        .map(key -> key.get("key").get("id") + " " + key.get("problem").asText())
        .toList();
  }

  private static CliRun runAudit(String table) {
    return runCommand("", "audit", table);
  }

  private static CliRun runCommand(String input, String... args) {
    List<String> allArgs = new ArrayList<>(List.of(args));
    allArgs.addAll(List.of("--server", cluster.getServers()));
    return CliRun.run(input, allArgs.toArray(String[]::new));
  }
}
