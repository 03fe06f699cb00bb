package io.lodestar.cli.data;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.cli.CliRun;
import io.lodestar.client.Lodestar;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.TableSpec;
import io.lodestar.client.stream.OffsetFinder;
import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.Schema;
import io.lodestar.testkit.process.Polling;
import io.lodestar.testkit.process.Ports;
import io.lodestar.testkit.process.ProcessCluster;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The HTTP API and the examples, against three server processes. Backticks stand for quotes. */
@Timeout(180)
class HttpApiIT {
  private static final String INCREMENT = "{`op`:`update`,`key`:{`id`:1},`add`:{`n`:1}}";
  private static final HttpClient HTTP =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  @TempDir static Path directory;
  private static ProcessCluster cluster;
  private static Lodestar client;

  @BeforeAll
  static void startCluster() {
    cluster = ProcessCluster.start(directory, ProcessCluster.createTestSpec(3));
    client = Lodestar.connectToCluster(cluster.getServers());
  }

  @AfterAll
  static void stopCluster() {
    client.close();
    cluster.close();
  }

  @Test
  void writesLooksUpAndScans() {
    createTable("basic");
    assertThat(getJson(post(1, "basic/write", INCREMENT)))
        .isEqualTo(parse("{`status`:`applied`,`bucket`:0,`offset`:0}"));
    assertThat(getJson(post(2, "basic/write", "{`op`:`delete`,`key`:{`id`:1},`if`:`n > 5`}")))
        .isEqualTo(parse("{`status`:`condition_failed`,`bucket`:0,`offset`:null}"));
    String found = "{`row`:{`id`:1,`n`:1},`bucket`:0,`version`:0}";
    assertThat(getJson(post(3, "basic/lookup", "{`id`:1}"))).isEqualTo(parse(found));
    assertThat(getJson(post(1, "basic/multi-get", "[{`id`:2},{`id`:1}]")))
        .isEqualTo(parse("{`results`:[{`row`:null,`bucket`:0,`version`:null}," + found + "]}"));
    assertThat(send(newRequest(2, "basic/scan?columns=n&where=n%3E%3D1&as_of=0:0")).body())
        .isEqualTo("{\"n\":1}\n");
    assertThat(getJson(newRequest(1, "basic")).get("primary_key")).isEqualTo(parse("[`id`]"));
    assertThat(getJson(newRequest(1, "")).findValuesAsText("name")).contains("basic");
    assertThat(send(HttpRequest.newBuilder(URI.create(getUrl(1) + "/v1/openapi.yaml"))).body())
        .contains("/v1/tables/{table}/multi-get");
  }

  @Test
  void findsTheBucketsOfBucketKeys() {
    Schema schema = Schema.parse("shop STRING, id INT", "shop", "id").withBucketKey("shop");
    Table table = client.createTable(TableSpec.of("shops", schema).withBucketCount(7));
    List<Integer> buckets =
        Stream.of("a", "b", "c")
            .map(shop -> table.upsertRow(Row.of("shop", shop).withValue("id", 1)).bucket())
            .toList();
    assertThat(getJson(post(2, "shops/buckets", "[{`shop`:`a`},{`shop`:`b`},{`shop`:`c`}]")))
        .isEqualTo(parse("{`buckets`:" + buckets + "}"));
    assertError(post(2, "shops/buckets", "[{}]"), 400, "shop");
    assertError(post(2, "shops/buckets", "[{`shop`:`a`,`id`:1}]"), 400, "not in the key [shop]");
  }

