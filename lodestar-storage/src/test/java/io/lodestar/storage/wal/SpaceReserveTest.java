package io.lodestar.storage.wal;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.storage.disk.DiskFile;
import io.lodestar.storage.disk.MemoryDisk;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class SpaceReserveTest {
  @Test
  void unreadableFileIsReplacedAndItsReplacementIsUsedAfterRestart() throws IOException {
    var disk = new MemoryDisk();
    disk.createDirectories(WalFixture.DIRECTORY);
    new SpaceReserve(disk, WalFixture.DIRECTORY).fill(8192, 8192);
    disk.markUnreadable(WalFixture.DIRECTORY.resolve("reserve"));

    var reserve = new SpaceReserve(disk, WalFixture.DIRECTORY);
    reserve.fill(8192, 8192);
    assertThat(reserve.isDepleted()).isFalse();

    disk.setCapacityBytes(disk.getUsedBytes());
    try (DiskFile file = disk.createFile(WalFixture.DIRECTORY.resolve("segment"))) {
      new SpaceReserve(disk, WalFixture.DIRECTORY)
          .runWrite(100, () -> file.write(0, new byte[100], 0, 100));
      assertThat(file.getSize()).isEqualTo(100);
    }
  }

  /** The target falls when the WAL has freed its segments. */
  @Test
  void depletionEndsWhenTheTargetFallsToTheSizeOfTheFile() throws IOException {
    var disk = new MemoryDisk();
    disk.createDirectories(WalFixture.DIRECTORY);
    var reserve = new SpaceReserve(disk, WalFixture.DIRECTORY);
    reserve.fill(1000, 1000);
    reserve.fill(1000, 0);
    assertThat(reserve.isDepleted()).isFalse();
    reserve.fill(2000, 0);
    assertThat(reserve.isDepleted()).isTrue();

    reserve.fill(1000, 0);

    assertThat(reserve.isDepleted()).isFalse();
  }
}
