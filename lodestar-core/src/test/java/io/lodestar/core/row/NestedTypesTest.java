package io.lodestar.core.row;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.MalformedDataException;
import io.lodestar.core.json.JsonRequestParser;
import io.lodestar.core.json.JsonValues;
import io.lodestar.core.protocol.OperationReader;
import io.lodestar.core.protocol.OperationWriter;
import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.DataType;
import io.lodestar.core.schema.Limits;
import io.lodestar.core.schema.Schema;
import io.lodestar.core.schema.SchemaChange;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NestedTypesTest {
  private static final Schema SCHEMA =
      Schema.parse(
          "id INT, items ARRAY<ROW<sku STRING, price DECIMAL(4,2)>>, counts MAP<INT, INT>", "id");

  @Test
  void parsesAnyCaseAndWhitespaceAndKeepsFieldNames() {
    List<Column> columns =
        Column.parseList(
            "a array < row<Sku string,\n price decimal(4, 2)> > not null, b map<int,json>");
    assertThat(Column.formatList(columns))
        .isEqualTo("a ARRAY<ROW<Sku STRING, price DECIMAL(4,2)>> NOT NULL, b MAP<INT, JSON>");
    List<SchemaChange> changes = SCHEMA.listChanges(0);
    assertThat(SchemaChange.parseList(SchemaChange.formatList(changes))).isEqualTo(changes);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ARRAY                  | unknown type 'ARRAY'
          ARRAY<INT              | invalid type
          ARRAY<INT>>            | invalid type
          ARRAY<INT> <INT>       | invalid type
          ARRAY<INT, INT>        | invalid type
          ARRAY<>                | expected
          LIST<INT>              | expected ARRAY<TYPE>
          MAP<INT>               | invalid type
          MAP<DOUBLE, INT>       | the key of a MAP cannot be DOUBLE
          MAP<ARRAY<INT>, INT>   | the key of a MAP cannot be ARRAY<INT>
          ARRAY<INT NOT NULL>    | cannot be NOT NULL
          ROW<a INT NOT NULL>    | cannot be NOT NULL
          ROW<a INT, A INT>      | field 'A' of a ROW is defined twice
          ROW<INT>               | expected NAME TYPE
          """)
  void refusesInvalidType(String text, String message) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> DataType.parse(text))
        .withMessageContaining(message);
  }

  @Test
  void limitsDepthAndFieldCount() {
    DataType deepest = DataType.parse(nestArrays(Limits.MAX_NESTING_DEPTH));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> DataType.ofArray(deepest))
        .withMessageContaining("more than 16 deep");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> DataType.parse(nestArrays(100_000)))
        .withMessageContaining("more than 16 deep");

    Schema full =
        Schema.parse("id INT", "id")
            .withColumn(new Column("wide", createWideRow(Limits.MAX_NESTED_FIELD_COUNT), true))
            .withChanges(List.of(new SchemaChange.DropColumn("wide")));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> full.withColumn(Column.parse("tags ARRAY<INT>")))
        .withMessageContaining("1001 nested fields");
  }

  @Test
  void refusesKeysAndComparisons() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Schema.parse("id ARRAY<INT>", "id"))
        .withMessageContaining("key column 'id' cannot have the nested type");
    for (String filter : List.of("items = '[]'", "counts IN ('{}')", "counts > 1")) {
      assertThatIllegalArgumentException()
          .isThrownBy(() -> ComparisonParser.parseFilter(SCHEMA, filter))
          .withMessageContaining("cannot be compared");
    }
    assertThat(ComparisonParser.parse(SCHEMA, "items IS NULL AND counts IS NOT NULL")).hasSize(2);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          "set": {"items": [{}, {"price": 100}]}     | column 'items[1].price' has type DECIMAL(4,2) and cannot hold 100
          "set": {"items": [{"size": 1}]}            | column 'items[0]' has no field 'size'; its fields are [sku, price]
          "set": {"items": [[]]}                     | column 'items[0]' has type ROW<sku STRING, price DECIMAL(4,2)> and cannot hold a JSON array
          "set": {"items": "[]"}                     | cannot hold the string '[]'
          "set": {"counts": {"1": 1, "1.0": 2}}      | column 'counts' has the key '1' twice
          "set": {"counts": {"1": 1, "1": 2}}        | Duplicate field '1'
          "set": {"counts": {"x": 1}}                | column 'counts.key' has type INT and cannot hold the string 'x'
          "set": {"counts": {"7": true}}             | column 'counts[7]' has type INT and cannot hold true
          "max": {"counts": {}}                      | cannot be compared
          "add": {"counts": {}}                      | cannot be incremented
          """)
  void namesThePathOfInvalidJson(String assignment, String message) {
    byte[] json =
        ("{\"op\": \"update\", \"key\": {\"id\": 1}, " + assignment + "}")
            .getBytes(StandardCharsets.UTF_8);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new JsonRequestParser(SCHEMA).parseOperation(json, 0, json.length))
        .withMessageContaining(message);
  }

  @Test
  void serverRefusesComparisonsThatNoClientEncodes() {
    int column = SCHEMA.getColumnIndex("counts");
    byte[] cell = encodeCell(SCHEMA.getColumn(column), Map.of());
    var guarded = new ByteWriter();
    OperationWriter.writeDelete(
        guarded,
        new RowBuilder(SCHEMA).set("id", 1),
        List.of(new Comparison(column, Comparison.Operator.EQUAL, cell)));
    var maximum = new ByteWriter();
    OperationWriter.writeUpdate(
        maximum, new RowBuilder(SCHEMA).set("id", 1).set(column, Map.of()), null, List.of());
    int actionOffset = maximum.getLength() - cell.length - 1;
    assertThat(maximum.getArray()[actionOffset]).isEqualTo((byte) OperationWriter.SET);
    maximum.getArray()[actionOffset] = OperationWriter.MAX;
    for (ByteWriter operation : List.of(guarded, maximum)) {
      var reader = new OperationReader(SCHEMA);
      assertThatIllegalArgumentException()
          .isThrownBy(
              () -> {
                reader.wrap(operation.getArray(), 0, operation.getLength());
                reader.next();
              })
          .withMessageContaining("cannot be compared");
    }
  }

  @Test
  void refusedValueLeavesBuilderUnchanged() {
    var row = new RowBuilder(SCHEMA).set("counts", Map.of(1, 2));
    byte[] value = row.toValue();
    assertThatIllegalArgumentException()
        .isThrownBy(() -> row.set("counts", Map.of(1, 2, 1L, 3)))
        .withMessage("column 'counts' has the key '1' twice");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> row.set("counts", Collections.singletonMap(null, 3)))
        .withMessage("column 'counts' has a null key");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> row.set("items", List.of(Map.of("SKU", "milk"))))
        .withMessageContaining("column 'items[0]' has no field 'SKU'");
    assertThat(row.toValue()).isEqualTo(value);
  }

  /** These are the examples of the format's page. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ARRAY<INT>               | [7, null]              | 06020207000000
          MAP<STRING, BOOLEAN>     | {"b": null, "a": true} | 0702020161010162
          ROW<a BOOLEAN, b STRING> | {"b": "x"}             | 03010178
          """)
  void encodesCanonically(String type, String json, String hex) {
    var column = Column.parse("c " + type);
    assertThat(HexFormat.of().formatHex(encodeCell(column, JsonValues.parse(column, json))))
        .isEqualTo(hex);
  }

  @Test
  void randomValuesSurviveCellsAndJson() {
    var random = new SplittableRandom(1);
    for (int round = 0; round < 3000; round++) {
      var column = new Column("c", RandomRows.drawNestedType(random, 4), false);
      assertThat(DataType.parse(column.type().toString())).isEqualTo(column.type());
      Object value = RandomRows.drawValue(column, random);
      byte[] cell = encodeCell(column, value);
      assertThat(isValid(column, cell)).isTrue();
      Object decoded = Cells.read(column.type(), cell, 0);
      assertThat(NestedValues.areEqual(decoded, value)).as("%s", column).isTrue();
      assertThat(NestedValues.computeHash(decoded)).isEqualTo(NestedValues.computeHash(value));
      assertThat(encodeCell(column, JsonValues.parse(column, JsonValues.format(decoded))))
          .isEqualTo(cell);
      Schema schema = Schema.parse("id INT, " + column, "id");
      var row = new RowBuilder(schema).set(0, 1).set(1, value);
      var projection =
          new JsonValues.Projection(
              new RowReader(schema).wrap(row.toKey(), row.toValue()), new int[] {1});
      assertThat(JsonValues.format(projection)).isEqualTo(JsonValues.format(Map.of("c", decoded)));
    }
  }

  @Test
  void validatorAcceptsOnlyCellsThatTheWriterProduces() {
    var random = new SplittableRandom(2);
    int acceptedCount = 0;
    for (int round = 0; round < 30_000; round++) {
      var column = new Column("c", RandomRows.drawNestedType(random, 3), false);
      // A NaN has many encodings, all of which Parquet keeps.
      if (column.toString().matches(".*(FLOAT|DOUBLE).*")) {
        continue;
      }
      byte[] cell = encodeCell(column, RandomRows.drawValue(column, random));
      cell[random.nextInt(Math.min(cell.length, 24))] ^= (byte) (1 << random.nextInt(Byte.SIZE));
      if (isValid(column, cell)) {
        acceptedCount++;
        assertThat(encodeCell(column, Cells.read(column.type(), cell, 0))).isEqualTo(cell);
      }
    }
    assertThat(acceptedCount).isBetween(1000, 15_000);
  }

  @Test
  void nullsCountAsTheirLeaves() {
    var column = new Column("c", DataType.ofArray(createWideRow(512)), true);
    int maxCount = Limits.MAX_NESTED_SCALAR_COUNT / 512;
    assertThat(isValid(column, encodeCell(column, Collections.nCopies(maxCount, null)))).isTrue();
    List<Object> tooMany = Collections.nCopies(maxCount + 1, null);
    assertThatThrownBy(() -> encodeCell(column, tooMany))
        .hasMessageContaining("more than 262144 scalars and nulls");
    assertThat(isValid(column, encodeCell(Column.parse("c ARRAY<INT>"), tooMany))).isFalse();
  }

  @Test
  void limitsTheFieldNamesThatJsonRepeats() {
    var column = Column.parse("c ARRAY<ROW<" + "f".repeat(Limits.MAX_NAME_LENGTH) + " INT>>");
    int maxCount = Limits.MAX_NESTED_NAME_BYTES / Limits.MAX_NAME_LENGTH;
    assertThat(isValid(column, encodeCell(column, Collections.nCopies(maxCount, Map.of()))))
        .isTrue();
    List<Object> tooMany = Collections.nCopies(maxCount + 1, Map.of());
    assertThatThrownBy(() -> encodeCell(column, tooMany))
        .hasMessage("column 'c' has more than 4194304 bytes of field names in one value");
    assertThat(isValid(column, encodeCell(Column.parse("c ARRAY<ROW<f INT>>"), tooMany))).isFalse();
  }

  @Test
  void readValueIsIndependentOfItsSourceAndConvertsToOtherTypes() {
    var column = Column.parse("c ARRAY<MAP<STRING, INT>>");
    byte[] cell = encodeCell(column, List.of(Map.of("b", 2, "a", 1)));
    Object value = Cells.read(column.type(), cell, 0);
    Arrays.fill(cell, (byte) 0);
    assertThat(value).isEqualTo(List.of(Map.of("a", 1, "b", 2))).hasToString("[{a=1, b=2}]");
    assertThat(Values.convert(Column.parse("c ARRAY<ROW<b BIGINT, a BIGINT>>"), value))
        .isEqualTo(List.of(Map.of("a", 1L, "b", 2L)));
    assertThatThrownBy(((List<?>) value)::clear).isInstanceOf(UnsupportedOperationException.class);
  }

  private static String nestArrays(int depth) {
    return "ARRAY<".repeat(depth) + "INT" + ">".repeat(depth);
  }

  private static DataType createWideRow(int fieldCount) {
    return DataType.ofRow(
        IntStream.range(0, fieldCount)
            .mapToObj(index -> Column.parse("f" + index + " INT"))
            .toList());
  }

  private static byte[] encodeCell(Column column, Object value) {
    var output = new ByteWriter();
    Cells.write(column, value, output);
    return output.toByteArray();
  }

  private static boolean isValid(Column column, byte[] cell) {
    var input = new ByteReader(cell);
    try {
      Cells.validate(column, input);
      return !input.hasRemaining();
    } catch (MalformedDataException e) {
      return false;
    }
  }
}