  @Test
  void idempotencyKeyAppliesOnceOnAnyNodeAndAcrossFailover() {
    Table table = createTable("once");
    List<CompletableFuture<HttpResponse<String>>> racing =
        IntStream.range(0, 30)
            .mapToObj(
                i ->
                    HTTP.sendAsync(
                        post(1 + i % 3, "once/write", INCREMENT)
                            .header("Idempotency-Key", "a")
                            .build(),
                        HttpResponse.BodyHandlers.ofString()))
            .toList();
    assertThat(racing)
        .allSatisfy(
            response ->
                assertThat(parse(response.join().body()).get("offset").toString()).isEqualTo("0"));
    assertThat(
            getJson(post(1, "once/write", INCREMENT).header("Idempotency-Key", "b"))
                .get("offset")
                .asInt())
        .isEqualTo(1);
    int leaderId =
        new OffsetFinder(table.getContext())
            .findStatuses(List.of(0), Duration.ofSeconds(30))
            .join()
            .get(0)
            .leaderId();
    cluster.killNode(leaderId);
    try {
      assertThat(
              getJson(
                      post(leaderId % 3 + 1, "once/write", INCREMENT)
                          .header("Idempotency-Key", "a"))
                  .get("offset")
                  .toString())
          .isEqualTo("0");
      assertThat(table.lookupRow(Row.of("id", 1)).orElseThrow().row().getValue("n")).isEqualTo(2L);
    } finally {
      cluster.startAll();
    }
  }

  @Test
  void idempotencyKeyOfAnotherWriteIsRefusedButRepetitionSurvivesAddedColumn() {
    Table table = createTable("reused");
    String upsert = "{`op`:`upsert`,`row`:{`id`:1,`n`:5}}";
    JsonNode result = getJson(post(1, "reused/write", upsert).header("Idempotency-Key", "a"));
    client.getAdmin().addColumn("reused", Column.parse("other BIGINT"));
    for (String different :
        List.of(upsert.replace("`n`", "`other`"), upsert.replace('5', '6'), INCREMENT)) {
      assertError(
          post(2, "reused/write", different).header("Idempotency-Key", "a"),
          400,
          "already used for a different write");
    }
    String reordered = "{`row`:{`n`:5, `id`:1},`op`:`upsert`}";
    assertThat(getJson(post(2, "reused/write", reordered).header("Idempotency-Key", "a")))
        .isEqualTo(result);
    assertThat(table.lookupRow(Row.of("id", 1)).orElseThrow().version()).isZero();
  }

  @Test
  void streamFollowsAndResumesFromItsPosition() throws Exception {
    createTable("stream");
    getJson(post(1, "stream/write", INCREMENT));
    try (Stream<String> body =
        HTTP.send(
                newRequest(2, "stream/changes?from=latest&follow=true").build(),
                HttpResponse.BodyHandlers.ofLines())
            .body()) {
      Iterator<JsonNode> lines = body.map(HttpApiIT::parse).iterator();
      assertThat(lines.next().get("position").asText()).matches("0:1,table:[-0-9a-f]{36},epoch:0");
      getJson(post(1, "stream/write", INCREMENT));
      JsonNode line = lines.next();
      while (line.has("position")) {
        line = lines.next();
      }
      assertThat(line.at("/before/n").asInt()).isEqualTo(1);
    }
    List<JsonNode> resumed =
        send(newRequest(3, "stream/changes?from=0:1"))
            .body()
            .lines()
            .map(HttpApiIT::parse)
            .toList();
    assertThat(resumed)
        .filteredOn(line -> line.has("op"))
        .extracting(line -> line.get("offset").asInt())
        .containsExactly(1);
    String position = resumed.getLast().get("position").asText();
    assertThat(position).matches("0:2,table:[-0-9a-f]{36},epoch:0");
    assertThat(send(newRequest(1, "stream/changes?from=" + position)).body()).contains(position);
    createTable("other_stream");
    assertError(
        newRequest(1, "other_stream/changes?from=" + position),
        409,
        "the position belongs to table");
    assertError(
        newRequest(1, "other_stream/scan?as_of=" + position), 409, "the position belongs to table");
  }

  @Test
  void invalidRequestGetsStatusAndCause() {
    createTable("invalid");
    assertError(
        post(1, "invalid/write", "{`op`:`upsert`,`row`:{`id`:`x`}}"),
        400,
        "column 'id' has type INT");
    assertError(post(1, "invalid/write", ""), 400, "JSON object");
    assertError(
        post(1, "invalid/write", INCREMENT).header("Idempotency-Key", "k".repeat(256)),
        400,
        "Idempotency-Key");
    assertError(post(1, "invalid/write", " ".repeat((8 << 20) + 1)), 413, "8388608");
    assertError(
        post(1, "invalid/multi-get", "[" + "{`id`:1},".repeat(1000) + "{`id`:1}]"),
        400,
        "1000 keys");
    assertError(post(1, "absent/lookup", "{`id`:1}"), 404, "absent");
    assertError(newRequest(1, "invalid/write"), 405, "GET");
    assertError(newRequest(1, "invalid/scan?asof=0:1"), 400, "unknown parameter 'asof'");
    assertError(newRequest(1, "invalid/changes?columns=color"), 400, "unknown column 'color'");
  }

