package io.lodestar.storage.index.runs;

import io.lodestar.storage.disk.Disk;
import io.lodestar.storage.disk.DiskFile;
import io.lodestar.storage.disk.FileDeleter;
import io.lodestar.storage.disk.PendingCalls;
import io.lodestar.storage.index.engine.CorruptIndexException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Creates, opens and deletes the run files of one engine. It changes nothing once it is closed. */
final class RunDirectory {
  private static final Logger LOG = LoggerFactory.getLogger(RunDirectory.class);
  private static final Pattern FILE_NAME = Pattern.compile("(\\d{12})\\.run");

  private final Executor deletionExecutor;
  private final FileDeleter deleter;
  private final Disk disk;
  private final Path path;
  private final long pageCacheBytes;
  private final PendingCalls calls;
  private final Map<Long, RunFile> openFiles = new ConcurrentSkipListMap<>();

  private long nextFileId = 1;
  private boolean isClosed;

  /** Null if the file system has no direct I/O. */
  private @Nullable Disk directDisk;

  private volatile boolean usesDirectIo;

  /** Files bypass the page cache while their total length is at least {@code pageCacheBytes}. */
  RunDirectory(
      Disk disk,
      Path path,
      long pageCacheBytes,
      Executor deletionExecutor,
      FileDeleter deleter,
      PendingCalls calls) {
    this.calls = calls;
    this.deleter = deleter;
    this.deletionExecutor = deletionExecutor;
    this.disk = disk;
    this.path = path;
    this.pageCacheBytes = pageCacheBytes;
  }

  boolean usesDirectIo() {
    return usesDirectIo;
  }

  PendingCalls getCalls() {
    return calls;
  }

  Path getPath(long fileId) {
    return path.resolve(String.format(Locale.ROOT, "%012d.run", fileId));
  }

  synchronized long getNextFileId() {
    return nextFileId;
  }

  Collection<RunFile> getFiles() {
    return openFiles.values();
  }

  /** Repeats the deletions that have failed, and makes all deletions durable. */
  synchronized void syncDeletions() throws IOException {
    checkOpen();
    try (var _ = calls.beginCall()) {
      for (String name : disk.listDirectory(path)) {
        Matcher matcher = FILE_NAME.matcher(name);
        if (matcher.matches() && !openFiles.containsKey(Long.parseLong(matcher.group(1)))) {
          deleter.deleteFile(path.resolve(name));
        }
      }
      disk.syncDirectory(path);
    }
  }

  long getTotalLength() {
    return openFiles.values().stream().mapToLong(RunFile::getLength).sum();
  }

  long getFreeBytes() throws IOException {
    try (var _ = calls.beginCall()) {
      return disk.getFreeBytes(path);
    }
  }

  /** Returns a file during recovery, and keeps its first reference until {@link #endRecovery}. */
  synchronized RunFile openFile(long fileId) throws IOException {
    nextFileId = Math.max(nextFileId, fileId + 1);
    RunFile file = openFiles.get(fileId);
    if (file == null) {
      try {
        DiskFile diskFile = disk.openFile(getPath(fileId));
        file = new RunFile(this, fileId, diskFile, /* isDirect= */ false, diskFile.getSize());
      } catch (NoSuchFileException e) {
        throw new CorruptIndexException(getPath(fileId) + " is missing", e);
      }
      openFiles.put(fileId, file);
    }
    return file;
  }

  /** Deletes the files that hold no recovered run. */
  synchronized void endRecovery() throws IOException {
    directDisk = disk.supportsDirectIo(path) ? disk.withDirectIo() : null;
    for (String name : disk.listDirectory(path)) {
      Matcher matcher = FILE_NAME.matcher(name);
      if (matcher.matches()) {
        RunFile file = openFile(Long.parseLong(matcher.group(1)));
        openHandles(file);
        file.release();
      }
    }
    updateIoMode();
  }

  /** {@code bypassesCache} is for a file that no lookup is expected to read. */
  synchronized RunFile createFile(boolean bypassesCache) throws IOException {
    checkOpen();
    updateIoMode();
    long fileId = nextFileId++;
    Disk writeDisk = directDisk != null && (bypassesCache || usesDirectIo) ? directDisk : disk;
    DiskFile diskFile;
    try (var _ = calls.beginCall()) {
      diskFile = writeDisk.createFile(getPath(fileId));
    }
    RunFile file = new RunFile(this, fileId, diskFile, !writeDisk.equals(disk), 0);
    openFiles.put(fileId, file);
    return file;
  }

  /** Lets a complete file be read both through and past the page cache. */
  synchronized void openHandles(RunFile file) throws IOException {
    checkOpen();
    if (directDisk != null) {
      Disk secondDisk = file.isFirstHandleDirect() ? disk : directDisk;
      calls.runCall(() -> file.setSecondHandle(secondDisk.openFile(getPath(file.getId()))));
    }
  }

  /** Deletes a file in the background, because a lookup may have held its last reference. */
  void deleteFile(RunFile file) {
    deletionExecutor.execute(() -> unlinkFile(file));
  }

  synchronized void close() {
    isClosed = true;
    for (RunFile file : openFiles.values()) {
      closeFile(file, file.getSecondHandle());
      closeFile(file, file.getFirstHandle());
    }
  }

  private void updateIoMode() {
    usesDirectIo = directDisk != null && getTotalLength() >= pageCacheBytes;
  }

  private synchronized void unlinkFile(RunFile file) {
    if (!isClosed) {
      openFiles.remove(file.getId());
      closeFile(file, file.getSecondHandle());
      try (var _ = calls.beginCall()) {
        deleter.deleteFile(getPath(file.getId()), file.getFirstHandle());
      } catch (IOException e) {
        LOG.warn("Cannot delete {}; the next start deletes it", file, e);
      }
    }
  }

  private static void closeFile(RunFile file, @Nullable DiskFile diskFile) {
    try {
      if (diskFile != null) {
        diskFile.close();
      }
    } catch (IOException e) {
      LOG.warn("Cannot close {}", file, e);
    }
  }

  private void checkOpen() throws IOException {
    if (isClosed) {
      throw new IOException("index " + path + " is closed");
    }
  }
}
