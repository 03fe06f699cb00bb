package io.lodestar.cli.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lodestar.cli.sql.EmbeddedDatabase;
import io.lodestar.client.Row;
import io.lodestar.core.row.RowBuilder;
import io.lodestar.core.row.RowReader;
import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.Schema;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class RowSourcesTest {
  private static final Schema SCHEMA =
      Schema.parse("sku STRING, stock INT, unit_price DECIMAL(10,2), note STRING", "sku");
  private static final String CLEAN =
      "sku,stock,unit_price,note\nmilk,12,1.89,\"crème, 1 l\"\neggs,1200,1234.5,\n";
  private static final List<Row> EXPECTED =
      List.of(
          Row.of("sku", "milk")
              .withValue("stock", 12)
              .withValue("unit_price", new BigDecimal("1.89"))
              .withValue("note", "crème, 1 l"),
          Row.of("sku", "eggs")
              .withValue("stock", 1200)
              .withValue("unit_price", new BigDecimal("1234.50"))
              .withValue("note", null));

  @TempDir Path directory;
  private final InputOptions options = new InputOptions();

  @BeforeEach
  void allowMissingColumns() {
    options.missingColumns = InputOptions.MissingColumns.NULL;
  }

  static List<String> listEquivalentFiles() {
    return List.of(
        CLEAN,
        "\ufeff" + CLEAN.replace("\n", "\r\n"),
        CLEAN.replace('\n', '\r'),
        CLEAN.strip(),
        "sku;stock;unit_price;note\nmilk;12;1,89;crème, 1 l\neggs;1.200;1234,500;\n",
        "sku;stock;unit_price;note\nmilk;12;1.89;crème, 1 l\neggs;1,200;1234.5;\n",
        "Stock \"report, June\n,,,\nsku\n" + CLEAN.replace("\neggs", "\n\n,,,\neggs") + "\n\n",
        CLEAN.replace("\neggs", "\nsku,stock,unit_price,note\neggs"),
        "sep=;\nSKU;Stock;Unit Price;Note;\nmilk;12;1,89;crème, 1 l;\neggs;1 200;1.234,50;;\n",
        "note\tsku\tstock\tunit-price\ncrème, 1 l\tmilk\t12.0\t1.89\n\teggs\t1200\t1,234.50\n",
        "sku, stock, unit_price, note\nmilk, 12, 1.89, \"crème, 1 l\"\neggs, 1200, 1234.5, \n",
        "\"sku\",\"stock\",\"unit_price\",\"note\"\n\"milk\",\"12\",\"1.89\",\"crème, 1 l\"\n\"eggs\",\"1200\",\"1234.5\",\"\"\n",
        "{\"sku\":\"milk\",\"stock\":12,\"unit_price\":1.89,\"note\":\"crème, 1 l\"}\r\n\n{\"SKU\":\"eggs\",\"stock\":\"1200\",\"unit_price\":\"1234.5\"}",
        "\ufeff[\n{\"sku\":\"milk\",\"stock\":12,\"unit_price\":1.89,\"note\":\"crème, 1 l\"},\n{\"sku\":\"eggs\",\"stock\":1200,\"unit_price\":1234.5,\"note\":null}]");
  }

  @ParameterizedTest
  @MethodSource("listEquivalentFiles")
  void readsTheSameRowsHoweverTheFileWasSaved(String text) throws IOException {
    assertThat(readRows(text, StandardCharsets.UTF_8)).isEqualTo(EXPECTED);
  }

  @Test
  void decodesUtf16AndRefusesAnUndeclaredEncoding() throws IOException {
    assertThat(readRows("\ufeff" + CLEAN, StandardCharsets.UTF_16LE)).isEqualTo(EXPECTED);
    assertThatThrownBy(() -> readRows(CLEAN, StandardCharsets.ISO_8859_1))
        .satisfies(
            failure ->
                assertThat(RowSources.describeInvalidInput((Exception) failure))
                    .contains("--encoding"));
    options.encoding = StandardCharsets.ISO_8859_1;
    assertThat(readRows(CLEAN, StandardCharsets.ISO_8859_1)).isEqualTo(EXPECTED);
  }

  @Test
  void readsAQuotedBlankKeyAndSkipsEmptyRows() throws IOException {
    assertThat(readRows("sku,stock\n\"\",\n\n,\n ,\n\" \",\n \n", StandardCharsets.UTF_8))
        .extracting(row -> row.getValue("sku"))
        .containsExactly("", " ");
    assertThat(readRows("\"sku\",\"stock\"\n\"\",\"\"\n", StandardCharsets.UTF_8)).isEmpty();
  }

  @Test
  void skipsOrImportsATotalRowAsConfigured() throws IOException {
    String text = "sku,stock\nsum,1\nb,2\nTotal,3\n";
    options.totalRow = InputOptions.TotalRow.SKIP;
    assertThat(readRows(text, StandardCharsets.UTF_8))
        .extracting(row -> row.getValue("sku"))
        .containsExactly("sum", "b");
    options.totalRow = InputOptions.TotalRow.IMPORT;
    assertThat(readRows(text, StandardCharsets.UTF_8)).hasSize(3);
  }

  @Test
  void keepsEmptyStringsPaddingAndLineBreaks() throws IOException {
    assertThat(readRows("sku,note\na,\"\"\nb, x \nc,\"1\r\n2\"\nd,NULL\n", StandardCharsets.UTF_8))
        .extracting(row -> row.getValue("note"))
        .containsExactly("", " x ", "1\r\n2", "NULL");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      quoteCharacter = '~',
      textBlock =
          """
      Title|sku,stock,note|a,1,"x|y"||b,many,z @ line 6: column 'stock' has type INT and cannot hold the string 'many'
      sku,stock|a,1|b                  @ line 3: the row has 1 fields; the header has 2
      sku,note|a,x, y                  @ line 2: the row has 3 fields; the header has 2
      sku,note|a,"x|b,y                @ line 2: Missing closing quote
      sku,stock|sum,1|b,2|Total,3|,    @ line 4: the last row looks like a total
      sku,stock|,1                     @ line 2: key column 'sku'
      sku,stock|a,1.000                @ line 2: column 'stock' has the ambiguous number '1.000'
      sku,stock|a,1.23E+5              @ scientific notation
      sku;unit_price|a;1.250           @ ambiguous number '1.250'
      sku,unit_price|a,1.899           @ cannot hold 1.899
      sku,,note|a,1,x                  @ field 2 has a value, but no name
      sku,stok|a,1                     @ line 1: unknown column 'stok'
      sku,note,NOTE|a,x,y              @ column 'note' appears 2 times
      stock,note|1,x                   @ lacks the required column 'sku'
      milk,12|eggs,6                   @ has no header
      milk,12|sku,stock|eggs,6         @ line 1 looks like a row
      {"sku":"a"}||{"sku":"b","stock":1.5} @ line 3: column 'stock'
      {"sku":"a"}|{"sku":"b","sku":"c"}    @ line 2: column 'sku' appears twice
      {"sku":"a"}|{"sku":              @ line 2: Unexpected end-of-input
      """)
  void namesTheLineAndTheCauseOfInvalidInput(String lines, String expectedMessage) {
    assertThatThrownBy(() -> readRows(lines.replace('|', '\n'), StandardCharsets.UTF_8))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining(expectedMessage);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      textBlock =
          """
      DATE      @ 2027/1/2                  @ 2027-01-02
      DATE      @ 02.01.2027                @ 2027-01-02
      DATE      @ 13/01/2027                @ 2027-01-13
      DATE      @ 1/13/2027 0:00            @ 2027-01-13
      DATE      @ Jan 2, 2027               @ 2027-01-02
      TIMESTAMP @ 2 January 2027 12:05 AM   @ 2027-01-02T00:05:00Z
      TIMESTAMP @ 2027-01-02 03:04:05.25+01 @ 2027-01-02T02:04:05.250Z
      TIMESTAMP @ 2027-01-02T03:04:05.000006Z @ 2027-01-02T03:04:05.000006Z
      TIMESTAMP @ 1969-12-31 23:59:59.5     @ 1969-12-31T23:59:59.500Z
      DATE      @ 2028-02-29                @ 2028-02-29
      DOUBLE    @ 1.234                     @ 1.234
      DOUBLE    @ 0,125                     @ 0.125
      DOUBLE    @ -1,5e3                    @ -1500.0
      BIGINT    @ 1.234.567                 @ 1234567
      DOUBLE    @ (1,234.50)                @ -1234.5
      INT       @ 3-                        @ -3
      DOUBLE    @ １．８９                   @ 1.89
      FLOAT     @ -inf                      @ -Infinity
      BOOLEAN   @ Yes                       @ true
      """)
  void convertsUnambiguousSpellings(String type, String text, String expected) {
    assertThat(
            new TextConverter(options, false, Spellings::new, Spellings::new)
                .convert(Column.parse("value " + type), text))
        .hasToString(expected);
  }

  @Test
  void resolvesAmbiguousSpellingsOnlyByOption() {
    Column date = Column.parse("due DATE");
    Column number = Column.parse("weight DOUBLE");
    assertThatThrownBy(
            () ->
                new TextConverter(options, false, Spellings::new, Spellings::new)
                    .convert(date, "01/02/2027"))
        .hasMessageContaining("--date-order");
    assertThatThrownBy(
            () ->
                new TextConverter(options, false, Spellings::new, Spellings::new)
                    .convert(number, "1,234"))
        .hasMessageContaining("--decimal-separator");
    options.dateOrder = InputOptions.DateOrder.MDY;
    options.decimalSeparator = InputOptions.DecimalSeparator.COMMA;
    TextConverter converter = new TextConverter(options, false, Spellings::new, Spellings::new);
    assertThat(converter.convert(date, "01/02/2027")).isEqualTo(LocalDate.of(2027, 1, 2));
    assertThatThrownBy(() -> converter.convert(date, "13/01/2027"))
        .hasMessageContaining("invalid DATE");
    assertThat(converter.convert(number, "1,234")).isEqualTo(1.234);
    assertThat(converter.convert(number, "1.234")).isEqualTo(1234.0);
    assertThatThrownBy(() -> converter.convert(number, "1.5"))
        .hasMessageContaining("no number with a decimal comma");
  }

  @Test
  void readsAParquetFileWhoseNameLooksLikeAPattern() throws IOException, SQLException {
    Path file = directory.resolve("stock[1]*.bin");
    try (EmbeddedDatabase database = new EmbeddedDatabase()) {
      database.execute(
          "COPY (FROM (VALUES ('milk', 12::TINYINT, 1.89::DOUBLE, 'crème, 1 l'), ('eggs', 1200, 1234.5, NULL)) t(SKU, stock, unit_price, note)) TO '"
              + file
              + "' (FORMAT parquet)");
      database.execute(
          "COPY (SELECT 'other' AS sku) TO '"
              + directory.resolve("stock1.bin")
              + "' (FORMAT parquet)");
    }
    assertThat(readRows(file)).isEqualTo(EXPECTED);
  }

  @Test
  void readsParquetWithTheLeastTimestampsAndAColumnNamedLikeTheRowNumber()
      throws IOException, SQLException {
    Path file = directory.resolve("extreme.parquet");
    long micros = Long.MIN_VALUE + 2;
    try (EmbeddedDatabase database = new EmbeddedDatabase()) {
      database.execute(
          "COPY (SELECT 7 AS file_row_number, make_timestamptz("
              + micros
              + ") AS since) TO '"
              + file
              + "'");
    }
    Schema schema = Schema.parse("file_row_number INT, since TIMESTAMP", "file_row_number");
    var row = new RowBuilder(schema);
    try (InputRows source = RowSources.open(file, schema, options, _ -> {})) {
      assertThat(source.readRow(row)).isTrue();
    }
    RowReader reader = new RowReader(schema).wrap(row.toKey(), row.toValue());
    assertThat(reader.getInt(0)).isEqualTo(7);
    assertThat(reader.getLong(1)).isEqualTo(micros);
  }

  @Test
  void readsJsonRowsWithDifferentFieldOrders() throws IOException {
    String text =
        """
        {"sku": "milk", "stock": 12, "unit_price": 1.89, "note": "crème, 1 l"}
        {"extra": 1, "unit_price": 1234.5, "Stock": 1200, "note": null, "sku": "eggs"}
        """;
    assertThatThrownBy(() -> readRows(text, StandardCharsets.UTF_8))
        .hasMessageStartingWith("line 2: unknown column 'extra'");
    options.ignoresUnknownColumns = true;
    assertThat(readRows(text, StandardCharsets.UTF_8)).isEqualTo(EXPECTED);
  }

  @Test
  void readsParquetPagesInOrderAndRefusesATruncatedFile() throws IOException, SQLException {
    Path file = directory.resolve("many.parquet");
    try (EmbeddedDatabase database = new EmbeddedDatabase()) {
      database.execute(
          "COPY (SELECT 'k' AS sku, i AS stock FROM range(150000) t(i)) TO '"
              + file
              + "' (ROW_GROUP_SIZE 50000)");
    }
    assertThat(readRows(file).stream().mapToInt(row -> (Integer) row.getValue("stock")).toArray())
        .isEqualTo(IntStream.range(0, 150_000).toArray());
    Files.write(file, Arrays.copyOf(Files.readAllBytes(file), 1000));
    assertThatThrownBy(() -> readRows(file))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("magic bytes");
  }

  private List<Row> readRows(String text, Charset charset) throws IOException {
    return readRows(Files.writeString(directory.resolve("input"), text, charset));
  }

  private List<Row> readRows(Path file) throws IOException {
    List<Row> rows = new ArrayList<>();
    try (InputRows source = RowSources.open(file, SCHEMA, options, _ -> {})) {
      try {
        for (RowBuilder row = new RowBuilder(SCHEMA); source.readRow(row.clear()); ) {
          rows.add(Row.copyOf(new RowReader(SCHEMA).wrap(row.toKey(), row.toValue())));
        }
      } catch (IOException | IllegalArgumentException e) {
        throw new IllegalArgumentException(
            "line " + source.fields().getPosition() + ": " + RowSources.describeInvalidInput(e), e);
      }
    }
    return rows;
  }
}
