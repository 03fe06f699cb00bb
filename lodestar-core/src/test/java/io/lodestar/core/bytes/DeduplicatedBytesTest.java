package io.lodestar.core.bytes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DeduplicatedBytesTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 4095, 4096, 4097, 100_000})
  void returnsItsInput(int length) {
    for (byte[] bytes : new byte[][] {new byte[length], generateBytes(length)}) {
      var deduplicated = new DeduplicatedBytes(bytes.clone());

      assertThat(deduplicated.getLength()).isEqualTo(length);
      assertThat(deduplicated.toByteArray()).isEqualTo(bytes);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"c%d INT", "orders_in_category_%03d_30d BIGINT", "a%0127d BYTES"})
  void sharesColumnDefinitionsAtAnyOffset(String format) throws IllegalAccessException {
    byte[] text =
        IntStream.range(0, 1000).mapToObj(format::formatted).collect(joining(", ")).getBytes(UTF_8);
    var states = new DeduplicatedBytes[100];
    for (int index = 0; index < states.length; index++) {
      var state = new ByteWriter();
      state.writeBytes(generateBytes(index));
      state.writeBytes(text);
      state.writeBytes(generateBytes(100));
      states[index] = new DeduplicatedBytes(state.toByteArray());
    }

    assertThat((RetainedArrays.countBytes(states) - text.length) / states.length).isLessThan(8192);
  }

  private byte[] generateBytes(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }
}
