package io.lodestar.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.client.Lodestar;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.TableSpec;
import io.lodestar.client.stream.NamedReaders;
import io.lodestar.core.schema.Schema;
import io.lodestar.core.testing.ExpectedFailure;
import io.lodestar.launcher.Polling;
import io.lodestar.launcher.ProcessCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** An HTTP edit of a named reader is delayed until after a later edit. */
@Timeout(300)
class LateReaderEditIT {
  /** Exceeds the delay from which a request on a closed connection counts as abandoned. */
  private static final Duration MIN_DELAY = Duration.ofSeconds(2);

  @TempDir Path directory;
  private ProcessCluster cluster;
  private Lodestar client;
  private NamedReaders readers;

  @BeforeEach
  void startCluster() {
    cluster = ProcessCluster.start(directory, ProcessCluster.createTestSpec(1));
    client = Lodestar.connectToCluster(cluster.getServers());
    Table table =
        client.createTable(
            TableSpec.of("items", Schema.parse("id INT", "id"))
                .withBucketCount(1)
                .withReplicaCount(1));
    table.upsertRow(Row.of("id", 1));
    table.upsertRow(Row.of("id", 2));
    readers = table.getReaders();
    readers.commitOffsets("job", Map.of(0, 0L));
  }

  @AfterEach
  void stopCluster() {
    client.close();
    cluster.close();
  }

  /** The node cannot tell whether the client made the last commit after it closed the sockets. */
  @Test
  void pausedNodeAppliesOnlyEditsWhoseConnectionIsOpen() throws Exception {
    cluster.pauseNode(1);
    Polling.waitUntil("all threads have stopped", Duration.ofMinutes(1), this::isNodeStopped);
    // A half-close sends the same FIN as a close, and lets the test wait for the response.
    try (Socket commits = sendText(formatCommit("job", "") + formatCommit("job", ""));
        Socket deletion =
            sendText("DELETE /v1/tables/items/readers/job HTTP/1.1\r\nHost: localhost\r\n\r\n");
        Socket creation = sendText(formatCommit("deleted", ""));
        Socket awaited =
            sendText(formatCommit("open", "") + formatCommit("open", "Connection: close\r\n"))) {
      commits.shutdownOutput();
      deletion.shutdownOutput();
      creation.shutdownOutput();
      Thread.sleep(MIN_DELAY);
      cluster.resumeNode(1);

      assertThat(List.of(readResponses(commits), readResponses(deletion), readResponses(creation)))
          .allSatisfy(text -> assertThat(text).startsWith("HTTP/1.1 503").doesNotContain("200 OK"));
      assertThat(readResponses(awaited)).containsSubsequence("200 OK", "200 OK");
    }
    assertThat(readers.findOffsets("job").get(0)).isZero();
    assertThat(readers.findOffsets("deleted").isEmpty()).isTrue();
    assertThat(readers.findOffsets("open").get(0)).isEqualTo(1);
  }

  @Test
  @ExpectedFailure(
      bug = "http-commit-on-open-connection-applies-late",
      symptom = "offset of the later commit")
  void commitThatTheNetworkDelaysUndoesNoLaterCommit() throws Exception {
    String request = formatCommit("job", "Connection: close\r\n");
    try (Socket socket = sendText(request.substring(0, 1))) {
      readers.commitOffsets("job", Map.of(0, 2L));
      socket.getOutputStream().write(request.substring(1).getBytes(UTF_8));
      assertThat(readResponses(socket)).startsWith("HTTP/1.1 ");
    }

    assertThat(readers.findOffsets("job").get(0)).as("offset of the later commit").isEqualTo(2);
  }

  /** SIGSTOP takes effect asynchronously. */
  private boolean isNodeStopped() {
    try (Stream<Path> threads =
        Files.list(Path.of("/proc/" + cluster.getProcessIds().get(1) + "/task"))) {
      for (Path thread : threads.toList()) {
        if (!Files.readString(thread.resolve("stat")).contains(") T ")) {
          return false;
        }
      }
      return true;
    } catch (IOException e) {
      // A thread has exited since the listing.
      return false;
    }
  }

  private static String formatCommit(String readerName, String headers) {
    String body = "{\"position\": \"0:1\"}";
    return "PUT /v1/tables/items/readers/%s HTTP/1.1\r\nHost: localhost\r\n%sContent-Length: %d\r\n\r\n%s"
        .formatted(readerName, headers, body.length(), body);
  }

  private Socket sendText(String text) throws IOException {
    var socket =
        new Socket(InetAddress.getLoopbackAddress(), cluster.getNode(1).getHttpAddress().port());
    socket.getOutputStream().write(text.getBytes(UTF_8));
    return socket;
  }

  private static String readResponses(Socket socket) throws IOException {
    return new String(socket.getInputStream().readAllBytes(), UTF_8);
  }
}
