package io.lodestar.core.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.core.json.JsonRequestParser;
import io.lodestar.core.schema.Schema;
import org.junit.jupiter.api.Test;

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

  private static long computeFingerprint(String conditions) {
    byte[] json =
        ("{'op':'upsert','row':{'id':1,'stock':1}"
                + (conditions.isEmpty() ? "" : ",")
                + conditions
                + "}")
            .replace('\'', '"')
            .getBytes(UTF_8);
    byte[] write = new JsonRequestParser(SCHEMA).parseOperation(json, 0, json.length).toByteArray();
    return WriteFingerprints.computeFingerprint(SCHEMA, write);
  }
}
