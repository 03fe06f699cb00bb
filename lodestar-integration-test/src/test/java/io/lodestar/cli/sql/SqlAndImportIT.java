package io.lodestar.cli.sql;

import static io.lodestar.client.internal.ClientInternals.getContext;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import io.lodestar.cli.CliRun;
import io.lodestar.cli.Main;
import io.lodestar.client.Lodestar;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.TableSpec;
import io.lodestar.client.internal.routing.ClientContext;
import io.lodestar.core.history.HistoryRpcs;
import io.lodestar.core.schema.Schema;
import io.lodestar.launcher.Polling;
import io.lodestar.launcher.ProcessCluster;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import java.util.TimeZone;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SqlAndImportIT {
  private static final String WIDE_FILE =
      "'../lodestar-cli/src/test/resources/import/wide-decimals.parquet'";
  private static final String BYTE_ROWS =
      "FROM (VALUES (1, 'SKU12345'::BLOB), (2, 'S41'), (3, '\\xFF'), (4, ''), (5, NULL)) v(id, code)";
  private static final String ONE_ROW =
      " FROM (SELECT 2 stock, 1.25::DECIMAL(9,2) price, '1.50' note, DATE '2027-01-01' due, TIMESTAMPTZ '2027-01-01' seen) ";

  @TempDir static Path directory;
  private static ProcessCluster cluster;
  private static Lodestar client;

  @BeforeAll
  static void startCluster() {
    cluster =
        ProcessCluster.start(
            directory.resolve("cluster"),
            ProcessCluster.createTestSpec(1).withSetting("wal.retained-size", "0"));
    client = Lodestar.connectToCluster(cluster.getServers());
  }

  @AfterAll
  static void stopCluster() {
    client.close();
    cluster.close();
  }

  @Test
  void returnsEveryTypeAsItWasImported() throws IOException {
    String columns =
        "id UUID, flag BOOLEAN, small INT, big BIGINT, ratio FLOAT, score DOUBLE, price DECIMAL(9,2), wide DECIMAL(38,4), note STRING, payload BYTES, due DATE, seen TIMESTAMP";
    String rows =
        """
        {"id":"00000000-0000-0000-0000-000000000001","flag":true,"small":-1,"big":9007199254740993,"ratio":0.5,"score":-2.25,"price":"1.89","wide":"1234567890123456789012345678901234.5678","note":"crème 😀","payload":"AP8=","due":"1969-12-31","seen":"1969-03-28T02:30:00.000001Z"}
        {"id":"ffffffff-0000-0000-0000-000000000002","flag":null,"small":null,"big":null,"ratio":null,"score":null,"price":null,"wide":null,"note":"","payload":"","due":null,"seen":null}
        """;
    createTable("source", columns, "id");
    runCommand(
            "import",
            "source",
            Files.writeString(directory.resolve("types.jsonl"), rows).toString())
        .expectExitCode(0);
    assertThat(runQuery("SELECT * FROM source ORDER BY id").out()).isEqualTo(rows);

    Path exported = directory.resolve("types.parquet");
    runQuery("COPY source TO '" + exported + "'");
    createTable("target", columns, "id");
    runCommand("import", "target", exported.toString()).expectExitCode(0);
    assertThat(runQuery("SELECT * FROM target ORDER BY id").out()).isEqualTo(rows);
  }

  @Test
  void queriesRowsChangesAndEarlierTimesOverColdAndHotData() throws IOException {
    Table table = createTable("inventory", "sku INT, stock BIGINT", "sku");
    String csv =
        IntStream.range(0, 20_000)
            .mapToObj(sku -> sku + ",1\n")
            .collect(Collectors.joining("", "sku,stock\n", ""));
    assertThat(
            runCommand(
                    "import",
                    "inventory",
                    Files.writeString(directory.resolve("stock.csv"), csv).toString())
                .getField("rows_written"))
        .containsExactly("20000");
    String time =
        runQuery("SELECT max(_timestamp) AS time FROM inventory_changelog")
            .getField("time")
            .getFirst();
    ClientContext context = getContext(client);
    Polling.waitUntil(
        "the import is tiered",
        Duration.ofSeconds(60),
        () ->
            Arrays.stream(
                        context
                            .await(
                                () ->
                                    context.call(
                                        HistoryRpcs.GET_OFFSETS,
                                        HistoryRpcs.TableReference.of(table.getInfo())))
                            .tieredOffsets())
                    .sum()
                == 20_000);
    table.upsertRow(Row.of("sku", 7).withValue("stock", 50L));
    table.deleteRow(Row.of("sku", 8));

    assertThat(runQuery("SELECT count(*) AS n FROM inventory").getField("n"))
        .containsExactly("19999");
    assertThat(runQuery("SELECT count(*) AS n FROM inventory_changelog").getField("n"))
        .containsExactly("20002");
    assertThat(
            runQuery("SELECT sum(stock) AS n FROM inventory_as_of('" + time + "')").getField("n"))
        .containsExactly("20000");
    assertThat(
            runQuery(
                    "SELECT sku, a.stock, b.stock FROM inventory a JOIN inventory_as_of('"
                        + time
                        + "') b USING (sku) WHERE a.stock != b.stock")
                .out())
        .isEqualTo("{\"sku\":7,\"stock\":50,\"stock_1\":1}\n");
    assertThat(
            runQuery(
                    "SELECT _op, stock, _old_stock, _changed FROM inventory_changelog_since(TIMESTAMPTZ '"
                        + time
                        + "' + INTERVAL 1 MICROSECOND) ORDER BY sku")
                .out())
        .isEqualTo(
            """
            {"_op":"update","stock":50,"_old_stock":1,"_changed":"AQ=="}
            {"_op":"delete","stock":1,"_old_stock":null,"_changed":null}
            """);
    assertThat(runQuery("SELECT sku AS rowid FROM inventory ORDER BY sku DESC").getField("rowid"))
        .isEqualTo(
            IntStream.range(0, 20_000)
                .map(index -> 19_999 - index)
                .filter(sku -> sku != 8)
                .mapToObj(String::valueOf)
                .toList());
    assertThat(runQuery("SELECT * FROM inventory LIMIT 3").getLines()).hasSize(3);
    assertThat(runCommand("sql", "SELECT price FROM inventory").expectExitCode(2).err())
        .contains("price");
    assertThat(runCommand("sql", "FROM inventory_as_of('2999-01-01')").expectExitCode(2).err())
        .contains("in the future");
    assertThat(runCommand("sql", "FROM inventory_as_of(NULL)").expectExitCode(2).err())
        .contains("NULL");
  }

  @Test
  void keepsInstantsAroundDaylightSavingTransitions() throws IOException {
    List<String> times =
        List.of(
            "2026-03-08T02:30:00Z",
            "2026-11-01T08:30:00Z",
            "2026-11-01T09:30:00Z",
            "2026-11-01T16:00:00Z");
    Table table = createTable("zoned", "seen TIMESTAMP", "seen");
    Table copy = createTable("zoned_copy", "seen TIMESTAMP", "seen");
    times.forEach(time -> table.upsertRow(Row.of("seen", Instant.parse(time))));
    Path file = directory.resolve("zoned.parquet");
    runInPacificTime("sql", "COPY zoned TO '" + file + "'");
    runInPacificTime("import", "zoned_copy", file.toString());

    assertThat(times)
        .allMatch(time -> copy.lookupRow(Row.of("seen", Instant.parse(time))).isPresent());
    CliRun run =
        runInPacificTime(
            "sql", "SELECT seen, [{'t': seen::TIMESTAMP}] AS nested FROM zoned ORDER BY 1");
    assertThat(run.getField("seen")).isEqualTo(times);
    assertThat(run.getLines()).map(line -> line.at("/nested/0/t").asText()).isEqualTo(times);
  }

  @ParameterizedTest
  @CsvSource({
    "TIMESTAMP, 0044-03-15 (BC) 12:00:00, -0043-03-15T12:00:00Z",
    "TIMESTAMP, 1582-10-10 01:02:03.000004, 1582-10-10T01:02:03.000004Z",
    "TIMESTAMP_S, 1582-10-10 01:02:03, 1582-10-10T01:02:03Z",
    "TIMESTAMP_MS, 0001-02-29 (BC) 01:02:03.004, 0000-02-29T01:02:03.004Z",
    "TIMESTAMP_NS, 2026-03-08 02:30:00.000000001, 2026-03-08T02:30:00.000000001Z",
    "TIMESTAMPTZ, 0044-03-15 (BC) 12:00:00, -0043-03-15T12:00:00Z",
    "TIMESTAMPTZ, 1582-10-10 01:02:03+00, 1582-10-10T01:02:03Z",
    "DATE, 0044-03-15 (BC), -0043-03-15",
    "DATE, 1582-10-10, 1582-10-10"
  })
  void preservesNestedDatesAndTimestamps(String type, String literal, String expectedValue) {
    String query =
        """
        SELECT v, [NULL, v] AS list, array_value(v) AS fixed, {'n': 1, 't': v} AS struct,
          MAP {v: v} AS map, [{'m': MAP {'k': [v]}}] AS deep,
          v::UNION(n BOOLEAN, t %1$s) AS tagged, [v]::VARIANT AS variant
        FROM (VALUES (1, %1$s '2000-01-01'), (2, %1$s '%2$s')) input(id, v) ORDER BY id
        """
            .formatted(type, literal);
    String expectedRow =
        """
        {"v":$,"list":[null,$],"fixed":[$],"struct":{"n":1,"t":$},"map":{$:$},"deep":[{"m":{"k":[$]}}],"tagged":$,"variant":[$]}
        """
            .replace("$", '"' + expectedValue + '"');
    assertThat(runInPacificTime("sql", query).out()).endsWith(expectedRow);
    // A query with several statements bypasses the temporary table.
    assertThat(runInPacificTime("sql", "SET threads = 1; " + query).out()).endsWith(expectedRow);
  }

  @Test
  void printsEveryFieldOfAnUnnamedStruct() {
    assertThat(runQuery("SET threads = 1; SELECT row(1, DATE '2000-01-01') AS pair").out())
        .isEqualTo("{\"pair\":[1,\"2000-01-01\"]}\n");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "TIME '24:00:00'",
        "TIMETZ '24:00:00+02'",
        "[TIME '24:00:00']",
        "[[TIME '24:00:00'], [TIME '01:00:00']], 'x' FROM range(3000)",
        "MAP {1: {'t': TIME '24:00:00'}}"
      })
  void rejectsATimeOutsideTheSupportedRange(String expression) {
    assertThat(runCommand("sql", "SELECT " + expression).expectExitCode(2).err())
        .contains("TIME value 24:00:00", "cast it to VARCHAR")
        .hasLineCount(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "SET threads = 1; "})
  void printsNoRowBeforeATimeOutsideTheSupportedRange(String prefix) {
    String query =
        "SELECT if(i < 20000, TIME '01:00', TIME '24:00:00') FROM range(20001) t(i) ORDER BY i";
    assertThat(runCommand("sql", prefix + query).expectExitCode(2).out().lines().count()).isZero();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "stock != '1.5'",
        "stock>'15e-1' AND '2.4' > stock AND stock > ('1.6')",
        "stock NOT IN ('1.5', '2.4') AND stock IN ('1.5', '2.0')",
        "stock NOT BETWEEN '1.1' AND '1.9'",
        "stock::BIGINT IS DISTINCT FROM $$1.5$$",
        "CASE stock WHEN '1.5' THEN false ELSE true END",
        "price < '1.251' AND price = '1.25' AND '1.5' = '1.5'",
        "note = '1.50' AND note != '1.5'",
        "stock = '1.5'::INT AND stock = CAST('1.5' AS INT)",
        "stock != '1.5_0' AND due < '2027-01-01  12:00'",
        "'é😀' != note AND coalesce(NULL::INT, '1.5') < stock",
        "stock\u00a0!= '1.5'",
        "due::TIMESTAMP_S < '2027-01-01 00:00:00.1'",
        "due < '2027-01-01 12:00' AND due = '2027-01-01 00:00:00'",
        "seen < '2027-01-01 00:00:00.000001000'"
      })
  void comparesQuotedLiteralsExactly(String condition) {
    String query = "SELECT " + condition + " AS holds" + ONE_ROW;
    assertThat(runQuery(query).getField("holds")).containsExactly("true");
    assertThat(runQuery("BEGIN; CREATE VIEW v AS " + query + "; FROM v").getField("holds"))
        .containsExactly("true");
  }

  @Test
  void refusesToCompareATimestampWithNanoseconds() {
    String query = ONE_ROW + "WHERE seen = '2027-01-01 00:00:00.0000001'";
    assertThat(runCommand("sql", query).expectExitCode(2).err())
        .contains("at most 6 fractional digits");
  }

  @Test
  void comparesAQuotedMacroArgumentExactly() {
    String query =
        "CREATE MACRO is_equal(a, b) AS a = b; SELECT is_equal(stock, '1.5') AS holds" + ONE_ROW;
    assertThat(runQuery(query).getField("holds").getFirst()).isEqualTo("false");
  }

  @Test
  void comparesAQuotedLiteralInGroupByExactly() {
    String query =
        "SELECT stock > '1.5' AS holds, count(*) AS total FROM (VALUES (1), (2), (3)) v(stock)"
            + " GROUP BY stock > '1.5' ORDER BY holds";
    List<String> groupSizes = runQuery(query).getField("total");
    assertThat(groupSizes)
        .withFailMessage("wrong group sizes: %s", groupSizes)
        .containsExactly("1", "2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT stock > '1.5', count(*) AS total FROM %s GROUP BY stock > '1.5' ORDER BY 1 DESC LIMIT 1",
        "SELECT \"true\" AS total FROM (PIVOT %s ON stock > '1.5' USING count(*))",
        "SELECT \"2\" + \"3\" AS total FROM (PIVOT (SELECT *, stock > '1.5' AS holds FROM %s) ON stock USING count_if(holds))",
        "PREPARE q AS SELECT count(*) AS total FROM %s WHERE stock > '1.5' AND stock < ?; EXECUTE q(9)",
        "PREPARE q AS SELECT count(*) AS total FROM %s WHERE stock > $2 AND stock < $1; EXECUTE q(9, '1.5')",
        "CREATE TABLE counts(stock INT CHECK (stock > '1.5')); INSERT INTO counts FROM %s WHERE stock > 1; SELECT count(*) AS total FROM counts",
        "CREATE MACRO exceeds(a, b) AS a > b; SELECT count(*) AS total FROM %s WHERE exceeds(stock, '1.5')",
        "BEGIN; CREATE TABLE counts AS FROM %s; DELETE FROM counts WHERE stock <= '1.5'; COMMIT; SELECT count(*) AS total FROM counts"
      })
  void comparesQuotedLiteralsExactlyWithAndWithoutAPlan(String query) throws IOException {
    Path csv = Files.writeString(directory.resolve("counts.csv"), "stock\n1\n2\n3\n");
    for (String source : List.of("(FROM range(1, 4) v(stock))", "'" + csv + "'")) {
      assertThat(runQuery(query.formatted(source)).getField("total"))
          .as(source)
          .containsExactly("2");
    }
  }

  @Test
  void comparesAQuotedLiteralWithAPipeExactly() throws Exception {
    String pipe = directory.resolve("pipe").toString();
    assertThat(new ProcessBuilder("mkfifo", pipe).start().waitFor()).isZero();
    Process writer = new ProcessBuilder("sh", "-c", "(echo stock; seq 3) > \"$0\"", pipe).start();
    try {
      String query = "SELECT count(*) AS total FROM read_csv('" + pipe + "') WHERE stock > '1.5'";
      assertThat(runQuery(query).getField("total")).containsExactly("2");
    } finally {
      writer.destroyForcibly();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE MACRO is_low(a) AS a = '1.5'; SELECT is_low(stock) %s",
        "SET VARIABLE low = '1.5'; SELECT stock = getvariable('low') %s",
        "WITH limits AS (SELECT '1.5' AS low) SELECT stock = limits.low %s, limits"
      })
  void refusesToRoundALiteralFromADefinition(String query) {
    assertThat(runCommand("sql", query.formatted(ONE_ROW)).expectExitCode(2).err())
        .contains("'1.5' would be rounded");
    assertThat(runQuery(query.replace("1.5", "2.0").formatted(ONE_ROW)).out()).contains("true");
    assertThat(runQuery(query.replace("stock", "note").formatted(ONE_ROW)).out()).contains("false");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE MACRO is_low(a) AS a = '1.5'; SELECT is_low(stock) FROM '%s'",
        "SET VARIABLE bound = '1.5'; SELECT stock = getvariable('bound') FROM read_csv('%s', header = true)",
        "WITH bounds AS (SELECT '1.5' AS bound) SELECT low.stock = bound FROM bounds, '%s'",
        "SELECT stock = (SELECT '1.5') FROM '%s'",
        "FROM '%s' JOIN (VALUES ('1'), ('1.5')) bounds(stock) USING (stock)",
        "FROM range(3), (SELECT unnest(['1.5']) AS bound) WHERE range = bound",
        "WITH bounds(bound) AS (VALUES ('1') UNION ALL SELECT '1.5') FROM range(3) JOIN bounds ON range = bound"
      })
  void refusesToRoundAnIndirectLiteral(String query) throws IOException {
    Path csv = Files.writeString(directory.resolve("low.csv"), "stock\n2\n");
    assertThat(runCommand("sql", query.formatted(csv)).expectExitCode(2).err())
        .contains("'1.5' would be rounded");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "JOIN (VALUES ('2', '1.5')) bounds(stock, note) USING (stock)",
        ", (VALUES ('1.5')) bounds(bound) WHERE stock = bound::INT",
        "WHERE stock = (SELECT '1.5')::INT AND price = (SELECT '1.25')"
      })
  void acceptsAnIndirectLiteralThatIsExactOrCast(String ending) {
    assertThat(runQuery(ONE_ROW + ending).getLines()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        ", (SELECT '2027-01-01 12:00' AS start) WHERE due = date(start)",
        "JOIN (VALUES (2, '2027-01-01 12:00')) p(stock, start) USING (stock) WHERE date(seen) = date(p.start)",
        "WHERE due = date((SELECT '2027-01-01 12:00'))"
      })
  void acceptsTheDateOfAnIndirectLiteral(String ending) {
    assertThat(runQuery(ONE_ROW + ending).getLines()).hasSize(1);
  }

  @Test
  void refusesToRoundAJoinColumnToADate() {
    String query = ONE_ROW + "JOIN (VALUES ('2027-01-01 12:00')) p(due) USING (due)";
    assertThat(runCommand("sql", query).expectExitCode(2).err()).contains("would be rounded");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE MACRO find_rows(x) AS TABLE FROM items JOIN (SELECT x AS due) USING (due); FROM find_rows('%s')",
        "CREATE MACRO find_rows(x) AS TABLE FROM items NATURAL JOIN (SELECT x AS due); CREATE MACRO forward_rows(x) AS TABLE FROM FIND_ROWS(x); FROM forward_rows('%s')",
        "CREATE MACRO count_rows(x) AS (SELECT count(*) FROM items JOIN (SELECT x AS due) USING (due)); SELECT count_rows('%s')",
        "SET VARIABLE due = '2027-01-02'; CREATE VIEW matches AS FROM items JOIN (SELECT getvariable('due') AS due) USING (due); SET VARIABLE due = '%s'; FROM matches",
        "SET VARIABLE due = '%s'; FROM query('FROM items JOIN (SELECT getvariable(''due'') AS due) USING (due)')"
      })
  void refusesToRoundAJoinColumnOfADefinition(String statements) {
    String script = "CREATE TABLE items AS" + ONE_ROW + ";" + statements;
    assertThat(runCommand("sql", script.formatted("2027-01-01 12:00")).expectExitCode(2).err())
        .contains("would be rounded");
    assertThat(runQuery(script.formatted("2027-01-01 00:00")).getLines()).hasSize(1);
  }

  @Test
  void acceptsTheDateOfAMacroArgument() {
    String script =
        """
        CREATE MACRO unused_rows(x) AS TABLE %1$s NATURAL JOIN (SELECT x AS due);
        CREATE MACRO find_rows(x) AS TABLE %1$s, (SELECT x AS start) WHERE due = date(start);
        FROM find_rows('2027-01-01 12:00')
        """
            .formatted(ONE_ROW);
    assertThat(runQuery(script).getLines()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(stock, note) = ('1.5', '1.50')",
        "(stock, note, price::FLOAT) = ('2', '1.50', '1.25')",
        "(stock, seen) IN ((2, '2027-01-01 00:00'), (3, '2027-01-01 00:00'))",
        "(stock, price) = (2, '1.251')",
        "(stock, price) = (2, 1.251)",
        "(stock, note) = (1.5, '1.50')",
        "(1.5, '1.50') = row(stock, note)",
        "(stock, note) IS DISTINCT FROM ('02', '1.50')",
        "NOT ((stock, due), note) = ((2, TIMESTAMP '2027-01-01 12:00'), '1.50')"
      })
  void refusesToCastAColumnOfATuple(String condition) {
    assertThat(runCommand("sql", ONE_ROW + "WHERE " + condition).expectExitCode(2).err())
        .contains("compare the columns separately");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(stock, note) = (2, '1.50')",
        "(stock, price) IN ((2, 1.25), (3000000000, 7), (NULL, 1.5))",
        "(stock, price, price::FLOAT) = (2, 1.25, 1.25)",
        "(due, seen) = (DATE '2027-01-01', TIMESTAMPTZ '2027-01-01 00:00')",
        "(stock, price) > (price, stock)"
      })
  void comparesATupleWithValuesOfItsTypes(String condition) {
    assertThat(runQuery(ONE_ROW + "WHERE " + condition).getLines()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "%s, (VALUES ('1.5')) p(x) WHERE stock IN (x, 7)",
        "%s, (VALUES ('1.5')) p(x) WHERE stock NOT IN (7, x)",
        // Whether the filter excludes the fraction is known only once the statement has run.
        "WITH p(k, x) AS (VALUES ('stock', '2'), ('price', '1.5')) %s WHERE stock = (SELECT x FROM p WHERE k = 'stock')"
      })
  void refusesAColumnWithALiteralThatWouldBeRounded(String query) {
    assertThat(runCommand("sql", query.formatted(ONE_ROW)).expectExitCode(2).err())
        .contains("'1.5' would be rounded", "write a number without quotes");
  }

  @Test
  void refusesThePragmaOfADatabaseImport() {
    assertThat(runCommand("sql", "PRAGMA import_database('saved')").expectExitCode(2).err())
        .contains("use IMPORT DATABASE");
  }

  @Test
  void refusesToSelectInfinityBesideTheGreatestDate() {
    LocalDate date = LocalDate.ofEpochDay(Integer.MAX_VALUE);
    createTable("extremes", "due DATE", "due").upsertRow(Row.of("due", date));
    CliRun run = runCommand("sql", "SELECT due, 'infinity'::DATE AS never FROM extremes");
    assertThat(run.expectExitCode(2).err()).contains("cannot distinguish");
    assertThat(run.out()).isEmpty();
    assertThat(runQuery("FROM extremes WHERE due = 'infinity'").getField("due"))
        .containsExactly(date.toString());
  }

  @Test
  void readsNoLiteralAsAFileInATransaction() throws IOException {
    Path csv = Files.writeString(directory.resolve("low.csv"), "stock\n2\n");
    assertThat(
            runQuery(
                    "BEGIN; SELECT stock, 'absent.csv' FROM '%s' WHERE stock > '1.5'"
                        .formatted(csv))
                .getLines())
        .hasSize(1);
  }

  @Test
  void refusedStatementWritesNothing(@TempDir Path output) throws IOException {
    Path csv = Files.writeString(output.resolve("ids.csv"), "id\n1\n2\n");
    String source =
        " FROM read_parquet(replace(%s || '!', '!', '')) JOIN '%s' USING (id)"
            .formatted(WIDE_FILE.replace("wide", "!wide"), csv);
    Path file = Files.writeString(output.resolve("prices.csv"), "old");
    String attach = "ATTACH '%s' AS stored; ".formatted(output.resolve("stored.db"));
    for (String script :
        List.of(
            "COPY (SELECT price%s) TO '%s'".formatted(source, file),
            "CREATE VIEW v AS%s; COPY v (id, price) TO '%s'".formatted(source, file),
            attach + "CREATE TABLE stored.prices AS SELECT price" + source)) {
      assertThat(runCommand("sql", script).expectExitCode(2).err()).contains("more than 38 digits");
      assertThat(file).hasContent("old");
    }
    assertThat(runQuery(attach + "SHOW TABLES FROM stored").out()).isEmpty();

    runQuery("COPY (SELECT id%s ORDER BY id DESC) TO '%s'".formatted(source, file));
    assertThat(file).hasContent("id\n2\n1");
    runQuery("COPY (SELECT (id, 0) AS pair%s WHERE id = 1) TO '%s'".formatted(source, file));
    assertThat(file).hasContent("pair\n\"(1, 0)\"");
    runQuery(attach + "CREATE TABLE stored.ids AS SELECT id" + source);
    assertThat(runQuery(attach + "FROM stored.ids").getLines()).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"csv", "json"})
  void importsExportedBytes(String format) {
    String rows = BYTE_ROWS;
    String file = directory.resolve("codes." + format).toString();
    String name = "codes_" + format;
    createTable(name, "id INT, code BYTES", "id");
    runQuery("COPY (%s) TO '%s'".formatted(rows, file));
    runCommand("import", name, file).expectExitCode(0);

    String expected = runQuery(rows + " ORDER BY id").out();
    assertThat(runQuery("FROM " + name + " ORDER BY id").out()).isEqualTo(expected);
    assertThat(
            runQuery("SELECT code::BLOB AS code FROM '%s' WHERE id = 1".formatted(file))
                .getField("code"))
        .containsExactly("U0tVMTIzNDU=");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "f = '0.100000001'",
        "'0.100000001' > f",
        "d IN ('1', '9007199254740993')",
        "(n, f) = (1, '0.100000001')",
        "(n, f) IN ((1, '0.1'), (2, '0.100000001'))",
        "('0.100000001') = f",
        "nullif(f, '0.100000001') IS NULL"
      })
  void refusesToRoundALiteralToFloatingPoint(String condition) {
    String source = "FROM (SELECT 0.1::FLOAT f, 9007199254740992::DOUBLE d, 123456789 n) WHERE ";
    assertThat(runCommand("sql", source + condition).expectExitCode(2).err())
        .contains("cannot be compared exactly");
    assertThat(
            runQuery(
                    source
                        + "f = '0.1' AND d = '9007199254740992' AND n = '123456789' AND 0 < sqrt('2.00000000000000000001')")
                .getLines())
        .hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE saved (id INT, code BLOB); COPY saved FROM '%s'; FROM saved",
        "BEGIN; CREATE TABLE saved (id INT, code BLOB, twice AS (2 * id)); COPY saved FROM '%1$s'; DELETE FROM saved; COPY saved (code, id) FROM '%1$s' (FORMAT json); SELECT id, code FROM saved",
        "CREATE TABLE saved (id INT, code BLOB); SET VARIABLE path = '%s'; COPY saved FROM (getvariable('path')); FROM saved",
        "CREATE TABLE saved (id INT, code BLOB); SET VARIABLE file_format = 'json'; COPY saved FROM '%s' (FORMAT getvariable('file_format')); FROM saved",
        "CREATE TABLE saved (id INT, code BLOB); COPY saved FROM '%s' (FORMAT ('json'), ARRAY false); FROM saved",
        "BEGIN; CREATE TABLE saved (id INT, code BLOB); COPY saved FROM '%s' (FORMAT (json)); FROM saved",
        "FROM read_json('%s', columns = {id: 'INT', 'code': 'BLOB'}) AS saved"
      })
  void readsBytesThatItExportedToJson(String script) {
    Path file = directory.resolve("saved.json");
    runQuery("COPY (%s) TO '%s'".formatted(BYTE_ROWS, file));
    assertThat(runQuery(script.formatted(file) + " ORDER BY id").out())
        .isEqualTo(runQuery(BYTE_ROWS + " ORDER BY id").out());
  }

  @Test
  void keepsAFieldNamedLikeATypeBesideJsonBytes(@TempDir Path input) throws IOException {
    checkJsonAmount(input, "", "price (decimal)", "DECIMAL(38,2)");
  }

  @ParameterizedTest
  @ValueSource(strings = {"money", "\"DECIMAL\"(38,2)", "DECIMAL /* cents */ (38,2)"})
  void keepsADecimalOfANamedTypeBesideJsonBytes(String type, @TempDir Path input)
      throws IOException {
    checkJsonAmount(input, "BEGIN; CREATE TYPE money AS DECIMAL(38,2);", "price", type);
  }

  @ParameterizedTest
  @ValueSource(strings = {"codes", "code[]", "\"BLOB\"[]", "BLOB ARRAY"})
  void unescapesJsonBytesOfANamedType(String type, @TempDir Path input) throws IOException {
    Path file = Files.writeString(input.resolve("codes.json"), "{\"v\": [\"A\\\\xFF\"]}");
    String query =
        "CREATE TYPE code AS BLOB; CREATE TYPE codes AS code[]; SELECT hex(v[1]) AS code FROM read_json('%s', columns = {v: '%s'})"
            .formatted(file, type);

    assertThat(runQuery(query).getField("code")).containsExactly("41FF");
  }

  @Test
  void neverRoundsAJsonDecimalInAMacroThatPrecedesItsType(@TempDir Path input) throws IOException {
    Path file = input.resolve("nested.json");
    String amount = "12345678901234567890.12";
    String row = "{\"v\": {\"code\": \"%s\", \"price\": \"%s\"}}";
    String script =
        "BEGIN; CREATE MACRO read_prices(path) AS TABLE FROM read_json(path, columns = {v: 'STRUCT(code BLOB, price money)'}); CREATE TYPE money AS DECIMAL(38,2); SELECT hex(v.code) || ' ' || v.price FROM read_prices('%s')"
            .formatted(file);

    Files.writeString(file, row.formatted("\\\\xFF", amount));
    assertThat(runQuery(script).out()).contains("FF " + amount);
    Files.writeString(file, row.formatted("é", amount));
    assertThat(runCommand("sql", script).expectExitCode(2).err()).contains("Invalid byte");
  }

  @ParameterizedTest
  @ValueSource(strings = {"VIEW prices AS", "MACRO prices() AS TABLE"})
  void followsAReplacedTypeBesideJsonBytes(String definition, @TempDir Path input)
      throws IOException {
    Path file =
        Files.writeString(input.resolve("v.json"), "{\"v\": {\"code\": \"a\", \"price\": 1.2345}}");
    String script =
        "CREATE TYPE money AS DECIMAL(10,2); CREATE TEMP %s FROM read_json('%s', columns = {v: 'STRUCT(code BLOB, price money)'}); CREATE OR REPLACE TYPE money AS DECIMAL(10,4); SELECT v.price::VARCHAR AS price FROM prices%s"
            .formatted(definition, file, definition.startsWith("VIEW") ? "" : "()");

    assertThat(runQuery(script).getField("price")).containsExactly("1.2345");
  }

  @ParameterizedTest
  @ValueSource(ints = {16, 18, 38})
  void exportsAWideFractionAsValidJson(int scale, @TempDir Path output) {
    String fraction = "1".repeat(scale - 1) + "7";
    String script =
        "CREATE TABLE saved AS SELECT '-0.%1$s'::DECIMAL(%2$d,%2$d) AS rate; COPY saved TO '%3$s'; DELETE FROM saved; COPY saved FROM '%3$s'; SELECT rate::VARCHAR AS rate FROM saved"
            .formatted(fraction, scale, output.resolve("rates.json"));

    assertThat(runQuery(script).getField("rate"))
        .singleElement()
        .asString()
        .matches("-0?\\." + fraction);
  }

  @Test
  void followsAReplacedStructTypeWithJsonBytes(@TempDir Path input) throws IOException {
    Path file =
        Files.writeString(input.resolve("v.json"), "{\"v\": {\"code\": \"a\", \"price\": 1.2345}}");
    String script =
        "CREATE TYPE item AS STRUCT(code BLOB, price DECIMAL(10,2)); CREATE VIEW prices AS FROM read_json('%s', columns = {v: 'item'}); CREATE OR REPLACE TYPE item AS STRUCT(code BLOB, price DECIMAL(10,4)); SELECT v.price::VARCHAR AS price FROM prices"
            .formatted(file);

    assertThat(runQuery(script).getField("price")).containsExactly("1.2345");
  }

  @Test
  void readsJsonTextAsBytesInAViewIfAFieldHasTheNameOfAType(@TempDir Path input)
      throws IOException {
    Path file = Files.writeString(input.resolve("v.json"), "{\"v\": {\"code\": \"é\"}}");
    String script =
        "CREATE TYPE code AS INT; CREATE VIEW codes AS FROM read_json('%s', columns = {v: 'STRUCT(code BLOB)'}); SELECT hex(v.code) AS digits FROM codes"
            .formatted(file);

    assertThat(runQuery(script).getField("digits")).containsExactly("C3A9");
  }

  private void checkJsonAmount(Path input, String setup, String field, String type)
      throws IOException {
    Path file = input.resolve("nested.json");
    String amount = "12345678901234567890.12";
    Files.writeString(file, "{\"v\": {\"code\": \"é\", \"%s\": \"%s\"}}".formatted(field, amount));
    String query =
        "%s SELECT v::VARCHAR FROM read_json('%s', columns = {v: 'STRUCT(code BLOB, \"%s\" %s)'})"
            .formatted(setup, file, field, type);

    assertThat(runQuery(query).out()).as("the amount").contains(amount);
  }

  @ParameterizedTest
  @ValueSource(strings = {"DECIMAL(38,2)", "HUGEINT"})
  void keepsAWideNumberBesideJsonTextThatIsNoBytesLiteral(String type, @TempDir Path input)
      throws IOException {
    Path file = input.resolve("nested.json");
    String amount = "12345678901234567890123" + (type.equals("HUGEINT") ? "" : ".12");
    Files.writeString(file, "{\"v\": {\"code\": \"é\", \"amount\": \"%s\"}}".formatted(amount));

    assertThat(
            runQuery(
                    "CREATE TABLE saved (v STRUCT(code BLOB, amount %s)); COPY saved FROM '%s'; SELECT hex(v.code) || ' ' || v.amount FROM saved"
                        .formatted(type, file))
                .out())
        .contains("C3A9 " + amount);
  }

  @ParameterizedTest
  @ValueSource(strings = {"csv", "json", "parquet"})
  void copiesFromAFileInATransaction(String format) {
    Path file = directory.resolve("transaction." + format);
    runQuery("COPY (%s) TO '%s'".formatted(BYTE_ROWS, file));
    assertThat(
            runQuery(
                    "BEGIN; CREATE TABLE saved (id INT, code BLOB); COPY saved FROM '%s'; COMMIT; FROM saved"
                        .formatted(file))
                .getLines())
        .hasSize(5);
  }

  @Test
  void importsEmptyValuesOfAnExportedDatabase(@TempDir Path output) {
    runQuery("CREATE TABLE saved AS %s; EXPORT DATABASE '%s'".formatted(BYTE_ROWS, output));
    assertThat(runQuery("IMPORT DATABASE '%s'; FROM saved ORDER BY id".formatted(output)).out())
        .isEqualTo(runQuery(BYTE_ROWS + " ORDER BY id").out());
  }

  @Test
  void keepsBytesThroughAJsonDatabaseExport(@TempDir Path output) {
    assertRoundTrip(
        "EXPORT DATABASE '%1$s' (FORMAT json); DROP TABLE saved; IMPORT DATABASE '%1$s'", output);
  }

  @Test
  void rollsBackAJsonDatabaseImport(@TempDir Path output) throws IOException {
    runQuery(
        "CREATE TABLE saved AS %s; EXPORT DATABASE '%s' (FORMAT json)"
            .formatted(BYTE_ROWS, output));
    String attach = "ATTACH '%s' AS target; USE target; ".formatted(output.resolve("target.db"));
    String importStatement = "IMPORT DATABASE '%s'".formatted(output);
    String listTables = "SELECT table_name FROM duckdb_tables() WHERE database_name = 'target'";
    assertThat(runQuery(attach + "BEGIN; " + importStatement + "; ROLLBACK; " + listTables).out())
        .isEmpty();

    Path json = output.resolve("saved.json");
    String rows = Files.readString(json);
    Files.writeString(json, "{\"id\": \"invalid\"}");
    assertThat(runCommand("sql", attach + importStatement).expectExitCode(2).err())
        .contains("invalid");
    assertThat(runQuery(attach + listTables).out()).isEmpty();

    Files.writeString(json, rows);
    runQuery(attach + importStatement);
    assertThat(runQuery(attach + listTables).getField("table_name")).containsExactly("saved");
  }

  private static void assertRoundTrip(String script, Path output) {
    List<String> ids =
        runQuery(
                "CREATE TABLE saved AS %1$s; %2$s; FROM saved EXCEPT %1$s"
                    .formatted(BYTE_ROWS, script.formatted(output)))
            .getField("id");
    assertThat(ids).withFailMessage("changed rows: %s", ids).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"[code]", "{'code': code}", "MAP {code: [code]}", "[code]::BLOB[1]"})
  void keepsNestedBytesThroughJson(String expression, @TempDir Path output) {
    String script =
        """
        CREATE TABLE original AS SELECT 1 AS id, %1$s AS nested FROM (SELECT from_hex('4100FF') AS code);
        COPY original TO '%2$s';
        CREATE TABLE saved AS FROM original LIMIT 0;
        COPY saved FROM '%2$s';
        SELECT id FROM (FROM original EXCEPT FROM saved)
        """
            .formatted(expression, output.resolve("nested.json"));
    List<String> ids = runQuery(script).getField("id");
    assertThat(ids).withFailMessage("changed rows: %s", ids).isEmpty();
  }

  @Test
  void unescapesNestedBytesInReadJson() throws IOException {
    Path json =
        Files.writeString(
            directory.resolve("lists.json"), "{\"codes\": [\"A\\\\x00\"], \"raw\": \"é\"}");
    CliRun run =
        runQuery(
            "SELECT hex(codes[1] || raw) AS bytes FROM read_json('%s', columns = {codes: 'BLOB[]', raw: 'BLOB'})"
                .formatted(json));
    assertThat(run.getField("bytes")).containsExactly("4100C3A9");
  }

  @Test
  void unescapesJsonBytesIfAMacroReturnsTheFormat() {
    assertThat(
            copyBytesThroughJson(
                "CREATE MACRO get_format() AS 'json'; COPY saved FROM '%1$s' (FORMAT get_format())"))
        .containsExactly("4100FF");
  }

  @ParameterizedTest
  @ValueSource(strings = {"EXPLAIN ANALYZE", "EXPLAIN (FORMAT json, ANALYZE)"})
  void unescapesJsonBytesInExplainAnalyze(String prefix) {
    assertThat(copyBytesThroughJson(prefix + " COPY saved FROM '%1$s'")).containsExactly("4100FF");
  }

  /** Returns the hexadecimal values that {@code copyStatement} loads from the path {@code %1$s}. */
  private static List<String> copyBytesThroughJson(String copyStatement) {
    String script =
        "COPY (SELECT unhex('4100FF') AS code) TO '%1$s'; CREATE TABLE saved (code BLOB); "
            + copyStatement
            + "; SELECT hex(code) AS digits FROM saved";
    return runQuery(script.formatted(directory.resolve("escaped.json"))).getField("digits");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          1,"","x"/2,5,"y"/                   |                     | 1:null:x 2:5:y
          id,n,s/"1","NA","x"/                | (HEADER, NULL 'NA') | 1:null:x
          "id","n","s"/1,4,""/                | (HEADER)            | 1:4:null
          title/"id","n","s"/"1","4",""/      | (HEADER, SKIP 1)    | 1:4:null
          id,n,s~/1,4,"a/b"~/2,5,c~/          |                     | 1:4:a/b 2:5:c
          """)
  void copiesEveryRowAndNullOfACsvFile(String lines, String options, String expectedRows)
      throws IOException {
    Path csv =
        Files.writeString(
            directory.resolve("dialect.csv"), lines.replace('/', '\n').replace('~', '\r'));
    String script =
        """
        CREATE TABLE copied (id INT, n INT, s VARCHAR);
        COPY copied FROM '%s' %s;
        SELECT concat_ws(':', id, ifnull(n::VARCHAR, 'null'), ifnull(replace(s, chr(10), '/'), 'null')) AS fields
        FROM copied ORDER BY id
        """
            .formatted(csv, options == null ? "" : options);
    assertThat(runQuery(script).getField("fields")).containsExactly(expectedRows.split(" ", -1));
  }

  @Test
  void copiesFromStandardInputInAScriptWithAListFunction() throws Exception {
    Process process =
        createSqlProcess(
                "CREATE TABLE piped (s VARCHAR); COPY piped FROM stdin (HEADER); SELECT count(split_part(s, ',', 1)) AS total FROM piped")
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    try (OutputStream input = process.getOutputStream()) {
      input.write("s\na\nb\n".getBytes(ISO_8859_1));
    }
    assertThat(process.getInputStream()).hasContent("{\"total\":2}\n");
    assertThat(process.waitFor()).isZero();
  }

  @Test
  void keepsThePreviousExportIfALiteralIsRefused(@TempDir Path output) {
    String copy =
        "COPY (FROM (SELECT range AS id, range // 2 AS part FROM range(4)) WHERE %s) TO '%s' (PARTITION_BY part, OVERWRITE)";
    runQuery(copy.formatted("true", output));
    assertThat(
            runCommand("sql", copy.formatted("id = (SELECT '1.5')", output))
                .expectExitCode(2)
                .err())
        .contains("'1.5' would be rounded");
    assertThat(runQuery("FROM '%s/*/*.csv'".formatted(output)).getLines()).hasSize(4);
  }

  @Test
  void evaluatesNextvalOnceInAScriptWithAList() {
    String script =
        "CREATE SEQUENCE s; CREATE TABLE numbers AS FROM range(nextval('s')); SELECT count([1]) AS total FROM numbers";
    assertThat(runQuery(script).getField("total")).containsExactly("1");
  }

  /** A hash join on a disjunction and a key filter with IN both need the expression rewriter. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "'%1$s' a JOIN '%1$s' b ON a.id = b.id OR (a.id IS NULL AND b.id IS NULL) WHERE split_part(a.sku, ' ', 1) = 's1'",
        "(SELECT 7::BIGINT id, 's1' sku, 71::BIGINT stock) WHERE id IN (7, 8) AND (sku, stock) IN (('s1', 71), ('s2', 72))"
      })
  void keepsTheExpressionRewriterEnabled(String source) throws IOException {
    Path csv = Files.writeString(directory.resolve("joined.csv"), "id,sku\n7,s1\n");
    String query =
        "SELECT current_setting('disabled_optimizers') AS names FROM " + source.formatted(csv);
    assertThat(runQuery(query).getField("names"))
        .singleElement()
        .asString()
        .doesNotContain("expression_rewriter");
  }

  @Test
  void stopsBeforeAnOversizedRowThatKeepsColumns() throws IOException {
    createTable("oversized", "id INT, note STRING, stock INT NOT NULL", "id");
    String file =
        Files.writeString(
                directory.resolve("oversized.csv"), "id,note\n1," + "x".repeat(1 << 20) + "\n")
            .toString();
    assertThat(
            runCommand("import", "oversized", file, "--missing-columns=keep", "--dry-run")
                .expectExitCode(2)
                .err())
        .contains("line 2: the row is too large");
  }

  @Test
  void escapesExportedBytesBesideAPipe(@TempDir Path output) throws Exception {
    createTable("piped_codes", "id INT, code BYTES", "id")
        .upsertRow(Row.of("id", 1).withValue("code", new byte[] {'S'}));
    String pipe = output.resolve("pipe").toString();
    Path file = output.resolve("codes.csv");
    assertThat(new ProcessBuilder("mkfifo", pipe).start().waitFor()).isZero();
    Process writer = new ProcessBuilder("sh", "-c", "(echo id; seq 3) > \"$0\"", pipe).start();
    try {
      runQuery(
          "COPY (FROM read_csv('%s') JOIN piped_codes USING (id)) TO '%s'".formatted(pipe, file));
      assertThat(file).hasContent("id,code\n1,\\x53");
    } finally {
      writer.destroyForcibly();
    }
  }

  @Test
  void printsUnnamedStruct() {
    assertThat(runQuery("SELECT (1, 'a') AS pair").out()).isEqualTo("{\"pair\":[1,\"a\"]}\n");
  }

  @Test
  void importsAnExportedDatabase() {
    Table table = createTable("exported", "id INT", "id");
    table.upsertRow(Row.of("id", 1));
    String target = "'" + directory.resolve("database") + "'";
    runQuery(
        "CREATE TABLE saved AS FROM exported; CREATE VIEW added AS FROM exported EXCEPT FROM saved; EXPORT DATABASE "
            + target);
    table.upsertRow(Row.of("id", 2));
    assertThat(runQuery("IMPORT DATABASE " + target + "; FROM added").getField("id"))
        .containsExactly("2");
  }

  @Test
  void refusesNestedOldDatesInTheLegacyCalendar() {
    String source = " FROM '../lodestar-cli/src/test/resources/import/legacy-nested.parquet'";
    assertThat(runCommand("sql", "SELECT old_days" + source).expectExitCode(2).err())
        .contains("column 'old_days'", "legacy calendar");
    assertThat(runQuery("SELECT valid_times" + source).getLines()).hasSize(1);
  }

  @Test
  void splitsAScriptOnlyBetweenStatements() {
    String script =
        """
        CREATE TABLE "a;b" AS /* ; /* ; */ ' */ SELECT ';''' || E'\\';' || $t$;$$;$t$ AS text; -- it's;
        FROM "a;b";;
        """;
    assertThat(runQuery(script).getField("text")).containsExactly(";'';;$$;");
    Path file = directory.resolve("unwritten.csv");
    runCommand("sql", "COPY (SELECT 1) TO '" + file + "'; SELEC 1").expectExitCode(2);
    assertThat(file).doesNotExist();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        ".parquet'",
        ".bin' (FORMAT 'parquet') -- comment",
        ".bin' WITH (FORMAT ('par' || 'quet'))",
        ".parquet' (COMPRESSION zstd)"
      })
  void exportsNegativeZero(String ending) {
    String target = "'" + directory.resolve("zeros") + ending;
    runQuery(
        "COPY (SELECT if(i % 2 = 0, '0.0', '-0.0')::DOUBLE AS zero FROM range(10) t(i)) TO "
            + target);
    String file = target.substring(0, target.indexOf('\'', 1) + 1);
    assertThat(
            runQuery("SELECT count(*) AS total FROM read_parquet(" + file + ") WHERE signbit(zero)")
                .getField("total"))
        .containsExactly("5");
  }

  @Test
  void exportsNegativeZeroToAPathInAVariable() {
    String file = "'" + directory.resolve("variable.parquet") + "'";
    String zeros = "SELECT if(i % 2 = 0, '0.0', '-0.0')::DOUBLE AS zero FROM range(10) t(i)";
    runQuery("SET VARIABLE p = %s; COPY (%s) TO (getvariable('p'))".formatted(file, zeros));
    CliRun run = runQuery("SELECT count(*) AS total FROM " + file + " WHERE signbit(zero)");
    assertThat(run.getField("total").getFirst()).isEqualTo("5");
  }

  @Test
  void printsInfiniteTimes() {
    assertThat(
            runQuery(
                    "SELECT 'infinity'::DATE a, ['-infinity'::TIMESTAMPTZ] b, {'t': 'infinity'::TIMESTAMP_NS} c, '-infinity'::TIMESTAMP d")
                .out())
        .isEqualTo(
            "{\"a\":\"infinity\",\"b\":[\"-infinity\"],\"c\":{\"t\":\"infinity\"},\"d\":\"-infinity\"}\n");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT price FROM %s",
        "SELECT id FROM read_parquet([%s]) WHERE price > 20",
        "CREATE VIEW v AS FROM %s; SELECT max(price) FROM v",
        "COPY (SELECT price FROM %s) TO '%s'",
        "CREATE TABLE copied AS SELECT 1 a, {'values': [1]} b, 1e0 c, 1e0 d, 1e0 e; COPY copied FROM %s",
        "CREATE TABLE copied(id INT, cost DOUBLE); MERGE INTO copied USING %s f USING (id) WHEN NOT MATCHED THEN INSERT VALUES (f.id, price)",
        "PREPARE q AS FROM read_parquet(?); EXECUTE q(%s)",
        "CREATE MACRO find_cost(path) AS (SELECT max(price) FROM read_parquet(path)); SELECT find_cost(%s)",
        "PIVOT read_parquet(replace(%s || '!', '!', '')) ON id USING max(price)",
        "SELECT (SELECT max(c) FROM %s f(id, b, c)) FROM '%s'",
        "SELECT (SELECT count(*) FROM %s f(id, b, c) WHERE c = 19.99) FROM '%s'",
        "SELECT c FROM %s f(id, b, c) JOIN '%s' USING (id)",
        "BEGIN; SELECT price FROM %s JOIN '%s' USING (id)"
      })
  void refusesParquetDecimalsOfMoreThan38Digits(String query) throws IOException {
    Path csv = Files.writeString(directory.resolve("ids.csv"), "id\n1\n");
    assertThat(runCommand("sql", query.formatted(WIDE_FILE, csv)).expectExitCode(2).err())
        .contains("column 'price'", "more than 38 digits", "lodestar import");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id FROM (FROM %s) WHERE nested IS NOT NULL",
        "CREATE VIEW v AS FROM %s; SELECT min(id) AS id FROM v",
        "SELECT id FROM %s JOIN '%s' USING (id)",
        "PREPARE q AS SELECT min(id) AS id FROM read_parquet($path); EXECUTE q(path := %s)",
        "CREATE TABLE ids AS SELECT id FROM %s; FROM ids JOIN '%s' USING (id)",
        "BEGIN; SELECT id FROM '../lodestar-cli/src/test/resources/import/checksums.parquet' JOIN '%2$s' USING (id)"
      })
  void readsOtherParquetColumns(String query) throws IOException {
    Path csv = Files.writeString(directory.resolve("ids.csv"), "id\n1\n");
    assertThat(runQuery(query.formatted(WIDE_FILE, csv)).getField("id")).containsExactly("1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"int96", "micros"})
  void refusesOldDatesInTheLegacyCalendar(String encoding) {
    String source =
        " FROM '../lodestar-cli/src/test/resources/import/legacy-" + encoding + ".parquet'";
    for (String column : List.of("day", "seen")) {
      assertThat(runCommand("sql", "SELECT " + column + source).expectExitCode(2).err())
          .contains("column '" + column + "'", "legacy calendar");
    }
    assertThat(runQuery("SELECT id, local" + source).getLines()).hasSize(4);
  }

  @Test
  void returnsNoWrongDecimalFromAComputedPathBesideCsv() throws IOException {
    Path csv = Files.writeString(directory.resolve("ids.csv"), "id\n1\n");
    String path = WIDE_FILE.replace(".parquet", "' || '.parquet");
    CliRun run =
        runCommand(
            "sql", "SELECT price FROM read_parquet(%s) JOIN '%s' USING (id)".formatted(path, csv));
    assertThat(run.out()).withFailMessage("wrong price: %s", run.out()).matches("(?s)|.*19\\.99.*");
  }

  @Test
  void refusesAWideParquetDecimalWithAColumnAlias() {
    CliRun run = runCommand("sql", "FROM " + WIDE_FILE + " f(a, b, c, d, e)");
    assertThat(run.out()).withFailMessage("wrong rows: %s", run.out()).isEmpty();
    assertThat(run.expectExitCode(2).err()).contains("more than 38 digits");
  }

  @Test
  void refusesADamagedParquetPage() throws IOException {
    String content =
        Files.readString(
            Path.of("../lodestar-cli/src/test/resources/import/checksums.parquet"), ISO_8859_1);
    Path file = directory.resolve("damaged.parquet");
    Files.writeString(file, content.replace("milk", "silk"), ISO_8859_1);
    assertThat(runCommand("sql", "FROM '" + file + "'").expectExitCode(2).err())
        .contains(file.toString(), "fails its checksum");
  }

  @Test
  void rejectsATimestampOutsideTheSupportedRange() {
    assertThat(runCommand("sql", "SELECT 'infinity'::TIMESTAMP_S").expectExitCode(2).err())
        .contains("a timestamp in the result is outside the supported range");
  }

  @Test
  void usesTheGregorianCalendarInEveryLocale() throws Exception {
    ProcessBuilder command = createSqlProcess("SELECT year(to_timestamp(0)) AS y");
    command.environment().put("LC_ALL", "th_TH.UTF-8");
    Process process = command.redirectError(ProcessBuilder.Redirect.DISCARD).start();
    assertThat(process.getInputStream()).hasContent("{\"y\":1970}\n");
    assertThat(process.waitFor()).isZero();
  }

  @Test
  void listsEveryTableWhateverNamesTheQueryContains() {
    for (String name : List.of("t", "tables", "Other")) {
      createTable(name, "id STRING", "id").upsertRow(Row.of("id", name));
    }
    for (String query :
        List.of("SHOW TABLES", "SELECT table_name AS name FROM information_schema.tables t")) {
      assertThat(runQuery(query).getField("name")).contains("t", "tables", "Other");
    }
    assertThat(runQuery("FROM OTHER").getField("id")).containsExactly("Other");
  }

  @Test
  void reportsAnErrorThatOccursAfterManyRows() {
    assertThat(runQuery("SELECT 'it''s' AS text; -- comment").getField("text"))
        .containsExactly("it's");
    assertThat(runQuery("SET threads = 1; SELECT [1, 2] AS list").out())
        .isEqualTo("{\"list\":[1,2]}\n");
    String query =
        "SELECT CASE WHEN i < 500000 THEN i ELSE error('late failure') END AS i FROM range(600000) t(i)";
    assertThat(runCommand("sql", query).expectExitCode(2).err()).contains("late failure");
  }

  @Test
  void stopsAtABadRowAndSaysWhatWasWritten() throws IOException {
    createTable("partial", "sku STRING, stock INT", "sku");
    String file =
        Files.writeString(directory.resolve("bad.csv"), "sku,stock\na,1\na,2\nb,many\nc,4\n")
            .toString();
    assertThat(runCommand("import", "partial", file, "--dry-run").expectExitCode(2).err())
        .contains("line 4: column 'stock'", "Nothing was written");
    assertThat(runQuery("FROM partial").out()).isEmpty();
    assertThat(runCommand("import", "partial", file).expectExitCode(2).err())
        .contains("line 4: column 'stock'", "The 2 rows before it were written");
    assertThat(runQuery("FROM partial").out()).isEqualTo("{\"sku\":\"a\",\"stock\":2}\n");
  }

  @ParameterizedTest
  @ValueSource(strings = {"csv", "json", "parquet"})
  void requiresAChoiceForMissingColumns(String format) {
    String name = "orders_" + format;
    createTable(name, "id INT, status STRING, total INT", "id")
        .upsertRow(Row.of("id", 1).withValue("status", "open").withValue("total", 5));
    String file = directory.resolve("status." + format).toString();
    runQuery("COPY (FROM (VALUES (1, 'paid'), (2, 'new')) v(id, status)) TO '" + file + "'");
    String query = "SELECT concat(status, total) AS text FROM " + name + " ORDER BY id";

    assertThat(runCommand("import", name, file).expectExitCode(2).err())
        .contains("[total]", "--missing-columns keep", "Nothing was written");
    assertThat(runQuery(query).getField("text")).containsExactly("open5");
    runCommand("import", name, file, "--missing-columns", "keep").expectExitCode(0);
    assertThat(runQuery(query).getField("text")).containsExactly("paid5", "new");
    runCommand("import", name, file, "--missing-columns", "null").expectExitCode(0);
    assertThat(runQuery(query).getField("text")).containsExactly("paid", "new");
  }

  @Test
  void updatesButCannotInsertRowsWithoutARequiredColumn() throws IOException {
    createTable("required", "id INT, status STRING, total INT NOT NULL", "id")
        .upsertRow(Row.of("id", 1).withValue("status", "open").withValue("total", 5));
    String file =
        Files.writeString(directory.resolve("required.csv"), "id,status\n1,\n2,new\n").toString();

    assertThat(
            runCommand("import", "required", file, "--missing-columns=keep")
                .expectExitCode(2)
                .err())
        .contains("line 3", "'total' is NOT NULL");
    assertThat(runQuery("FROM required").out())
        .isEqualTo("{\"id\":1,\"status\":null,\"total\":5}\n");
  }

  private static Table createTable(String name, String columns, String key) {
    return client.createTable(
        TableSpec.of(name, Schema.parse(columns, key)).withBucketCount(4).withReplicaCount(1));
  }

  private static CliRun runInPacificTime(String... args) {
    TimeZone original = TimeZone.getDefault();
    TimeZone.setDefault(TimeZone.getTimeZone("America/Los_Angeles"));
    try {
      return runCommand(args).expectExitCode(0);
    } finally {
      TimeZone.setDefault(original);
    }
  }

  private static ProcessBuilder createSqlProcess(String query) {
    return new ProcessBuilder(
        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
        "-cp",
        System.getProperty("java.class.path"),
        Main.class.getName(),
        "sql",
        query,
        "--server=" + cluster.getServers());
  }

  private static CliRun runQuery(String query) {
    return runCommand("sql", query).expectExitCode(0);
  }

  private static CliRun runCommand(String... args) {
    return CliRun.run("", ObjectArrays.concat(args, "--server=" + cluster.getServers()));
  }
}
