package io.lodestar.cli.security;

import static io.lodestar.client.internal.ClientInternals.getContext;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lodestar.cli.CliRun;
import io.lodestar.client.ClientConfig;
import io.lodestar.client.ErrorCode;
import io.lodestar.client.Field;
import io.lodestar.client.Lodestar;
import io.lodestar.client.LodestarException;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.TableSpec;
import io.lodestar.client.Write;
import io.lodestar.client.internal.stream.OffsetFinder;
import io.lodestar.client.stream.ChangeStream;
import io.lodestar.client.stream.NamedReaders;
import io.lodestar.client.stream.StreamOptions;
import io.lodestar.client.stream.StreamStart;
import io.lodestar.core.history.HistoryRpcs;
import io.lodestar.core.history.OffsetRange;
import io.lodestar.core.net.TlsContexts;
import io.lodestar.core.rpc.Empty;
import io.lodestar.core.rpc.RpcMethod;
import io.lodestar.core.schema.Schema;
import io.lodestar.core.security.Credentials;
import io.lodestar.core.security.Permission;
import io.lodestar.launcher.LocalNode;
import io.lodestar.launcher.Polling;
import io.lodestar.launcher.Ports;
import io.lodestar.launcher.ProcessCluster;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import javax.net.ssl.HttpsURLConnection;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Three server processes with TLS, and callers with different permissions on every path. */
@Timeout(180)
class SecureClusterIT {
  private static final String UPSERT = "{\"op\":\"upsert\",\"row\":{\"id\":1}}";
  private static final String KEY = "{\"id\":1}";

  @TempDir static Path directory;
  private static Path certificates;
  private static ProcessCluster cluster;

