package io.lodestar.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalDiskTest {
  @Test
  void doesNotTakeAnErrorForAbsence(@TempDir Path directory) throws IOException {
    Disk disk = new LocalDisk();
    // Unlike a permission, a loop of links also fails for root.
    Path loop = Files.createSymbolicLink(directory.resolve("loop"), Path.of("loop"));

    assertThat(disk.exists(directory)).isTrue();
    assertThat(disk.exists(directory.resolve("absent/MANIFEST"))).isFalse();
    assertThatThrownBy(() -> disk.exists(loop.resolve("MANIFEST"))).isInstanceOf(IOException.class);
  }
}
