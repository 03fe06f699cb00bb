package io.lodestar.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.client.Lodestar;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.TableSpec;
import io.lodestar.client.stream.NamedReaders;
import io.lodestar.client.stream.TablePosition;
import io.lodestar.core.schema.Schema;
import io.lodestar.launcher.ProcessCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** An HTTP edit of a named reader is delayed until after a later edit. */
@Timeout(300)
class LateReaderEditIT {
  private static final String COMMIT = formatRequest("PUT", "", "0:1");

  private interface Edit {
    void run() throws IOException;
  }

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

  @Test
  void commitThatTheNetworkDelaysUndoesNoLaterCommit() throws Exception {
    String response = sendLate(COMMIT, () -> readers.commitOffsets("job", Map.of(0, 2L)));

    assertThat(response).startsWith("HTTP/1.1 409");
    assertThat(findOffset()).as("offset of the later commit").isEqualTo(2);
  }

  @Test
  void lateCommitUndoesNeitherAResetNorADeletion() throws Exception {
    assertThat(sendLate(COMMIT, () -> readers.resetOffsets("job", TablePosition.parse("0:0"))))
        .startsWith("HTTP/1.1 409");
    assertThat(findOffset()).isZero();

    String commit =
        formatRequest("PUT", "", readers.findOffsets("job").withOffset(0, 1).toString());
    assertThat(sendLate(commit, () -> readers.deleteReader("job"))).startsWith("HTTP/1.1 409");
    assertThat(readers.listLags()).isEmpty();
  }

  @Test
  void lateDeletionAndResetLeaveANewerReaderAlone() throws Exception {
    for (String path : List.of("", "/reset", "/fence")) {
      String request =
          formatRequest(
              path.isEmpty() ? "DELETE" : "POST",
              path + "?generation=" + readers.findOffsets("job").getGeneration(),
              "earliest");

      String response =
          sendLate(
              request,
              () -> {
                assertThat(sendLate(request, () -> {})).startsWith("HTTP/1.1 200");
                readers.commitOffsets("job", readers.findOffsets("job").withOffset(0, 2));
              });

      assertThat(response).startsWith("HTTP/1.1 409");
      assertThat(findOffset()).isEqualTo(2);
    }
  }

  private long findOffset() {
    return readers.findOffsets("job").getOffsets().get(0);
  }

  /** Runs {@code laterEdit} between the first byte of {@code request} and the others. */
  private String sendLate(String request, Edit laterEdit) throws IOException {
    try (Socket socket = sendText(request.substring(0, 1))) {
      laterEdit.run();
      socket.getOutputStream().write(request.substring(1).getBytes(UTF_8));
      return readResponses(socket);
    }
  }

  private static String formatRequest(String method, String suffix, String position) {
    String body = "{\"position\": \"" + position + "\"}";
    return "%s /v1/tables/items/readers/job%s HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\nContent-Length: %d\r\n\r\n%s"
        .formatted(method, suffix, body.length(), body);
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
