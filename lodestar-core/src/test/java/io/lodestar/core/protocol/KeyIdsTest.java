package io.lodestar.core.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.security.Caller;
import java.util.List;
import org.junit.jupiter.api.Test;

class KeyIdsTest {
  private static final Caller CHECKOUT = new Caller("checkout", List.of());
  private static final Caller WAREHOUSE = new Caller("warehouse", List.of());
  private static final KeyIds OWN = KeyIds.ofOwnKey("order-1");
  private static final KeyIds FORWARDED = KeyIds.ofForwardedKey("checkout", "order-1");

  @Test
  void callerHasTheSameKeyDirectlyAndThroughNode() {
    assertThat(decodeId(FORWARDED, Caller.ofNode("node"))).isEqualTo(decodeId(OWN, CHECKOUT));
  }

  @Test
  void callerCannotReachTheKeyOfAnother() {
    assertThat(decodeId(OWN, CHECKOUT))
        .isNotIn(decodeId(OWN, WAREHOUSE), decodeId(FORWARDED, WAREHOUSE));
  }

  private static long decodeId(KeyIds key, Caller sender) {
    var frame = new ByteWriter();
    WriteRequestWriter.writeBatchHeader(
        frame, 0, 0, 0, 0, key.unscopedId(), 1, 2, key.scopedId(), 0, 0, 0, 0, 0);
    return WriteRequestBatch.read(new ByteReader(frame.toByteArray()), sender, 0).sessionId();
  }
}