  @Test
  void seesAddedColumnAndRecreatedTable() {
    createTable("evolving");
    getJson(post(1, "evolving/write", INCREMENT));
    getJson(post(2, "evolving/lookup", "{`id`:1}"));
    client.getAdmin().addColumn("evolving", Column.parse("note STRING"));
    getJson(post(1, "evolving/write", "{`op`:`update`,`key`:{`id`:1},`set`:{`note`:`x`}}"));
    assertThat(getJson(post(2, "evolving/lookup", "{`id`:1}")).at("/row/note").asText())
        .isEqualTo("x");
    client.getAdmin().dropTable("evolving");
    createTable("evolving");
    Polling.waitUntil(
        "the new table",
        Duration.ofSeconds(30),
        () -> parse(send(post(2, "evolving/lookup", "{`id`:1}")).body()).path("row").isNull());
  }

  @Test
  void checkoutExampleDoesNotOversell() throws Exception {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    assertThat(
            runProcess(
                java,
                // Only the JVM's warnings move: the example must work without further options.
                "-Xlog:disable",
                "-Xlog:all=warning:stderr",
                "-cp",
                System.getProperty("java.class.path"),
                "../examples/checkout/CheckoutService.java",
                cluster.getServers(),
                "checkout"))
        .isEqualTo("confirmations=200 reservations=100 stock=0\n");
  }

  @Test
  @Tag("integration")
  void pythonExampleLooksUpAndReadsChanges() throws Exception {
    createTable("python");
    IntStream.range(0, 3).forEach(i -> getJson(post(1, "python/write", INCREMENT)));
    String script = "../examples/python/lodestar_reader.py";
    String urls = "http://127.0.0.1:" + Ports.allocatePort() + "," + getUrl(1);
    assertThat(
            parse(runProcess("python3", script, "python", "--urls", urls, "--key", "{\"id\": 1}")))
        .isEqualTo(parse("{`id`:1,`n`:3}"));
    assertThat(
            runProcess("python3", script, "python", "--urls", urls)
                .lines()
                .map(line -> parse(line).at("/after/n").asInt()))
        .containsExactly(1, 2, 3);
  }

  private static String runProcess(String... command) throws Exception {
    Path errors = Files.createTempFile(directory, "stderr", ".txt");
    Process process = new ProcessBuilder(command).redirectError(errors.toFile()).start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(process.waitFor()).as(Files.readString(errors)).isZero();
    return output;
  }

  @CanIgnoreReturnValue
  private static Table createTable(String name) {
    return client.createTable(
        TableSpec.of(name, Schema.parse("id INT, n BIGINT", "id")).withBucketCount(1));
  }

  private static String getUrl(int nodeId) {
    return "http://" + cluster.getNode(nodeId).getHttpAddress();
  }

  private static HttpRequest.Builder newRequest(int nodeId, String path) {
    return HttpRequest.newBuilder(URI.create(getUrl(nodeId) + "/v1/tables/" + path));
  }

  private static HttpRequest.Builder post(int nodeId, String path, String body) {
    return newRequest(nodeId, path)
        .POST(HttpRequest.BodyPublishers.ofString(body.replace('`', '"')));
  }

  private static HttpResponse<String> send(HttpRequest.Builder request) {
    return HTTP.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString()).join();
  }

  @CanIgnoreReturnValue
  private static JsonNode getJson(HttpRequest.Builder request) {
    HttpResponse<String> response = send(request);
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
    return parse(response.body());
  }

  private static void assertError(HttpRequest.Builder request, int status, String message) {
    HttpResponse<String> response = send(request);
    assertThat(response.statusCode() + " " + parse(response.body()).path("error").asText())
        .startsWith(status + " ")
        .contains(message);
  }

  private static JsonNode parse(String json) {
    return CliRun.parseJson(json.replace('`', '"'));
  }
}
