package io.lodestar.storage.disk;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** One of the reads of {@link Disk#readAll}, into the start of {@code target}, and its outcome. */
public final class FileRead {
  final DiskFile file;
  final long position;
  final byte[] target;
  final int length;
  private @Nullable IOException failure;

  public FileRead(DiskFile file, long position, byte[] target, int length) {
    this.file = file;
    this.position = position;
    this.target = target;
    this.length = length;
  }

  /** Returns why the read failed, or null if it succeeded. */
  public @Nullable IOException getFailure() {
    return failure;
  }

  void readSynchronously() {
    try {
      file.read(position, target, 0, length);
    } catch (IOException e) {
      failure = e;
    }
  }
}
