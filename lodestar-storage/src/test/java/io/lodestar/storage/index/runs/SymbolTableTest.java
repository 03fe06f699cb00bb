package io.lodestar.storage.index.runs;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.Bytes;
import io.lodestar.storage.index.engine.SymbolTable;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class SymbolTableTest {
  private static final String[] WORDS = {"warehouse ", "aisle ", "organic milk ", "\0\0\0\0\0\0\0"};

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void decodesEveryValueAtAnyOffset() {
    byte[] sample = generateBytes(50_000, 0.3);
    SymbolTable table = SymbolTrainer.trainTable(sample, sample.length);
    for (int round = 0; round < 20_000; round++) {
      byte[] source = generateBytes(random.nextInt(1 << random.nextInt(11)), random.nextDouble());
      int offset = random.nextInt(source.length + 1);
      int end = random.nextBoolean() ? source.length : random.nextInt(offset, source.length + 1);
      var encoded = new ByteWriter(0);
      table.encodeValue(source, offset, end - offset, encoded);
      assertThat(encoded.getLength()).isLessThanOrEqualTo((end - offset) * 33 / 32 + 3);

      var decoded = new ByteWriter(0);
      table.decodeValue(encoded.toByteArray(), 0, decoded);
      assertThat(decoded.toByteArray()).isEqualTo(Arrays.copyOfRange(source, offset, end));
    }
  }

  @Test
  void halvesRepetitiveValues() {
    byte[] sample = generateBytes(50_000, 0);
    var encoded = new ByteWriter();
    SymbolTrainer.trainTable(sample, sample.length)
        .encodeValue(generateBytes(10_000, 0), 0, 10_000, encoded);
    assertThat(encoded.getLength()).isLessThan(5000);
  }

  @Test
  void keepsNoBytesThatOccurOnce() {
    byte[] sample = generateBytes(50_000, 0);
    byte[] uniqueText = "Q7X9Z4K2".getBytes(US_ASCII);
    System.arraycopy(uniqueText, 0, sample, 1000, uniqueText.length);
    for (long symbol : SymbolTrainer.trainTable(sample, sample.length).getSymbols()) {
      byte[] bytes = new byte[Long.BYTES];
      Bytes.putLong(bytes, 0, symbol);
      assertThat(bytes).doesNotContain(uniqueText);
    }
  }

  private byte[] generateBytes(int length, double randomShare) {
    var output = new ByteWriter();
    while (output.getLength() < length) {
      if (random.nextDouble() < randomShare) {
        output.writeByte(random.nextInt(256));
      } else {
        output.writeBytes(WORDS[random.nextInt(WORDS.length)].getBytes(US_ASCII));
      }
    }
    return Arrays.copyOf(output.getArray(), length);
  }
}
