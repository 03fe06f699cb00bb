package io.lodestar.cli.data;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class LineReaderTest {
  private static final int MAX_LINE_BYTES = 150_000;

  @Test
  void returnsEachLineOrMarksItTooLongWhateverTheReadSizes() throws IOException {
    var random = new Random(1);
    int[] lengths = {
      0, 1, 70, 65_535, 65_536, MAX_LINE_BYTES, MAX_LINE_BYTES + 1, 3 * MAX_LINE_BYTES
    };
    for (int round = 0; round < 50; round++) {
      List<String> lines =
          random
              .ints(12, 0, lengths.length)
              .mapToObj(index -> Character.toString('a' + index).repeat(lengths[index]))
              .toList();
      String text =
          String.join("\n", lines)
              + (lines.getLast().isEmpty() || random.nextBoolean() ? "\n" : "");
      var input =
          new ByteArrayInputStream(text.getBytes(StandardCharsets.US_ASCII)) {
            @Override
            public synchronized int read(byte[] array, int offset, int length) {
              return super.read(array, offset, Math.min(length, 1 << random.nextInt(18)));
            }
          };
      var reader = new LineReader(input, MAX_LINE_BYTES, () -> {});
      for (String expected : lines) {
        assertThat(reader.readLine()).isTrue();
        assertThat(reader.isTooLong()).isEqualTo(expected.length() > MAX_LINE_BYTES);
        if (!reader.isTooLong()) {
          assertThat(
                  new String(
                      reader.getArray(),
                      reader.getOffset(),
                      reader.getLength(),
                      StandardCharsets.US_ASCII))
              .isEqualTo(expected);
        }
      }
      assertThat(reader.readLine()).isFalse();
    }
  }
}
