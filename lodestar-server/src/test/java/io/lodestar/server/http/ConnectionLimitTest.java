package io.lodestar.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.core.net.TransportConfig;
import io.lodestar.core.runtime.Address;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class ConnectionLimitTest {
  private static final int MAX_CONNECTION_COUNT = 32;
  private static final int MAX_REQUEST_COUNT = 28;

  private final List<Socket> sockets = new ArrayList<>();
  private HttpEndpoint endpoint;

  @BeforeEach
  void startEndpoint() throws IOException {
    endpoint =
        new HttpEndpoint(
            new Address("127.0.0.1", 0),
            TransportConfig.DEFAULT,
            Duration.ofHours(1),
            MAX_CONNECTION_COUNT);
    endpoint.addAnonymousHandler("/health", call -> call.sendText(200, "ok"));
    endpoint.addHandler("/echo", call -> call.sendBytes(200, "text/plain", call.readBody(100)));
    endpoint.addHandler("/metrics", call -> call.sendText(200, "ok"));
    endpoint.addMonitoringPath("/metrics");
    endpoint.markStarted();
  }

  @AfterEach
  void stopEndpoint() throws IOException {
    endpoint.close();
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "GET /echo HTTP/1.1\r\n\r\n",
        "GET /echo HTTP/1.1\r\nAccept: te",
        "POST /echo HTTP/1.1\r\nContent-Length: 9\r\n\r\nabc",
        "POST /unknown HTTP/1.1\r\nContent-Length: 9\r\n\r\nabc"
      })
  void servesRequestsWhileIdleOrSlowClientsFillTheLimit(String sentText) throws IOException {
    for (int index = 0; index < 3 * MAX_CONNECTION_COUNT; index++) {
      var unused = openSocket(sentText);
      assertThat(readResponse(sendGet("/health"))).startsWith("HTTP/1.1 200");
    }
    assertThat(readResponse(sendGet("/echo"))).startsWith("HTTP/1.1 200");
  }

  @Test
  void evictsAClientThatStoppedReading() throws IOException {
    var failure = new CompletableFuture<IOException>();
    endpoint.addHandler(
        "/stream",
        call -> {
          OutputStream output = call.openStream(200, "text/plain");
          try {
            while (true) {
              output.write(new byte[1 << 16]);
            }
          } catch (IOException e) {
            failure.complete(e);
            throw e;
          }
        });
    assertThat(sendGet("/stream").getInputStream().readNBytes(1000)).hasSize(1000);

    // The stream has waited longest only once the socket's buffers are full.
    while (!failure.isDone()) {
      var unused = openSocket("");
      assertThat(readResponse(sendGet("/health"))).startsWith("HTTP/1.1 200");
    }
    assertThat(failure.join()).hasMessage("cannot send the response");
  }

  @Test
  void keepsRequestsInProgressAndStillAnswersHealthChecks() throws Exception {
    var startedRequests = new Semaphore(0);
    var result = new CompletableFuture<String>();
    addWaitingHandler(startedRequests, result);
    List<Socket> pending = new ArrayList<>();
    for (int index = 0; index < MAX_REQUEST_COUNT; index++) {
      pending.add(sendGet("/wait"));
      startedRequests.acquire();
    }
    Socket oldestIdle = openSocket("");
    for (int index = 0; index < MAX_CONNECTION_COUNT; index++) {
      var unused = openSocket("");
      assertThat(readResponse(sendGet("/health"))).startsWith("HTTP/1.1 200");
    }

    assertThat(readResponse(oldestIdle)).isEmpty();
    assertThat(readResponse(sendGet("/echo"))).startsWith("HTTP/1.1 503").contains("28 concurrent");
    assertThat(readResponse(sendGet("/metrics"))).startsWith("HTTP/1.1 200");
    result.complete("done");
    for (Socket socket : pending) {
      assertThat(readResponse(socket)).endsWith("done");
    }
  }

  @Test
  void abandonedRequestsFreeTheirSlots() throws Exception {
    var startedRequests = new Semaphore(0);
    var result = new CompletableFuture<String>();
    addWaitingHandler(startedRequests, result);
    List<Socket> pending = new ArrayList<>();
    for (int index = 0; index < MAX_REQUEST_COUNT; index++) {
      pending.add(sendGet("/wait"));
      startedRequests.acquire();
    }

    // The server cannot tell this from a close, and the test can still see what the server does.
    List<Socket> abandoned = pending.subList(0, MAX_REQUEST_COUNT - MAX_CONNECTION_COUNT / 2);
    for (Socket socket : abandoned) {
      socket.shutdownOutput();
    }
    for (Socket socket : abandoned) {
      assertThat(readResponse(socket)).isEmpty();
    }

    assertThat(readResponse(sendGet("/echo"))).startsWith("HTTP/1.1 200");
    result.complete("done");
    for (Socket socket : pending.subList(abandoned.size(), MAX_REQUEST_COUNT)) {
      assertThat(readResponse(socket)).endsWith("done");
    }
  }

  @Test
  void clientThatClosesItsOutputGetsALateResponseWhileSlotsAreFree() throws Exception {
    addWaitingHandler(
        new Semaphore(0),
        new CompletableFuture<String>().completeOnTimeout("done", 1, TimeUnit.SECONDS));
    Socket socket = sendGet("/wait");

    socket.shutdownOutput();

    assertThat(readResponse(socket)).endsWith("done");
  }

  static List<String> listLargeStalledRequests() {
    String path = "/unknown?" + "a".repeat(300_000);
    return List.of(
        "POST " + path + " HTTP/1.1\r\nContent-Length: 2\r\n\r\n",
        "GET " + path + " HTTP/1.1\r\n\r\n",
        "GET " + path,
        "GET /echo HTTP/1.1\r\n" + "a:\r\n".repeat(10_000),
        "POST /unknown HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n1;" + "a".repeat(300_000),
        "POST /unknown HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n"
            + "a:\r\n".repeat(10_000));
  }

  @ParameterizedTest(name = "[{index}]")
  @MethodSource("listLargeStalledRequests")
  void evictsOnlyLargeHeadsWhenTheyExceedTheirMemory(String sentText) throws IOException {
    Socket small = openSocket("GET /echo HTTP/1.1\r\n");
    Socket oldestLarge = openSocket(sentText);
    var closure = CompletableFuture.runAsync(() -> discardInput(oldestLarge));
    for (int index = 0; index < MAX_REQUEST_COUNT - 2; index++) {
      try {
        var unused = openSocket(sentText);
      } catch (SocketException e) {
        // This one was evicted while it was being sent.
      }
    }
    assertThat(closure).succeedsWithin(Duration.ofSeconds(30));
    small.getOutputStream().write("Connection: close\r\n\r\n".getBytes(UTF_8));
    assertThat(readResponse(small)).startsWith("HTTP/1.1 200");
  }

  @Test
  void refusesLongUrlWhileOthersAreInProgress() throws Exception {
    var startedRequests = new Semaphore(0);
    var result = new CompletableFuture<String>();
    addWaitingHandler(startedRequests, result);
    String query = "?" + "a".repeat(120_000);
    Socket pending = sendGet("/wait" + query);
    startedRequests.acquire();

    assertThat(readResponse(sendGet("/echo" + query)))
        .startsWith("HTTP/1.1 503")
        .contains("long URLs");
    assertThat(readResponse(sendGet("/echo"))).startsWith("HTTP/1.1 200");
    result.complete("done");
    assertThat(readResponse(pending)).endsWith("done");
  }

  @Test
  void releasesMemoryOfServedRequests() throws IOException {
    String request = "GET /echo?" + "a".repeat(20_000) + " HTTP/1.1\r\n";
    Socket socket =
        openSocket((request + "\r\n").repeat(100) + request + "Connection: close\r\n\r\n");
    assertThat(readResponse(socket).lines().filter("HTTP/1.1 200 OK"::equals)).hasSize(101);
  }

  @Test
  void refusesUrlWithTooManyParts() throws IOException {
    endpoint.addHandler(
        "/parts",
        call -> call.sendText(200, call.getPathSegments() + " " + call.getQueryParameter("a")));
    assertThat(readResponse(sendGet("/parts" + "/a".repeat(101))))
        .contains("more than 100 path segments");
    assertThat(readResponse(sendGet("/parts?" + "a&".repeat(101))))
        .contains("more than 100 parameters");
  }

  @Test
  void closesConnectionWithVeryManyFoldedLines() throws IOException {
    String head = "GET /echo HTTP/1.1\r\nConnection: close\r\nNote: a\r\n";
    assertThat(readResponse(openSocket(head + " b\r\n".repeat(50) + "\r\n")))
        .startsWith("HTTP/1.1 200");

    Socket socket = openSocket(head + " b\r\n".repeat(200));
    assertThat(CompletableFuture.runAsync(() -> discardInput(socket)))
        .succeedsWithin(Duration.ofSeconds(30));
  }

  private void addWaitingHandler(Semaphore startedRequests, CompletableFuture<String> result) {
    endpoint.addHandler(
        "/wait",
        call -> {
          startedRequests.release();
          call.sendText(200, HandlerWaits.await(result));
        });
  }

  private static void discardInput(Socket socket) {
    try {
      socket.getInputStream().transferTo(OutputStream.nullOutputStream());
    } catch (SocketException e) {
      // A close with unread input resets the connection.
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Socket sendGet(String path) throws IOException {
    return openSocket("GET " + path + " HTTP/1.1\r\nConnection: close\r\n\r\n");
  }

  private Socket openSocket(String sentText) throws IOException {
    var socket = new Socket(InetAddress.getLoopbackAddress(), endpoint.getPort());
    sockets.add(socket);
    socket.setSoTimeout(60_000);
    socket.getOutputStream().write(sentText.getBytes(UTF_8));
    return socket;
  }

  private static String readResponse(Socket socket) throws IOException {
    try (socket) {
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }
}
