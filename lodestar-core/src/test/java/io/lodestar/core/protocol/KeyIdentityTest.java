package io.lodestar.core.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.security.Caller;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyIdentityTest {
  private static final Caller CHECKOUT = new Caller("checkout", List.of());
  private static final Caller WAREHOUSE = new Caller("warehouse", List.of());
  private static final KeyIdentity OWN = KeyIdentity.ofOwnKey("order-1");
  private static final KeyIdentity FORWARDED = KeyIdentity.ofForwardedKey("checkout", "order-1");

  @Test
  void callerHasTheSameKeyDirectlyAndThroughNode() {
    assertThat(decodeId(FORWARDED, Caller.ofNode("node"))).isEqualTo(decodeId(OWN, CHECKOUT));
  }

  @Test
  void callerCannotReachTheKeyOfAnother() {
    assertThat(decodeId(OWN, CHECKOUT))
        .isNotIn(decodeId(OWN, WAREHOUSE), decodeId(FORWARDED, WAREHOUSE));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "017f22e2-79b0-7cc3-98c4-dc0c0c07398f",
        "017F22E2-79B0-7CC3-98C4-DC0C0C07398F",
        "1645557742000/order/1",
        "2022-02-22T19:22:22Z/order-1",
        "2022-02-22T14:22:22.000999-05:00/order-1"
      })
  void keyStatesItsCreationTime(String key) {
    // The UUID is the example of RFC 9562, appendix A.6.
    assertThat(KeyIdentity.parseCreationMillis(key)).isEqualTo(1645557742000L);
    assertThat(KeyIdentity.parseCreationMillis(KeyIdentity.formatElementKey(key, 12)))
        .isEqualTo(1645557742000L);
    assertThat(KeyIdentity.parseCreationMillis(KeyIdentity.formatLegacyFirstElementKey(key)))
        .isEqualTo(KeyIdentity.UNTIMED);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "order-1",
        "orders/1",
        "919108f7-52d1-4320-9bac-f847db4148a8",
        "017f22e2-79b0-7cc3-98c4-dc0c0c07398f0",
        "1645557742/seconds",
        "1645557742000000/microseconds",
        "2022-02-22T19:22:22/no-offset",
        "2022-02-22/date",
        "2022-02-22T19:22:22Z",
        "2022-02-22T19:22:22Z/",
        "1969-02-22T19:22:22Z/negative",
        "+999999999-02-22T19:22:22Z/overflow"
      })
  void otherKeyIsUntimed(String key) {
    assertThat(KeyIdentity.parseCreationMillis(key)).isEqualTo(KeyIdentity.UNTIMED);
    assertThat(KeyIdentity.parseCreationMillis(KeyIdentity.formatElementKey(key, 12)))
        .isEqualTo(KeyIdentity.UNTIMED);
  }

  private static long decodeId(KeyIdentity key, Caller sender) {
    var frame = new ByteWriter();
    WriteRequestWriter.writeBatchHeader(
        frame, 0, 0, 0, 0, key.id(), key.creationMillis(), 2, key.isScoped(), 0, 0, 0);
    return WriteRequestBatch.read(new ByteReader(frame.toByteArray()), sender, 0).sessionId();
  }
}
