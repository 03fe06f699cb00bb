package io.lodestar.cli.kafka;

import static io.lodestar.cli.kafka.GatewayFixture.listPartitions;
import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.cli.CliRun;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.core.json.JsonValues;
import io.lodestar.core.schema.Limits;
import io.lodestar.core.schema.Schema;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Nested values at their limits, on a node and a gateway with small heaps. The model-based test has
 * ordinary ones.
 */
@Timeout(300)
class NestedValuesIT {
  private static final int ROW_COUNT = 48;
  private static final int FIELD_COUNT = 256;

  /** Each row's cell has about 34 kB, and its JSON over 6 MB. */
  private static final int MIN_JSON_BYTES = 6_000_000;

  @TempDir static Path directory;
  private static GatewayFixture fixture;

  @BeforeAll
  static void startCluster() {
    fixture =
        new GatewayFixture(
            directory,
            GatewayFixture.createSpec(1).withJvmOptions(List.of("-Xmx256m")),
            1,
            List.of(),
            GatewayFixture.JVM_OPTIONS);
    String fields =
        IntStream.range(0, FIELD_COUNT)
            .mapToObj("attribute_%06d INT"::formatted)
            .collect(Collectors.joining(", "));
    Table table =
        fixture.createTable(
            "sparse",
            Schema.parse("part INT, id INT, items ARRAY<ROW<" + fields + ">>", "part", "id")
                .withBucketKey("part"),
            1);
    var items = Collections.nCopies(Limits.MAX_NESTED_SCALAR_COUNT / FIELD_COUNT, Map.of());
    for (int id = 0; id < ROW_COUNT; id++) {
      table.upsertRow(Row.of("part", 0).withValue("id", id).withValue("items", items));
    }
  }

  @AfterAll
  static void stopCluster() {
    fixture.close();
  }

  @Test
  void httpResponsesOfSparseValuesFitTheHeap() {
    try (HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      List<CompletableFuture<HttpResponse<InputStream>>> responses = new ArrayList<>();
      Stream.generate(() -> sendPost(http, "lookup", "{\"part\": 0, \"id\": 1}"))
          .limit(24)
          .forEach(responses::add);
      responses.add(sendPost(http, "scan-bucket-key", "{\"part\": 0}"));
      assertThat(
              responses.stream()
                  .map(response -> response.thenApplyAsync(NestedValuesIT::countBytes))
                  .toList())
          .allSatisfy(byteCount -> assertThat(byteCount.join()).isGreaterThan(MIN_JSON_BYTES));
    }
  }

  @Test
  void kafkaRecordsOfSparseValuesFitTheHeap() {
    try (var consumer = fixture.newConsumer(Map.of())) {
      consumer.assign(listPartitions("sparse", 1));
      List<Long> offsets = new ArrayList<>();
      while (offsets.size() < ROW_COUNT) {
        var records = consumer.poll(GatewayFixture.TIMEOUT);
        assertThat(records.count()).isPositive();
        for (var record : records) {
          assertThat(record.value().length()).isGreaterThan(MIN_JSON_BYTES);
          offsets.add(record.offset());
        }
      }
      assertThat(offsets).isEqualTo(LongStream.range(0, ROW_COUNT).boxed().toList());
    }
  }

  @Test
  void sqlRefusesADateBeforeItsRange() {
    fixture
        .createTable("early", Schema.parse("id INT, days ARRAY<DATE>", "id"), 1)
        .upsertRow(
            Row.of("id", 1).withValue("days", List.of(LocalDate.ofEpochDay(Integer.MIN_VALUE))));
    assertThat(
            CliRun.run("", "sql", "FROM early", "--server=" + fixture.cluster.getServers())
                .expectExitCode(2)
                .err())
        .contains("-5877641-06-23, which is before the range of DuckDB");
  }

  @Test
  void deepestTypeSurvivesSqlAndImport() {
    List<String> typeFormats =
        List.of("ARRAY<%s>", "MAP<INT, %s>", "ROW<a %s, b INT>", "ROW<a %s>");
    List<String> jsonFormats =
        List.of("[%s,null]", "{\"1\":%s}", "{\"a\":%s,\"b\":null}", "{\"a\":%s}");
    String type = "BYTES";
    String json = "\"AP8=\"";
    for (int depth = 0; depth < Limits.MAX_NESTING_DEPTH; depth++) {
      type = typeFormats.get(depth % typeFormats.size()).formatted(type);
      json = jsonFormats.get(depth % jsonFormats.size()).formatted(json);
    }
    Schema schema = Schema.parse("id INT, v " + type, "id");
    fixture
        .createTable("deep", schema, 1)
        .upsertRow(Row.of("id", 1).withValue("v", JsonValues.parse(schema.getColumn(1), json)));
    fixture.createTable("deep_copy", schema, 1);
    String file = directory.resolve("deep.parquet").toString();
    fixture.runCommand("sql", "COPY deep TO '" + file + "'");
    fixture.runCommand("import", "deep_copy", file);
    assertThat(fixture.runCommand("sql", "FROM deep_copy").out())
        .isEqualTo("{\"id\":1,\"v\":" + json + "}\n");
  }

  private static CompletableFuture<HttpResponse<InputStream>> sendPost(
      HttpClient http, String operation, String body) {
    URI uri =
        URI.create(
            "http://"
                + fixture.cluster.getNode(1).getHttpAddress()
                + "/v1/tables/sparse/"
                + operation);
    return http.sendAsync(
        HttpRequest.newBuilder(uri)
            .header("Content-Type", "application/json")
            .POST(HttpRequest.BodyPublishers.ofString(body))
            .build(),
        HttpResponse.BodyHandlers.ofInputStream());
  }

  private static long countBytes(HttpResponse<InputStream> response) {
    try (InputStream body = response.body()) {
      assertThat(response.statusCode()).isEqualTo(200);
      return body.transferTo(OutputStream.nullOutputStream());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
