package io.lodestar.cli.load;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lodestar.cli.sql.EmbeddedDatabase;
import io.lodestar.core.row.RowBuilder;
import io.lodestar.core.row.RowReader;
import io.lodestar.core.schema.Schema;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Files as other programs write them. {@code write_files.py} writes the Parquet files. */
class ForeignFileTest {
  private static final Path FILES = Path.of("src/test/resources/import");
  private static final String TEXT_COLUMNS = "id STRING, name STRING, brand STRING";

  @TempDir Path directory;
  private final InputOptions options = new InputOptions();

  @ParameterizedTest
  @ValueSource(strings = {" ", "\u00a0", "\u202f", "'", "\u2019"})
  void readsThreeDecimalsAfterDigitGroups(String separator) throws IOException {
    String text = "id;weight\n1;1" + separator + "234,560\n2;2,500\n";
    String columns = "id INT, weight DOUBLE";
    assertThat(readText(columns, text)).containsExactly("1|1234.56", "2|2.5");
    assertThat(readText(columns, text.replace(',', '.'))).containsExactly("1|1234.56", "2|2.5");

    options.decimalSeparator = InputOptions.DecimalSeparator.COMMA;
    assertThatThrownBy(() -> readText(columns, text.replace(',', '.')))
        .hasMessageContaining("no number with a decimal comma");
    options.decimalSeparator = InputOptions.DecimalSeparator.POINT;
    assertThatThrownBy(() -> readText(columns, text)).hasMessageContaining("cannot hold");
  }

  @ParameterizedTest
  @ValueSource(strings = {"id\n4.00638E+12\n", "{\"id\": 4.00638E+12}"})
  void refusesIntegerInScientificNotation(String text) {
    for (String columns : List.of("id DECIMAL(13,0)", "id DECIMAL(15,2)", "id BIGINT")) {
      assertThatThrownBy(() -> readText(columns, text)).hasMessageContaining("scientific notation");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"ID,Name,Brand", "\ufeff\"id\",\"name\",\"brand\""})
  void skipsRepeatedHeaderInAnotherSpelling(String header) throws IOException {
    assertThat(readText(TEXT_COLUMNS, "id,name,brand\na,milk,X\n" + header + "\nid,id,name\n"))
        .containsExactly("a|milk|X", "id|id|name");
  }

  @Test
  void refusesRepeatedHeaderInAnotherOrder() {
    assertThatThrownBy(
            () -> readText(TEXT_COLUMNS, "id,name,brand\na,milk,X\nid,brand,name\nb,Y,eggs\n"))
        .hasMessageContaining("import each file separately");
  }

  @Test
  void refusesQuotesThatWouldJoinCompleteRecords() throws IOException {
    String text = "id\tname\tbrand\na\t\"Big pizza\tX\nb\tsalad\tY\nc\tpizza 12\"\tZ\n";
    assertThatThrownBy(() -> readText(TEXT_COLUMNS, text))
        .hasMessageContainingAll("line 2", "line 4", "--dialect");
    assertThat(readText(TEXT_COLUMNS, "id\tname\tbrand\na\tb\t\"c\nd\"\ne\tf\t\"g\nh\"\n"))
        .containsExactly("a|b|c\nd", "e|f|g\nh");

    options.dialect = InputOptions.Dialect.POSTGRES;
    assertThat(readText(TEXT_COLUMNS, text))
        .containsExactly("a|\"Big pizza|X", "b|salad|Y", "c|pizza 12\"|Z");
  }

