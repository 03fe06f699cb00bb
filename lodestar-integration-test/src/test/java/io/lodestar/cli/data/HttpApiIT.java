package io.lodestar.cli.data;

import static io.lodestar.client.internal.ClientInternals.getContext;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.cli.CliRun;
import io.lodestar.client.Field;
import io.lodestar.client.Lodestar;
import io.lodestar.client.Row;
import io.lodestar.client.RowPage;
import io.lodestar.client.Table;
import io.lodestar.client.TableSpec;
import io.lodestar.client.Write;
import io.lodestar.client.WriteResult;
import io.lodestar.client.internal.stream.OffsetFinder;
import io.lodestar.core.row.RowBuilder;
import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.Schema;
import io.lodestar.launcher.Polling;
import io.lodestar.launcher.Ports;
import io.lodestar.launcher.ProcessCluster;
import io.lodestar.storage.index.engine.RowLayout;
import io.lodestar.testkit.TimedKeys;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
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
  private static final TimedKeys KEYS = new TimedKeys();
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
  void reportsTheStagesOfWritesAndLookups() {
    createTable("traced");
    assertThat(send(post(1, "traced/write", INCREMENT)).headers().firstValue("Server-Timing"))
        .hasValueSatisfying(
            header -> assertThat(header).matches("(\\w+;dur=[0-9.]+(, )?)+").contains("fsync;"));
    assertThat(
            send(post(2, "traced/multi-get", "[{`id`:2},{`id`:1}]"))
                .headers()
                .firstValue("Server-Timing"))
        .hasValueSatisfying(header -> assertThat(header).contains("confirmation;"));
  }

  @Test
  void takesATimeoutAndAPriority() {
    createTable("timed");
    assertThat(
            getJson(post(1, "timed/write?timeout=25s&priority=low", INCREMENT))
                .get("status")
                .asText())
        .isEqualTo("applied");
    assertError(post(1, "timed/write?timeout=31s", INCREMENT), 400, "outside 10ms..30s");
    assertError(post(1, "timed/write?priority=high", INCREMENT), 400, "expected normal or low");
    assertError(post(1, "timed/write?timeout=soon", INCREMENT), 400, "soon");
    assertThat(getJson(post(2, "timed/lookup?timeout=25s", "{`id`:1}")).at("/row/n").asInt())
        .isEqualTo(1);
  }

  @Test
  void pagesThroughBucketKeyInEveryInterface() {
    Table table = createLinesTable("paged");
    IntStream.range(0, 25).forEach(line -> table.upsertRow(createLine(7, line)));
    table.upsertRow(createLine(8, 0));
    List<String> expected =
        table
            .scanBucketKey(Row.of("id", 7))
            .map(stored -> String.valueOf(stored.row().getValue("line")))
            .toList();
    assertThat(expected).hasSize(25);

    JsonNode first = getJson(post(1, "paged/scan-bucket-key?limit=10", "{`id`:7}"));
    String next = first.get("next").asText();
    assertThat(first.findValuesAsText("line")).isEqualTo(expected.subList(0, 10));
    table.deleteRow(createLine(7, Integer.parseInt(expected.get(9))));
    String after = "after=" + URLEncoder.encode(next, StandardCharsets.UTF_8);
    JsonNode last = getJson(post(2, "paged/scan-bucket-key?limit=15&" + after, "{`id`:7}"));
    assertThat(last.findValuesAsText("line")).isEqualTo(expected.subList(10, 25));
    assertThat(last.get("next").isNull()).isTrue();

    CliRun run =
        CliRun.run(
                "",
                "get",
                "paged",
                "--bucket-key={\"id\":7}",
                "--limit=5",
                "--after=" + next,
                "--server=" + cluster.getServers())
            .expectExitCode(0);
    assertThat(run.out().lines().map(line -> parse(line).at("/row/line").asText()))
        .isEqualTo(expected.subList(10, 15));
    assertThat(run.err()).contains("--after '{\"id\":7,\"line\":" + expected.get(14) + "}'");
    assertThat(getJson(post(1, "paged/scan-bucket-key", "{`id`:9}")))
        .isEqualTo(parse("{`results`:[],`next`:null}"));
    assertError(post(1, "paged/scan-bucket-key?" + after, "{`id`:8}"), 400, "another bucket key");
    assertError(post(1, "paged/scan-bucket-key?limit=0", "{`id`:7}"), 400, "expected 1 to 1000");
    assertThat(
            IntStream.range(0, 64)
                .mapToObj(
                    _ ->
                        HTTP.sendAsync(
                            post(1, "paged/scan-bucket-key", "{`id`:7}").build(),
                            HttpResponse.BodyHandlers.ofString()))
                .toList())
        .allSatisfy(
            response -> assertThat(parse(response.join().body()).path("results")).hasSize(24));
  }

  @Test
  void pagesContinueBetweenRowsWithEqualSortKeys() {
    Table table = createLinesTable("colliding");
    Map<Long, Integer> linesBySortKey = new HashMap<>();
    int line = -1;
    Integer other = null;
    while (other == null) {
      line++;
      var builder = new RowBuilder(table.getSchema());
      builder.set(0, 7);
      builder.set(1, line);
      byte[] key = builder.toKey();
      other = linesBySortKey.put(RowLayout.computeSortKey(key, 0, key.length, 0), line);
    }
    // The two colliding rows fill a whole read of the index.
    List<Integer> lines = List.of(line, other, -1, -2, -3, -4, -5, -6);
    lines.forEach(
        value -> table.upsertRow(createLine(7, value).withValue("body", new byte[600_000])));

    List<Object> found = new ArrayList<>();
    Row nextKey = null;
    do {
      RowPage page = table.scanBucketKey(Row.of("id", 7), nextKey, 1);
      assertThat(page.rows()).hasSize(1);
      found.add(page.rows().getFirst().row().getValue("line"));
      nextKey = page.nextKey();
    } while (nextKey != null);

    assertThat(found).containsExactlyInAnyOrderElementsOf(lines);
  }

  @Test
  void writesManyRowsIndependently() {
    Table table = createTable("many");
    String overflow = "{`op`:`update`,`key`:{`id`:1},`add`:{`n`:" + Long.MAX_VALUE + "}}";
    String delete = "{`op`:`delete`,`key`:{`id`:2}}";

    JsonNode results =
        getJson(
            post(
                1, "many/multi-write", List.of(INCREMENT, overflow, delete, INCREMENT).toString()));
    assertThat(results.findValuesAsText("status"))
        .containsExactly("applied", "rejected", "not_found", "applied");
    assertThat(results.findValuesAsText("offset")).containsExactly("0", "null", "null", "1");
    assertThat(results.at("/results/1/error").asText()).contains("overflow");

    String keyed = List.of(INCREMENT, delete).toString();
    assertThat(
            getJson(post(1, "many/multi-write", keyed).header("Idempotency-Key", KEYS.getKey("k"))))
        .isEqualTo(
            getJson(
                post(2, "many/multi-write", keyed).header("Idempotency-Key", KEYS.getKey("k"))));
    assertError(
        post(1, "many/multi-write", List.of(INCREMENT, INCREMENT).toString())
            .header("Idempotency-Key", KEYS.getKey("l")),
        400,
        "writes[0] and writes[1] have the same primary key");
    assertError(
        post(1, "many/multi-write", List.of(INCREMENT, "{}").toString()),
        400,
        "writes[1]: 'op' is missing");
    assertError(
        post(1, "many/multi-write", Collections.nCopies(1001, INCREMENT).toString()),
        400,
        "more than 1000 writes");
    assertThat(table.lookupRow(Row.of("id", 1)).orElseThrow().row().getValue("n")).isEqualTo(3L);
  }

  @Test
  void conditionalUpdateAppliesOnlyWhileItsGuardHolds() {
    Table table = createTable("guarded");
    Row key = Row.of("id", 1);
    var stock = Field.ofLong("n");
    table.upsertRow(key.withValue("n", 3));

    assertThat(table.updateColumnsIf(key, stock.isAtLeast(2L), stock.subtractValue(2L)))
        .isEqualTo(new WriteResult.Applied(0, 1));
    assertThat(table.updateColumnsIf(key, stock.isAtLeast(2L), stock.subtractValue(2L)))
        .isEqualTo(new WriteResult.GuardFailed(0, -1));
    assertThat(getJson(post(1, "guarded/lookup", "{`id`:1}")).at("/row/n").asInt()).isEqualTo(1);
  }

  @Test
  void failedBatchNamesItsOperation() {
    Table table = createLinesTable("batches");
    table.upsertRow(createLine(7, 0).withValue("n", Long.MAX_VALUE));
    String batch = "{`op`:`batch`,`ops`:[{`op`:`upsert`,`row`:{`id`:7,`line`:1}},%s]}";
    String guarded = batch.formatted("{`op`:`delete`,`key`:{`id`:7,`line`:0},`if`:`n < 0`}");

    for (int nodeId = 1; nodeId <= 2; nodeId++) {
      JsonNode result =
          getJson(
              post(nodeId, "batches/write", guarded).header("Idempotency-Key", KEYS.getKey("k")));
      assertThat(result.get("status") + " " + result.get("failed_op"))
          .isEqualTo("\"condition_failed\" 1");
    }
    assertThat(
            CliRun.run(
                    guarded.replace('`', '"'),
                    "write",
                    "batches",
                    "--server=" + cluster.getServers())
                .getField("failed_op"))
        .containsExactly("1");
    assertThat(
            table.write(
                Write.batch(Write.delete(createLine(7, 5)), Write.delete(createLine(7, 0)))))
        .isInstanceOfSatisfying(
            WriteResult.NotFound.class, result -> assertThat(result.operationIndex()).isZero());
    assertError(
        post(
            1,
            "batches/write",
            batch.formatted("{`op`:`update`,`key`:{`id`:7,`line`:0},`add`:{`n`:1}}")),
        400,
        "ops[1]: ");
    assertError(
        post(1, "batches/write", batch.formatted("{`op`:`upsert`,`row`:{`id`:7}}")),
        400,
        "ops[1]: ");
    assertThat(table.scanBucketKey(Row.of("id", 7))).hasSize(1);
  }

  @Test
  void readsBucketSubsetsAndResumesNamedReaders() {
    Table table = createLinesTable("split");
    Map<Integer, Long> counts =
        IntStream.range(0, 30)
            .boxed()
            .collect(
                Collectors.groupingBy(
                    id -> table.upsertRow(createLine(id, 0)).bucket(), Collectors.counting()));
    int subsetCount = (int) (counts.get(0) + counts.get(2));
    assertThat(readLines("split/scan?buckets=0,2")).hasSize(subsetCount);
    assertThat(
            readLines("split/scan?buckets=0,2&where=id%3D5").size()
                + readLines("split/scan?buckets=1&where=id%3D5").size())
        .isEqualTo(1);

    // Reading commits nothing, so both starts give every row.
    List<JsonNode> lines = List.of();
    for (String from : List.of("earliest", "snapshot")) {
      lines = readLines("split/changes?buckets=0,2&reader=job&from=" + from);
      assertThat(listChangeBuckets(lines)).hasSize(subsetCount).containsOnly(0, 2);
    }
    getJson(
        newRequest(2, "split/readers/job")
            .PUT(HttpRequest.BodyPublishers.ofString(lines.getLast().toString())));

    assertThat(listChangeBuckets(readLines("split/changes?reader=job")))
        .hasSize(30 - subsetCount)
        .containsOnly(1);
    IntStream.range(0, 30).forEach(id -> table.deleteRow(createLine(id, 0)));
    JsonNode reader = getJson(newRequest(3, "split/readers")).at("/readers/0");
    assertThat(reader.get("position")).isEqualTo(lines.getLast().get("position"));
    assertThat(reader.get("lag").asInt()).isEqualTo(subsetCount);
    assertError(newRequest(1, "split/changes?buckets=3"), 400, "bucket 3");
    assertError(newRequest(1, "split/scan?buckets=a"), 400, "buckets=a");
    assertError(
        newRequest(1, "split/readers/job").PUT(HttpRequest.BodyPublishers.ofString("{}")),
        400,
        "'position'");
    getJson(newRequest(1, "split/readers/job").DELETE());
    assertThat(getJson(newRequest(1, "split/readers")).get("readers")).isEmpty();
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
                            .header("Idempotency-Key", KEYS.getKey("a"))
                            .build(),
                        HttpResponse.BodyHandlers.ofString()))
            .toList();
    assertThat(racing)
        .allSatisfy(
            response ->
                assertThat(parse(response.join().body()).get("offset").toString()).isEqualTo("0"));
    assertThat(
            getJson(post(1, "once/write", INCREMENT).header("Idempotency-Key", KEYS.getKey("b")))
                .get("offset")
                .asInt())
        .isEqualTo(1);
    int leaderId =
        new OffsetFinder(getContext(table))
            .findStatuses(List.of(0), Duration.ofSeconds(30))
            .join()
            .get(0)
            .leaderId();
    cluster.killNode(leaderId);
    try {
      assertThat(
              getJson(
                      post(leaderId % 3 + 1, "once/write", INCREMENT)
                          .header("Idempotency-Key", KEYS.getKey("a")))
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
    JsonNode result =
        getJson(post(1, "reused/write", upsert).header("Idempotency-Key", KEYS.getKey("a")));
    client.getAdmin().addColumn("reused", Column.parse("other BIGINT"));
    for (String different :
        List.of(upsert.replace("`n`", "`other`"), upsert.replace('5', '6'), INCREMENT)) {
      assertError(
          post(2, "reused/write", different).header("Idempotency-Key", KEYS.getKey("a")),
          400,
          "already used for a different write");
    }
    String reordered = "{`row`:{`n`:5, `id`:1},`op`:`upsert`}";
    assertThat(
            getJson(post(2, "reused/write", reordered).header("Idempotency-Key", KEYS.getKey("a"))))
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
      assertThat(lines.next().get("position").asText())
          .matches("0:1,table:[-0-9a-f]{36},epoch:0,terms:[-\\w]+");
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
    assertThat(position).matches("0:2,table:[-0-9a-f]{36},epoch:0,terms:[-\\w]+");
    assertThat(send(newRequest(1, "stream/changes?from=" + position)).body()).contains(position);
    for (String follow : List.of("false", "true")) {
      String otherEpoch = position.replace("0:2,", "0:0,").replace("epoch:0", "epoch:3");
      assertError(
          newRequest(1, "stream/changes?follow=" + follow + "&from=" + otherEpoch),
          409,
          "the position is from epoch 3");
      assertError(
          newRequest(1, "stream/changes?follow=" + follow + "&from=0:999"),
          400,
          "offset 999 is beyond the end offset 2");
    }
    createTable("other_stream");
    assertError(
        newRequest(1, "other_stream/changes?from=" + position),
        409,
        "the position belongs to table");
    assertError(
        newRequest(1, "other_stream/scan?buckets=0&as_of=" + position.replace("0:2,", "0:2,1:0,")),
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
        .isEqualTo("placed=100 milk=0 eggs=4400\ncancelled=100 milk=100 eggs=5000\n");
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

  private static Table createLinesTable(String name) {
    Schema schema = Schema.parse("id INT, line INT, n BIGINT, body BYTES", "id", "line");
    return client.createTable(TableSpec.of(name, schema.withBucketKey("id")).withBucketCount(3));
  }

  private static Row createLine(int id, int line) {
    return Row.of("id", id).withValue("line", line);
  }

  private static List<JsonNode> readLines(String path) {
    HttpResponse<String> response = send(newRequest(1, path));
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
    return response.body().lines().map(HttpApiIT::parse).toList();
  }

  private static List<Integer> listChangeBuckets(List<JsonNode> lines) {
    return lines.stream()
        .filter(line -> line.has("op"))
        .map(line -> line.get("bucket").asInt())
        .toList();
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
