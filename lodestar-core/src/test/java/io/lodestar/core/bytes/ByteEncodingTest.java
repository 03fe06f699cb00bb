package io.lodestar.core.bytes;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class ByteEncodingTest {
  @Test
  void varintsAndSizedSectionsRoundTrip() {
    RandomGenerator random = new SplittableRandom(1);
    for (int iteration = 0; iteration < 5000; iteration++) {
      long number = random.nextLong() >>> random.nextInt(64);
      byte[] section = new byte[random.nextInt(1 << random.nextInt(17))];
      random.nextBytes(section);
      ByteWriter output = new ByteWriter(1);
      int lengthOffset = output.reserve(1);
      output.writeBytes(section);
      output.finishSizedSection(lengthOffset);
      assertThat(output.getLength())
          .isEqualTo(Bytes.getVarIntLength(section.length) + section.length);
      output.writeVarLong(number);

      assertThat(Bytes.getVarInt(output.getArray(), 0)).isEqualTo(section.length);
      ByteReader input = new ByteReader(output.toByteArray());
      assertThat(input.readSizedBytes()).isEqualTo(section);
      assertThat(input.readVarLong()).isEqualTo(number);
      assertThat(input.hasRemaining()).isFalse();
    }
  }

  @Test
  void paddedTruncatedAndOversizedVarintsAreMalformed() {
    for (String hex : List.of("8100", "81", "ffffffff0f", "ffffffffffffffffffff01")) {
      ByteReader input = new ByteReader(HexFormat.of().parseHex(hex));
      assertThatThrownBy(input::readVarInt).as(hex).isInstanceOf(MalformedDataException.class);
    }
  }
}
