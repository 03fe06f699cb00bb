package io.lodestar.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.client.ClientConfig;
import io.lodestar.client.Lodestar;
import io.lodestar.client.Row;
import io.lodestar.client.TableSpec;
import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.DataType;
import io.lodestar.core.schema.Schema;
import io.lodestar.launcher.ProcessCluster;
import io.lodestar.testkit.TimedKeys;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Scanner;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Repetitions of HTTP writes with an idempotency key. */
@Timeout(300)
class HttpRepetitionIT {
  private static final String INCREMENT =
      "{\"op\":\"update\",\"key\":{\"id\":1},\"add\":{\"total\":1}}";

  private static final String PADDED_LOOKUP =
      "POST /v1/tables/items/lookup HTTP/1.1\r\nContent-Length: 40000\r\n\r\n%-40000s"
          .formatted("{\"id\":1}");

  /** Its response exceeds the socket buffers, so it lasts until the test reads it. */
  private static final String SLOW_SCAN = "GET /v1/tables/notes/scan HTTP/1.1\r\n\r\n";

  private final TimedKeys keys = new TimedKeys();

  @TempDir Path directory;
  private ProcessCluster cluster;

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repetitionThroughPausedGatewayDoesNotApplyTwice(boolean isPipelined) throws Exception {
    startCluster(3, "1s");
    try (Socket socket = connectToNode(3)) {
      socket.getOutputStream().write("GET /health HTTP/1.1\r\n\r\n".getBytes(UTF_8));
      assertThat(socket.getInputStream().readNBytes(12)).asString(UTF_8).isEqualTo("HTTP/1.1 200");
      cluster.pauseNode(3);
      assertThat(postWrite("write", "key", INCREMENT)).contains("\"offset\":0");
      if (isPipelined) {
        // The gateway stops reading within the second body, until it has served the first request.
        socket.getOutputStream().write(PADDED_LOOKUP.repeat(2).getBytes(UTF_8));
      }
      sendRequest(socket, "write", "key", INCREMENT);
      waitForKeyExpiry();
      if (isPipelined) {
        cluster.pauseNode(1);
        cluster.pauseNode(2);
        cluster.resumeNode(3);
        // The repetition is read long after the gateway's pause has ended.
        Thread.sleep(Duration.ofSeconds(4));
        cluster.resumeNode(1);
        cluster.resumeNode(2);
      } else {
        cluster.resumeNode(3);
      }

      assertThat(readResponse(socket)).containsPattern("HTTP/1.1 50[34]|\"offset\":0");
    }
    try (Lodestar client = connectClient()) {
      assertThat(
              client
                  .openTable("items")
                  .lookupRow(Row.of("id", 1))
                  .orElseThrow()
                  .row()
                  .getValue("total"))
          .isEqualTo(1);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void newKeysApplyRightAfterPauseOfGateway(boolean reusesConnection) throws Exception {
    startCluster(1, "1s");
    try (HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      var unused = postIncrement(http, "expiring");
      pauseBeyondKeyRetention();

      List<String> responses = new ArrayList<>();
      for (int index = 0; index < 30; index++) {
        String key = "new" + index;
        responses.add(
            reusesConnection ? postIncrement(http, key) : postWrite("write", key, INCREMENT));
      }
      assertThat(responses).allMatch(response -> response.contains("applied"));
    }
  }

  @Test
  void newKeyAppliesAfterPauseOnConnectionThatCarriedChunks() throws Exception {
    startCluster(1, "1s");
    try (Socket socket = connectToNode(1)) {
      // So many chunks pause the reading of the connection.
      String lookup =
          "POST /v1/tables/items/lookup HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n8\r\n{\"id\":1}\r\n"
              + "1\r\n \r\n".repeat(200)
              + "0\r\n\r\n";
      socket.getOutputStream().write(lookup.getBytes(UTF_8));
      assertThat(socket.getInputStream().readNBytes(12)).asString(UTF_8).isEqualTo("HTTP/1.1 200");
      var unused = postWrite("write", "expiring", INCREMENT);
      pauseBeyondKeyRetention();

      sendRequest(socket, "write", "new", INCREMENT);

      assertThat(readResponse(socket)).contains("applied");
    }
  }

  /** With 50 lookups, the repetition waits in the client's send buffer. */
  @ParameterizedTest
  @ValueSource(ints = {2, 50})
  void repetitionBehindSlowRequestDoesNotApplyTwice(int lookupCount) throws Exception {
    startCluster(1, "1s");
    createLargeTable();
    try (var executor = Executors.newVirtualThreadPerTaskExecutor();
        Socket socket = connectToNode(1)) {
      String requests = SLOW_SCAN + PADDED_LOOKUP.repeat(lookupCount);
      assertThat(postWrite("write", "key", INCREMENT)).contains("\"offset\":0");
      Future<?> transmission =
          executor.submit(
              () -> {
                socket.getOutputStream().write(requests.getBytes(UTF_8));
                sendRequest(socket, "write", "key", INCREMENT);
                return null;
              });
      waitForKeyExpiry();

      String responses = readResponse(socket);
      transmission.get();
      assertThat(responses.substring(responses.lastIndexOf("HTTP/1.1")))
          .containsPattern("HTTP/1.1 504|\"offset\":0");
    }
  }

  @Test
  void newKeyBehindSlowRequestApplies() throws Exception {
    startCluster(1, "1s");
    createLargeTable();
    try (var executor = Executors.newVirtualThreadPerTaskExecutor();
        Socket socket = connectToNode(1)) {
      assertThat(postWrite("write", "key", INCREMENT)).contains("\"offset\":0");
      var hasExpired = new CountDownLatch(1);
      Future<?> transmission =
          executor.submit(
              () -> {
                socket
                    .getOutputStream()
                    .write((SLOW_SCAN + PADDED_LOOKUP.repeat(2)).getBytes(UTF_8));
                hasExpired.await();
                sendRequest(socket, "write", "new", INCREMENT);
                return null;
              });
      waitForKeyExpiry();
      hasExpired.countDown();

      String responses = readResponse(socket);
      transmission.get();
      assertThat(responses.substring(responses.lastIndexOf("HTTP/1.1"))).contains("\"offset\":2");
    }
  }

  @Test
  void newKeysApplyAgainAfterPauseOnPipelineThatNeverDrains() throws Exception {
    startCluster(1, "1s");
    int depth = 32;
    int pauseIndex = 200;
    try (Socket socket = connectToNode(1)) {
      socket.setTcpNoDelay(true);
      var responses = new Scanner(socket.getInputStream(), UTF_8);
      long deadlineNanos = System.nanoTime() + Duration.ofMinutes(1).toNanos();
      int appliedCount = 0;
      for (int index = 0; appliedCount < 100; index++) {
        assertThat(deadlineNanos - System.nanoTime()).as("time left for new keys").isPositive();
        socket
            .getOutputStream()
            .write(formatRequest("write", "new" + index, INCREMENT, "keep-alive"));
        if (index == pauseIndex) {
          pauseBeyondKeyRetention();
        }
        if (index >= depth) {
          String statusLine = responses.findWithinHorizon("HTTP/1.1 \\d{3}", 0);
          appliedCount = index > pauseIndex && statusLine.endsWith("200") ? appliedCount + 1 : 0;
        }
      }
    }
  }

  @Test
  void keyWithoutTimeGetsStatus400AndWritesNothing() throws Exception {
    startCluster(1, "10m");

    assertThat(postWrite("write", "untimed", INCREMENT)).contains("HTTP/1.1 400", "UUIDv7");
    assertThat(postWrite("multi-write", "untimed", "[" + INCREMENT + "]"))
        .contains("HTTP/1.1 400", "UUIDv7");
    assertThat(postWrite("multi-write", "key", "[" + INCREMENT + "]")).contains("\"offset\":0");
  }

  @Test
  void timestampWithNanosecondsGetsStatus400AndWritesNothing() throws Exception {
    startCluster(1, "10m");
    String write =
        "{\"op\":\"update\",\"key\":{\"id\":2},\"set\":{\"created\":\"2026-01-01T00:00:00.123456789Z\"}}";

    assertThat(postWrite("write", "single", write))
        .contains("HTTP/1.1 400", "more precise than microseconds");
    assertThat(postWrite("multi-write", "multiple", "[" + write + "," + INCREMENT + "]"))
        .contains("HTTP/1.1 400", "more precise than microseconds");
    checkRepetitionOfTruncatedWrite("write", "single", write, 0);
    checkRepetitionOfTruncatedWrite(
        "multi-write", "multiple", "[" + write + "," + INCREMENT + "]", 2);
    assertThat(postWrite("write", "last", INCREMENT)).contains("\"offset\":3");
  }

  /**
   * A key that stored the truncated write does not make the precise one valid, and keeps its
   * result.
   */
  private void checkRepetitionOfTruncatedWrite(
      String action, String key, String body, int lastOffset) throws IOException {
    String truncatedBody = body.replace("789Z", "Z");
    String expectedOffset = "\"offset\":" + lastOffset;
    assertThat(postWrite(action, key, truncatedBody)).contains(expectedOffset);
    assertThat(postWrite(action, key, body))
        .contains("HTTP/1.1 400", "more precise than microseconds");
    assertThat(postWrite(action, key, truncatedBody))
        .contains(expectedOffset)
        .doesNotContain("error");
  }

  @Test
  void keyAppliesOnceAcrossWriteAndMultiWrite() throws Exception {
    startCluster(1, "10m");
    String increments = "[" + INCREMENT + "]";

    assertThat(postWrite("write", "first", INCREMENT)).contains("\"offset\":0");
    assertThat(postWrite("multi-write", "first", increments)).contains("\"offset\":0");
    assertThat(postWrite("multi-write", "second", increments)).contains("\"offset\":1");
    assertThat(postWrite("write", "second", INCREMENT)).contains("\"offset\":1");
    assertThat(postWrite("multi-write", "first", increments.replace("\"id\":1", "\"id\":2")))
        .contains("rejected", "already used for a different write");
    assertThat(postWrite("write", "third", INCREMENT)).contains("\"offset\":2");
  }

  private void createLargeTable() {
    try (Lodestar client = connectClient()) {
      var table =
          client.createTable(
              TableSpec.of("notes", Schema.parse("id INT, note STRING", "id"))
                  .withBucketCount(1)
                  .withReplicaCount(1));
      for (int id = 0; id < 40; id++) {
        table.upsertRow(Row.of("id", id).withValue("note", "x".repeat(500_000)));
      }
    }
  }

  @Test
  void repetitionGetsItsResultAfterTheTableIsAltered() throws Exception {
    startCluster(1, "10m");
    assertThat(postWrite("write", "key", INCREMENT)).contains("\"offset\":0");
    try (Lodestar client = connectClient()) {
      var admin = client.getAdmin();
      admin.widenColumn("items", "total", DataType.BIGINT);
      assertThat(postWrite("write", "key", INCREMENT)).contains("\"offset\":0");
      admin.renameColumn("items", "total", "sum");
      assertThat(postWrite("write", "key", INCREMENT)).contains("\"offset\":0");
      assertThat(postWrite("write", "other", INCREMENT)).contains("HTTP/1.1 400", "total");
      admin.dropColumn("items", "sum");
      assertThat(postWrite("write", "key", INCREMENT)).contains("\"offset\":0");
      admin.addColumn("items", Column.parse("total INT"));
      assertThat(postWrite("write", "key", INCREMENT)).contains("\"offset\":0");
      assertThat(postWrite("write", "new", INCREMENT)).contains("\"offset\":1");

      admin.renameTable("items", "archive");
      assertThat(postWrite("write", "last", INCREMENT)).contains("HTTP/1.1 404");
    }
  }

  private void startCluster(int nodeCount, String sessionTimeout) {
    cluster =
        ProcessCluster.start(
            directory,
            ProcessCluster.createTestSpec(nodeCount)
                .withSetting("session.timeout", sessionTimeout));
    try (Lodestar client = connectClient()) {
      // The lookup waits for the first leader.
      var unused =
          client
              .createTable(
                  TableSpec.of("items", Schema.parse("id INT, total INT, created TIMESTAMP", "id"))
                      .withBucketCount(1)
                      .withReplicaCount(nodeCount))
              .lookupRow(Row.of("id", 1));
    }
  }

  /** Requires that the table has one change. */
  private void waitForKeyExpiry() throws IOException, InterruptedException {
    String otherIncrement = INCREMENT.replace("\"id\":1", "\"id\":2");
    // A later key shows the expiry.
    while (postWrite("write", "later", otherIncrement).contains("\"offset\":1")) {
      Thread.sleep(Duration.ofMillis(200));
    }
  }

  private void pauseBeyondKeyRetention() throws InterruptedException {
    cluster.pauseNode(1);
    Thread.sleep(Duration.ofSeconds(4));
    cluster.resumeNode(1);
  }

  private Lodestar connectClient() {
    return Lodestar.connectToCluster(
        ClientConfig.of(cluster.getServers()).withRequestTimeout(Duration.ofMinutes(2)));
  }

  private Socket connectToNode(int nodeId) throws IOException {
    var address = cluster.getNode(nodeId).getHttpAddress();
    return new Socket(address.host(), address.port());
  }

  private String postWrite(String action, String key, String body) throws IOException {
    try (Socket socket = connectToNode(1)) {
      sendRequest(socket, action, key, body);
      return readResponse(socket);
    }
  }

  private String postIncrement(HttpClient http, String key) throws Exception {
    var uri =
        URI.create("http://" + cluster.getNode(1).getHttpAddress() + "/v1/tables/items/write");
    HttpRequest request =
        HttpRequest.newBuilder(uri)
            .header("Idempotency-Key", keys.getKey(key))
            .POST(HttpRequest.BodyPublishers.ofString(INCREMENT))
            .build();
    return http.send(request, HttpResponse.BodyHandlers.ofString()).body();
  }

  private void sendRequest(Socket socket, String action, String key, String body)
      throws IOException {
    socket.getOutputStream().write(formatRequest(action, key, body, "close"));
  }

  private byte[] formatRequest(String action, String key, String body, String connectionOption) {
    return "POST /v1/tables/items/%s HTTP/1.1\r\nConnection: %s\r\nIdempotency-Key: %s\r\nContent-Length: %d\r\n\r\n%s"
        .formatted(
            action,
            connectionOption,
            key.startsWith("untimed") ? key : keys.getKey(key),
            body.length(),
            body)
        .getBytes(UTF_8);
  }

  private static String readResponse(Socket socket) throws IOException {
    return new String(socket.getInputStream().readAllBytes(), UTF_8);
  }
}
