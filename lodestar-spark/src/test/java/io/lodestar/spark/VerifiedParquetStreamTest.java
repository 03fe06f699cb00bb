package io.lodestar.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.apache.iceberg.inmemory.InMemoryInputFile;
import org.junit.jupiter.api.Test;

class VerifiedParquetStreamTest {
  private static final int MAGIC_LENGTH = 4;

  @Test
  void readsTheFilesOfEveryRelease() throws IOException {
    for (Path file : listStoredFiles()) {
      byte[] content = Files.readAllBytes(file);
      assertThat(readFile(content)).as(file.toString()).isEqualTo(content);
    }
  }

  /** Parquet's reader itself compares the magic numbers. */
  @Test
  void detectsAFlippedBitInEveryByte() throws IOException {
    byte[] content = Files.readAllBytes(listStoredFiles().get(0));
    for (int offset = MAGIC_LENGTH; offset < content.length - MAGIC_LENGTH; offset++) {
      byte[] damaged = content.clone();
      damaged[offset] ^= (byte) (1 << (offset % 8));
      assertThatIOException().as("offset %d", offset).isThrownBy(() -> readFile(damaged));
    }
  }

  @Test
  void detectsTruncation() throws IOException {
    byte[] content = Files.readAllBytes(listStoredFiles().get(0));
    for (int length : new int[] {1, 8, content.length / 2, content.length - 1}) {
      assertThatIOException().isThrownBy(() -> readFile(Arrays.copyOf(content, length)));
    }
  }

  private static byte[] readFile(byte[] content) throws IOException {
    try (var stream = new VerifiedParquetStream(new InMemoryInputFile(content))) {
      return stream.readAllBytes();
    }
  }

  private static List<Path> listStoredFiles() throws IOException {
    try (Stream<Path> paths =
        Files.walk(Path.of("../lodestar-integration-test/src/test/fixtures"))) {
      List<Path> files =
          paths.filter(path -> path.toString().endsWith(".parquet")).sorted().toList();
      assertThat(files).isNotEmpty();
      return files;
    }
  }
}
