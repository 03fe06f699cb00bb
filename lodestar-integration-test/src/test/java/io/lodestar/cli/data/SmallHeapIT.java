package io.lodestar.cli.data;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.client.ClientConfig;
import io.lodestar.client.IdempotencyKeys;
import io.lodestar.client.Lodestar;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.TableSpec;
import io.lodestar.client.Write;
import io.lodestar.client.WriteResult;
import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.net.NettyEnvironment;
import io.lodestar.core.net.TransportConfig;
import io.lodestar.core.rpc.Empty;
import io.lodestar.core.rpc.RpcClient;
import io.lodestar.core.rpc.RpcServer;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.core.schema.Limits;
import io.lodestar.core.schema.Schema;
import io.lodestar.launcher.Polling;
import io.lodestar.launcher.ProcessCluster;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Requests at the size limits, from many clients at once, against a node with a 512 MiB heap. */
@Timeout(300)
class SmallHeapIT {
  private static final int ROW_BYTES = 1_000_000;
  private static final int MAX_CONNECTION_COUNT = 400;
  private static final int MAX_SESSION_COUNT = 100_000;

  @TempDir static Path directory;
  private static ProcessCluster cluster;
  private static ClientConfig config;
  private static Lodestar admin;

  private final NettyEnvironment environment = NettyEnvironment.forClient(TransportConfig.DEFAULT);
  private final EventLoop loop = environment.newEventLoop("clients");

  @BeforeAll
  static void startCluster() {
    cluster =
        ProcessCluster.start(
            directory,
            ProcessCluster.createTestSpec(1)
                .withJvmOptions(List.of("-Xmx512m"))
                .withSetting("max-connections", String.valueOf(MAX_CONNECTION_COUNT)));
    config = ClientConfig.of(cluster.getServers()).withRequestTimeout(Duration.ofMinutes(2));
    admin = Lodestar.connectToCluster(config);
  }

  @AfterEach
  void checkNode() {
    environment.close();
    assertThat(cluster.getNode(1).isRunning()).as(cluster.getNode(1).readLogTail()).isTrue();
  }

  @AfterAll
  static void stopCluster() {
    admin.close();
    cluster.close();
  }

  @Test
  void largestBatchesFromManyClientsAllApply() {
    createTable("batches");
    byte[] value = new byte[ROW_BYTES];
    List<Table> tables = openTables("batches", 100);
    List<CompletableFuture<WriteResult>> results =
        IntStream.range(0, tables.size())
            .mapToObj(
                id ->
                    tables
                        .get(id)
                        .writeAsync(
                            Write.batch(
                                IntStream.range(0, 4)
                                    .mapToObj(
                                        part ->
                                            Write.upsert(
                                                createKey(id, part).withValue("value", value)))
                                    .toList())))
            .toList();
    assertThat(results).allMatch(result -> result.join().isApplied());
  }

  @Test
  void lookupsOfLargestRowWaitForClientsThatStopReading() throws Exception {
    createTable("lookups").upsertRow(createKey(0, 0).withValue("value", new byte[ROW_BYTES]));
    List<Table> tables = openTables("lookups", 100);
    tables.stream()
        .map(table -> table.lookupRowAsync(createKey(1, 0)))
        .toList()
        .forEach(CompletableFuture::join);
    var resume = new CompletableFuture<Boolean>();
    var paused = new CompletableFuture<Boolean>();
    List<CompletableFuture<Boolean>> results =
        CompletableFuture.supplyAsync(
                () ->
                    tables.stream()
                        .flatMap(
                            table ->
                                IntStream.range(0, 20)
                                    .mapToObj(
                                        _ ->
                                            table
                                                .lookupRowAsync(createKey(0, 0))
                                                .thenApply(
                                                    row ->
                                                        paused.complete(true)
                                                            ? resume.join()
                                                            : row.isPresent())))
                        .toList(),
                loop)
            .join();
    paused.join();
    try {
      Table table = admin.openTable("lookups");
      for (int i = 0; i < 200; i++) {
        assertThat(table.upsertRow(createKey(2, i)).isApplied()).isTrue();
      }
    } finally {
      resume.complete(true);
    }
    assertThat(results).allMatch(CompletableFuture::join);
  }

