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
import java.util.concurrent.CompletableFuture;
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
  void disconnectsClientThatStopsReading() throws Exception {
    endpoint.close();
    endpoint =
        new HttpEndpoint(
            new Address("127.0.0.1", 0), TransportConfig.DEFAULT, Duration.ofMillis(200));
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
    try (var socket = new Socket(InetAddress.getLoopbackAddress(), endpoint.getPort())) {
      socket
          .getOutputStream()
          .write(
              "GET / HTTP/1.1\r\nHost: shop.invalid\r\nConnection: close\r\n\r\n".getBytes(UTF_8));
      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
          .startsWith("HTTP/1.1 403");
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
