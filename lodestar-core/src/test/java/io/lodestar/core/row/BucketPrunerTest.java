package io.lodestar.core.row;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lodestar.core.schema.Schema;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class BucketPrunerTest {
  private static final int BUCKET_COUNT = 4000;
  private static final Schema COMPOSITE =
      Schema.parse("note STRING, sku STRING, store INT, day DATE", "store", "sku", "day")
          .withBucketKey("store", "sku");

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          BOOLEAN       | TRUE                                  | true
          INT           | 7.0                                   | 7
          BIGINT        | -9223372036854775808                  | -9223372036854775808
          FLOAT         | 0.1                                   | 0.1
          FLOAT         | '-0.0'                                | 0.0
          DOUBLE        | '-0.0'                                | -0.0
          DOUBLE        | NaN                                   | NaN
          DECIMAL(10,2) | 1.5                                   | 1.50
          DECIMAL(30,2) | -1.500                                | -1.5
          STRING        | 'it''s, (a)'                          | it's, (a)
          BYTES         | 'AP8='                                | AP8=
          DATE          | 1969-12-31                            | 1969-12-31
          TIMESTAMP     | 2027-01-01T01:00:00.000001+01:00      | 2027-01-01T00:00:00.000001Z
          UUID          | 00112233-4455-6677-8899-AABBCCDDEEFF  | 00112233-4455-6677-8899-aabbccddeeff
          """)
  void selectsTheBucketOfTheStoredKey(String type, String literal, String stored) {
    Schema schema = Schema.parse("k " + type, "k");
    var builder = new RowBuilder(schema);
    builder.set(0, Values.parse(schema.getColumn(0), stored));
    RowReader row = new RowReader(schema).wrap(builder.toKey(), builder.toValue());
    for (String text : List.of("k = " + literal, "k in(" + literal + " , " + literal + ")")) {
      assertThat(ComparisonParser.parseFilter(schema, text)).allMatch(term -> term.test(row));
      assertThat(findBuckets(schema, text)).containsExactly(getBucket(schema, builder));
    }
  }

  @Test
  void combinesTheListsOfACompositeKey() {
    List<Integer> expected = new ArrayList<>();
    for (int store = 1; store <= 2; store++) {
      for (String sku : List.of("a", "")) {
        var builder = new RowBuilder(COMPOSITE);
        builder.set(1, sku);
        builder.set(2, store);
        builder.set(3, LocalDate.EPOCH);
        expected.add(getBucket(COMPOSITE, builder));
      }
    }
    assertThat(
            findBuckets(
                COMPOSITE,
                "sku IN ('a', '') AND note = 'x' AND store IN (2, 1, 1.5) AND store > 0"))
        .containsExactlyInAnyOrderElementsOf(expected);
    assertThat(findBuckets(COMPOSITE, "store IN (1.5)")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "store = 1",
        "store = 1 AND sku != 'a'",
        "store <= 1 AND sku = 'a'",
        "day = 2027-01-01"
      })
  void keepsAllBucketsWithoutTheWholeBucketKey(String text) {
    assertThat(findBuckets(COMPOSITE, text)).hasSize(BUCKET_COUNT);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "store IN ()",
        "store IN (1,)",
        "store IN (1",
        "store IN (1) OR store = 2",
        "store IN (1) AND"
      })
  void refusesAMalformedList(String text) {
    assertThatThrownBy(() -> findBuckets(COMPOSITE, text))
        .hasMessageContaining("COLUMN IN (VALUE, ...)");
  }

  @Test
  void refusesAListInTheConditionOfAWrite() {
    assertThatThrownBy(() -> ComparisonParser.parse(COMPOSITE, "store IN (1)"))
        .hasMessageContaining("cannot parse");
  }

  private static List<Integer> findBuckets(Schema schema, String text) {
    return BucketPruner.findBuckets(
        schema, BUCKET_COUNT, ComparisonParser.parseFilter(schema, text));
  }

  private static int getBucket(Schema schema, RowBuilder builder) {
    byte[] key = builder.toKey();
    return Schema.getBucket(schema.hashBucketKey(key, 0, key.length), BUCKET_COUNT);
  }
}