  @BeforeAll
  static void startCluster() {
    certificates = directory.resolve("certificates");
    for (String command :
        List.of(
            "init",
            "issue reader --grant read:orders --token",
            "issue analyst --grant read:* --token",
            "issue scraper --grant monitor:* --token",
            "issue writer --grant write:orders",
            "issue guest --grant read:draft --token",
            "issue outsider --grant admin:scratch_*",
            "issue former --grant admin:* --token")) {
      CliRun.run("", append(("certs " + command).split(" ", -1), "--dir=" + certificates))
          .expectExitCode(0);
    }
    cluster =
        ProcessCluster.start(
            directory.resolve("cluster"),
            ProcessCluster.createTestSpec(3)
                .withSettings(
                    Map.of(
                        "security.credentials",
                        certificates.resolve("node").toString(),
                        "security.revoked",
                        "former",
                        "wal.retained-size",
                        "0")));
    run(
            "admin",
            "",
            "table",
            "create",
            "orders",
            "--columns",
            "id INT",
            "--primary-key",
            "id",
            "--buckets",
            "1")
        .expectExitCode(0);
    run("writer", UPSERT, "write", "orders").expectExitCode(0);
    Polling.waitUntil(
        "the change to leave the hot log",
        Duration.ofSeconds(60),
        () ->
            run("admin", "", "table", "buckets", "orders")
                .getField("hot_start_offset")
                .equals(List.of("1")));
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void readerReadsEveryViewButCannotWrite() {
    assertThat(run("reader", KEY, "get", "orders").getField("version")).containsExactly("0");
    assertThat(run("reader", "", "changes", "orders").getField("op")).containsExactly("insert");
    assertThat(run("reader", "", "scan", "orders").getField("id")).containsExactly("1");
    assertThat(run("reader", UPSERT, "write", "orders").expectExitCode(1).out())
        .contains("rejected", "caller 'reader' lacks the write permission on table 'orders'");
    assertDenied(run("reader", "", "table", "add-column", "orders", "note STRING"), "admin");
  }

  @Test
  void namedReaderBelongsToItsFirstCommitter() {
    try (Lodestar owner = connect("reader");
        Lodestar analyst = connect("analyst")) {
      NamedReaders readers = owner.openTable("orders").getReaders();
      readers.commitOffsets("pricing", Map.of(0, 0L));

      for (String caller : List.of("analyst", "admin")) {
        CliRun refused =
            run(caller, "", "changes", "orders", "--reader", "pricing", "--commit", "printed")
                .expectExitCode(1);
        assertThat(refused.err()).contains("belongs to 'reader'");
        assertThat(refused.out()).isEmpty();
      }
      assertThatThrownBy(
              () ->
                  analyst.openTable("orders").getReaders().commitOffsets("pricing", Map.of(0, 1L)))
          .hasMessageContaining("belongs to 'reader'");
      assertDenied(run("analyst", "", "readers", "orders", "--delete", "pricing"), "admin");
      assertDenied(
          run("analyst", "", "readers", "orders", "--set-owner", "pricing=analyst"), "admin");
      assertThat(readers.findOffsets("pricing").getOffsets()).isEqualTo(Map.of(0, 0L));
    }

    assertThat(
            run("admin", "", "readers", "orders", "--set-owner", "pricing=analyst")
                .getField("owner"))
        .containsExactly("analyst");
    assertThat(
            run("analyst", "", "changes", "orders", "--reader", "pricing", "--commit", "printed")
                .expectExitCode(0)
                .getField("op"))
        .containsExactly("insert");
  }

  @Test
  void writerCannotReadAnyView() {
    assertDenied(run("writer", KEY, "get", "orders"), "read");
    assertDenied(run("writer", "", "changes", "orders"), "read");
    assertDenied(run("writer", "", "scan", "orders"), "read");
    assertDenied(run("writer", "", "sql", "SELECT * FROM orders"), "read");
    try (Lodestar client = connect("writer")) {
      var reference = HistoryRpcs.TableReference.of(client.openTable("orders").getInfo());
      assertThatThrownBy(() -> getContext(client).call(HistoryRpcs.GET_OFFSETS, reference).join())
          .hasMessageContaining("lacks the read permission");
    }
  }

  /** The Flink sink needs them to detect lost writes. */
  @Test
  void writerFindsOnlyEndOffsets() {
    try (Lodestar client = connect("writer")) {
      var finder = new OffsetFinder(getContext(client.openTable("orders")));
      assertThat(finder.findEndOffsets(List.of(0)).join().getOffsets().get(0)).isPositive();
      assertThatThrownBy(() -> finder.findOffsetsAsOf(List.of(0), 0).join())
          .hasMessageContaining("lacks the read permission");
    }
  }

  @Test
  void adminOfPrefixHasNoOtherTableAndNoClusterOperation() {
    run(
            "outsider",
            "",
            "table",
            "create",
            "scratch_1",
            "--columns",
            "id INT",
            "--primary-key",
            "id",
            "--buckets",
            "1")
        .expectExitCode(0);
    assertThat(run("outsider", "", "table", "list").getField("name")).containsExactly("scratch_1");
    assertDenied(run("outsider", "", "table", "describe", "orders"), "read");
    assertDenied(run("outsider", "", "table", "drop", "orders", "--yes"), "admin");
    assertDenied(run("outsider", "", "table", "rename", "orders", "scratch_2"), "admin");
    assertDenied(run("outsider", "", "table", "rename", "scratch_1", "orders_2"), "admin");
    assertDenied(run("outsider", "", "node", "drain", "1"), "admin");
  }

  @Test
  void streamsEndOnceTheirTableHasANameWithoutGrant() throws Exception {
    try (Lodestar admin = connect("admin");
        Lodestar guest = connect("guest")) {
      Table table =
          admin.createTable(TableSpec.of("draft", Schema.parse("id INT", "id")).withBucketCount(1));
      table.upsertRow(Row.of("id", 1));
      try (ChangeStream stream = guest.openTable("draft").openStream(StreamOptions.DEFAULT);
          var lines =
              new BufferedReader(
                  new InputStreamReader(
                      openHttpStream("guest", "/v1/tables/draft/changes?follow=true"), UTF_8))) {
        assertThat(stream.nextChange(Duration.ofMinutes(1))).isNotNull();
        assertThat(lines.lines().anyMatch(line -> line.contains("insert"))).isTrue();

        admin.getAdmin().renameTable("draft", "secret");
        table.upsertRow(Row.of("id", 2));

        assertThatThrownBy(() -> stream.nextChange(Duration.ofMinutes(1)))
            .hasMessageContaining("lacks the read permission");
        assertThatThrownBy(() -> lines.lines().anyMatch(line -> line.contains("insert")))
            .isInstanceOf(UncheckedIOException.class);
      } finally {
        admin.getAdmin().dropAndPurgeTable("secret");
      }
    }
  }

  @Test
  void administratorIsNoNode() {
    try (Lodestar client = connect("admin")) {
      var method =
          RpcMethod.of("node.getReport", Empty.class, Empty.class, Permission.AUTHENTICATED);
      assertThatThrownBy(() -> getContext(client).call(method, Empty.INSTANCE).join())
          .hasMessageContaining("lacks the node permission");
    }
  }

  @Test
  void refusesCallersWithoutValidCredentials() throws IOException {
    assertThat(
            CliRun.run("", "table", "list", "--server", cluster.getServers())
                .expectExitCode(1)
                .err())
        .contains("requires TLS");
    assertThat(run("former", "", "table", "list").expectExitCode(1).err()).contains("revoked");
    for (LocalNode node : cluster.getNodes()) {
      assertThat(Files.readString(node.getLogFile()))
          .doesNotContain(loadCredentials("former").token());
    }
  }

  @Test
  void expiryEndsAccessOnOpenConnectionsUnlessCredentialsAreRenewed() throws Exception {
    Row key = Row.of(Field.ofLong("id"), 1L);
    var spec = TableSpec.of("expiry", Schema.parse("id BIGINT", "id")).withBucketCount(1);
    try (Lodestar admin = connect("admin")) {
      admin.createTable(spec).upsertRow(key);
    }
    for (String options :
        List.of(
            "long --token",
            "token --token --validity=10s",
            "renewed --token --validity=10s",
            "certificate --validity=10s")) {
      CliRun.run(
              "",
              append(
                  ("certs issue " + options).split(" ", -1),
                  "--grant=admin:expiry",
                  "--dir=" + certificates))
          .expectExitCode(0);
    }
    Duration timeout = Duration.ofSeconds(5);
    try (Lodestar token = connect("token", timeout);
        Lodestar certificate = connect("certificate", timeout);
        Lodestar renewed = connect("renewed")) {
      List<Table> tables =
          Stream.of(token, certificate, renewed).map(client -> client.openTable("expiry")).toList();
      tables.forEach(table -> table.upsertRow(key));
      List<ChangeStream> streams =
          tables.stream()
              .map(table -> table.openStream(StreamOptions.DEFAULT.withStart(StreamStart.LATEST)))
              .toList();
      Files.writeString(certificates.resolve("renewed/token"), loadCredentials("long").token());

      // The certificate was issued last, so it expires last.
      assertThatThrownBy(() -> sendHttp("certificate", "expiry/changes?follow=true", null))
          .hasCauseInstanceOf(IOException.class);

      List<CompletableFuture<?>> requests = new ArrayList<>();
      for (int index = 0; index < 2; index++) {
        ChangeStream stream = streams.get(index);
        assertThatThrownBy(() -> stream.nextChange(Duration.ofMinutes(1)))
            .extracting("code")
            .isEqualTo(ErrorCode.PERMISSION_DENIED);
        requests.add(tables.get(index).writeAsync(Write.upsert(key)));
        requests.add(tables.get(index).lookupRowAsync(key));
      }
      requests.forEach(
          request -> assertThatThrownBy(request::join).hasCauseInstanceOf(LodestarException.class));
      assertThatThrownBy(requests.getFirst()::join).hasMessageContaining("expired at");
      long offset = tables.getLast().upsertRow(key).offset();
      assertThat(streams.getLast().nextChange(Duration.ofMinutes(1)).offset()).isEqualTo(offset);
    }
  }

  @Test
  void revocationEndsAccessOnOpenConnectionsUntilItIsUndone() {
    CliRun.run(
            "",
            "certs",
            "issue",
            "leaver",
            "--token",
            "--grant=read:orders",
            "--dir=" + certificates)
        .expectExitCode(0);
    assertDenied(run("leaver", "", "certs", "revoke", "reader"), "admin");
    assertThat(run("admin", "", "certs", "revoke", "admin").err()).contains("cannot revoke itself");
    try (Lodestar leaver = connect("leaver")) {
      ChangeStream stream =
          leaver
              .openTable("orders")
              .openStream(StreamOptions.DEFAULT.withStart(StreamStart.LATEST));

      run("admin", "", "certs", "revoke", "leaver").expectExitCode(0);

      assertThatThrownBy(() -> stream.nextChange(Duration.ofMinutes(1)))
          .hasMessageContaining("revoked");
    }
    assertThat(run("leaver", KEY, "get", "orders").expectExitCode(1).err()).contains("revoked");
    assertThat(sendHttp("leaver", "orders/changes", null)).contains("401", "revoked");
    assertThat(run("admin", "", "certs", "list-revoked").getField("name"))
        .containsExactly("leaver");

    run("admin", "", "certs", "revoke", "leaver", "--undo").expectExitCode(0);
    run("leaver", KEY, "get", "orders").expectExitCode(0);
  }

  @Test
  void planExpiresWithTheCredentialsThatObtainedIt() {
    CliRun.run(
            "",
            "certs",
            "issue",
            "brief",
            "--token",
            "--validity=10m",
            "--grant=read:orders",
            "--dir=" + certificates)
        .expectExitCode(0);

    assertThat(fetchPlanLifetime("reader")).isEqualTo(Duration.ofHours(1));
    assertThat(fetchPlanLifetime("brief")).isBetween(Duration.ofMinutes(5), Duration.ofMinutes(10));
  }

  @Test
  void httpEnforcesSamePermissions() {
    assertThat(sendHttp("reader", "orders/lookup", KEY)).startsWith("200 {\"row\":{\"id\":1}");
    assertThat(sendHttp("reader", "orders/changes", null)).startsWith("200").contains("insert");
    assertThat(sendHttp("reader", "orders/write", UPSERT)).startsWith("403");
    assertThat(sendHttp("writer", "orders/write", "{\"returning\":true," + UPSERT.substring(1)))
        .startsWith("403");
    assertThat(sendHttp("writer", "orders/write", "{\"op\":\"delete\",\"key\":{\"id\":2}}"))
        .startsWith("200")
        .contains("not_found");
    assertThat(
            List.of(
                sendHttp("writer", "orders/lookup", KEY),
                sendHttp("writer", "orders/multi-get", "[]"),
                sendHttp("writer", "orders/scan", null),
                sendHttp("writer", "orders/changes", null),
                sendHttp("outsider", "orders", null)))
        .allMatch(response -> response.startsWith("403"));
    assertThat(sendHttp("outsider", "", null)).startsWith("200").doesNotContain("orders");
    assertThat(sendHttp("former", "orders/lookup", KEY)).startsWith("401");
  }

  @Test
  void transactionNeedsTheWritePermissionOnEachTable() {
    run(
            "admin",
            "",
            "table",
            "create",
            "audited",
            "--buckets=2",
            "--columns=id BIGINT",
            "--primary-key=id")
        .expectExitCode(0);
    String permitted = "{\"table\":\"orders\",\"op\":\"upsert\",\"row\":{\"id\":77}}";
    String transaction =
        "{\"op\":\"transaction\",\"ops\":[%s,%s]}"
            .formatted(permitted, permitted.replace("orders", "audited"));
    try {
      assertThat(sendHttp("writer", "/v1/transactions", transaction))
          .startsWith("403")
          .contains("ops[1]", "audited");
      assertThat(run("writer", transaction, "write", "orders").out())
          .contains("rejected", "ops[1]");
      // This caller can open the table, so the coordinator must refuse.
      assertThat(run("reader", transaction.replace("audited", "orders"), "write", "orders").out())
          .contains("rejected", "ops[", "write permission");
      assertThat(sendHttp("reader", "/v1/cut?tables=orders", null)).startsWith("200");
      assertThat(sendHttp("reader", "/v1/cut?tables=orders,audited", null)).startsWith("403");
      assertDenied(run("reader", "", "cut", "orders", "audited"), "read");
      assertThat(sendHttp("reader", "orders/lookup", "{\"id\":77}")).contains("\"row\":null");
    } finally {
      run("admin", "", "table", "drop", "audited", "--purge", "--yes").expectExitCode(0);
    }
  }

  @Test
  void catalogAndMonitoringShowOnlyPermittedTables() {
    String changelog = "/iceberg/v1/namespaces/default/tables/orders_changelog";
    assertThat(sendHttp("reader", changelog, null)).startsWith("200");
    assertThat(sendHttp("writer", changelog, null)).startsWith("404");
    assertThat(sendHttp("writer", "/iceberg/v1/namespaces/default/tables", null))
        .startsWith("200")
        .doesNotContain("orders");
    assertThat(sendHttp("outsider", "/status", null)).startsWith("200").doesNotContain("orders");
    assertThat(sendHttp("reader", "/metrics", null)).startsWith("403");
    assertThat(sendHttp("admin", "/metrics", null)).startsWith("200");
  }

  @Test
  void monitorPermissionGivesMetricsAndStatusButNoRows() {
    assertThat(sendHttp("scraper", "/metrics", null))
        .startsWith("200")
        .contains("table=\"orders\"");
    assertThat(sendHttp("analyst", "/metrics", null)).startsWith("200");
    assertThat(sendHttp("scraper", "/status", null)).startsWith("200").contains("orders");
    assertThat(
            List.of(
                sendHttp("scraper", "orders", null),
                sendHttp("scraper", "orders/lookup", KEY),
                sendHttp("scraper", "orders/scan", null),
                sendHttp("scraper", "orders/changes", null),
                sendHttp("scraper", "orders/write", UPSERT)))
        .allMatch(response -> response.startsWith("403"));
    assertDenied(run("scraper", "", "scan", "orders"), "read");
  }

  @Test
  void httpReaderBelongsToItsCaller() {
    String position = "{\"position\":\"0:1\"}";
    assertThat(sendHttp("reader", "PUT", "orders/readers/web", position)).startsWith("200");

    assertThat(
            List.of(
                sendHttp("analyst", "PUT", "orders/readers/web", position),
                sendHttp("analyst", "orders/changes?reader=web", null)))
        .allMatch(
            response -> response.startsWith("403") && response.contains("belongs to 'reader'"));
    assertThat(
            List.of(
                sendHttp("reader", "DELETE", "orders/readers/web", ""),
                sendHttp("reader", "orders/multi-write", "[]"),
                sendHttp("writer", "orders/readers", null),
                sendHttp("writer", "orders/scan-bucket-key", KEY)))
        .allMatch(response -> response.startsWith("403"));
    assertThat(sendHttp("admin", "DELETE", "orders/readers/web", "")).startsWith("200");
  }

  @Test
  void auditNeedsAdminPermission() {
    run("admin", "", "audit", "orders").expectExitCode(0);
    CliRun denied = run("reader", "", "audit", "orders").expectExitCode(1);
    assertThat(denied.out() + denied.err()).contains("lacks the admin permission");
  }

  @Test
  void serverRefusesUnsafeSettingsBeforeItListens() {
    String[] server = {
      "server",
      "--set=data-dir=" + directory.resolve("refused"),
      "--set=blob.location=" + directory.resolve("blob"),
      "--set=address=127.0.0.1:" + Ports.allocatePort()
    };
    assertThat(
            CliRun.run("", append(server, "--set=listen-address=0.0.0.0:" + Ports.allocatePort()))
                .expectExitCode(2)
                .err())
        .contains("without TLS", "--insecure");
    assertThat(
            CliRun.run(
                    "",
                    append(server, "--set=security.credentials=" + certificates.resolve("admin")))
                .expectExitCode(2)
                .err())
        .contains("not the certificate of a node");
  }

  private static InputStream openHttpStream(String caller, String path) throws IOException {
    Credentials credentials = loadCredentials(caller);
    var connection =
        (HttpsURLConnection)
            URI.create("https://" + cluster.getNode(1).getHttpAddress() + path)
                .toURL()
                .openConnection();
    connection.setSSLSocketFactory(
        TlsContexts.createClientContext(credentials).context().getSocketFactory());
    connection.setRequestProperty("Authorization", "Bearer " + credentials.token());
    return connection.getInputStream();
  }

  private static String sendHttp(String caller, String path, String body) {
    return sendHttp(caller, body == null ? "GET" : "POST", path, body);
  }

  private static String sendHttp(String caller, String method, String path, String body) {
    Credentials credentials = loadCredentials(caller);
    var request =
        HttpRequest.newBuilder(
            URI.create(
                "https://"
                    + cluster.getNode(1).getHttpAddress()
                    + (path.startsWith("/") ? path : "/v1/tables/" + path)));
    if (body != null) {
      request.method(method, HttpRequest.BodyPublishers.ofString(body));
    }
    if (!credentials.token().isEmpty()) {
      request.header("Authorization", "Bearer " + credentials.token());
    }
    try (HttpClient http =
        HttpClient.newBuilder()
            .sslContext(TlsContexts.createClientContext(credentials).context())
            .build()) {
      HttpResponse<String> response =
          http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString()).join();
      return response.statusCode() + " " + response.body();
    }
  }

