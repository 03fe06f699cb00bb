package io.lodestar.client.internal.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lodestar.core.bytes.ByteWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WriteSorterTest {
  private record Entry(long sortKey, long position, byte[] write) {}

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"0, 1000", "1, 1000", "5000, 1", "5000, 30000", "5000, 100000000"})
  void sortsStablyAcrossRuns(int writeCount, int runLength) throws IOException {
    var random = new Random(1);
    long[] sortKeys = random.longs(500).toArray();
    List<Entry> entries = new ArrayList<>();
    try (var sorter = new WriteSorter(directory, runLength)) {
      for (int position = 0; position < writeCount; position++) {
        byte[] write = new byte[1 + random.nextInt(position % 100 == 0 ? 50_000 : 300)];
        random.nextBytes(write);
        entries.add(new Entry(sortKeys[random.nextInt(sortKeys.length)], position, write));
        var writer = new ByteWriter();
        writer.writeBytes(write);
        sorter.addWrite(entries.get(position).sortKey(), writer, position);
      }
      entries.sort(Comparator.comparingLong(Entry::sortKey));

      var expectedEntries = entries.iterator();
      sorter.readWrites(
          (array, offset, length, position) -> {
            Entry expected = expectedEntries.next();
            assertThat(position).isEqualTo(expected.position());
            assertThat(Arrays.copyOfRange(array, offset, offset + length))
                .isEqualTo(expected.write());
            return true;
          });
      assertThat(expectedEntries).isExhausted();
    }
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void stopsWhenTheConsumerDoesAndReadsOnlyOnce() throws IOException {
    try (var sorter = new WriteSorter(directory, 1000)) {
      var write = new ByteWriter();
      write.writeLong(1);
      for (int position = 0; position < 100; position++) {
        sorter.addWrite(-position, write, position);
      }
      List<Long> positions = new ArrayList<>();
      sorter.readWrites((array, offset, length, position) -> !positions.add(position));
      assertThat(positions).containsExactly(99L);
      assertThatThrownBy(() -> sorter.addWrite(0, write, 0)).hasMessageContaining("finished");
    }
  }
}
