package io.lodestar.storage.wal;

import io.lodestar.storage.disk.Disk;
import io.lodestar.storage.disk.DiskFile;
import java.io.IOException;
import java.io.SyncFailedException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file of zeros that gives its space to the WAL when the disk is full, since the WAL has to write
 * before it can start or free a segment. Thread-safe; all methods but the getters block.
 */
final class SpaceReserve {
  /** A write that may be repeated after it has failed. */
  interface Write {
    void run() throws IOException;
  }

  private static final Logger LOG = LoggerFactory.getLogger(SpaceReserve.class);
  private static final String FILE_NAME = "reserve";

  /** A file with an unreadable inode can be neither deleted nor renamed. */
  private static final String REPLACEMENT_FILE_NAME = "replacement-reserve";

  private static final int FILL_STEP_BYTES = 1 << 20;

  /** Covers the rounding of a write to blocks. */
  private static final int BLOCK_BYTES = 4096;

  /** A process leaves this fraction of the file for the next start. */
  private static final int KEPT_SHARE_DIVISOR = 8;

  private final Disk disk;
  private final Path directory;

  /** The file in use, or null before the first access. */
  private @Nullable Path currentPath;

  private volatile boolean depleted;
  private volatile long sizeBytes;

  /** The size of the file when {@link #fill} last found it complete, or 0 after a release. */
  private long filledBytes;

  private long keptBytes;

  SpaceReserve(Disk disk, Path directory) {
    this.disk = disk;
    this.directory = directory;
  }

  /** Returns true from a release, or a failure to fill the file, until it can be filled again. */
  boolean isDepleted() {
    return depleted;
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  /**
   * Runs {@code write}. If it fails, this frees {@code byteCount} bytes and repeats it at once,
   * because the index and the other WALs would take any space that stayed free.
   */
  void runWrite(int byteCount, Write write) throws IOException {
    try {
      write.run();
    } catch (IOException e) {
      if (e instanceof SyncFailedException || !release(byteCount + BLOCK_BYTES, e)) {
        throw e;
      }
      write.run();
    }
  }

  /**
   * Extends the file by one step toward {@code targetBytes}, if {@code availableBytes} suffice for
   * all steps.
   */
  synchronized void fill(long targetBytes, long availableBytes) throws IOException {
    if (!depleted && filledBytes >= targetBytes) {
      return;
    }
    Path path = getPath();
    try {
      extendFile(path, targetBytes, availableBytes);
    } catch (IOException e) {
      // With less space, the failure may be that of a full disk, which needs the existing file.
      if (availableBytes < targetBytes) {
        throw e;
      }
      Path replacement =
          directory.resolve(path.endsWith(FILE_NAME) ? REPLACEMENT_FILE_NAME : FILE_NAME);
      try {
        extendFile(replacement, targetBytes, availableBytes);
      } catch (IOException replacementFailure) {
        deleteIfPossible(replacement);
        e.addSuppressed(replacementFailure);
        throw e;
      }
      LOG.warn("Replaced {} with {}: {}", path, replacement, e.toString());
      currentPath = replacement;
      deleteIfPossible(path);
    }
  }

  private Path getPath() {
    if (currentPath == null) {
      currentPath = directory.resolve(FILE_NAME);
      Path replacement = directory.resolve(REPLACEMENT_FILE_NAME);
      try {
        if (disk.exists(replacement)) {
          currentPath = replacement;
        }
      } catch (IOException e) {
        LOG.warn("Ignoring {}: {}", replacement, e.toString());
      }
    }
    return currentPath;
  }

  private void deleteIfPossible(Path path) {
    try {
      disk.deleteFile(path);
    } catch (IOException e) {
      LOG.debug("Cannot delete {}", path, e);
    }
  }

  private void extendFile(Path path, long targetBytes, long availableBytes) throws IOException {
    try (DiskFile file = disk.exists(path) ? disk.openFile(path) : disk.createFile(path)) {
      long size = file.getSize();
      sizeBytes = size;
      long missingBytes = targetBytes - size;
      depleted = missingBytes > Math.max(0, availableBytes);
      if (missingBytes <= 0) {
        disk.syncDirectory(directory);
        filledBytes = size;
        keptBytes = 0;
      } else if (!depleted) {
        byte[] zeros = new byte[(int) Math.min(missingBytes, FILL_STEP_BYTES)];
        file.write(size, zeros, 0, zeros.length);
        file.sync();
      }
    }
  }

  /** Returns whether any space was freed. */
  private synchronized boolean release(int byteCount, IOException cause) {
    Path path = getPath();
    if (!depleted) {
      LOG.warn("Taking space from {}, because a write failed: {}", path, cause.toString());
    }
    depleted = true;
    filledBytes = 0;
    try (DiskFile file = disk.openFile(path)) {
      long size = file.getSize();
      keptBytes = Math.max(keptBytes, size / KEPT_SHARE_DIVISOR);
      if (size <= keptBytes) {
        return false;
      }
      sizeBytes = Math.max(keptBytes, size - byteCount);
      file.truncate(sizeBytes);
      // Some file systems reuse the blocks only after a journal commit.
      file.sync();
      return true;
    } catch (IOException e) {
      cause.addSuppressed(e);
      return false;
    }
  }
}