  private static Credentials loadCredentials(String caller) {
    return Credentials.load(certificates.resolve(caller));
  }

  private static Duration fetchPlanLifetime(String caller) {
    try (Lodestar client = connect(caller)) {
      var table = HistoryRpcs.TableReference.of(client.openTable("orders").getInfo());
      var request =
          new HistoryRpcs.PlanRequest(table, List.of(new OffsetRange(0, 0, 1)), 1, new TreeMap<>());
      return Duration.ofMillis(
          getContext(client).call(HistoryRpcs.PLAN_CHANGES, request).join().lifetimeMillis());
    }
  }

  private static Lodestar connect(String caller) {
    return connect(caller, Duration.ofSeconds(30));
  }

  private static Lodestar connect(String caller, Duration requestTimeout) {
    return Lodestar.connectToCluster(
        ClientConfig.of(cluster.getServers())
            .withRequestTimeout(requestTimeout)
            .withCredentialsDirectory(certificates.resolve(caller)));
  }

  private static CliRun run(String caller, String input, String... args) {
    return CliRun.run(
        input,
        append(
            args,
            "--server=" + cluster.getServers(),
            "--credentials=" + certificates.resolve(caller)));
  }

  private static void assertDenied(CliRun run, String permission) {
    assertThat(run.expectExitCode(1).err()).contains("lacks the " + permission + " permission");
  }

  private static String[] append(String[] args, String... added) {
    return Stream.concat(Stream.of(args), Stream.of(added)).toArray(String[]::new);
  }
}
