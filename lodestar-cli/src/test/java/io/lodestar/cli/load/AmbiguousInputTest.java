package io.lodestar.cli.load;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import com.google.common.collect.Collections2;
import io.lodestar.cli.load.InputOptions.DecimalSeparator;
import io.lodestar.cli.load.InputOptions.Dialect;
import io.lodestar.cli.sql.EmbeddedDatabase;
import io.lodestar.client.Row;
import io.lodestar.core.row.RowBuilder;
import io.lodestar.core.row.RowReader;
import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.Schema;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AmbiguousInputTest {
  private static final String NOTE_COLUMNS = "v STRING, stock INT";

  @TempDir Path directory;
  private final InputOptions options = new InputOptions();

  /** The rows of the last file, up to its end or its failure. */
  private final List<Row> rows = new ArrayList<>();

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      DOUBLE | 1.234 2,50 1.234,50   | 1234.0 2.5 1234.5
      DOUBLE | 1,234 2.50 1.234      | 1234.0 2.5 1.234
      DOUBLE | 1.234 5.678 -0.0      | 1.234 5.678 -0.0
      DOUBLE | 1,234e-05 7,125       | 1.234E-5 7.125
      DOUBLE | -6,022E+03 12,345E3   | -6022.0 12345.0
      DOUBLE | 1.234e3 1,234.5e1     | 1234.0 12345.0
      INT    | 1.234 1.234.567       | 1234 1234567
      DATE   | 01.02.2027 13.02.2027 | 2027-02-01 2027-02-13
      DATE | 01/02/2027 13/02/2027 | 2027-02-01 2027-02-13
      DATE | 01-02-2027 02-13-2027 2027-03-04 | 2027-01-02 2027-02-13 2027-03-04
      """)
  void readsTheSameValuesInEveryRowOrder(String type, String texts, String expected)
      throws IOException {
    for (List<String> order : Collections2.permutations(splitWords(texts))) {
      assertThat(readRows("v " + type, "id\tv\n1\t" + String.join("\n1\t", order)))
          .map(row -> String.valueOf(row.getValue("v")))
          .containsExactlyInAnyOrderElementsOf(splitWords(expected));
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      DOUBLE | 1.234 2,50 2.50       | --decimal-separator
      DOUBLE | 1.234 5,678           | --decimal-separator
      DOUBLE | 1.234 "7 2,50         | line 3
      DATE   | 01.02.2027 01.13.2027 | --date-order
      DATE   | 01/02/2027 03/04/2027 05/05/2027 | --date-order
      DATE   | 01/02/2027 13/02/2027 02/13/2027 | --date-order
      DATE   | 01-02-2027 02/13/2027 | --date-order
      DATE   | 01/02/2027 13.02.2027 | --date-order
      """)
  void refusesTheFirstRowIfALaterOneMakesItAmbiguous(String type, String texts, String message) {
    assertThatThrownBy(() -> readRows("v " + type, "id\tv\n1\t" + texts.replace(" ", "\n1\t")))
        .hasMessageContaining(message);
    assertThat(rows).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"COMMA | 1.500e-03", "POINT | 1,500e-03"})
  void refusesTheOtherDecimalSeparatorBeforeAnExponent(DecimalSeparator separator, String text) {
    options.decimalSeparator = separator;
    assertThatThrownBy(() -> readRows("v DOUBLE", "id\tv\n1\t" + text)).hasMessageContaining(text);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id,due,paid\n1,01/02/2027,13/02/2027\n",
        "id,due,paid\n1,01/02/2027,\nid,due,paid\n2,13/02/2027,\n"
      })
  void takesNoDateOrderFromAnotherColumnOrAJoinedFile(String text) {
    assertThatThrownBy(() -> readRows("due DATE, paid DATE", text))
        .hasMessageContaining("--date-order");
  }

  @Test
  void doesNotScaleAFractionByAnotherColumnsSeparator() {
    assertThatThrownBy(
            () -> readRows("latitude DOUBLE, price DOUBLE", "id;price;latitude\n1;2,50;52.520\n"))
        .hasMessageContainingAll("latitude", "--decimal-separator");
  }

  /** The fields are as PostgreSQL 18 writes them with {@code COPY ... TO ... (HEADER)}. */
  @Test
  void readsPostgresText() throws IOException {
    String text =
        """
        id|v|payload|seen
        1||\\\\x|1900-01-01 05:21:10+05:21:10
        2|x\\ty\\nz\\r\\\\N \\b\\f\\v "q" è|\\\\x00ff|2027-01-02 08:34:05.000006+05:30
        3|\\\\N|\\N|\\N
        4|"c|\\N|\\N
        5|\\N|\\N|\\N
        \\.
        """;
    assertThat(readRows("v STRING, payload BYTES, seen TIMESTAMP", text.replace('|', '\t')))
        .map(row -> row.getValue("v"))
        .containsExactly("", "x\ty\nz\r\\N \b\f\013 \"q\" è", "\\N", "\"c", null);
    assertThat(rows.get(0).getValue("seen")).isEqualTo(Instant.parse("1900-01-01T00:00:00Z"));
    assertThat(rows)
        .map(row -> row.getValue("payload"))
        .startsWith(new byte[0], new byte[] {0, -1}, null);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id\tv\tstock\n1\tC:\\temp\t1\n",
        "id\tv\tstock\n1\t\"a\"\t\\N\n",
        "id\tv\tstock\n1\ta\\tb\t\\N\n2\tC:\\Users\t1\n",
        "id\tv\tstock\n1\ta\\tb\t\\N\n2\ttruncat",
        "id,v,stock\n1,\\N,1\n",
        "id|v|stock\n1||\\N\n"
      })
  void refusesTextThatTheDialectsReadDifferently(String text) {
    assertThatThrownBy(() -> readRows(NOTE_COLUMNS, text))
        .hasMessageContainingAll("line 2", "--dialect");
    assertThat(rows).isEmpty();
  }

  @Test
  void keepsBackslashesInCsvByDefault() throws IOException {
    assertThat(readRows(NOTE_COLUMNS, "id\tv\tstock\n1\tC:\\temp\t1\n2\tC:\\Users\t1\n"))
        .map(row -> row.getValue("v"))
        .containsExactly("C:\\temp", "C:\\Users");
    String text = "id,v,stock\n1,C:\\temp,1\n";
    assertThat(readRows(NOTE_COLUMNS, text).getFirst().getValue("v")).isEqualTo("C:\\temp");
    options.dialect = Dialect.POSTGRES;
    assertThat(readRows(NOTE_COLUMNS, text).getFirst().getValue("v")).isEqualTo("C:\temp");
    options.dialect = Dialect.CSV;
    assertThat(readRows(NOTE_COLUMNS, "id\tv\tstock\n1\t\\N\t1").getFirst().getValue("v"))
        .isEqualTo("\\N");
  }

  @Test
  void refusesEmptyFieldThatMayBeAnEmptyStringOfPostgres() throws IOException {
    String text = "id\tv\tstock\n1\ta\t1\n2\t\t2\n";
    assertThatThrownBy(() -> readRows(NOTE_COLUMNS, text))
        .hasMessageContainingAll("line 3", "--dialect");
    assertThat(readRows("v STRING NOT NULL, stock INT", text).get(1).getValue("v")).isEqualTo("");
    assertThat(readRows(NOTE_COLUMNS, text + "3\tc\t\n").get(1).getValue("v")).isNull();
    options.dialect = Dialect.POSTGRES;
    assertThat(readRows(NOTE_COLUMNS, text).get(1).getValue("v")).isEqualTo("");
  }

  @Test
  void decidesQuotedEmptyFieldByHowTheFileWritesNull() throws IOException {
    String header = "\"id\",\"v\",\"stock\"\n";
    String text = header + "1,\"\",1\n";
    assertThat(readRows(NOTE_COLUMNS, text + "2,,2\n"))
        .map(row -> row.getValue("v"))
        .containsExactly("", null);
    assertThat(readRows(NOTE_COLUMNS, text + "2,\"b\",\"\"\n"))
        .map(row -> row.getValue("v"))
        .containsExactly(null, "b");
    assertThat(readRows(NOTE_COLUMNS, header + "\"1\",\"\",\"1\"\n\n").getFirst().getValue("v"))
        .isNull();
    assertThatThrownBy(() -> readRows(NOTE_COLUMNS, text)).hasMessageContaining("--quoted-empty");
    options.quotedEmpty = InputOptions.QuotedEmpty.STRING;
    assertThat(readRows(NOTE_COLUMNS, text).getFirst().getValue("v")).isEqualTo("");
  }

  @Test
  void stripsOrKeepsTheApostropheOfCsvOutputOnlyByOption() throws IOException {
    String text = "id,v\n1,'tis\n2,'=A1\n3,''=A1\n";
    assertThatThrownBy(() -> readRows("v STRING", text)).hasMessageContaining("--apostrophes");
    assertThat(rows).hasSize(1);
    options.apostrophes = InputOptions.Apostrophes.STRIP;
    assertThat(readRows("v STRING", text))
        .map(row -> row.getValue("v"))
        .containsExactly("'tis", "=A1", "'=A1");
    options.apostrophes = InputOptions.Apostrophes.KEEP;
    assertThat(readRows("v STRING", text))
        .map(row -> row.getValue("v"))
        .containsExactly("'tis", "'=A1", "''=A1");
  }

  /** A second pass would report the invalid last row before the first row is returned. */
  @Test
  void parsesFileWithoutDecimalCommasOnlyOnce() {
    String text = "id,v,note\n1,1.234,\"size 1, red\"\n2,2.5,x\n3";
    assertThatThrownBy(() -> readRows("v DOUBLE, note STRING", text))
        .hasMessageNotContaining("rest of the file");
    assertThat(rows).map(row -> row.getValue("v")).containsExactly(1.234, 2.5);
  }

  @Test
  void decimalCommaFilterHasNoFalseNegatives() throws IOException {
    List<String> parts =
        List.of(
            "1", "23", "456", "789", ".", ".", ",", " ", "'", "\u00a0", "，", "．", "１", "-", "e",
            "(", ")");
    Column column = Column.parse("v DOUBLE");
    var random = new Random(1);
    int evidenceCount = 0;
    for (int iteration = 0; iteration < 50_000; iteration++) {
      String number =
          random
              .ints(random.nextInt(2, 7), 0, parts.size())
              .mapToObj(parts::get)
              .collect(Collectors.joining());
      var spellings = new Spellings();
      TextConverter.collectEvidence(column, number, spellings);
      if (spellings.hasEvidence(Spellings.Evidence.DECIMAL_COMMA)
          && number.chars().anyMatch(Character::isDigit)) {
        evidenceCount++;
        assertThat(
                DecimalCommaFilter.mayHaveDecimalComma(
                    new StringReader("a,\"" + number + "\",b"), ','))
            .as(number)
            .isTrue();
        assertThat(
                DecimalCommaFilter.mayHaveDecimalComma(
                    new StringReader("a,b\t" + number + "\nc,d"), '\t'))
            .as(number)
            .isTrue();
      }
    }
    assertThat(evidenceCount).isGreaterThan(1000);
  }

  @Test
  void decimalCommaFilterFindsNumberAcrossChunks() throws IOException {
    for (int length = 65_520; length < 65_540; length++) {
      for (String number : List.of("\"2,50\"", "1.234.567")) {
        var reader = new StringReader("x".repeat(length) + "," + number);
        assertThat(DecimalCommaFilter.mayHaveDecimalComma(reader, ','))
            .as("%s after %s characters", number, length)
            .isTrue();
      }
    }
  }

  @Test
  void truncatesTimestampsOnlyByOption() throws IOException {
    String text = "id,v\n1,1970-01-01 00:00:00.0000015\n";
    assertThatThrownBy(() -> readRows("v TIMESTAMP", text))
        .hasMessageContaining("--truncate-timestamps");
    options.truncatesTimestamps = true;
    assertThat(readRows("v TIMESTAMP", text).getFirst().getValue("v"))
        .isEqualTo(Instant.EPOCH.plusNanos(1000));
  }

  @Test
  void refusesParquetKeysWithNanoseconds() throws Exception {
    Path file = directory.resolve("nanos.parquet");
    try (EmbeddedDatabase database = new EmbeddedDatabase()) {
      database.execute("COPY (SELECT make_timestamp_ns(1500) AS seen) TO '" + file + "'");
    }
    // DuckDB cannot write UTC nanoseconds, so this sets isAdjustedToUTC in the footer.
    String bytes = Files.readString(file, ISO_8859_1);
    Files.writeString(file, bytes.replace("\214\022\034\074", "\214\021\034\074"), ISO_8859_1);

    assertNanosecondKeyIsRefused(file);
  }

  @Test
  void refusesParquetKeysOfTypeInt96WithNanoseconds() throws IOException {
    options.ignoresUnknownColumns = true;

    assertNanosecondKeyIsRefused(Path.of("src/test/resources/import/nanoseconds-int96.parquet"));
  }

  private void assertNanosecondKeyIsRefused(Path file) throws IOException {
    Schema schema = Schema.parse("seen TIMESTAMP", "seen");
    try (InputRows rows = RowSources.open(file, schema, options, _ -> {})) {
      assertThatThrownBy(() -> rows.readRow(new RowBuilder(schema)))
          .hasMessageContainingAll("column 'seen'", "--truncate-timestamps");
    }
  }

  @Test
  void readsNonFiniteNumbersAsPythonWritesThemButNoOverflow() throws IOException {
    assertThat(readRows("v DOUBLE", "{\"id\":1,\"v\":NaN}\n{\"id\":2,\"v\":-Infinity,}"))
        .map(row -> row.getValue("v"))
        .containsExactly(Double.NaN, Double.NEGATIVE_INFINITY);
    assertThatThrownBy(() -> readRows("v DOUBLE", "{\"id\":1,\"v\":1e999}"))
        .hasMessageContaining("cannot hold");
  }

  @Test
  void readsAPipeLikeAFile() throws Exception {
    Path pipe = directory.resolve("pipe");
    Path file = Files.writeString(directory.resolve("input"), "id\tv\n1\t1.234\n2\t2,50\n");
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
    Process writer = new ProcessBuilder("cp", file.toString(), pipe.toString()).start();

    assertThat(readRows("v DOUBLE", pipe))
        .map(row -> row.getValue("v"))
        .containsExactly(1234.0, 2.5);
    assertThat(writer.waitFor()).isZero();
  }

  private static List<String> splitWords(String text) {
    return Splitter.on(' ').splitToList(text);
  }

  private List<Row> readRows(String valueColumns, String text) throws IOException {
    return readRows(valueColumns, Files.writeString(directory.resolve("input"), text));
  }

  private List<Row> readRows(String valueColumns, Path file) throws IOException {
    Schema schema = Schema.parse("id INT, " + valueColumns, "id");
    rows.clear();
    try (InputRows source = RowSources.open(file, schema, options, _ -> {})) {
      for (RowBuilder row = new RowBuilder(schema); source.readRow(row.clear()); ) {
        rows.add(Row.copyOf(new RowReader(schema).wrap(row.toKey(), row.toValue())));
      }
    }
    return rows;
  }
}
