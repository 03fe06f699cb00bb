package io.lodestar.modeltest.harness;

import static com.google.common.base.Preconditions.checkState;
import static io.lodestar.modeltest.generator.RandomChoices.pickOne;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.lodestar.launcher.LocalNode;
import io.lodestar.launcher.Polling;
import io.lodestar.modeltest.format.JsonFormat;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;

/**
 * Calls the HTTP API of a random node. A path without a leading slash is relative to {@code
 * /v1/tables/}.
 */
public record HttpCaller(HttpClient client, List<LocalNode> nodes) {
  /** Returns the body of a request that must succeed. */
  public String getBody(Random random, String path, Map<String, String> parameters) {
    String query =
        parameters.entrySet().stream()
            .map(entry -> entry.getKey() + "=" + URLEncoder.encode(entry.getValue(), UTF_8))
            .collect(joining("&", "?", ""));
    return requireSuccess(sendRequest(createRequest(random, path + query).build()));
  }

  /** {@code idempotencyKey} may be null. */
  public HttpResponse<String> postJson(
      Random random, String path, Object body, String idempotencyKey) {
    HttpRequest.Builder request =
        createRequest(random, path)
            .POST(HttpRequest.BodyPublishers.ofString(JsonFormat.formatJson(body)));
    if (idempotencyKey != null) {
      request.header("Idempotency-Key", idempotencyKey);
    }
    return sendRequest(request.build());
  }

  /** Returns the body of a response that must have status 200. */
  public static String requireSuccess(HttpResponse<String> response) {
    checkState(
        response.statusCode() == 200,
        "status %s with %s from %s",
        response.statusCode(),
        response.body(),
        response.uri());
    return response.body();
  }

  private HttpRequest.Builder createRequest(Random random, String path) {
    return HttpRequest.newBuilder(
        URI.create(
            "http://"
                + pickOne(random, nodes).getHttpAddress()
                + (path.startsWith("/") ? "" : "/v1/tables/")
                + path));
  }

  private HttpResponse<String> sendRequest(HttpRequest request) {
    List<HttpResponse<String>> responses = new ArrayList<>();
    // A node with a small heap admits few scans at once. A refused request has no effect.
    boolean unused =
        Polling.pollUntil(
            ModelCluster.TIMEOUT,
            () -> {
              responses.add(
                  client.sendAsync(request, HttpResponse.BodyHandlers.ofString(UTF_8)).join());
              return responses.getLast().statusCode() != 503;
            });
    return responses.getLast();
  }
}
