package io.lodestar.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.core.protocol.KeyIdentity;
import java.time.Instant;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class IdempotencyKeysTest {
  @Test
  void generatedKeyIsUuidOfVersion7WithTheCurrentTime() {
    long startMillis = System.currentTimeMillis();
    String key = IdempotencyKeys.generateKey();

    assertThat(UUID.fromString(key).version()).isEqualTo(7);
    assertThat(KeyIdentity.parseCreationMillis(key))
        .isBetween(startMillis, System.currentTimeMillis());
    assertThat(IdempotencyKeys.generateKey()).isNotEqualTo(key);
  }

  @Test
  void formattedKeyStatesItsTime() {
    String key = IdempotencyKeys.formatKey(Instant.ofEpochMilli(1645557742001L), "order/1");

    assertThat(key).isEqualTo("2022-02-22T19:22:22.001Z/order/1");
    assertThat(KeyIdentity.parseCreationMillis(key)).isEqualTo(1645557742001L);
  }
}
