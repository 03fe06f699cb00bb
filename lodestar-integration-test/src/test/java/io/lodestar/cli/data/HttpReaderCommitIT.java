package io.lodestar.cli.data;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.client.Lodestar;
import io.lodestar.client.TableSpec;
import io.lodestar.core.schema.Schema;
import io.lodestar.launcher.ProcessCluster;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Named readers commit over HTTP while the controller's leader stops. */
@Timeout(300)
class HttpReaderCommitIT {
  private static final int READER_COUNT = 8;

  @TempDir Path directory;

  @Test
  void rollingRestartFailsNoCommitOnAnotherNode() throws Exception {
    try (ProcessCluster cluster =
            ProcessCluster.start(directory, ProcessCluster.createTestSpec(3));
        Lodestar client = Lodestar.connectToCluster(cluster.getServers());
        HttpClient http = HttpClient.newHttpClient();
        ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      client.createTable(TableSpec.of("items", Schema.parse("id INT", "id")).withBucketCount(1));
      for (int nodeId = 1; nodeId <= 3; nodeId++) {
        String prefix =
            "http://"
                + cluster.getNode(nodeId % 3 + 1).getHttpAddress()
                + "/v1/tables/items/readers/r";
        var started = new CountDownLatch(READER_COUNT);
        var stopped = new AtomicBoolean();
        List<Future<List<String>>> failures = new ArrayList<>();
        for (int reader = 0; reader < READER_COUNT; reader++) {
          URI uri = URI.create(prefix + reader);
          failures.add(executor.submit(() -> commitUntilStopped(http, uri, started, stopped)));
        }
        try {
          started.await();
          cluster.stopNode(nodeId);
        } finally {
          stopped.set(true);
        }

        for (var future : failures) {
          assertThat(future.get()).isEmpty();
        }
        cluster.startAll();
      }
    }
  }

  /** Returns the bodies of the responses that are errors. */
  private static List<String> commitUntilStopped(
      HttpClient http, URI uri, CountDownLatch started, AtomicBoolean stopped)
      throws IOException, InterruptedException {
    HttpRequest request =
        HttpRequest.newBuilder(uri)
            .PUT(HttpRequest.BodyPublishers.ofString("{\"position\": \"0:0\"}"))
            .build();
    List<String> failures = new ArrayList<>();
    for (int index = 0; !stopped.get(); index++) {
      HttpResponse<String> response = http.send(request, HttpResponse.BodyHandlers.ofString());
      if (response.statusCode() != 200) {
        failures.add(response.body());
      }
      if (index == 0) {
        started.countDown();
      }
    }
    return failures;
  }
}
