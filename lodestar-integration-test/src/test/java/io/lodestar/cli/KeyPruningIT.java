package io.lodestar.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import io.lodestar.client.Lodestar;
import io.lodestar.client.Table;
import io.lodestar.client.history.ScanPlan;
import io.lodestar.client.history.ScanReader;
import io.lodestar.client.history.ScanSplit;
import io.lodestar.client.history.TableScan;
import io.lodestar.launcher.ProcessCluster;
import io.lodestar.testkit.process.PruningTables;
import io.lodestar.testkit.process.PruningTables.KeyCase;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A query of {@link PruningTables} fails if it reads a bucket that its filter excludes. */
class KeyPruningIT {

  private static ProcessCluster cluster;
  private static Lodestar client;
  private static Instant time;

  @BeforeAll
  static void createTables(@TempDir Path directory) throws IOException {
    cluster =
        ProcessCluster.start(
            directory, ProcessCluster.createTestSpec(1).withSetting("wal.retained-size", "0"));
    client = Lodestar.connectToCluster(cluster.getServers());
    PruningTables.createTables(cluster, client);
    time = Instant.now();
  }

  @AfterAll
  static void stopCluster() {
    client.close();
    cluster.close();
  }

  @ParameterizedTest
  @FieldSource("io.lodestar.testkit.process.PruningTables#CASES")
  void scansReadOnlyTheBucketsOfTheirKeys(KeyCase keyCase) throws Exception {
    TableScan scan = client.openTable(keyCase.table()).newScan();
    String list = "k IN (" + formatList(keyCase, KeyPruningIT::quoteText) + ")";
    List<Object> expected = List.<Object>of(1, 2).subList(0, keyCase.selected().size());

    assertThatThrownBy(() -> readValues(scan)).hasMessageContaining("PAR1");
    assertThat(readValues(scan.filter("k = " + quoteText(keyCase.selected().getFirst()))))
        .containsExactly(1);
    assertThat(readValues(scan.filter(list).asOfTime(time)))
        .containsExactlyInAnyOrderElementsOf(expected);
    assertThat(
            fetchLines(
                keyCase.table()
                    + "/scan?columns=v&where="
                    + URLEncoder.encode(list, StandardCharsets.UTF_8)))
        .containsExactlyInAnyOrderElementsOf(
            Lists.transform(expected, value -> "{\"v\":" + value + "}"));
  }

  @ParameterizedTest
  @FieldSource("io.lodestar.testkit.process.PruningTables#CASES")
  void sqlReadsOnlyTheBucketsOfItsKeys(KeyCase keyCase) {
    Function<String, String> toLiteral =
        key -> keyCase.type().equals("BYTES") ? "from_base64('" + key + "')" : quoteText(key);
    String query =
        """
        SELECT (SELECT sum(v) FROM NAME WHERE k = %s) + 10 * (SELECT sum(v) FROM NAME_as_of('%s') WHERE k IN (%3$s))
          + 100 * (SELECT sum(v) FROM NAME_changelog WHERE k IN (%3$s, %3$s, %3$s, %3$s, NULL)) AS n
        """
            .replace("NAME", keyCase.table())
            .formatted(
                toLiteral.apply(keyCase.selected().getFirst()),
                time,
                formatList(keyCase, toLiteral));

    assertThat(runQuery(query).expectExitCode(0).getField("n"))
        .containsExactly(keyCase.selected().size() == 1 ? "111" : "331");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT v FROM k_int a JOIN k_int_changelog USING (k, v) WHERE -7 = a.k",
        "WITH w AS (SELECT k AS renamed, v FROM k_int) SELECT v FROM w WHERE renamed IN (-7, 3000000000, -7.5)",
        "SELECT v FROM k_int WHERE (k = -3 - 4 AND v > 0) OR (k = 2147483647 AND v > 5)",
      })
  void sqlFindsKeysThroughJoinsAliasesAndCasts(String query) {
    assertThat(runQuery(query).expectExitCode(0).getField("v")).containsExactly("1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "FROM k_int_changelog",
        "FROM k_int WHERE k = -7 OR v = 2",
        "FROM k_int WHERE k NOT IN (-7, 8)",
        "FROM k_int WHERE k IN (-7, v)",
        "FROM k_int WHERE k = -7 UNION ALL FROM k_int",
        "FROM (FROM k_int ORDER BY v LIMIT 3) WHERE k = -7",
        "FROM (SELECT v AS k FROM k_int) WHERE k = 1",
        "FROM k_decimal WHERE k::INT IN (2, 7)",
        "FROM k_string WHERE k COLLATE NOCASE = 'A'",
        "FROM k_string WHERE try_cast(k AS UUID) = '00112233-4455-6677-8899-aabbccddeeff'",
      })
  void sqlReadsAllBucketsIfOtherKeysCanMatter(String query) {
    assertThat(runQuery(query).err()).contains("PAR1");
  }

  @Test
  void positionOfAFilteredScanCoversAllBuckets() {
    TableScan scan = client.openTable("k_int").newScan();
    ScanPlan plan = scan.filterIn("k", List.of(-7)).plan();

    assertThat(plan.getSelectedEndOffsets().getBuckets()).hasSize(1);
    assertThat(plan.getEndOffsets()).isEqualTo(scan.plan().getEndOffsets());
    assertThat(readValues(scan.filterIn("k", List.of()))).isEmpty();
    assertThat(runQuery("FROM k_int_changelog WHERE k IN (0.5, 1.5)").expectExitCode(0).out())
        .isEmpty();
  }

  private static List<Object> readValues(TableScan scan) {
    List<Object> values = new ArrayList<>();
    for (ScanSplit split : scan.plan().getSplits(2)) {
      Table table = client.openTable(findTableName(split.tableUuid()));
      try (var reader = new ScanReader(table, ScanSplit.fromBytes(split.toBytes()))) {
        while (reader.next()) {
          values.add(reader.getRow().getValue("v"));
        }
      }
    }
    return values;
  }

  private static String findTableName(UUID uuid) {
    return client.getAdmin().listTables().stream()
        .filter(table -> table.uuid().equals(uuid))
        .findAny()
        .orElseThrow()
        .name();
  }

  private static List<String> fetchLines(String path) throws Exception {
    URI uri =
        URI.create(
            "http://" + cluster.getNodes().getFirst().getHttpAddress() + "/v1/tables/" + path);
    try (HttpClient http = HttpClient.newHttpClient()) {
      return http.send(HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.ofLines())
          .body()
          .toList();
    }
  }

  private static String formatList(KeyCase keyCase, Function<String, String> toLiteral) {
    return keyCase.selected().stream().map(toLiteral).collect(Collectors.joining(", "));
  }

  private static String quoteText(String text) {
    return "'" + text.replace("'", "''") + "'";
  }

  private static CliRun runQuery(String query) {
    return CliRun.run("", "sql", query, "--server=" + cluster.getServers());
  }
}
