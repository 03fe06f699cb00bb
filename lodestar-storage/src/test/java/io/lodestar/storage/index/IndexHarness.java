package io.lodestar.storage.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.storage.disk.Disk;
import io.lodestar.storage.disk.DiskScheduler;
import io.lodestar.storage.wal.SteppedEnvironment;
import java.io.IOException;
import java.nio.file.Path;
import java.util.random.RandomGenerator;

/** An index on a stepped environment, which tests can restart. */
final class IndexHarness implements AutoCloseable {
  private final Disk disk;
  private final Path directory;
  private final RandomGenerator random;
  private IndexOptions options;
  private SteppedEnvironment environment;
  private ShardIndex index;

  IndexHarness(Disk disk, Path directory, IndexOptions options, RandomGenerator random)
      throws IOException {
    this.disk = disk;
    this.directory = directory;
    this.options = options;
    this.random = random;
    open();
  }

  /** Opens the index in a new environment. Tasks of the old one never run. */
  void open() throws IOException {
    environment = new SteppedEnvironment(random);
    index =
        new IndexFactory(environment, new DiskScheduler(environment, disk), options)
            .open(environment, directory);
  }

  /** Takes effect at the next {@link #open}. */
  void setOptions(IndexOptions newOptions) {
    options = newOptions;
  }

  ShardIndex getIndex() {
    return index;
  }

  SteppedEnvironment getEnvironment() {
    return environment;
  }

  void runTasks(int maxCount) {
    for (int i = 0; i < maxCount; i++) {
      environment.runTask();
    }
  }

  /** Flushes, and completes all merges. */
  void flush() {
    boolean[] isFlushed = {false};
    index.flush(() -> isFlushed[0] = true);
    environment.runOneSecond();
    environment.runOneSecond();
    assertThat(isFlushed[0]).as("flush completed").isTrue();
  }

  @Override
  public void close() {
    index.close();
  }
}
