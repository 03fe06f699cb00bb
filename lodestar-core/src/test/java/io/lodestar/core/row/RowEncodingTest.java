package io.lodestar.core.row;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.Schema;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RowEncodingTest {
  @Test
  void rowsRoundTripAndPassValidation() {
    for (int seed = 0; seed < 2000; seed++) {
      RandomGenerator random = new SplittableRandom(seed);
      Schema schema = RandomRows.drawSchema(random);
      Object[] values = RandomRows.drawRow(schema, random);
      RowBuilder builder = RandomRows.buildRow(schema, values);
      byte[] key = builder.toKey();
      byte[] value = builder.toValue();
      new RowValidator().validateKey(schema, schema.getKeyColumnCount(), key, 0, key.length);
      new RowValidator().validateValue(schema, value, 0, value.length);
      assertThat(RandomRows.decodeRow(new RowReader(schema).wrap(key, value)))
          .as("seed %d", seed)
          .isEqualTo(values);

      Schema wider = schema.withColumn(Column.parse("added STRING"));
      assertThat(RandomRows.decodeRow(new RowReader(wider).wrap(key, value)))
          .as("seed %d", seed)
          .isEqualTo(Arrays.copyOf(values, values.length + 1));

      byte[] bucketKey = builder.toBucketKey();
      assertThat(schema.hashBucketKey(key, 0, key.length))
          .as("seed %d", seed)
          .isEqualTo(Schema.hashKey(bucketKey, 0, bucketKey.length));
    }
  }

  @Test
  void valuesRoundTripThroughText() {
    for (int seed = 0; seed < 1000; seed++) {
      RandomGenerator random = new SplittableRandom(seed);
      for (Column column : RandomRows.drawSchema(random).getColumns()) {
        Object value = RandomRows.drawValue(column, random);
        if (value != null) {
          assertThat(Values.parse(column, Values.format(value)))
              .as("seed %d", seed)
              .isEqualTo(value);
        }
      }
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "INT|2147483648",
        "INT|1.5",
        "BIGINT|1e30",
        "BIGINT|1e999999999",
        "FLOAT|1e39",
        "DOUBLE|1d",
        "BOOLEAN|yes",
        "DECIMAL(4,2)|100",
        "DECIMAL(4,2)|0.001",
        "DECIMAL(4,2)|1e999999999",
        "DATE|2027-02-30",
        "TIMESTAMP|noon",
        "UUID|1-2-3-4-5",
        "BYTES|not base64"
      })
  void textThatDoesNotFitIsRefusedByColumnName(String type, String text) {
    assertThatThrownBy(() -> Values.parse(Column.parse("amount " + type), text))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("'amount' has type " + type);
  }

  @Test
  void keysThatAreEqualHaveEqualBytes() {
    Schema schema = Schema.parse("weight DOUBLE", "weight");
    assertThat(new RowBuilder(schema).set(0, -0.0).toKey())
        .isEqualTo(new RowBuilder(schema).set(0, 0).toKey());
  }

  @Test
  void unpairedSurrogateIsRefused() {
    RowBuilder builder = new RowBuilder(Schema.parse("sku STRING", "sku"));
    assertThatThrownBy(() -> builder.set(0, "a\uD83E")).hasMessageContaining("'sku'");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "stock >= 2|true",
        "stock>2|false",
        "stock <> 3 and note = 'it''s'|true",
        "price IS NULL|true",
        "price != 1|false",
        "price is not null|false",
        "stock > -1 AND stock < 2|false"
      })
  void comparisonsFollowSql(String text, boolean expected) {
    Schema schema =
        Schema.parse("sku STRING, stock BIGINT, note STRING, price DECIMAL(6,2)", "sku");
    RowBuilder builder =
        new RowBuilder(schema).set("sku", "milk").set("stock", 2).set("note", "it's");
    RowReader row = new RowReader(schema).wrap(builder.toKey(), builder.toValue());
    assertThat(ComparisonParser.parse(schema, text).stream().allMatch(term -> term.test(row)))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "stock = 1 OR stock = 2|joined by AND",
        "stock = 1 AND|joined by AND",
        "sku = milk|single quotes",
        "sku != NULL|write sku IS NULL or sku IS NOT NULL",
        "sku = null|IS NULL",
        "weight = 1|unknown column 'weight'"
      })
  void invalidComparisonNamesItsCause(String text, String expectedMessage) {
    Schema schema = Schema.parse("sku STRING, stock BIGINT", "sku");
    assertThatThrownBy(() -> ComparisonParser.parse(schema, text))
        .hasMessageContaining(expectedMessage);
  }
}
