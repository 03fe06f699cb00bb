package io.lodestar.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lodestar.core.net.TransportConfig;
import io.lodestar.core.rpc.RpcError;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.core.runtime.Address;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class HttpEndpointTest {
  private final HttpClient client = HttpClient.newHttpClient();
  private HttpEndpoint endpoint;

  @BeforeEach
  void startEndpoint() throws IOException {
    endpoint = new HttpEndpoint(new Address("127.0.0.1", 0), TransportConfig.DEFAULT);
    endpoint.markStarted();
  }

  @AfterEach
  void stopEndpoint() {
    endpoint.close();
    client.close();
  }

  @Test
  void routesToLongestPrefixAndDecodesRequest() throws Exception {
    endpoint.addHandler("/", call -> call.sendText(200, "root"));
    endpoint.addHandler(
        "/v1/tables",
        call ->
            call.sendText(
                200, call.getPathSegments() + call.getQueryParameter("key").orElseThrow()));

    assertThat(sendRequest(newRequest("/v1/tables/a%2Fb/c+d?x=1&key=e+%26")).body())
        .isEqualTo("[a/b, c+d]e &");
    assertThat(sendRequest(newRequest("/v1/tablespoon")).body()).isEqualTo("root");
  }

  @Test
  void reportsEveryPathButHealthAsUnavailableUntilStarted() throws Exception {
    endpoint.close();
    endpoint = new HttpEndpoint(new Address("127.0.0.1", 0), TransportConfig.DEFAULT);
    endpoint.addAnonymousHandler("/health", call -> call.sendText(200, "ok"));
    endpoint.addAnonymousHandler("/", call -> call.sendText(404, "no such file"));

    assertThat(sendRequest(newRequest("/health")).statusCode()).isEqualTo(200);
    assertThat(sendRequest(newRequest("/v1/tables/stock")).statusCode()).isEqualTo(503);
    endpoint.markStarted();
    assertThat(sendRequest(newRequest("/v1/tables/stock")).statusCode()).isEqualTo(404);
  }

  @Test
  void holdsRequestUntilStartedOrUntilTheHoldEnds() throws Exception {
    endpoint.close();
    endpoint = new HttpEndpoint(new Address("127.0.0.1", 0), TransportConfig.DEFAULT);
    endpoint.holdRequestsUntilStarted(List.of("/v1/"), Duration.ofHours(1));
    var held =
        client.sendAsync(newRequest("/v1/tables").build(), HttpResponse.BodyHandlers.ofString());

    assertThat(sendRequest(newRequest("/ready")).statusCode()).isEqualTo(503);
    assertThatThrownBy(() -> held.get(200, TimeUnit.MILLISECONDS))
        .isInstanceOf(TimeoutException.class);
    endpoint.addHandler("/v1/tables", call -> call.sendText(200, "ok"));
    endpoint.markStarted();
    assertThat(held.join().body()).isEqualTo("ok");

    endpoint.close();
    endpoint = new HttpEndpoint(new Address("127.0.0.1", 0), TransportConfig.DEFAULT);
    endpoint.holdRequestsUntilStarted(List.of("/v1/"), Duration.ofMillis(100));
    assertThat(sendRequest(newRequest("/v1/tables")).statusCode()).isEqualTo(503);
  }

  @Test
  void convertsFailuresToStatuses() throws Exception {
    endpoint.addHandler("/body", call -> call.sendBytes(200, "text/plain", call.readBody(4)));
    endpoint.addHandler(
        "/table", _ -> failedFuture(new RpcException(RpcError.NOT_FOUND, "no table")).join());

    assertThat(
            sendRequest(newRequest("/body").POST(HttpRequest.BodyPublishers.ofString("12345")))
                .statusCode())
        .isEqualTo(413);
    HttpResponse<String> response = sendRequest(newRequest("/table"));
    assertThat(response.statusCode()).isEqualTo(404);
    assertThat(response.body()).isEqualTo("{\"error\":\"no table\"}");
  }

  @Test
  void refusesLongResponsesWhileUnreadOnesFillTheirLimit() throws Exception {
    endpoint.close();
    endpoint =
        new HttpEndpoint(
            new Address("127.0.0.1", 0), TransportConfig.DEFAULT, Duration.ofMinutes(2), 16);
    endpoint.markStarted();
    byte[] body = new byte[64 << 20];
    endpoint.addHandler("/long", call -> call.sendBytes(200, "text/plain", body));
    endpoint.addHandler("/short", call -> call.sendText(200, "ok"));
    HttpRequest request = newRequest("/long").build();
    var discarding = HttpResponse.BodyHandlers.discarding();

    try (var _ = client.send(request, HttpResponse.BodyHandlers.ofInputStream()).body()) {
      assertThat(client.send(request, discarding).statusCode()).isEqualTo(503);
      assertThat(sendRequest(newRequest("/short")).body()).isEqualTo("ok");
    }
    long deadlineNanos = System.nanoTime() + Duration.ofMinutes(1).toNanos();
    while (client.send(request, discarding).statusCode() != 200) {
      assertThat(System.nanoTime() - deadlineNanos).isNegative();
    }
  }

  @Test
  void cutsStreamWhoseHandlerFails() {
    endpoint.addHandler(
        "/stream",
        call -> {
          OutputStream output = call.openStream(200, "text/plain");
          output.write('a');
          output.flush();
          throw new IllegalStateException("failure during the response");
        });

    assertThatThrownBy(() -> sendRequest(newRequest("/stream"))).isInstanceOf(IOException.class);
  }

  @Test
  void refusesStreamsButServesWholeResponsesOverHttp10() throws IOException {
    endpoint.addHandler("/stream", call -> call.openStream(200, "text/plain").write('a'));
    endpoint.addHandler("/whole", call -> call.sendText(200, "abc"));

    assertThat(sendText("GET /stream HTTP/1.0\r\n\r\n")).startsWith("HTTP/1.1 505");
    assertThat(sendText("GET /whole HTTP/1.0\r\n\r\n"))
        .contains("Content-Length: 3")
        .endsWith("abc");
  }

  @Test
  void refusesRepeatedParametersAndHeaders() throws IOException {
    endpoint.addHandler(
        "/",
        call -> call.sendText(200, call.getQueryParameter("key") + " " + call.getHeader("Key")));

    assertThat(sendText("GET /?key=a&k%65y=b HTTP/1.1\r\n\r\n"))
        .startsWith("HTTP/1.1 400")
        .contains("parameter 'key' is repeated");
    assertThat(sendText("GET / HTTP/1.1\r\nKey: a\r\nkey: b\r\n\r\n"))
        .startsWith("HTTP/1.1 400")
        .contains("header 'Key' is repeated");
  }

  @Test
  void decodesParametersAsUtf8() throws IOException {
    endpoint.addHandler(
        "/", call -> call.sendText(200, call.getQueryParameter("key").orElseThrow()));

    assertThat(sendText("GET /?key=crème HTTP/1.1\r\n\r\n")).endsWith("crème");
    assertThat(sendText("GET /?key=cr%E8me HTTP/1.1\r\n\r\n")).startsWith("HTTP/1.1 400");
    String position = "4095:1234567890123,".repeat(16_000);
    assertThat(sendText("GET /?key=" + position + " HTTP/1.1\r\n\r\n")).endsWith(position);
  }

  @Test
  void servesPipelinedRequestsAndNeverATruncatedBody() throws IOException {
    endpoint.addHandler("/echo", call -> call.sendBytes(200, "text/plain", call.readBody(9)));

    assertThat(
            sendText(
                "POST /unknown HTTP/1.1\r\nContent-Length: 2\r\n\r\nxx"
                    + "HEAD /absent HTTP/1.1\r\n\r\n"
                    + "POST /echo HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 5\r\n\r\nfirst"
                    + "POST /echo HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n3\r\nsec\r\n3\r\nond\r\n0\r\n\r\n"
                    + "no request\r\n\r\n"))
        .containsSubsequence(" 404 ", " 404 ", " 100 ", "first", "second", "malformed request")
        .doesNotContain("/absent");
    assertThat(sendText("POST /echo HTTP/1.1\r\nContent-Length: 5\r\n\r\nfir")).isEmpty();
    assertThat(sendText("POST /echo HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\nxyz\r\n"))
        .startsWith("HTTP/1.1 400");
  }

  @Test
  void disconnectsClientThatStopsReading() throws Exception {
    endpoint.close();
    endpoint =
        new HttpEndpoint(
            new Address("127.0.0.1", 0), TransportConfig.DEFAULT, Duration.ofSeconds(2), 256);
    endpoint.markStarted();
    var failure = new CompletableFuture<IOException>();
    endpoint.addHandler(
        "/stream",
        call -> {
          OutputStream output = call.openStream(200, "text/plain");
          try {
            while (true) {
              output.write(new byte[1 << 20]);
            }
          } catch (IOException e) {
            failure.complete(e);
            throw e;
          }
        });

    try (var socket = new Socket(InetAddress.getLoopbackAddress(), endpoint.getPort())) {
      socket
          .getOutputStream()
          .write("GET /stream HTTP/1.1\r\nHost: localhost\r\n\r\n".getBytes(UTF_8));
      assertThat(failure).succeedsWithin(Duration.ofMinutes(1));
    }
  }

  @Test
  void refusesRequestsFromOtherSites() throws Exception {
    endpoint.addHandler("/", call -> call.sendText(200, "root"));

    assertThat(sendRequest(newRequest("/").header("Origin", "https://shop.invalid")).statusCode())
        .isEqualTo(403);
    assertThat(
            sendRequest(newRequest("/").header("Origin", "http://127.0.0.1:" + endpoint.getPort()))
                .statusCode())
        .isEqualTo(200);
    assertThat(sendText("GET / HTTP/1.1\r\nHost: shop.invalid\r\n\r\n")).startsWith("HTTP/1.1 403");
  }

  /** Sends {@code requests}, closes the output, and returns all that the server sends. */
  private String sendText(String requests) throws IOException {
    try (var socket = new Socket(InetAddress.getLoopbackAddress(), endpoint.getPort())) {
      socket.getOutputStream().write(requests.getBytes(UTF_8));
      socket.shutdownOutput();
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }

  private HttpRequest.Builder newRequest(String path) {
    return HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + endpoint.getPort() + path));
  }

  private HttpResponse<String> sendRequest(HttpRequest.Builder request)
      throws IOException, InterruptedException {
    return client.send(request.build(), HttpResponse.BodyHandlers.ofString());
  }
}
