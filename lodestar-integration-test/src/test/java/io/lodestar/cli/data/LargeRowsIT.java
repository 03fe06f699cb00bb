package io.lodestar.cli.data;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.cli.history.BlobInspector;
import io.lodestar.client.Assignment;
import io.lodestar.client.ClientConfig;
import io.lodestar.client.Lodestar;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.TableSpec;
import io.lodestar.client.Write;
import io.lodestar.client.stream.ChangeStream;
import io.lodestar.client.stream.StreamOptions;
import io.lodestar.core.schema.Schema;
import io.lodestar.history.blob.BlobStore;
import io.lodestar.launcher.ClusterSpec;
import io.lodestar.launcher.LocalNode;
import io.lodestar.launcher.Polling;
import io.lodestar.launcher.ProcessCluster;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Takes incompressible rows that are larger in total than the heap, on many buckets, through every
 * part of three nodes. {@code -DlargeRows.fullSize=true} selects the sizes of
 * docs/reference/limits.md, and the default collector.
 */
@Timeout(600)
class LargeRowsIT {
  private static final boolean IS_FULL_SIZE = Boolean.getBoolean("largeRows.fullSize");
  private static final Duration TIMEOUT = Duration.ofMinutes(3);

  record Size(int heapMebibytes, int bucketCount, int rowCount, int rowBytes) {}

  @TempDir Path directory;
  private ProcessCluster cluster;
  private Size size;
  private Table table;

