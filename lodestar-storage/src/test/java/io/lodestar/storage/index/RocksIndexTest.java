package io.lodestar.storage.index;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lodestar.storage.disk.Disk;
import io.lodestar.storage.disk.LocalDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

final class RocksIndexTest extends IndexContract {
  @Override
  IndexOptions.Engine getEngine() {
    return IndexOptions.Engine.ROCKSDB;
  }

  @Override
  Disk getDisk() {
    return new LocalDisk();
  }

  @Override
  void crash(IndexHarness harness, RandomGenerator random) {
    // RocksDB writes to the real file system, so only the loss of the process is modeled.
    harness.close();
  }

  @Override
  List<Path> listDataFiles() throws IOException {
    Path path = directory.resolve("rocksdb");
    return getDisk().listDirectory(path).stream()
        .filter(name -> name.endsWith(".sst"))
        .map(path::resolve)
        .toList();
  }

  @Test
  void refusesDirectoryOfOtherEngine() throws IOException {
    openHarness(MEMORY_BYTES, new SplittableRandom(1)).close();
    IndexOptions options = new IndexOptions(IndexOptions.Engine.RUNS, MEMORY_BYTES);
    assertThatThrownBy(
            () -> new IndexHarness(getDisk(), directory, options, new SplittableRandom(1)))
        .hasMessageContaining("was written by 'rocksdb'");
  }
}
