package io.lodestar.cli.security;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import io.lodestar.cli.CliRun;
import io.lodestar.client.ClientConfig;
import io.lodestar.client.ErrorCode;
import io.lodestar.client.Lodestar;
import io.lodestar.client.LodestarException;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.TableSpec;
import io.lodestar.client.Write;
import io.lodestar.core.net.TlsContexts;
import io.lodestar.core.schema.Schema;
import io.lodestar.core.security.Credentials;
import io.lodestar.launcher.Polling;
import io.lodestar.launcher.ProcessCluster;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Quotas on three nodes with TLS. A slow machine cannot fail these limits, which are upper ones.
 */
@Timeout(300)
class QuotaIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private static Path certificates;
  private static ProcessCluster cluster;
  private static Lodestar admin;

  @BeforeAll
  static void startCluster(@TempDir Path directory) {
    certificates = directory.resolve("certificates");
    CliRun.run("", "certs", "init", "--dir=" + certificates).expectExitCode(0);
    for (String name : List.of("job", "burst", "script")) {
      String command = "certs issue %s --grant write:* --grant read:* --token".formatted(name);
      CliRun.run("", ObjectArrays.concat(command.split(" ", -1), "--dir=" + certificates))
          .expectExitCode(0);
    }
    cluster =
        ProcessCluster.start(
            directory.resolve("cluster"),
            ProcessCluster.createTestSpec(3)
                .withSetting("security.credentials", certificates.resolve("node").toString()));
    admin = connect("admin", TIMEOUT);
    for (String name : List.of("orders", "events")) {
      admin.createTable(TableSpec.of(name, Schema.parse("id INT", "id")).withBucketCount(6));
    }
  }

  @AfterAll
  static void stopCluster() {
    admin.close();
    cluster.close();
  }

  @Test
  void quotaLimitsOpenConnectionsAndSurvivesRestart() {
    try (Lodestar client = connect("job", TIMEOUT)) {
      Table table = client.openTable("orders");
      IntFunction<CompletableFuture<?>> upsert = id -> table.writeAsync(createUpsert(id));
      var _ = measureSeconds(100, upsert);

      run("admin", "quota set job --writes 500 --lookups 1000 --priority low").expectExitCode(0);
      assertThat(measureSeconds(1500, upsert)).isGreaterThan(2);
      assertThat(measureSeconds(3000, id -> table.lookupRowAsync(Row.of("id", id))))
          .isGreaterThan(2);

      cluster.restartAll(UnaryOperator.identity());
      var _ = measureSeconds(100, upsert);
      assertThat(measureSeconds(1500, upsert)).isGreaterThan(2);
      assertThat(run("admin", "quota list").out())
          .contains("\"caller\":\"job\",\"writes\":500,\"lookups\":1000,\"priority\":\"low\"");

      // At this quota, the writes would outlast their timeout.
      run("admin", "quota set job --writes 1").expectExitCode(0);
      List<CompletableFuture<?>> results = IntStream.range(0, 1000).mapToObj(upsert).toList();
      run("admin", "quota remove job").expectExitCode(0);
      results.forEach(CompletableFuture::join);
    }
  }

  @Test
  void writesBeyondTheQuotaFailWithoutEffect() {
    run("admin", "quota set burst --writes 10").expectExitCode(0);
    try (Lodestar client = connect("burst", Duration.ofSeconds(5))) {
      Table table = client.openTable("events");
      List<CompletableFuture<Throwable>> failures =
          IntStream.range(0, 1000)
              .mapToObj(id -> table.writeAsync(createUpsert(id)).handle((_, failure) -> failure))
              .toList();

      Table events = admin.openTable("events");
      int refusedCount = 0;
      for (int id = 0; id < failures.size(); id++) {
        if (failures.get(id).join() instanceof LodestarException failure
            && failure.getCode() == ErrorCode.UNAVAILABLE) {
          refusedCount++;
          assertThat(events.lookupRow(Row.of("id", id))).isEmpty();
        }
      }
      assertThat(refusedCount).isGreaterThan(800);
      assertThat(failures).anyMatch(failure -> String.valueOf(failure.join()).contains("quota"));
    }
  }

  @Test
  void httpRequestBeyondTheQuotaGetsStatus429() {
    run("admin", "quota set script --writes 1 --lookups 1").expectExitCode(0);
    String writes = formatArray("{\"op\":\"upsert\",\"row\":{\"id\":%d}}");
    assertThat(post("orders/multi-write", writes).statusCode()).isEqualTo(200);
    assertThat(post("orders/multi-get", formatArray("{\"id\":%d}")).statusCode()).isEqualTo(200);

    HttpResponse<String> refusal = post("orders/write", "{\"op\":\"upsert\",\"row\":{\"id\":-1}}");
    assertThat(refusal.statusCode()).isEqualTo(429);
    assertThat(refusal.body()).contains("'script' has exceeded its quota of writes");
    assertThat(refusal.headers().firstValueAsLong("Retry-After").orElseThrow()).isPositive();
    assertThat(admin.openTable("orders").lookupRow(Row.of("id", -1))).isEmpty();
    assertThat(post("orders/lookup", "{\"id\":1}").statusCode()).isEqualTo(429);
    Polling.waitUntil(
        "the list shows the use",
        TIMEOUT,
        () -> run("admin", "quota list").out().matches("(?s).*script[^\n]*\"used_writes\":1.*"));
  }

  @Test
  void refusesInvalidQuotasAndCallersWithoutPermission() {
    assertThat(run("admin", "quota set job --writes 0").err())
        .contains("writes=0 must be positive");
    assertThat(run("admin", "quota set job").err()).contains("the quota limits nothing");
    assertThat(run("admin", "quota remove nobody").err()).contains("'nobody' has no quota");
    assertThat(run("job", "quota remove job").expectExitCode(1).err())
        .contains("lacks the admin permission");
  }

  private static Write createUpsert(int id) {
    return Write.upsert(Row.of("id", id));
  }

  private static double measureSeconds(int count, IntFunction<CompletableFuture<?>> request) {
    long startNanos = System.nanoTime();
    IntStream.range(0, count).mapToObj(request).toList().forEach(CompletableFuture::join);
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    System.out.printf("%d requests took %.2f s%n", count, seconds);
    return seconds;
  }

  private static String formatArray(String elementFormat) {
    return IntStream.range(0, 1000)
        .mapToObj(elementFormat::formatted)
        .collect(Collectors.joining(",", "[", "]"));
  }

  private static HttpResponse<String> post(String path, String body) {
    Credentials credentials = Credentials.load(certificates.resolve("script"));
    var request =
        HttpRequest.newBuilder(
                URI.create("https://" + cluster.getNode(1).getHttpAddress() + "/v1/tables/" + path))
            .header("Authorization", "Bearer " + credentials.token())
            .POST(HttpRequest.BodyPublishers.ofString(body))
            .build();
    try (HttpClient http =
        HttpClient.newBuilder()
            .sslContext(TlsContexts.createClientContext(credentials).context())
            .build()) {
      return http.sendAsync(request, HttpResponse.BodyHandlers.ofString()).join();
    }
  }

  private static Lodestar connect(String caller, Duration requestTimeout) {
    return Lodestar.connectToCluster(
        ClientConfig.of(cluster.getServers())
            .withRequestTimeout(requestTimeout)
            .withCredentialsDirectory(certificates.resolve(caller)));
  }

  private static CliRun run(String caller, String command) {
    String[] options = {
      "--server=" + cluster.getServers(), "--credentials=" + certificates.resolve(caller)
    };
    return CliRun.run("", ObjectArrays.concat(command.split(" ", -1), options, String.class));
  }
}