  @Test
  void clientsThatStopReadingDoNotBlockTheLookupsOfOthers() {
    Table table = createTable("paused");
    table.upsertRow(createKey(0, 0).withValue("value", new byte[ROW_BYTES]));
    List<Table> tables = openTables("paused", 16);
    var paused = new CompletableFuture<Boolean>();
    var resume = new CompletableFuture<Boolean>();
    var answerCount = new AtomicInteger();
    // One callback blocks the loop of all these clients.
    loop.execute(
        () -> {
          for (int i = 0; i < 16_000; i++) {
            var unused =
                tables
                    .get(i % tables.size())
                    .lookupRowAsync(createKey(0, 0))
                    .thenApply(
                        _ ->
                            answerCount.incrementAndGet() == 1000
                                && paused.complete(true)
                                && resume.join());
          }
        });
    paused.join();
    try (Lodestar other =
        Lodestar.connectToCluster(config.withRequestTimeout(Duration.ofSeconds(45)))) {
      Table otherTable = other.openTable("paused");
      for (int i = 0; i < 100; i++) {
        assertThat(otherTable.lookupRowAsync(createKey(0, 0)).join()).isPresent();
      }
    } finally {
      resume.complete(true);
    }
  }

  @Test
  void connectionsAboveLimitAreRefusedWithItsValue() {
    List<CompletableFuture<String>> outcomes =
        IntStream.rangeClosed(0, MAX_CONNECTION_COUNT)
            .mapToObj(
                _ ->
                    new RpcClient(environment.getNetwork(), loop)
                        .call(
                            cluster.getNode(1).getAddress(),
                            RpcServer.PING,
                            Empty.INSTANCE,
                            TimeUnit.MINUTES.toNanos(1))
                        .handle((_, failure) -> String.valueOf(failure)))
            .toList();
    assertThat(outcomes.stream().map(CompletableFuture::join))
        .contains("null")
        .anyMatch(outcome -> outcome.contains("limit of 400 client connections"));
  }

  @Test
  void largeHttpRequestsApplyOrAreRefused() {
    createTable("http");
    String key = "\"id\":0,\"part\":0";
    String value = Base64.getEncoder().encodeToString(new byte[ROW_BYTES]);
    String upsert = "{\"op\":\"upsert\",\"row\":{" + key + ",\"value\":\"" + value + "\"}}";
    String keys = Collections.nCopies(8, "{" + key + "}").toString();
    try (HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      assertThat(sendConcurrently(http, "write", upsert)).contains(200).isSubsetOf(200, 503);
      assertThat(sendConcurrently(http, "multi-get", keys)).isSubsetOf(200, 503);
      Polling.waitUntil(
          "the largest result fits again",
          Duration.ofMinutes(1),
          () -> sendRequest(http, "multi-get", keys).join() == 200);
    }
  }

  @Test
  void httpStreamsAboveLimitAreRefused() throws Exception {
    createTable("streams");
    var request = HttpRequest.newBuilder(getTableUri("streams/changes?follow=true")).build();
    HttpClient http = HttpClient.newHttpClient();
    try {
      List<Integer> statuses = new ArrayList<>();
      for (int i = 0; i < 3; i++) {
        statuses.add(http.send(request, HttpResponse.BodyHandlers.ofInputStream()).statusCode());
      }
      assertThat(statuses).containsExactly(200, 200, 503);
    } finally {
      http.shutdownNow();
    }
  }

  @Test
  void replicasAboveHeapLimitAreRefusedAndThoseBelowServe() {
    TableSpec spec = TableSpec.of("many", Schema.parse("id INT", "id")).withReplicaCount(1);
    assertThatThrownBy(() -> admin.createTable(spec.withBucketCount(65_536)))
        .hasMessageContaining("but its heap allows");
    Table table = admin.createTable(spec.withBucketCount(7000));
    assertThat(
            IntStream.range(0, 50_000)
                .mapToObj(id -> table.writeAsync(Write.upsert(Row.of("id", id))))
                .toList())
        .allMatch(result -> result.join().isApplied());
    admin.getAdmin().dropTable("many");
  }

