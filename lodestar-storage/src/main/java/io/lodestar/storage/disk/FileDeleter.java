package io.lodestar.storage.disk;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Frees the blocks of deleted files in steps. With online discard, freeing a gigabyte at once
 * stalls the device for tens of milliseconds. Thread-safe.
 */
public final class FileDeleter {
  private static final Logger LOG = LoggerFactory.getLogger(FileDeleter.class);
  public static final long STEP_LENGTH = 4 << 20;

  /** The backlog is 1 at this many files, or when they hold this fraction of the free space. */
  private static final int MAX_FILE_COUNT = 1024;

  private static final double MAX_FREE_SPACE_FRACTION = 0.5;

  private record UnlinkedFile(Path path, DiskFile file, long length) {}

  private final Disk disk;
  private final Executor queue;
  private final ArrayDeque<UnlinkedFile> files = new ArrayDeque<>();
  private long pendingLength;
  private volatile double backlog;

  FileDeleter(Disk disk, DiskScheduler scheduler) {
    this.disk = disk;
    queue = scheduler.newBackgroundQueue("disk-delete", IoClass.DELETION, () -> backlog);
  }

  /** Removes the name of a file at once, and frees its blocks later. Blocks. */
  public void deleteFile(Path path) throws IOException {
    deleteFile(path, disk.openFile(path));
  }

  /** Like {@link #deleteFile(Path)} for a file that is open. Closes it, also after a failure. */
  public void deleteFile(Path path, DiskFile file) throws IOException {
    long length;
    try {
      // Truncation would also empty the file under its other names.
      length = disk.hasOtherLinks(path) ? 0 : file.getSize();
      disk.deleteFile(path);
    } catch (IOException e) {
      closeFile(path, file);
      throw e;
    }
    var unlinked = new UnlinkedFile(path, file, length);
    synchronized (this) {
      files.add(unlinked);
      pendingLength += length;
      if (files.size() > 1) {
        return;
      }
    }
    queue.execute(() -> runStep(unlinked, length));
  }

  private void runStep(UnlinkedFile unlinked, long length) {
    long newLength = Math.max(0, length - STEP_LENGTH);
    long freeBytes = 0;
    try {
      freeBytes = disk.getFreeBytes(unlinked.path().resolveSibling(""));
      if (newLength > 0) {
        unlinked.file().truncate(newLength);
        // A journaling file system discards the blocks of a whole transaction together.
        unlinked.file().sync();
      }
    } catch (IOException e) {
      // Closing the file frees the rest.
      newLength = 0;
    }
    if (newLength == 0) {
      closeFile(unlinked.path(), unlinked.file());
    }
    synchronized (this) {
      pendingLength -= length - newLength;
      if (newLength == 0) {
        files.remove();
      }
      backlog =
          Math.max(
              (double) files.size() / MAX_FILE_COUNT,
              (double) pendingLength / (MAX_FREE_SPACE_FRACTION * (double) freeBytes + 1));
      UnlinkedFile next = files.peek();
      if (next != null) {
        long nextLength = newLength > 0 ? newLength : next.length();
        queue.execute(() -> runStep(next, nextLength));
      }
    }
  }

  private static void closeFile(Path path, DiskFile file) {
    try {
      file.close();
    } catch (IOException e) {
      LOG.warn("Cannot close {}", path, e);
    }
  }
}
