package io.lodestar.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.client.Lodestar;
import io.lodestar.client.Row;
import io.lodestar.client.TableSpec;
import io.lodestar.core.schema.Schema;
import io.lodestar.launcher.Polling;
import io.lodestar.launcher.ProcessCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A node whose heap allows two streams. */
@Timeout(300)
class HttpStreamDurationIT {
  private static final String STATUS_OK = "HTTP/1.1 200";

  @Test
  void stalledClientsOfAQuietStreamYieldTheirSlots(@TempDir Path directory) throws Exception {
    var spec =
        ProcessCluster.createTestSpec(1)
            .withJvmOptions(List.of("-Xmx512m"))
            .withSetting("http.stream-duration", "2s");
    try (var cluster = ProcessCluster.start(directory, spec);
        var client = Lodestar.connectToCluster(cluster.getServers())) {
      client
          .createTable(
              TableSpec.of("items", Schema.parse("id INT", "id"))
                  .withBucketCount(1)
                  .withReplicaCount(1))
          .upsertRow(Row.of("id", 1));
      try (Socket first = followChanges(cluster);
          Socket second = followChanges(cluster)) {
        assertThat(List.of(readStatus(first), readStatus(second))).containsOnly(STATUS_OK);

        Polling.waitUntil("a slot is free", Duration.ofMinutes(2), () -> isServed(cluster));

        assertThat(first.getInputStream().readAllBytes())
            .asString(UTF_8)
            .as("a response that is cut after a position")
            .matches("(?s).*\"position\":\"0:1,[^\"]*\"}\n\r\n");
      }
    }
  }

  private static boolean isServed(ProcessCluster cluster) {
    try (Socket socket = followChanges(cluster)) {
      return readStatus(socket).equals(STATUS_OK);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Socket followChanges(ProcessCluster cluster) throws IOException {
    var socket =
        new Socket(InetAddress.getLoopbackAddress(), cluster.getNode(1).getHttpAddress().port());
    String request = "GET /v1/tables/items/changes?follow=true HTTP/1.1\r\nHost: localhost\r\n\r\n";
    socket.getOutputStream().write(request.getBytes(UTF_8));
    return socket;
  }

  private static String readStatus(Socket socket) throws IOException {
    return new String(socket.getInputStream().readNBytes(STATUS_OK.length()), UTF_8);
  }
}
