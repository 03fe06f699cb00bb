package io.lodestar.storage.wal;

import io.lodestar.storage.disk.Disk;
import io.lodestar.storage.disk.DiskFile;
import java.io.IOException;
import java.io.SyncFailedException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The files in the WAL's directory: segments, and spare files that become the next segments. An
 * fdatasync of an already written file needs no file system journal commit, which halves its
 * latency. All methods block, and are thread-safe.
 */
final class SegmentFiles {
  private static final String SEGMENT_SUFFIX = ".wal";
  private static final String SPARE_SUFFIX = ".spare";

  /** Tiering frees many segments at once, and the WAL needs as many again before the next time. */
  private static final int MAX_SPARE_COUNT = 64;

  private static final int ZERO_FILL_STEP_BYTES = 1 << 20;

  private final Disk disk;
  private final Path directory;
  private final int segmentSize;
  private final SpaceReserve reserve;
  private final Deque<Path> spareFiles = new ConcurrentLinkedDeque<>();
  private final AtomicInteger lastSpareId = new AtomicInteger();

  SegmentFiles(Disk disk, WalConfig config) {
    this.disk = disk;
    this.directory = config.directory();
    this.segmentSize = config.segmentSize();
    reserve = new SpaceReserve(disk, directory);
  }

  SpaceReserve getReserve() {
    return reserve;
  }

  /** Adopts the existing spare files, and returns the ascending sequences of the segments. */
  List<Integer> scanDirectory() throws IOException {
    disk.createDirectories(directory);
    syncDirectory();
    List<Integer> sequences = new ArrayList<>();
    for (String name : disk.listDirectory(directory)) {
      if (name.matches("[01]\\d{9}\\" + SEGMENT_SUFFIX)) {
        sequences.add(Integer.parseInt(name.substring(0, 10)));
      } else if (name.matches("[01]\\d{9}\\" + SPARE_SUFFIX)) {
        lastSpareId.set(Integer.parseInt(name.substring(0, 10)));
        adoptSpare(directory.resolve(name));
      }
    }
    return sequences;
  }

  Path getSegmentPath(int sequence) {
    return resolveName(sequence, SEGMENT_SUFFIX);
  }

  DiskFile openSegment(int sequence) throws IOException {
    return disk.openFile(getSegmentPath(sequence));
  }

  /** Durably creates a segment. Its header is synced before it gets its name. */
  DiskFile createSegment(SegmentHeader header) throws IOException {
    Path spare = spareFiles.poll();
    Path path = spare != null ? spare : newSparePath();
    DiskFile file = spare != null ? disk.openFile(path) : disk.createFile(path);
    try {
      file.write(0, header.encode(), 0, SegmentHeader.SIZE);
      syncFile(file);
      disk.renameFile(path, getSegmentPath(header.sequence()));
      syncDirectory();
      return file;
    } catch (IOException e) {
      try (file) {
        spareFiles.addFirst(path);
        throw e;
      }
    }
  }

  /** Durably removes a segment, so that removals in ascending order leave no gap after a crash. */
  void recycleSegment(Segment segment) throws IOException {
    segment.getFile().close();
    Path spare = newSparePath();
    disk.renameFile(getSegmentPath(segment.header.sequence()), spare);
    syncDirectory();
    adoptSpare(spare);
  }

  /** Deletes the spare files beyond {@code keptCount}. */
  void deleteSpares(int keptCount) throws IOException {
    for (Path path; spareFiles.size() > keptCount && (path = spareFiles.poll()) != null; ) {
      disk.deleteFile(path);
    }
  }

  boolean hasSpare() {
    return !spareFiles.isEmpty();
  }

  void createZeroFilledSpare() throws IOException {
    Path path = newSparePath();
    byte[] zeros = new byte[Math.min(segmentSize, ZERO_FILL_STEP_BYTES)];
    try (DiskFile file = disk.createFile(path)) {
      for (int offset = 0; offset < segmentSize; offset += zeros.length) {
        file.write(offset, zeros, 0, Math.min(zeros.length, segmentSize - offset));
        // One large writeback would delay the flushes of the log behind it.
        file.sync();
      }
    } catch (IOException e) {
      disk.deleteFile(path);
      throw e;
    }
    spareFiles.add(path);
  }

  long getSpareBytes() {
    return (long) spareFiles.size() * segmentSize;
  }

  long getFreeBytes() throws IOException {
    return disk.getFreeBytes(directory);
  }

  /** Syncs a file, and reports a failure by the type that must not be retried. */
  static void syncFile(DiskFile file) throws SyncFailedException {
    try {
      file.sync();
    } catch (IOException e) {
      throw toSyncFailure(e);
    }
  }

  private void syncDirectory() throws SyncFailedException {
    try {
      disk.syncDirectory(directory);
    } catch (IOException e) {
      throw toSyncFailure(e);
    }
  }

  private static SyncFailedException toSyncFailure(IOException cause) {
    var failure = new SyncFailedException("fsync failed: " + cause.getMessage());
    failure.initCause(cause);
    return failure;
  }

  private void adoptSpare(Path path) throws IOException {
    try (DiskFile file = disk.openFile(path)) {
      if (file.getSize() >= segmentSize && spareFiles.size() < MAX_SPARE_COUNT) {
        file.truncate(segmentSize + segmentSize / 8);
        spareFiles.add(path);
        return;
      }
    }
    disk.deleteFile(path);
  }

  private Path newSparePath() {
    return resolveName(lastSpareId.incrementAndGet(), SPARE_SUFFIX);
  }

  private Path resolveName(int number, String suffix) {
    return directory.resolve(String.format(Locale.ROOT, "%010d%s", number, suffix));
  }
}