  @Test
  void recognizesRepeatedHeaderWithUnknownColumn() throws IOException {
    assertRowsOrRefusal(
        "id,name,brand\na,milk,X\nid,supplier,name\nb,acme,eggs\n",
        List.of("a|milk|X", "b|eggs|null"),
        "import each file separately");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id,name,brand\na,milk,X\nid,brand,name,\nb,Y,eggs,\n",
        "id,name,brand,\na,milk,X,\nid,brand,name\nb,Y,eggs\n"
      })
  void recognizesReorderedHeaderWithOtherTrailingDelimiters(String text) throws IOException {
    assertRowsOrRefusal(text, List.of("a|milk|X", "b|eggs|Y"), "import each file separately");
  }

  @Test
  void doesNotJoinRecordsWithQuotesAndTrailingTabs() throws IOException {
    assertRowsOrRefusal(
        "id\tname\tbrand\na\tmilk\t\"X\t\nb\teggs\t5\"\t\n",
        List.of("a|milk|\"X", "b|eggs|5\""),
        "--dialect");
  }

  @ParameterizedTest
  @ValueSource(strings = {"id,name,supplier", "sku,brand,name", "name,id,"})
  void requiresOptionForRowThatResemblesHeader(String row) throws IOException {
    String text = "id,name,brand\n" + row + "\n";
    assertThatThrownBy(() -> readText(TEXT_COLUMNS, text)).hasMessageContaining("--single-header");
    options.hasSingleHeader = true;
    assertThat(readText(TEXT_COLUMNS, text))
        .singleElement()
        .asString()
        .startsWith(row.replace(',', '|'));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id,brand,name,2024,stock",
        "id,brand,name,2025,2026",
        "id,brand,size,2025,2026",
        "size,id,name,2024,color"
      })
  void refusesLaterHeaderWithNumericName(String header) {
    options.ignoresUnknownColumns = true;
    String text = "id,name,brand,stock,2024\na,milk,X,1,5\n" + header + "\nb,Y,eggs,7,2\n";
    assertThatThrownBy(() -> readText(TEXT_COLUMNS + ", stock INT", text))
        .hasMessageContaining("import each file separately");
  }

  @Test
  void skipsTheTotalOfEachJoinedFile() throws IOException {
    String text = "id,stock\nmilk,1\nTotal,1\nid,stock\nsum,2\ntea,\nTotal,2\n";
    assertThatThrownBy(() -> readText("id STRING, stock INT", text))
        .hasMessageContaining("--total-row");
    options.totalRow = InputOptions.TotalRow.SKIP;
    assertThat(readText("id STRING, stock INT", text))
        .containsExactly("milk|1", "sum|2", "tea|null");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id,name,brand\na,milk,X\nFebruary,,\n\nStore 7,,\nid,name,brand\nb,eggs,Y\n",
        "Month,1,\nid,name,brand\na,milk,X\nMonth,2,\nid,name,brand\nb,eggs,Y\n",
        "id,name,brand\na,milk,X\nid, name, brand\nb, eggs, Y\n",
        "id,name,brand\na,milk,\n\"id\",\"name\",\"brand\"\n\"b\",\"eggs\",\"\"\n"
      })
  void stopsAtJoinedFileOfAnotherForm(String text) throws IOException {
    Schema schema = Schema.parse(TEXT_COLUMNS, "id");
    Path file = Files.writeString(directory.resolve("input"), text);
    try (InputRows rows = RowSources.open(file, schema, options, _ -> {})) {
      assertThat(rows.readRow(new RowBuilder(schema))).isTrue();
      assertThatThrownBy(() -> rows.readRow(new RowBuilder(schema)))
          .hasMessageContaining("import each file separately");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "\"id\",\"kg\"\n\"milk\",\"1,5\"\nid,kg\ntea,1.234\n",
        "id,kg\ntea,1.234\nid,kg\nmilk,\"1,5\"\n",
        "id,kg\nmilk,1.5\nid,kg\ntea,\"1,234\"\n"
      })
  void infersNoDecimalSeparatorFromAnotherFile(String text) {
    assertThatThrownBy(() -> readText("id STRING, kg DECIMAL(9,3)", text))
        .hasMessageContaining("--decimal-separator");
  }

  @Test
  void infersTheDecimalSeparatorWithinAJoinedFile() throws IOException {
    String columns = "id STRING, kg DECIMAL(9,3)";
    assertThat(readText(columns, "id;kg\na;2\nid;kg\nb;1.234\nc;1,5\n"))
        .containsExactly("a|2.000", "b|1234.000", "c|1.500");
    assertThat(readText(columns, "id,kg\na,1.234\nid,kg\nb,1.5\n"))
        .containsExactly("a|1.234", "b|1.500");
  }

  @Test
  void stopsAtATotalAboveAFooter() throws IOException {
    String columns = "id STRING, stock INT";
    String text = "id,stock\nmilk,1\nTotal,1\n\nPage 1,\n";
    assertThatThrownBy(() -> readText(columns, text)).hasMessageContaining("above a footer");
    assertThat(readText("id STRING", "id\nsum\ntea\n")).containsExactly("sum", "tea");
    options.totalRow = InputOptions.TotalRow.SKIP;
    assertThatThrownBy(() -> readText(columns, text)).hasMessageContaining("above a footer");
    options.totalRow = InputOptions.TotalRow.IMPORT;
    assertThat(readText(columns, text)).containsExactly("milk|1", "Total|1", "Page 1|null");
  }

  @Test
  void truncatesParquetNanosecondsBefore1970Downward() throws Exception {
    Path file = directory.resolve("nanoseconds.parquet");
    try (var database = new EmbeddedDatabase()) {
      database.execute("COPY (SELECT make_timestamp_ns(-1) AS id) TO '" + file + "'");
    }
    // DuckDB cannot write UTC nanoseconds, so this sets isAdjustedToUTC in the footer.
    String bytes = Files.readString(file, ISO_8859_1);
    assertThat(bytes).contains("\214\022\034\074");
    Files.writeString(file, bytes.replace("\214\022\034\074", "\214\021\034\074"), ISO_8859_1);
    options.truncatesTimestamps = true;
    assertThat(readFile("id TIMESTAMP", file)).containsExactly("1969-12-31T23:59:59.999999Z");
  }

  @Test
  void infersNoQuotedEmptyFromAnotherWriter() {
    String text = "\"id\",\"name\",\"brand\"\n\"b\",\"eggs\",\"\"\nid,name,brand\na,milk,\n";
    assertThatThrownBy(() -> readText(TEXT_COLUMNS, text)).hasMessageContaining("--quoted-empty");
  }

  @Test
  void readsSparseRowsOfJoinedFiles() throws IOException {
    assertThat(readText(TEXT_COLUMNS, "id,name,brand\na,,\nb,eggs,\nid,name,brand\nc,,\n"))
        .containsExactly("a|null|null", "b|eggs|null", "c|null|null");
  }

  @Test
  void refusesParquetColumnsThatDifferInLetterCase() throws Exception {
    Path file = directory.resolve("cases.parquet");
    try (var database = new EmbeddedDatabase()) {
      database.execute("COPY (SELECT 1 AS id, 2 AS \"STOCK\", 3 AS other) TO '" + file + "'");
    }
    // DuckDB cannot write such names.
    Files.writeString(
        file, Files.readString(file, ISO_8859_1).replace("other", "stock"), ISO_8859_1);
    options.ignoresUnknownColumns = true;
    assertThatThrownBy(() -> readFile("id INT, stock INT", file))
        .hasMessageContaining("column 'stock' appears 2 times");
  }

  @Test
  void refusesJoinedParquetFiles() throws IOException {
    String content = Files.readString(FILES.resolve("checksums.parquet"), ISO_8859_1);
    Path file = Files.writeString(directory.resolve("joined"), content + content, ISO_8859_1);
    assertThatThrownBy(() -> readFile("id INT, name STRING", file))
        .hasMessageContaining("several Parquet files");
  }

  @Test
  void readsValuesThatEqualColumnNames() throws IOException {
    assertThat(readText(TEXT_COLUMNS, "id,name,brand\nid,milk,X\nid,name,brand,\na,name,brand\n"))
        .containsExactly("id|milk|X", "a|name|brand");
    assertThat(readText("id INT, name STRING, brand STRING", "id,name,brand\n7,id,name\n"))
        .containsExactly("7|id|name");
  }

  @Test
  void refusesQuotesThatWouldJoinRecordsWithVerticalBars() throws IOException {
    assertThatThrownBy(() -> readText(TEXT_COLUMNS, "id|name|brand\na|\"Big|X\nb|12\"|Y\n"))
        .hasMessageContainingAll("line 2", "line 3", "--dialect");
    assertThat(readText(TEXT_COLUMNS, "id|name|brand\na|\"b|c\"|\"d\ne\"\n"))
        .containsExactly("a|b|c|d\ne");
  }

  @Test
  void readsDecimalsOfMoreThan38DigitsExactly() throws IOException {
    options.ignoresUnknownColumns = true;
    Path file = FILES.resolve("wide-decimals.parquet");
    assertThat(readFile("id INT, price DECIMAL(38,2), weight DOUBLE, code BIGINT", file))
        .containsExactly(
            "1|19.99|19.99|1234567890123456789",
            "2|-0.07|-2.5|1234567890123456790",
            "3|null|null|null");
    assertThatThrownBy(() -> readFile("id INT, price DECIMAL(38,1)", file))
        .hasMessageContaining("cannot hold 19.99");
  }

  @Test
  void readsScientificNotationThatDropsNoDigitOfAKey() throws IOException {
    assertThat(readText("id DECIMAL(15,2), price DECIMAL(15,2)", "id,price\n1E-2,1.0E7\n1000,1\n"))
        .containsExactly("0.01|10000000.00", "1000.00|1.00");
    assertThat(readText("id DECIMAL(15,2)", "{\"id\": 1000}\n{\"id\": 2000.0}"))
        .containsExactly("1000.00", "2000.00");
  }

  @Test
  void readsExtremeNanosecondsAndJsonText() throws IOException {
    options.truncatesTimestamps = true;
    options.ignoresUnknownColumns = true;
    assertThat(readFile("id INT, seen TIMESTAMP, note STRING", FILES.resolve("rare-types.parquet")))
        .containsExactly(
            "1|2262-04-11T23:47:16.854775Z|{\"a\": 1}", "2|1677-09-21T00:12:43.145224Z|null");
  }

  @Test
  void readsIntegersWithByteStreamSplit() throws IOException {
    options.ignoresUnknownColumns = true;
    assertThat(readFile("id INT, stock INT", FILES.resolve("rare-types.parquet")))
        .containsExactly("1|5", "2|6");
  }

  @ParameterizedTest
  @ValueSource(strings = {"byte-stream-split-1.0.parquet", "byte-stream-split-2.0.parquet"})
  void readsByteStreamSplitWithEveryCodec(String name) throws IOException {
    assertThat(
            readFile(
                "id INT, big BIGINT, price DECIMAL(9,2), due DATE, seen TIMESTAMP, absent INT",
                FILES.resolve(name)))
        .containsExactly(
            "1|-1234567890123|19.99|2027-01-31|2027-01-01T00:00:00.000001Z|null",
            "2|null|null|null|null|null",
            "300|7|-0.07|1969-12-31|1969-12-31T23:59:59.999999Z|null");
  }

  @ParameterizedTest
  @ValueSource(strings = {"nanoseconds.parquet", "nanoseconds-int96.parquet"})
  void dropsNanosecondsOnlyOnRequest(String name) throws IOException {
    Path file = FILES.resolve(name);
    options.ignoresUnknownColumns = true;
    assertThatThrownBy(() -> readFile("id TIMESTAMP, seen TIMESTAMP", file))
        .hasMessageContainingAll("'seen'", "00.123456789Z", "--truncate-timestamps");
    assertThat(readFile("id TIMESTAMP", file)).containsExactly("1969-12-31T23:59:59.999999Z");

    options.truncatesTimestamps = true;
    assertThat(readFile("id TIMESTAMP, seen TIMESTAMP", file))
        .containsExactly("1969-12-31T23:59:59.999999Z|1970-01-01T00:00:00.123456Z");
  }

  @Test
  void refusesPageThatFailsItsChecksum() throws IOException {
    Path file = FILES.resolve("checksums.parquet");
    assertThat(readFile("id INT, name STRING", file)).containsExactly("1|milk", "2|oatmeal");

    String damaged = Files.readString(file, ISO_8859_1).replace("oatmeal", "oatmeam");
    Path damagedFile = Files.writeString(directory.resolve("damaged"), damaged, ISO_8859_1);
    assertThatThrownBy(() -> readFile("id INT, name STRING", damagedFile))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("column 'name' fails its checksum");
  }

  @ParameterizedTest
  @ValueSource(strings = {"legacy-int96.parquet", "legacy-micros.parquet"})
  void readsDatesOfSparksLegacyCalendar(String name) throws IOException {
    assertThat(readFile("id INT, day DATE, seen TIMESTAMP, local TIMESTAMP", FILES.resolve(name)))
        .isEqualTo(
            Stream.of("0001-01-01", "1500-03-01", "1850-06-01", "2027-01-01")
                .map("1|%1$s|%1$sT12:00:00Z|%1$sT12:00:00Z"::formatted)
                .toList());
  }

  @ParameterizedTest
  @ValueSource(strings = {"nested.parquet", "nested-int96.parquet"})
  void correctsTheScalarsInsideNestedValues(String name) throws IOException {
    options.ignoresUnknownColumns = true;
    Path file = FILES.resolve(name);
    assertThat(
            readFile(
                "id INT, items ARRAY<ROW<count INT, price DECIMAL(9,2), seen TIMESTAMP>>, days MAP<STRING, ARRAY<DATE>>",
                file))
        .containsExactly(
            "1|[{count=200, price=19.99, seen=1969-12-31T23:59:59.999999Z}, null]|{a=null, b=[1500-02-20]}",
            "2|[]|{}",
            "3|null|null");
    assertThatThrownBy(() -> readFile("id INT, repeated MAP<STRING, ARRAY<DATE>>", file))
        .hasMessageMatching("(?is).*(twice|unique).*");
    assertThatThrownBy(() -> readFile("id INT, items ARRAY<ROW<count INT>>", file))
        .hasMessageContaining("column 'items[0]' has no field 'seen'");
    assertThatThrownBy(() -> readFile("id INT, precise ARRAY<TIMESTAMP>", file))
        .hasMessageContainingAll("column 'precise[0]'", "--truncate-timestamps");
    options.truncatesTimestamps = true;
    assertThat(readFile("id INT, precise ARRAY<TIMESTAMP>", file))
        .startsWith("1|[1970-01-01T00:00:00.000001Z]");
  }

  @Test
  void readsNestedValuesAsJsonInText() throws IOException {
    String columns = "id INT, sizes ARRAY<DOUBLE>";
    assertThat(readText(columns, "id;sizes\n1;[1.5,null]\n2;\n3;\"[\"\"NaN\"\"]\"\n"))
        .containsExactly("1|[1.5, null]", "2|null", "3|[NaN]");
    assertThat(readText(columns, "{\"id\": 1, \"sizes\": [NaN]}\n{\"id\": 2, \"sizes\": \"[2]\"}"))
        .containsExactly("1|[NaN]", "2|[2.0]");
    assertThatThrownBy(() -> readText(columns, "id,sizes\n1,\"{1,2}\"\n"))
        .hasMessageContaining("column 'sizes' has type ARRAY<DOUBLE> and cannot hold");
    assertThatThrownBy(() -> readText(columns, "id,sizes\n1,[1 2]\n"))
        .hasMessageContainingAll("column 'sizes'", "invalid JSON");
  }

  /** The file's values take 6 GB, which is more than the heap. */
  @Test
  void readsRepeatedLargeValuesInSmallPages() throws IOException {
    assertThat(readFile("id INT, name STRING", FILES.resolve("large-dictionary.parquet")))
        .map(String::length)
        .hasSize(100)
        .containsOnly(200_002);
  }

  private void assertRowsOrRefusal(String text, List<String> expectedRows, String expectedMessage)
      throws IOException {
    try {
      assertThat(readText(TEXT_COLUMNS, text)).isEqualTo(expectedRows);
    } catch (IllegalArgumentException refusal) {
      assertThat(refusal).hasMessageContaining(expectedMessage);
    }
  }

  private List<String> readText(String columns, String text) throws IOException {
    return readFile(columns, Files.writeString(directory.resolve("input"), text));
  }

  /** Returns the first 100 rows, each with its values between vertical bars. */
  private List<String> readFile(String columns, Path file) throws IOException {
    Schema schema = Schema.parse(columns, "id");
    List<String> rows = new ArrayList<>();
    try (InputRows source = RowSources.open(file, schema, options, _ -> {})) {
      for (var row = new RowBuilder(schema); rows.size() < 100 && source.readRow(row.clear()); ) {
        RowReader reader = new RowReader(schema).wrap(row.toKey(), row.toValue());
        rows.add(
            IntStream.range(0, schema.getColumnCount())
                .mapToObj(column -> String.valueOf(reader.getObject(column)))
                .collect(Collectors.joining("|")));
      }
    }
    return rows;
  }
}
