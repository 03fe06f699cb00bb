package io.lodestar.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.core.net.TransportConfig;
import io.lodestar.core.runtime.Address;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The blocking handler answers {@code blocking BODY}, and each test plays the inline handler. */
@Timeout(60)
class InlineRequestTest {
  private final BlockingQueue<CompletableFuture<byte[]>> attempts = new LinkedBlockingQueue<>();
  private HttpEndpoint endpoint;
  private Socket socket;
  private BufferedReader input;
  private String statusLine;

  @BeforeEach
  void startEndpoint() throws IOException {
    endpoint = new HttpEndpoint(new Address("127.0.0.1", 0), TransportConfig.DEFAULT);
    endpoint.addHandler(
        "/rows",
        call -> call.sendText(200, "blocking " + new String(call.readBody(100), UTF_8) + "\n"));
    endpoint.addInlineHandler(
        "/rows",
        "/get",
        (_, _) -> {
          var response = new CompletableFuture<byte[]>();
          attempts.add(response);
          return response;
        });
    endpoint.markStarted();
    socket = new Socket(InetAddress.getLoopbackAddress(), endpoint.getPort());
    input = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
  }

  @AfterEach
  void closeEndpoint() throws IOException {
    socket.close();
    endpoint.close();
  }

  @Test
  void connectionServesFurtherRequestsAfterEachOutcome() throws Exception {
    startInlineRequest().complete("inline\n".getBytes(UTF_8));
    assertThat(readResponse()).isEqualTo("inline");

    startInlineRequest().cancel(false);
    assertThat(readResponse()).isEqualTo("blocking first");

    startInlineRequest().completeExceptionally(new HttpException(503, "no leader"));
    assertThat(readResponse()).contains("no leader");
    assertThat(statusLine).contains("503");

    sendRequest("/rows/other", "last");
    assertThat(readResponse()).isEqualTo("blocking last");
  }

  @Test
  void pipelinedRequestsAreAnsweredOnceAndInOrder() throws Exception {
    CompletableFuture<byte[]> attempt = startInlineRequest();
    sendRequest("/rows/other", "second");
    assertThat(readResponse()).isEqualTo("blocking first");
    assertThat(readResponse()).isEqualTo("blocking second");

    attempt.complete("late\n".getBytes(UTF_8));
    sendRequest("/rows/other", "third");
    assertThat(readResponse()).isEqualTo("blocking third");
  }

  @Test
  void clientThatClosesItsOutputGetsTheResponse() throws Exception {
    var unused = startInlineRequest();
    socket.shutdownOutput();
    assertThat(readResponse()).isEqualTo("blocking first");
    assertThat(input.read()).isEqualTo(-1);
  }

  @Test
  void stoppingNodeWaitsForTheResponse() throws Exception {
    CompletableFuture<byte[]> attempt = startInlineRequest();
    var drain = CompletableFuture.runAsync(() -> endpoint.drainRequests(Duration.ofMinutes(1)));
    // Longer than the grace period of an idle connection.
    assertThat(drain).failsWithin(Duration.ofSeconds(1));

    attempt.complete("inline\n".getBytes(UTF_8));
    assertThat(readResponse()).isEqualTo("inline");
    drain.join();
  }

  /** A request that arrives before the connection's thread waits for it is not served inline. */
  private CompletableFuture<byte[]> startInlineRequest() throws Exception {
    while (true) {
      sendRequest("/rows/get", "first");
      while (!input.ready()) {
        CompletableFuture<byte[]> attempt = attempts.poll(10, TimeUnit.MILLISECONDS);
        if (attempt != null) {
          return attempt;
        }
      }
      assertThat(readResponse()).isEqualTo("blocking first");
    }
  }

  private void sendRequest(String path, String body) throws IOException {
    String request =
        "POST %s HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s"
            .formatted(path, body.length(), body);
    socket.getOutputStream().write(request.getBytes(UTF_8));
  }

  private String readResponse() throws IOException {
    statusLine = input.readLine();
    int length = 0;
    for (String line = input.readLine(); !line.isEmpty(); line = input.readLine()) {
      if (line.startsWith("Content-Length: ")) {
        length = Integer.parseInt(line.substring(line.indexOf(' ') + 1));
      }
    }
    var body = new StringBuilder();
    while (body.length() < length) {
      body.append((char) input.read());
    }
    return body.toString().strip();
  }
}
