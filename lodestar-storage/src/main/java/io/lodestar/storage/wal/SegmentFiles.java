package io.lodestar.storage.wal;

import io.lodestar.storage.disk.Disk;
import io.lodestar.storage.disk.DiskFile;
import io.lodestar.storage.disk.DiskScheduler;
import io.lodestar.storage.disk.FileDeleter;
import io.lodestar.storage.disk.IoClass;
import java.io.IOException;
import java.io.SyncFailedException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files in the WAL's directory: segments, and spare files that become the next segments. An
 * fdatasync of an already written file needs no file system journal commit, which halves its
 * latency. All methods block, and are thread-safe.
 */
final class SegmentFiles {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentFiles.class);
  private static final String SEGMENT_SUFFIX = ".wal";
  private static final String SPARE_SUFFIX = ".spare";

  /** Tiering frees many segments at once, and the WAL needs as many again before the next time. */
  private static final int MAX_SPARE_COUNT = 64;

  /**
   * The backlog while there is no spare file. It stays well below 1, because the WAL then appends
   * to a new file, which is slower but does not write each byte twice.
   */
  private static final double NO_SPARE_BACKLOG = 0.35;

  private static final byte[] ZEROS = new byte[DiskScheduler.REQUEST_LENGTH];

  private interface Read<T> {
    T run() throws IOException;
  }

  private record IncompleteSpare(Path path, DiskFile file) {}

  private final Disk disk;
  private final Path directory;
  private final int segmentSize;
  private final SpaceReserve reserve;
  private final Deque<Path> spareFiles = new ConcurrentLinkedDeque<>();
  private final AtomicInteger lastSpareId = new AtomicInteger();

  private final FileDeleter deleter;
  private final Executor executor;

  /** Writes zeros, which the page cache need not hold. */
  private Disk uncachedDisk;

  /** The spare file that is being filled. Confined to the executor. */
  private @Nullable IncompleteSpare incompleteSpare;

  private volatile boolean needsSpare;

  SegmentFiles(DiskScheduler scheduler, WalConfig config) {
    disk = scheduler.getDisk();
    uncachedDisk = disk;
    deleter = scheduler.getDeleter();
    executor =
        scheduler.newBackgroundQueue(
            "wal-files", IoClass.WAL_FILES, () -> spareFiles.isEmpty() ? NO_SPARE_BACKLOG : 0);
    this.directory = config.directory();
    this.segmentSize = config.segmentSize();
    reserve = new SpaceReserve(disk, directory);
  }

  /** Returns the executor for all work on the files but that of a flush. */
  Executor getExecutor() {
    return executor;
  }

  WalId getWalId() {
    return new WalId(disk, directory);
  }

  SpaceReserve getReserve() {
    return reserve;
  }

  /** Adopts the existing spare files, and returns the ascending sequences of the segments. */
  List<Integer> scanDirectory() throws IOException {
    disk.createDirectories(directory);
    syncDirectory();
    if (disk.supportsDirectIo(directory)) {
      uncachedDisk = disk.withDirectIo();
    }
    List<Integer> sequences = new ArrayList<>();
    for (String name : runRead(directory, () -> disk.listDirectory(directory))) {
      if (name.matches("[01]\\d{9}\\" + SEGMENT_SUFFIX)) {
        sequences.add(Integer.parseInt(name.substring(0, 10)));
      } else if (name.matches("[01]\\d{9}\\" + SPARE_SUFFIX)) {
        lastSpareId.set(Integer.parseInt(name.substring(0, 10)));
        try {
          adoptSpare(directory.resolve(name));
        } catch (IOException e) {
          LOG.warn("Ignoring the spare file {}: {}", directory.resolve(name), e.toString());
        }
      }
    }
    return sequences;
  }

  Path getSegmentPath(int sequence) {
    return resolveName(sequence, SEGMENT_SUFFIX);
  }

  DiskFile openSegment(int sequence) throws IOException {
    Path path = getSegmentPath(sequence);
    return runRead(path, () -> disk.openFile(path));
  }

  long getSegmentSize(int sequence, DiskFile file) throws IOException {
    return runRead(getSegmentPath(sequence), file::getSize);
  }

  /** Fills the start of {@code target} from {@code file}, the segment with {@code sequence}. */
  void readSegment(int sequence, DiskFile file, int offset, byte[] target, int length)
      throws UnreadableWalException {
    try {
      file.read(offset, target, 0, length);
    } catch (IOException e) {
      throw new UnreadableWalException(getSegmentPath(sequence), e);
    }
  }

  /**
   * A permission or the limit on open files is no fault of the WAL, and a new one would not help.
   */
  private static <T> T runRead(Path path, Read<T> read) throws IOException {
    try {
      return read.run();
    } catch (IOException e) {
      boolean isSetupError =
          e instanceof AccessDeniedException
              || String.valueOf(e.getMessage()).contains("Too many open files");
      throw isSetupError ? e : new UnreadableWalException(path, e);
    }
  }

  /** Deletes the oldest first, so that an interruption leaves a WAL that recovery finds damaged. */
  void deleteSegments() throws IOException {
    try {
      for (int sequence : scanDirectory()) {
        disk.deleteFile(getSegmentPath(sequence));
        syncDirectory();
      }
    } catch (IOException e) {
      renameDirectory(e);
    }
  }

  /** A file with an unreadable inode can be neither deleted nor renamed, but its directory can. */
  private void renameDirectory(IOException cause) throws IOException {
    Path target;
    int number = 0;
    do {
      target = directory.resolveSibling(directory.getFileName() + ".unreadable-" + ++number);
    } while (disk.exists(target));
    disk.renameFile(directory, target);
    disk.syncDirectory(directory.resolveSibling(""));
    LOG.warn("Renamed {} to {}, which can be deleted: {}", directory, target, cause.toString());
  }

  /** Durably creates a segment. Its header is synced before it gets its name. */
  DiskFile createSegment(SegmentHeader header) throws IOException {
    Path spare = spareFiles.poll();
    Path path = spare != null ? spare : newSparePath();
    DiskFile file = spare != null ? disk.openFile(path) : disk.createFile(path);
    try (file) {
      file.write(0, header.encode(), 0, SegmentHeader.SIZE);
      syncFile(file);
      disk.renameFile(path, getSegmentPath(header.sequence()));
    } catch (IOException e) {
      spareFiles.addFirst(path);
      throw e;
    }
    syncDirectory();
    if (needsSpare) {
      executor.execute(this::startSpareIfNeeded);
    }
    return openSegment(header.sequence());
  }

  /** Durably removes a segment, so that removals in ascending order leave no gap after a crash. */
  void recycleSegment(WalSegment segment) throws IOException {
    adoptSpare(renameToSpare(segment));
  }

  /** Like {@link #recycleSegment}, but durably deletes the file. */
  void deleteSegment(WalSegment segment) throws IOException {
    // The deleter truncates the file, which a power loss must not turn into a short segment.
    deleter.deleteFile(renameToSpare(segment));
    syncDirectory();
  }

  private Path renameToSpare(WalSegment segment) throws IOException {
    segment.getFile().close();
    Path spare = newSparePath();
    disk.renameFile(getSegmentPath(segment.header.sequence()), spare);
    syncDirectory();
    return spare;
  }

  /** Deletes the spare files beyond {@code keptCount}. */
  void deleteSpares(int keptCount) throws IOException {
    for (Path path; spareFiles.size() > keptCount && (path = spareFiles.poll()) != null; ) {
      try {
        deleter.deleteFile(path);
      } catch (IOException e) {
        // An erasure must find it.
        if (disk.exists(path)) {
          spareFiles.add(path);
        }
        throw e;
      }
    }
  }

  /** Decides whether a file is zero-filled whenever no spare is left. Called on the executor. */
  void setSpareNeeded(boolean isNeeded) {
    needsSpare = isNeeded;
    startSpareIfNeeded();
  }

  /** Abandons the incomplete spare file. Called on the executor. */
  void close() {
    needsSpare = false;
    discardIncompleteSpare();
  }

  private void startSpareIfNeeded() {
    if (needsSpare && incompleteSpare == null && spareFiles.isEmpty()) {
      Path path = newSparePath();
      try {
        incompleteSpare = new IncompleteSpare(path, uncachedDisk.createFile(path));
        executor.execute(this::fillSpare);
      } catch (IOException e) {
        LOG.debug("Cannot create {}", path, e);
      }
    }
  }

  /** Writes one request of zeros. */
  private void fillSpare() {
    IncompleteSpare spare = incompleteSpare;
    if (spare == null) {
      return;
    }
    try {
      long size = spare.file().getSize();
      if (size < segmentSize) {
        spare.file().write(size, ZEROS, 0, (int) Math.min(ZEROS.length, segmentSize - size));
        spare.file().writeBack();
        executor.execute(this::fillSpare);
        return;
      }
      spare.file().sync();
      spare.file().close();
      spareFiles.add(spare.path());
      incompleteSpare = null;
    } catch (IOException e) {
      LOG.debug("Cannot zero-fill {}", spare.path(), e);
      discardIncompleteSpare();
    }
  }

  private void discardIncompleteSpare() {
    IncompleteSpare spare = incompleteSpare;
    incompleteSpare = null;
    try {
      if (spare != null) {
        deleter.deleteFile(spare.path(), spare.file());
      }
    } catch (IOException e) {
      LOG.debug("Cannot delete a spare file in {}; the next start deletes it", directory, e);
    }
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
    deleter.deleteFile(path);
  }

  private Path newSparePath() {
    return resolveName(lastSpareId.incrementAndGet(), SPARE_SUFFIX);
  }

  private Path resolveName(int number, String suffix) {
    return directory.resolve(String.format(Locale.ROOT, "%010d%s", number, suffix));
  }
}
