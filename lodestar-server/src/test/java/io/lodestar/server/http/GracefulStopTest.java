package io.lodestar.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.core.net.TransportConfig;
import io.lodestar.core.runtime.Address;
import io.netty.channel.Channel;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.assertj.core.util.introspection.FieldSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class GracefulStopTest {
  @Test
  void answersRequestInTheAcceptQueue() throws Exception {
    var pauseStart = new CompletableFuture<Boolean>();
    var pauseEnd = new CompletableFuture<Boolean>();
    try (var endpoint =
            new HttpEndpoint(
                new Address("127.0.0.1", 0), TransportConfig.DEFAULT, Duration.ofHours(1), 32);
        var socket = new Socket()) {
      endpoint.addHandler("/ping", call -> call.sendText(200, "ok"));
      endpoint.markStarted();
      Channel serverChannel =
          FieldSupport.extraction().fieldValue("listener.serverChannel", Channel.class, endpoint);
      var stopThread = new Thread(() -> endpoint.drainRequests(Duration.ofMinutes(1)));
      // While the event loop is busy, the kernel completes handshakes that the node has not
      // accepted.
      serverChannel
          .eventLoop()
          .execute(
              () -> {
                pauseStart.complete(true);
                pauseEnd.join();
              });
      try {
        pauseStart.get();
        socket.connect(serverChannel.localAddress());
        socket.getOutputStream().write("GET /ping HTTP/1.1\r\n\r\n".getBytes(UTF_8));
        stopThread.start();
        while (stopThread.getState() != Thread.State.WAITING) {
          Thread.sleep(1);
        }
      } finally {
        pauseEnd.complete(true);
      }
      stopThread.join();

      assertThat(socket.getInputStream().readNBytes(12)).asString(UTF_8).isEqualTo("HTTP/1.1 200");
    }
  }
}