  @Test
  void sessionsAboveLimitAreRefusedWhileOpenOnesContinue() throws InterruptedException {
    Table table =
        admin.createTable(
            TableSpec.of("session_limit", Schema.parse("id INT", "id"))
                .withBucketCount(1)
                .withReplicaCount(1));
    Write write = Write.upsert(Row.of("id", 0));
    table.write(write);
    NodeInfo node = admin.getAdmin().getClusterStatus().nodes().getFirst().node();
    new SessionOpener(table, node, environment.getNetwork(), loop)
        .openSessions(MAX_SESSION_COUNT - 2);

    try (Lodestar last = Lodestar.connectToCluster(config);
        Lodestar late =
            Lodestar.connectToCluster(config.withRequestTimeout(Duration.ofSeconds(2)))) {
      assertThat(last.openTable("session_limit").write(write).isApplied()).isTrue();
      Table lateTable = late.openTable("session_limit");
      assertThatThrownBy(() -> lateTable.write(write))
          .hasMessageContaining("limit of 100000 sessions");
      assertThat(table.write(write).isApplied()).isTrue();
    } finally {
      admin.getAdmin().dropAndPurgeTable("session_limit");
    }
  }

  @Test
  void idempotencyKeysDoNotCountTowardsSessionLimit() {
    Table table = createTable("sessions");
    Write write = Write.upsert(createKey(0, 0));
    table.write(write);
    for (List<Integer> keys : Lists.partition(IntStream.range(1, 100_000).boxed().toList(), 1000)) {
      assertThat(
              keys.stream()
                  .map(_ -> table.writeAsync(write, IdempotencyKeys.generateKey()))
                  .toList())
          .allMatch(result -> result.join().isApplied());
    }
    try (Lodestar late =
        Lodestar.connectToCluster(config.withRequestTimeout(Duration.ofSeconds(5)))) {
      assertThat(late.openTable("sessions").write(write).isApplied()).isTrue();
    }
    assertThat(table.write(write).isApplied()).isTrue();
  }

  @Test
  void definitionsAndBatchesAboveLimitsAreRefused() {
    String columns =
        IntStream.rangeClosed(0, Limits.MAX_COLUMN_COUNT)
            .mapToObj(i -> "c" + i + " INT")
            .collect(Collectors.joining(","));
    assertThatThrownBy(() -> Schema.parse(columns, "c0")).hasMessageContaining("limit of 1000");
    assertThatThrownBy(
            () ->
                admin.createTable(
                    TableSpec.of("huge", Schema.parse("id INT", "id"))
                        .withReplicaCount(1)
                        .withBucketCount(65_537)))
        .hasMessageContaining("65536");
    Table table = createTable("limits");
    assertThatThrownBy(() -> table.upsertRow(createKey(0, 0).withValue("value", new byte[1 << 20])))
        .hasMessageContaining("the limit is 1048576");
    assertThatThrownBy(
            () ->
                table.write(Write.batch(Collections.nCopies(1001, Write.upsert(createKey(0, 0))))))
        .hasMessageContaining("1 to 1000");
    assertThatThrownBy(
            () ->
                table.write(
                    Write.batch(
                        Collections.nCopies(
                            5,
                            Write.upsert(
                                createKey(0, 0).withValue("value", new byte[ROW_BYTES]))))))
        .hasMessageContaining("the limit is 4194304");
  }

  private static List<Integer> sendConcurrently(HttpClient http, String action, String body) {
    var responses = IntStream.range(0, 200).mapToObj(_ -> sendRequest(http, action, body)).toList();
    return responses.stream().map(CompletableFuture::join).toList();
  }

  private static CompletableFuture<Integer> sendRequest(
      HttpClient http, String action, String body) {
    var request =
        HttpRequest.newBuilder(getTableUri("http/" + action))
            .POST(HttpRequest.BodyPublishers.ofString(body));
    return http.sendAsync(request.build(), HttpResponse.BodyHandlers.discarding())
        .thenApply(HttpResponse::statusCode);
  }

  private static URI getTableUri(String path) {
    return URI.create("http://" + cluster.getNode(1).getHttpAddress() + "/v1/tables/" + path);
  }

  @CanIgnoreReturnValue
  private static Table createTable(String name) {
    return admin.createTable(
        TableSpec.of(
                name,
                Schema.parse("id INT, part INT, value BYTES", "id", "part").withBucketKey("id"))
            .withBucketCount(16)
            .withReplicaCount(1));
  }

  private List<Table> openTables(String name, int clientCount) {
    return IntStream.range(0, clientCount)
        .mapToObj(_ -> Lodestar.connectToCluster(config, environment, loop).openTable(name))
        .toList();
  }

  private static Row createKey(int id, int part) {
    return Row.of("id", id).withValue("part", part);
  }
}
