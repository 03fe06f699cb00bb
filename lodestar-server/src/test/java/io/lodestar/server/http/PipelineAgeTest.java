package io.lodestar.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.core.net.TransportConfig;
import io.lodestar.core.runtime.Address;
import io.lodestar.core.testing.ExpectedFailure;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.Scanner;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The age of a pipelined request decides whether its new idempotency key gets status 504. */
@Timeout(300)
class PipelineAgeTest {
  private static final int BODY_BYTES = 8000;
  private static final int PIPELINE_DEPTH = 7;
  private static final int SLOW_REQUEST_INDEX = 20;
  private static final Duration SLOW_REQUEST_DELAY = Duration.ofSeconds(3);
  private static final byte[] REQUEST =
      "POST /age HTTP/1.1\r\nContent-Length: %d\r\n\r\n%s"
          .formatted(BODY_BYTES, "x".repeat(BODY_BYTES))
          .getBytes(UTF_8);

  @Test
  @ExpectedFailure(
      bug = "slow-request-refuses-later-pipelined-keys",
      symptom = "minimum age of the last requests")
  void slowRequestDoesNotAgeRequestsSentAfterItsBacklog() throws Exception {
    var responsePermits = new Semaphore(0);
    try (var endpoint =
        new HttpEndpoint(
            new Address("127.0.0.1", 0), TransportConfig.DEFAULT, Duration.ofMinutes(1), 32)) {
      endpoint.addHandler(
          "/age",
          call -> {
            long ageNanos = System.nanoTime() - call.getMinArrivalNanos();
            responsePermits.acquireUninterruptibly();
            var unused = call.readBody(BODY_BYTES);
            call.sendText(200, "age=" + ageNanos + ";");
          });
      endpoint.markStarted();
      try (var socket = new Socket(InetAddress.getLoopbackAddress(), endpoint.getPort())) {
        socket.setTcpNoDelay(true);
        var responses = new Scanner(socket.getInputStream(), UTF_8);
        for (int index = 1; index < PIPELINE_DEPTH; index++) {
          socket.getOutputStream().write(REQUEST);
        }
        long minAgeNanos = Long.MAX_VALUE;
        for (int index = 0; index < 150; index++) {
          // Each response waits for one more request, so every socket read is full.
          socket.getOutputStream().write(REQUEST);
          Thread.sleep(index == SLOW_REQUEST_INDEX ? SLOW_REQUEST_DELAY : Duration.ofMillis(30));
          responsePermits.release();
          long ageNanos = Long.parseLong(responses.findWithinHorizon("(?<=age=)\\d+(?=;)", 0));
          if (index >= 130) {
            minAgeNanos = Math.min(minAgeNanos, ageNanos);
          }
        }

        assertThat(Duration.ofNanos(minAgeNanos))
            .as("minimum age of the last requests")
            .isLessThan(SLOW_REQUEST_DELAY);
      } finally {
        responsePermits.release(PIPELINE_DEPTH);
      }
    }
  }
}
