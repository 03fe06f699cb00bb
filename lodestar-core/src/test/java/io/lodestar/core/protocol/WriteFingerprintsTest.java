package io.lodestar.core.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.json.JsonRequestParser;
import io.lodestar.core.protocol.WriteFingerprints.Match;
import io.lodestar.core.schema.Schema;
import org.junit.jupiter.api.Test;

class WriteFingerprintsTest {
  private static final Schema SCHEMA = Schema.parse("id BIGINT, stock INT, weight FLOAT", "id");
  private static final String ORIGINAL = "'if':'stock >= 2','if_exists':true";
  private static final String REORDERED = "'if_exists':true,'if':'stock >= 2'";
  private static final long LEGACY_FINGERPRINT_OF_ORIGINAL = 666030057479348323L;

  @Test
  void orderOfConditionsIsNoDifference() {
    long fingerprint = createBatch(ORIGINAL).fingerprint();

    assertThat(compareWrite(REORDERED, fingerprint)).isEqualTo(Match.SAME);
    assertThat(compareWrite("'if':'stock >= 3','if_exists':true", fingerprint))
        .isEqualTo(Match.DIFFERENT);
  }

  @Test
  void fingerprintOfBuild4e0750ccMatchesInAnyOrder() {
    assertThat(compareWrite(ORIGINAL, LEGACY_FINGERPRINT_OF_ORIGINAL)).isEqualTo(Match.SAME);
    assertThat(compareWrite(REORDERED, LEGACY_FINGERPRINT_OF_ORIGINAL)).isEqualTo(Match.SAME);
  }

  @Test
  void writeWhoseConstantRelease020RoundedIsNotCalledDifferent() {
    assertThat(compareWrite("'if':'weight >= 0.30000000000000004'", 5070120208728862845L))
        .isEqualTo(Match.UNKNOWN);
  }

  @Test
  void unconditionalWriteDiffersFromLegacyFingerprintOfAnotherWrite() {
    assertThat(compareWrite("", LEGACY_FINGERPRINT_OF_ORIGINAL)).isEqualTo(Match.DIFFERENT);
  }

  private static Match compareWrite(String conditions, long storedFingerprint) {
    return WriteFingerprints.compareBatch(SCHEMA, createBatch(conditions), storedFingerprint);
  }

  private static WriteRequestBatch createBatch(String conditions) {
    byte[] json =
        ("{'op':'upsert','row':{'id':1,'stock':1}"
                + (conditions.isEmpty() ? "" : ",")
                + conditions
                + "}")
            .replace('\'', '"')
            .getBytes(UTF_8);
    byte[] write = new JsonRequestParser(SCHEMA).parseOperation(json, 0, json.length).toByteArray();
    var frame = new ByteWriter();
    frame.writeSizedBytes(write);
    long fingerprint = WriteFingerprints.computeFingerprint(SCHEMA, write);
    return new WriteRequestBatch(
        0,
        0,
        0,
        1,
        1,
        fingerprint,
        0,
        0,
        0,
        0,
        0,
        1,
        frame.getArray(),
        0,
        frame.getLength(),
        Long.MAX_VALUE);
  }
}
