package io.lodestar.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.storage.wal.SteppedEnvironment;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class FileDeleterTest {
  private static final int FILE_LENGTH = (int) (3 * FileDeleter.STEP_LENGTH);

  private final SteppedEnvironment environment = new SteppedEnvironment(new SplittableRandom(1));
  private final Disk disk = new LocalDisk();
  private final FileDeleter deleter = new DiskScheduler(environment, disk).getDeleter();
  @TempDir private Path directory;

  @Test
  void removesTheNameAtOnceAndFreesTheBlocksInSteps() throws IOException {
    Assumptions.assumeTrue(SystemCalls.IS_SUPPORTED);
    Path path = Files.write(directory.resolve("file"), new byte[FILE_LENGTH]);
    try (DiskFile observer = disk.openFile(path)) {
      deleter.deleteFile(path);
      assertThat(path).doesNotExist();
      for (int step = 0; step < 3; step++) {
        assertThat(observer.getSize()).isEqualTo(FILE_LENGTH - step * FileDeleter.STEP_LENGTH);
        assertThat(environment.runTask()).isTrue();
      }
      assertThat(environment.runTask()).isFalse();
    }
  }

  @Test
  void keepsTheContentOfHardAndSymbolicLinks() throws IOException {
    Path path = Files.write(directory.resolve("file"), new byte[FILE_LENGTH]);
    Path backup = Files.createLink(directory.resolve("backup"), path);
    deleter.deleteFile(path);
    deleter.deleteFile(Files.createSymbolicLink(directory.resolve("link"), backup));
    environment.runUntilIdle();

    assertThat(disk.listDirectory(directory)).containsExactly("backup");
    assertThat(backup).hasSize(FILE_LENGTH);
  }
}
