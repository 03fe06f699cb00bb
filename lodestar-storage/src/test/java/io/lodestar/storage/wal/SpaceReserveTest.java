package io.lodestar.storage.wal;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.storage.disk.MemoryDisk;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class SpaceReserveTest {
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
