package io.lodestar.cli.transaction;

import io.lodestar.launcher.ProcessCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;

/** Calls the HTTP ports of a cluster's nodes, which no partition cuts off. */
record HttpNodes(ProcessCluster cluster) {
  private static final HttpClient CLIENT =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  HttpResponse<String> sendGet(int nodeId, String path) {
    return sendRequest(newRequest(nodeId, path));
  }

  /** Backticks in {@code body} stand for quotes. {@code headers} has names and values. */
  HttpResponse<String> sendPost(int nodeId, String path, String body, String... headers) {
    HttpRequest.Builder request =
        newRequest(nodeId, path).POST(HttpRequest.BodyPublishers.ofString(body.replace('`', '"')));
    return sendRequest(headers.length == 0 ? request : request.headers(headers));
  }

  double readGauge(int nodeId, String name) {
    return sendGet(nodeId, "/metrics")
        .body()
        .lines()
        .filter(line -> line.matches("lodestar_" + name + "[ {].*"))
        .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1)))
        .findAny()
        .orElse(Double.NaN);
  }

  private HttpRequest.Builder newRequest(int nodeId, String path) {
    return HttpRequest.newBuilder(
            URI.create("http://" + cluster.getNode(nodeId).getHttpAddress() + path))
        .timeout(Duration.ofSeconds(60));
  }

  private static HttpResponse<String> sendRequest(HttpRequest.Builder request) {
    try {
      return CLIENT.send(request.build(), HttpResponse.BodyHandlers.ofString());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }
}
