package io.lodestar.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class DirectFileTest {
  @Test
  void readsUnalignedRangesOfUnalignedAppends(@TempDir Path directory) throws IOException {
    Assumptions.assumeTrue(Set.of("ext4", "xfs").contains(Files.getFileStore(directory).type()));
    RandomGenerator random = new SplittableRandom(1);
    byte[] expected = new byte[3_000_001];
    random.nextBytes(expected);
    Disk disk = new LocalDisk().withDirectIo();
    Path path = directory.resolve("file");
    try (DiskFile file = disk.createFile(path)) {
      for (int position = 0, length; position < expected.length; position += length) {
        length = Math.min(expected.length - position, random.nextInt(1 << random.nextInt(21)));
        file.write(position, expected, position, length);
        if (random.nextInt(8) == 0) {
          file.sync();
        }
      }
      file.sync();
    }
    assertThat(Files.readAllBytes(path)).isEqualTo(expected);
    try (DiskFile file = disk.openFile(path)) {
      for (int i = 0; i < 50; i++) {
        int position = random.nextInt(expected.length);
        byte[] actual = new byte[Math.min(expected.length - position, 1 << random.nextInt(22))];
        file.read(position, actual, 0, actual.length);
        assertThat(actual)
            .isEqualTo(Arrays.copyOfRange(expected, position, position + actual.length));
      }
      assertThatThrownBy(() -> file.read(expected.length - 1, new byte[2], 0, 2))
          .isInstanceOf(EOFException.class);
    }
  }
}
