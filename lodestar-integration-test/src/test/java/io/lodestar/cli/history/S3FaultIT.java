package io.lodestar.cli.history;

import static io.lodestar.cli.history.MockS3Server.NO_FAULT;
import static io.lodestar.cli.history.MockS3Server.SLOW_DOWN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lodestar.client.ClientConfig;
import io.lodestar.client.Lodestar;
import io.lodestar.client.Table;
import io.lodestar.launcher.ClusterSpec;
import io.lodestar.launcher.Polling;
import io.lodestar.launcher.ProcessCluster;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A cluster on an S3 service that throttles, denies access or keeps versions. */
class S3FaultIT {
  @TempDir Path directory;

  @AutoClose private final MockS3Server s3 = new MockS3Server();

  @Test
  void throttlingOnlyDelaysAndDenialIsNamed() throws IOException {
    var requestCount = new AtomicInteger();
    try (ProcessCluster cluster = ProcessCluster.start(directory, createSpec());
        ModelTable model = ModelTable.create(cluster, "stock", Map.of())) {
      s3.setFaultInjector(_ -> requestCount.incrementAndGet() % 2 == 0 ? SLOW_DOWN : NO_FAULT);
      model.writeRandomRows(1000);
      model.awaitColdOnly();
      model.verifyViews();

      URI metricsUri = URI.create("http://" + cluster.getNode(1).getHttpAddress() + "/metrics");
      try (InputStream metrics = metricsUri.toURL().openStream()) {
        assertThat(new String(metrics.readAllBytes(), StandardCharsets.UTF_8))
            .containsPattern(
                "lodestar_blob_requests_total\\{operation=\"\\w+\",outcome=\"ok\"} [1-9]")
            .containsPattern("lodestar_blob_requests_total\\{[^}]*outcome=\"throttled\"} [1-9]");
      }

      s3.setFaultInjector(request -> request.isPresigned() ? 403 : NO_FAULT);
      try (Lodestar client =
          Lodestar.connectToCluster(
              ClientConfig.of(cluster.getServers()).withRequestTimeout(Duration.ofSeconds(5)))) {
        Table table = client.openTable("stock");
        assertThatThrownBy(() -> table.newScan().forEachRow(_ -> {}))
            .hasMessageContaining("denied access with HTTP status 403 (AccessDenied)")
            .hasMessageNotContaining("missing");
      }
    }
  }

  @Test
  void purgeDeletesVersionsOrSaysThatTheyRemain() throws IOException {
    s3.enableVersioning();
    ClusterSpec spec = createSpec().withSettings(ModelTable.FAST_HISTORY);
    try (ProcessCluster cluster = ProcessCluster.start(directory, spec)) {
      try (ModelTable model = ModelTable.create(cluster, "people", Map.of("retention", "1h"))) {
        model.writeRandomRows(100);
        model.awaitColdOnly();
        assertThat(model.getClient().getAdmin().getErasureStatus("people").obstacles())
            .anyMatch(obstacle -> obstacle.contains("the S3 bucket is versioned"));
      }
      String freedPrefix = purgeNewTable(cluster, "freed");
      assertThat(s3.listVersionKeys()).noneMatch(key -> key.startsWith(freedPrefix));

      s3.setFaultInjector(
          request ->
              request.operation().equals("LIST_VERSIONS") && !request.key().startsWith(freedPrefix)
                  ? 403
                  : NO_FAULT);
      String keptPrefix = purgeNewTable(cluster, "kept");
      assertThat(s3.listVersionKeys()).anyMatch(key -> key.startsWith(keptPrefix + "changelog/"));
      var logs = new StringBuilder();
      for (int nodeId = 1; nodeId <= 3; nodeId++) {
        logs.append(Files.readString(cluster.getNode(nodeId).getLogFile()));
      }
      assertThat(logs)
          .contains("The bucket 'history' is versioned")
          .contains("The data below s3://history/" + keptPrefix + " remains")
          .doesNotContain("The data below s3://history/" + freedPrefix);
    }
  }

  /** Returns the key prefix of the table's objects, once its purge has ended. */
  private String purgeNewTable(ProcessCluster cluster, String name) {
    try (ModelTable model = ModelTable.create(cluster, name, Map.of())) {
      model.writeRandomRows(100);
      model.awaitColdOnly();
      String uuid = model.getClient().getAdmin().dropAndPurgeTable(name).uuid().toString();
      Polling.waitUntil(
          "the purge has deleted its tombstone",
          ModelTable.TIMEOUT,
          () -> s3.listVersionKeys().contains("test/clusters/purges/" + uuid));
      return "test/tables/" + uuid + "/";
    }
  }

  private ClusterSpec createSpec() {
    return ProcessCluster.createTestSpec(3)
        .withSettings(s3.getSettings())
        .withSetting("wal.retained-size", "0")
        .withJvmOptions(List.of("-Daws.disableEc2Metadata=true"));
  }
}
