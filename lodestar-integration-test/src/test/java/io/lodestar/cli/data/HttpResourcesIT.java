package io.lodestar.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import io.lodestar.cli.CliRun;
import io.lodestar.client.ClientConfig;
import io.lodestar.client.Lodestar;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.TableSpec;
import io.lodestar.client.Write;
import io.lodestar.core.schema.Schema;
import io.lodestar.core.testing.ExpectedFailure;
import io.lodestar.launcher.LocalNode;
import io.lodestar.launcher.Polling;
import io.lodestar.launcher.ProcessCluster;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The memory of HTTP responses on a node with a 512 MiB heap, and their completion at its stop. */
@Timeout(300)
class HttpResourcesIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @TempDir Path directory;
  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private ProcessCluster cluster;
  private LocalNode node;
  private Lodestar client;

  @BeforeEach
  void startNode() {
    cluster =
        ProcessCluster.start(
            directory,
            ProcessCluster.createTestSpec(1)
                .withJvmOptions(List.of("-Xmx512m"))
                .withSetting("shutdown.timeout", "60s")
                .withSetting("tiering.interval", "1s")
                .withSetting("wal.retained-size", "0"));
    node = cluster.getNode(1);
    client =
        Lodestar.connectToCluster(
            ClientConfig.of(cluster.getServers()).withRequestTimeout(TIMEOUT));
  }

  @AfterEach
  void stopNode() {
    http.shutdownNow();
    client.close();
    cluster.close();
  }

  @Test
  void servesConcurrentLookupsOfSparseWideRows() {
    Schema schema =
        Schema.parse(
                "part INT, id INT," + joinItems(998, i -> "sparse_" + i + " INT"), "part", "id")
            .withBucketKey("part");
    Table table = createTable(schema, 1);
    runAll(1000, id -> table.writeAsync(Write.upsert(Row.of("part", 0).withValue("id", id))));
    String keys = "[" + joinItems(1000, id -> "{\"part\":0,\"id\":" + id + "}") + "]";

    assertThat(sendConcurrently(newPost("multi-get", keys), 16)).containsOnly(200);
    assertThat(sendConcurrently(newPost("scan-bucket-key", "{\"part\":0}"), 16))
        .contains(200)
        .isSubsetOf(200, 503);
  }

  @Test
  void servesConcurrentListingsOfTheMaximumOffsetCount() {
    Table table = createTable(Schema.parse("id INT", "id"), 1000);
    Map<Integer, Long> offsets =
        IntStream.range(0, 1000).boxed().collect(Collectors.toMap(bucket -> bucket, _ -> 0L));
    runAll(1000, i -> table.getReaders().commitOffsetsAsync("reader" + i, offsets));
    HttpRequest request = newRequest("/v1/tables/items/readers").build();

    assertThat(sendConcurrently(request, 4)).contains(200).isSubsetOf(200, 503);
    assertThat(Splitter.on("\"name\"").splitToList(fetchText(request)))
        .hasSize(1 + 1000)
        .doesNotHaveDuplicates();
  }

  @Test
  void streamsOfHistoryShareMemoryThatAStalledConsumerReleases() throws Exception {
    int changeCount = 4000;
    Table table = createTable(Schema.parse("id INT, value BYTES", "id"), 1);
    runAll(
        changeCount,
        id ->
            table.writeAsync(Write.upsert(Row.of("id", id).withValue("value", new byte[20_000]))));
    Polling.waitUntil(
        "the changes are only in history",
        TIMEOUT,
        () ->
            CliRun.run(
                    "",
                    "table",
                    "buckets",
                    "items",
                    "--format=jsonl",
                    "--server=" + cluster.getServers())
                .expectExitCode(0)
                .out()
                .contains("\"hot_start_offset\":" + changeCount));
    HttpRequest request = newRequest("/v1/tables/items/changes").build();

    try (InputStream stalled = http.send(request, BodyHandlers.ofInputStream()).body()) {
      Polling.waitUntil(
          "the read of history is charged", TIMEOUT, () -> fetchStreamMemoryBytes() > 100 << 20);
      checkOffsets(http.send(request, BodyHandlers.ofInputStream()).body(), changeCount);
      checkOffsets(stalled, changeCount);
    }
    Polling.waitUntil("the memory is released", TIMEOUT, () -> fetchStreamMemoryBytes() == 0);
  }

  @Test
  void streamOfHistoryWithAFinishedBucketContinuesAfterItsTimeSlice() throws Exception {
    Table table = createTable(Schema.parse("id INT, value BYTES", "id"), 2);
    runAll(100, id -> table.writeAsync(Write.upsert(Row.of("id", id))));
    waitForColdChanges(100);
    Row largeRow = Row.of("id", 0).withValue("value", new byte[20_000]);
    runAll(2000, _ -> table.writeAsync(Write.upsert(largeRow)));
    waitForColdChanges(2100);
    HttpRequest request = newRequest("/v1/tables/items/changes").build();

    try (InputStream stalled = http.send(request, BodyHandlers.ofInputStream()).body()) {
      var reader = new BufferedReader(new InputStreamReader(stalled, UTF_8));
      assertThat(reader.lines().filter(HttpResourcesIT::isChange).limit(200).count())
          .isEqualTo(200);
      try (var lines = http.send(request, BodyHandlers.ofLines()).body()) {
        assertThat(lines.filter(HttpResourcesIT::isChange).count()).isEqualTo(2100);
      }
      assertThat(reader.lines().filter(HttpResourcesIT::isChange).count()).isEqualTo(1900);
    }
  }

  @Test
  void gracefulStopCompletesARequestInProgress() throws Exception {
    var unused = createTable(Schema.parse("id INT", "id"), 1);
    String body = "{\"op\":\"upsert\",\"row\":{\"id\":1}}";
    String head =
        "POST /v1/tables/items/write HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: %d\r\n\r\n"
            .formatted(body.length());
    HttpRequest endless = newRequest("/v1/tables/items/changes?follow=true").build();

    try (var _ = http.send(endless, BodyHandlers.ofInputStream()).body();
        var socket = new Socket(node.getHttpAddress().host(), node.getHttpAddress().port())) {
      socket.getOutputStream().write(head.getBytes(UTF_8));
      var response = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
      assertThat(response.readLine()).contains("100 Continue");
      ProcessHandle process = node.findProcess().orElseThrow();
      process.destroy();

      assertThat(Polling.pollUntil(Duration.ofSeconds(4), () -> !node.isRunning()))
          .as("the node has exited during the request")
          .isFalse();
      socket.getOutputStream().write(body.getBytes(UTF_8));
      assertThat(response.lines()).contains("HTTP/1.1 200 OK");
      Polling.waitUntil(
          "the node exits before shutdown.timeout",
          Duration.ofSeconds(50),
          () -> !node.isRunning());
    }
  }

  @Test
  @ExpectedFailure(bug = "graceful-stop-resets-connections", symptom = "chunked transfer encoding")
  void gracefulStopEndsAFollowedStreamWithItsPosition() throws Exception {
    createTable(Schema.parse("id INT", "id"), 1).upsertRow(Row.of("id", 1));
    HttpRequest request = newRequest("/v1/tables/items/changes?follow=true").build();
    try (var lines = http.send(request, BodyHandlers.ofLines()).body()) {
      node.findProcess().orElseThrow().destroy();

      assertThat(lines.toList().getLast()).startsWith("{\"position\"");
    }
  }

  private void waitForColdChanges(long changeCount) {
    Polling.waitUntil(
        "the changes are only in history", TIMEOUT, () -> countColdChanges() == changeCount);
  }

  private long countColdChanges() {
    String server = "--server=" + cluster.getServers();
    return Pattern.compile("\"hot_start_offset\":(\\d+)")
        .matcher(CliRun.run("", "table", "buckets", "items", "--format=jsonl", server).out())
        .results()
        .mapToLong(match -> Long.parseLong(match.group(1)))
        .sum();
  }

  private static boolean isChange(String line) {
    return line.startsWith("{\"bucket\"");
  }

  private static void checkOffsets(InputStream body, int changeCount) throws IOException {
    try (var reader = new BufferedReader(new InputStreamReader(body, UTF_8))) {
      int offset = 0;
      for (String line; (line = reader.readLine()) != null; ) {
        if (!line.startsWith("{\"position\"")) {
          assertThat(line).startsWith("{\"bucket\":0,\"offset\":" + offset++ + ",");
        }
      }
      assertThat(offset).isEqualTo(changeCount);
    }
  }

  private double fetchStreamMemoryBytes() {
    return fetchText(newRequest("/metrics").build())
        .lines()
        .filter(line -> line.matches("lodestar_memory_used_bytes.*\"http_streams\".*"))
        .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
        .findFirst()
        .orElseThrow();
  }

  private String fetchText(HttpRequest request) {
    return http.sendAsync(request, BodyHandlers.ofString()).join().body();
  }

  private List<Integer> sendConcurrently(HttpRequest request, int count) {
    var responses =
        IntStream.range(0, count)
            .mapToObj(_ -> http.sendAsync(request, BodyHandlers.discarding()))
            .toList();
    return responses.stream().map(CompletableFuture::join).map(HttpResponse::statusCode).toList();
  }

  private HttpRequest newPost(String action, String body) {
    return newRequest("/v1/tables/items/" + action)
        .POST(HttpRequest.BodyPublishers.ofString(body))
        .build();
  }

  private HttpRequest.Builder newRequest(String path) {
    return HttpRequest.newBuilder(URI.create("http://" + node.getHttpAddress() + path))
        .timeout(TIMEOUT);
  }

  private Table createTable(Schema schema, int bucketCount) {
    return client.createTable(
        TableSpec.of("items", schema).withBucketCount(bucketCount).withReplicaCount(1));
  }

  private static void runAll(int count, IntFunction<CompletableFuture<?>> operation) {
    for (List<Integer> indexes : Lists.partition(IntStream.range(0, count).boxed().toList(), 16)) {
      indexes.stream().map(operation::apply).toList().forEach(CompletableFuture::join);
    }
  }

  private static String joinItems(int count, IntFunction<String> formatter) {
    return IntStream.range(0, count).mapToObj(formatter).collect(Collectors.joining(","));
  }
}
