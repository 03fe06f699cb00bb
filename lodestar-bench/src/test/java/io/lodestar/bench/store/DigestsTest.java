package io.lodestar.bench.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

class DigestsTest {
  @Test
  void hashDependsOnEveryBitAndOnTheLengthButNotOnAdjacentBytes() {
    Set<Long> hashes = new HashSet<>();
    for (int length = 0; length <= 80; length++) {
      byte[] value = new byte[length];
      byte[] padded = new byte[length + 20];
      Arrays.fill(padded, (byte) -1);
      System.arraycopy(value, 0, padded, 10, length);
      long hash = Digests.hashBytes(0, value, 0, length);
      assertThat(Digests.hashBytes(0, padded, 10, length)).isEqualTo(hash);
      assertThat(hashes.add(hash)).isTrue();
      assertThat(hashes.add(Digests.hashBytes(1, value, 0, length))).isTrue();
      for (int bit = 0; bit < length * Byte.SIZE; bit++) {
        value[bit / Byte.SIZE] = (byte) (1 << (bit % Byte.SIZE));
        assertThat(hashes.add(Digests.hashBytes(0, value, 0, length))).isTrue();
        value[bit / Byte.SIZE] = 0;
      }
    }
  }
}
