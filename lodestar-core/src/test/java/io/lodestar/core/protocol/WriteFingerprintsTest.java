package io.lodestar.core.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.core.json.JsonRequestParser;
import io.lodestar.core.schema.Schema;
import io.lodestar.core.schema.SchemaChange;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WriteFingerprintsTest {
  private static final Schema SCHEMA = Schema.parse("id BIGINT, stock INT, weight FLOAT", "id");
  private static final String ORIGINAL = "'if':'stock >= 2','if_exists':true";
  private static final String REORDERED = "'if_exists':true,'if':'stock >= 2'";

  @Test
  void orderOfConditionsIsNoDifference() {
    assertThat(computeFingerprint(ORIGINAL))
        .isEqualTo(computeFingerprint(REORDERED))
        .isNotEqualTo(computeFingerprint("'if':'stock >= 3','if_exists':true"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          INT          | DOUBLE | 7            | 7.5
          DOUBLE       | BIGINT | 7            | 8
          DECIMAL(5,2) | DOUBLE | 0.25         | 0.251
          STRING       | DATE   | '2027-01-10' | '2027-01-11'
          DATE         | STRING | '2027-01-10' | 'never'
          FLOAT        | INT    | 16777216     | 16777217
          """)
  void nameThatPassesToAColumnOfAnotherTypeIsNoDifference(
      String firstType, String secondType, String value, String otherValue) {
    Schema before = Schema.parse("id INT, a " + firstType + ", b " + secondType, "id");
    Schema after =
        before.withChanges(List.of(new SchemaChange.RenameColumns(Map.of("a", "b", "b", "a"))));
    String update = "{'op':'update','key':{'id':1},'set':{'a':%s}}";

    assertThat(computeFingerprint(after, update.formatted(value)))
        .isEqualTo(computeFingerprint(before, update.formatted(value)))
        .isNotEqualTo(computeFingerprint(after, update.formatted(otherValue)));
  }

  private static long computeFingerprint(String conditions) {
    return computeFingerprint(
        SCHEMA, "{'op':'upsert','row':{'id':1,'stock':1}," + conditions + "}");
  }

  private static long computeFingerprint(Schema schema, String operation) {
    byte[] json = operation.replace('\'', '"').getBytes(UTF_8);
    byte[] write = new JsonRequestParser(schema).parseOperation(json, 0, json.length).toByteArray();
    return WriteFingerprints.computeFingerprint(schema, write);
  }
}