  static List<Size> listSizes() {
    return IS_FULL_SIZE
        ? List.of(new Size(512, 300, 700, 1_000_000), new Size(512, 2048, 3500, 200_000))
        : List.of(new Size(256, 200, 260, 1_000_000));
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @MethodSource("listSizes")
  void noNodeRunsOutOfHeap(Size testSize) {
    size = testSize;
    cluster =
        ProcessCluster.start(
            directory,
            (IS_FULL_SIZE ? ClusterSpec.ofNodes(3) : ProcessCluster.createTestSpec(3))
                .withJvmOptions(
                    List.of("-Xmx" + size.heapMebibytes() + "m", "-XX:ActiveProcessorCount=2"))
                .withSettings(
                    Map.of(
                        "shards",
                        "2",
                        "shards.pinned",
                        "false",
                        "tiering.interval",
                        "1s",
                        "wal.segment-size",
                        "16MiB",
                        "wal.retained-size",
                        "0",
                        "history.plan-lifetime",
                        "5s",
                        "history.compaction-interval",
                        "2s",
                        "history.base-interval",
                        "2s")));
    try (Lodestar client = connect();
        Lodestar slowClient = connect()) {
      table =
          client.createTable(
              TableSpec.of("large", Schema.parse("id INT, counter INT, value BYTES", "id"))
                  .withBucketCount(size.bucketCount()));
      ChangeStream stalledStream = slowClient.openTable("large").openStream(StreamOptions.DEFAULT);
      ChangeStream liveStream = table.openStream(StreamOptions.DEFAULT);

      runPhase("inserts", this::insertRows, () -> readChanges(liveStream, size.rowCount()));
      liveStream.close();
      runPhase("lookups", () -> verifyRows(0));

      // The two other nodes take over, and then supply the follower from their WALs.
      cluster.pauseNode(3);
      runPhase("small updates of all rows at once", this::incrementCounters);
      cluster.resumeNode(3);
      runPhase(
          "catching up",
          this::awaitReadiness,
          () -> readChanges(stalledStream, 2 * size.rowCount()));
      stalledStream.close();

      runPhase(
          "compaction and scans",
          this::awaitCompaction,
          () -> scanOverHttp(1),
          () -> scanOverHttp(2));

      cluster.killNode(1);
      cluster.wipeDisk(1);
      cluster.killNode(2);
      cluster.startNode(1);
      cluster.startNode(2);
      runPhase("a restart and a rebuild", this::awaitReadiness, () -> verifyRows(1));
    }
  }

  private Lodestar connect() {
    return Lodestar.connectToCluster(
        ClientConfig.of(cluster.getServers()).withRequestTimeout(TIMEOUT));
  }

  /** Runs the tasks in parallel, and fails as soon as a node has exited. */
  private void runPhase(String name, Runnable... tasks) {
    var completion =
        CompletableFuture.allOf(
            Stream.of(tasks)
                .map(task -> CompletableFuture.runAsync(task, Thread.ofVirtual()::start))
                .toArray(CompletableFuture<?>[]::new));
    Polling.waitUntil(
        name + " ended",
        TIMEOUT,
        () -> completion.isDone() || !cluster.getNodes().stream().allMatch(LocalNode::isRunning));
    for (LocalNode node : cluster.getNodes()) {
      assertThat(node.isRunning()).as("during %s: %s", name, node.readLogTail()).isTrue();
    }
    completion.join();
  }

  private void insertRows() {
    submitWrites(
        id ->
            Write.upsert(
                Row.of("id", id).withValue("counter", 0).withValue("value", createValue(id))));
  }

  private void incrementCounters() {
    submitWrites(id -> Write.update(Row.of("id", id), Assignment.addValue("counter", 1)));
  }

  private void submitWrites(IntFunction<Write> writes) {
    assertThat(
            IntStream.range(0, size.rowCount())
                .mapToObj(id -> table.writeAsync(writes.apply(id)))
                .toList())
        .allMatch(result -> result.join().isApplied());
  }

  private void verifyRows(int expectedCounter) {
    assertThat(
            IntStream.range(0, size.rowCount())
                .mapToObj(
                    id ->
                        table
                            .lookupRowAsync(Row.of("id", id))
                            .thenAccept(
                                stored -> {
                                  Row row = stored.orElseThrow().row();
                                  assertThat(row.getValue("counter")).isEqualTo(expectedCounter);
                                  verifyValue(row);
                                }))
                .toList())
        .allSatisfy(CompletableFuture::join);
  }

  private void readChanges(ChangeStream stream, int changeCount) {
    for (int i = 0; i < changeCount; i++) {
      verifyValue(stream.nextChange(TIMEOUT).after());
    }
  }

  private void verifyValue(Row row) {
    assertThat(Arrays.equals((byte[]) row.getValue("value"), createValue((int) row.getValue("id"))))
        .as("the value of row %s is intact", row.getValue("id"))
        .isTrue();
  }

  private byte[] createValue(int id) {
    byte[] value = new byte[size.rowBytes()];
    new SplittableRandom(id).nextBytes(value);
    return value;
  }

  private void awaitCompaction() {
    new BlobInspector(BlobStore.openDirectory(directory.resolve("blob")), table.getInfo())
        .awaitHead("all changes are compacted and have a base", BlobInspector::isMaintained);
  }

  private void scanOverHttp(int nodeId) {
    try (HttpClient http = HttpClient.newHttpClient()) {
      HttpResponse<Stream<String>> response =
          http.sendAsync(
                  createRequest(nodeId, "/v1/tables/large/scan"),
                  HttpResponse.BodyHandlers.ofLines())
              .join();
      assertThat(response.body().filter(line -> line.contains("\"counter\":1")).count())
          .isEqualTo(size.rowCount());
    }
  }

  private void awaitReadiness() {
    try (HttpClient http = HttpClient.newHttpClient()) {
      for (LocalNode node : cluster.getNodes()) {
        Polling.waitUntil(
            "node " + node.getId() + " is ready",
            TIMEOUT,
            () ->
                http.sendAsync(
                        createRequest(node.getId(), "/ready"),
                        HttpResponse.BodyHandlers.discarding())
                    .handle((response, _) -> response != null && response.statusCode() == 200)
                    .join());
      }
    }
  }

  private HttpRequest createRequest(int nodeId, String path) {
    return HttpRequest.newBuilder(
            URI.create("http://" + cluster.getNode(nodeId).getHttpAddress() + path))
        .build();
  }
}
