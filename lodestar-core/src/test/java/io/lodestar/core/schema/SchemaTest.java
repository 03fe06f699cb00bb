package io.lodestar.core.schema;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lodestar.core.row.RowBuilder;
import io.lodestar.core.row.Values;
import io.lodestar.core.rpc.Json;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SchemaTest {
  /**
   * The test vectors of docs/reference/formats/rows.md. Changing one would move stored rows to
   * other buckets.
   */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "STRING|milk|046d696c6b|5be823cdbc34240a|1436",
        "INT|1|01000000|db02334e96d65708|3422",
        "BIGINT|-2|feffffffffffffff|77f9923217301859|1874",
        "DECIMAL(10,2)|1.89|bd00000000000000|7e7801f750c07ba1|1976",
        "DATE|2027-01-07|59510000|df1b8aafb2f7eb4f|3486",
        "UUID|00112233-4455-6677-8899-aabbccddeeff|00112233445566778899aabbccddeeff|c56cde21e711bf96|3084"
      })
  void bucketHashMatchesTheTestVectors(
      String type, String text, String keyHex, String hashHex, int bucketOf4000) {
    Schema schema = Schema.parse("id " + type, "id");
    byte[] key = new RowBuilder(schema).set(0, Values.parse(schema.getColumn(0), text)).toKey();
    long hash = schema.hashBucketKey(key, 0, key.length);
    assertThat(HexFormat.of().formatHex(key)).isEqualTo(keyHex);
    assertThat(HexFormat.of().toHexDigits(hash)).isEqualTo(hashHex);
    assertThat(Schema.getBucket(hash, 4000)).isEqualTo(bucketOf4000);
  }

  @Test
  void definitionsParseInAnyLetterCaseAndSurviveJson() {
    Schema schema =
        Schema.parse("sku string, price decimal(10, 2) not null, store INT", "store", "sku")
            .withBucketKey("store");
    assertThat(schema.getColumns())
        .map(Column::toString)
        .containsExactly(
            "sku STRING NOT NULL", "price DECIMAL(10,2) NOT NULL", "store INT NOT NULL");
    byte[] json = Json.encode(schema);
    assertThat(Json.decode(json, 0, json.length, Schema.class)).isEqualTo(schema);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "id INT, ID INT|defined twice",
        "id TEXT|unknown type 'TEXT'",
        "id|expected NAME TYPE",
        "sku INT|unknown column 'id'",
        "id INT, _op INT|invalid column name '_op'",
        "id DECIMAL(39,0)|precision 39"
      })
  void invalidDefinitionNamesItsCause(String definitions, String expectedMessage) {
    assertThatThrownBy(() -> Schema.parse(definitions, "id")).hasMessageContaining(expectedMessage);
  }

  @Test
  void bucketKeyMustBeAPrefixAndAddedColumnsNullable() {
    Schema schema = Schema.parse("a INT, b INT", "a", "b");
    assertThatThrownBy(() -> schema.withBucketKey("b")).hasMessageContaining("not a prefix");
    assertThatThrownBy(() -> schema.withColumn(Column.parse("c INT NOT NULL")))
        .hasMessageContaining("cannot be NOT NULL");
  }

  @Test
  void storedFormOfAlteredSchemaKeepsFieldIds() {
    String changes = "_rename a=b b=a, _widen b BIGINT, _drop a, a STRING";
    Schema schema =
        Schema.parse("id INT, a INT, b DATE", "id").withChanges(SchemaChange.parseList(changes));

    Schema decoded = Json.decode(Json.encode(schema), Schema.class);

    assertThat(SchemaChange.formatList(decoded.listChanges(3))).isEqualTo(changes);
    assertThat(decoded.getId()).isEqualTo(schema.getId());
    assertThat(decoded.getColumnIndexes()).containsExactly(0, 1, 6);
    assertThat(decoded.getColumns())
        .map(Column::toString)
        .containsExactly("id INT NOT NULL", "b BIGINT", "a STRING");
  }
}
