package io.lodestar.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.cli.CliRun;
import io.lodestar.launcher.ProcessCluster;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Request bodies without a declared length, on a node whose budget holds one maximal body. */
@Timeout(300)
class ChunkedRequestIT {
  private static ProcessCluster cluster;
  private final List<Socket> sockets = new CopyOnWriteArrayList<>();

  @BeforeAll
  static void startNode(@TempDir Path directory) {
    cluster =
        ProcessCluster.start(
            directory, ProcessCluster.createTestSpec(1).withJvmOptions(List.of("-Xmx512m")));
    CliRun.run(
            "",
            "table",
            "create",
            "items",
            "--columns=id INT",
            "--primary-key=id",
            "--buckets=1",
            "--replicas=1",
            "--server=" + cluster.getServers())
        .expectExitCode(0);
  }

  @AfterAll
  static void stopNode() {
    cluster.close();
  }

  @AfterEach
  void closeSockets() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  @Test
  void idleRequestsKeepOutNoOther() throws IOException {
    for (int i = 0; i < 6; i++) {
      startLookup(1);
    }

    assertThat(finishLookup(startLookup(1 << 20))).contains(" 200 ");
    for (Socket socket : sockets.subList(0, 6).reversed()) {
      assertThat(finishLookup(socket)).contains(" 200 ");
    }
  }

  @Test
  void concurrentLongBodiesDoNotDeadlock() throws Exception {
    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      Callable<String> lookup = () -> finishLookup(startLookup(5 << 20));

      for (Future<String> status : executor.invokeAll(Collections.nCopies(3, lookup))) {
        assertThat(status.get()).contains(" 200 ");
      }
    }
  }

  /** Sends the head of a lookup, and {@code paddingBytes} spaces of its body. */
  private Socket startLookup(int paddingBytes) throws IOException {
    URI uri = URI.create("http://" + cluster.getNode(1).getHttpAddress());
    var socket = new Socket(uri.getHost(), uri.getPort());
    sockets.add(socket);
    String head = "POST /v1/tables/items/multi-get HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n";
    socket.getOutputStream().write((head + formatChunk(" ".repeat(paddingBytes))).getBytes(UTF_8));
    return socket;
  }

  /** Returns the response's status line. */
  private static String finishLookup(Socket socket) throws IOException {
    socket.getOutputStream().write((formatChunk("[{\"id\":1}]") + formatChunk("")).getBytes(UTF_8));
    return new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8)).readLine();
  }

  private static String formatChunk(String text) {
    return "%x\r\n%s\r\n".formatted(text.length(), text);
  }
}
