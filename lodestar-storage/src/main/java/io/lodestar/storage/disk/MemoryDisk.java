package io.lodestar.storage.disk;

import java.io.EOFException;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * A deterministic in-memory disk for tests and simulation. It can lose or tear unsynced writes,
 * fail operations, fill up, and have its bits flipped. A process crash needs no call: reopen the
 * files, and the unsynced writes are still there.
 */
public final class MemoryDisk implements Disk {
  /** What a {@link FaultInjector} can fail. */
  public enum Operation {
    CREATE,
    READ,
    WRITE,
    SYNC,
    RENAME,
    DELETE,
    SYNC_DIRECTORY
  }

  /** Runs before each operation, and fails it by throwing. */
  public interface FaultInjector {
    FaultInjector NONE = (operation, path) -> {};

    void beforeOperation(Operation operation, Path path) throws IOException;
  }

  /** An unsynced change of a directory, applied to the durable file names as a whole. */
  private record DirectoryChange(Path directory, Runnable effect) {}

  private final TreeMap<Path, MemoryInode> files = new TreeMap<>();
  private final TreeMap<Path, MemoryInode> durableFiles = new TreeMap<>();
  private final TreeSet<Path> directories = new TreeSet<>();
  private final List<DirectoryChange> unsyncedChanges = new ArrayList<>();
  private final TreeSet<Path> unreadablePaths = new TreeSet<>();
  private FaultInjector faultInjector = FaultInjector.NONE;
  private long readBytes;
  private long capacityBytes = Long.MAX_VALUE;

  /** Incremented by a power loss, which invalidates the open files. */
  private int bootCount;

  public synchronized void setFaultInjector(FaultInjector faultInjector) {
    this.faultInjector = faultInjector;
  }

  /** Fails opening, listing and deleting {@code path}, until its directory is renamed. */
  public synchronized void markUnreadable(Path path) {
    unreadablePaths.add(path);
  }

  /** Fails the writes that would make the files larger than {@code capacityBytes} in total. */
  public synchronized void setCapacityBytes(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  public synchronized boolean hasCapacityLimit() {
    return capacityBytes != Long.MAX_VALUE;
  }

  /** Keeps none, some or all of the unsynced sectors and directory changes, in any combination. */
  public synchronized void losePower(RandomGenerator random) {
    double[] writeProbabilities = {0, 0.5, 0.9, 1};
    losePower(random, writeProbabilities[random.nextInt(writeProbabilities.length)]);
  }

  /** Keeps each unsynced sector and directory change with {@code writeProbability}. */
  public synchronized void losePower(RandomGenerator random, double writeProbability) {
    for (DirectoryChange change : unsyncedChanges) {
      if (random.nextDouble() < writeProbability) {
        change.effect().run();
      }
    }
    unsyncedChanges.clear();
    durableFiles.values().forEach(inode -> inode.losePower(random, writeProbability));
    durableFiles.replaceAll((path, inode) -> inode.copy());
    files.clear();
    files.putAll(durableFiles);
    bootCount++;
    // A file system reuses space only once its release is durable, so a crash never overfills it.
    capacityBytes = Math.max(capacityBytes, getUsedBytes());
  }

  /** Returns a backup: an independent disk with the visible content of this one, all synced. */
  public synchronized MemoryDisk copy() {
    var copy = new MemoryDisk();
    files.forEach((path, inode) -> copy.files.put(path, inode.copy()));
    copy.durableFiles.putAll(copy.files);
    copy.directories.addAll(directories);
    return copy;
  }

  public synchronized void flipBit(Path file, long bitIndex) throws IOException {
    getInode(file).flipBit(bitIndex);
  }

  /** Returns the sorted paths of all files. */
  public synchronized List<Path> listAllFiles() {
    return List.copyOf(files.keySet());
  }

  /** Returns the total length of all reads so far. */
  public synchronized long getReadBytes() {
    return readBytes;
  }

  public synchronized long getUsedBytes() {
    return files.values().stream().mapToLong(MemoryInode::getSize).sum();
  }

  @Override
  public synchronized DiskFile createFile(Path file) throws IOException {
    faultInjector.beforeOperation(Operation.CREATE, file);
    checkDirectoryExists(getParent(file));
    if (!files.containsKey(file)) {
      var inode = new MemoryInode();
      files.put(file, inode);
      addChange(file, () -> durableFiles.put(file, inode));
    }
    getInode(file).truncate(0);
    return openFile(file);
  }

  @Override
  public synchronized DiskFile openFile(Path file) throws IOException {
    checkReadable(file);
    return new MemoryFile(file, getInode(file), bootCount);
  }

  @Override
  public synchronized boolean exists(Path path) {
    return files.containsKey(path) || directories.contains(path);
  }

  @Override
  public synchronized List<String> listDirectory(Path directory) throws IOException {
    checkDirectoryExists(directory);
    checkReadable(directory);
    return Stream.concat(files.keySet().stream(), directories.stream())
        .filter(path -> directory.equals(path.getParent()))
        .map(path -> path.getFileName().toString())
        .sorted()
        .toList();
  }

  @Override
  public synchronized void createDirectories(Path directory) {
    for (Path path = directory; path != null; path = path.getParent()) {
      directories.add(path);
    }
  }

  @Override
  public synchronized void renameFile(Path source, Path target) throws IOException {
    faultInjector.beforeOperation(Operation.RENAME, source);
    if (directories.remove(source)) {
      renameDirectory(source, target);
      return;
    }
    MemoryInode inode = getInode(source);
    files.remove(source);
    files.put(target, inode);
    addChange(
        target,
        () -> {
          durableFiles.remove(source);
          durableFiles.put(target, inode);
        });
  }

  @Override
  public synchronized void deleteFile(Path file) throws IOException {
    faultInjector.beforeOperation(Operation.DELETE, file);
    checkReadable(file);
    if (files.remove(file) != null) {
      addChange(file, () -> durableFiles.remove(file));
    } else if (directories.contains(file)) {
      if (!listDirectory(file).isEmpty()) {
        throw new DirectoryNotEmptyException(file.toString());
      }
      syncDirectory(file);
      directories.remove(file);
    }
  }

  @Override
  public synchronized void syncDirectory(Path directory) throws IOException {
    faultInjector.beforeOperation(Operation.SYNC_DIRECTORY, directory);
    for (DirectoryChange change : unsyncedChanges) {
      if (change.directory().equals(directory)) {
        change.effect().run();
      }
    }
    unsyncedChanges.removeIf(change -> change.directory().equals(directory));
  }

  @Override
  public synchronized long getFreeBytes(Path directory) {
    return Math.max(0, capacityBytes - getUsedBytes());
  }

  /** Supports a directory without subdirectories, and is durable at once. */
  private void renameDirectory(Path source, Path target) throws IOException {
    syncDirectory(source);
    directories.add(target);
    unreadablePaths.removeIf(path -> path.startsWith(source));
    for (Path file : listAllFiles()) {
      if (file.startsWith(source)) {
        Path renamed = target.resolve(file.getFileName());
        MemoryInode inode = getInode(file);
        files.remove(file);
        durableFiles.remove(file);
        files.put(renamed, inode);
        durableFiles.put(renamed, inode);
      }
    }
  }

  private void checkReadable(Path path) throws IOException {
    if (unreadablePaths.contains(path)) {
      throw new IOException(path + ": Input/output error");
    }
  }

  private void addChange(Path file, Runnable effect) {
    unsyncedChanges.add(new DirectoryChange(getParent(file), effect));
  }

  private MemoryInode getInode(Path file) throws NoSuchFileException {
    MemoryInode inode = files.get(file);
    if (inode == null) {
      throw new NoSuchFileException(file.toString());
    }
    return inode;
  }

  private void checkDirectoryExists(Path directory) throws NoSuchFileException {
    if (!directories.contains(directory)) {
      throw new NoSuchFileException(directory.toString());
    }
  }

  private static Path getParent(Path file) {
    return file.resolveSibling("");
  }

  private final class MemoryFile implements DiskFile {
    private final Path path;
    private final MemoryInode inode;
    private final int openingBootCount;
    private boolean closed;

    MemoryFile(Path path, MemoryInode inode, int openingBootCount) {
      this.path = path;
      this.inode = inode;
      this.openingBootCount = openingBootCount;
    }

    @Override
    public void read(long position, byte[] target, int offset, int length) throws IOException {
      synchronized (MemoryDisk.this) {
        beginOperation(Operation.READ);
        if (position + length > inode.getSize()) {
          throw new EOFException(
              path + " ends before the " + length + " bytes at position " + position);
        }
        inode.read(position, target, offset, length);
        readBytes += length;
      }
    }

    @Override
    public void write(long position, byte[] source, int offset, int length) throws IOException {
      synchronized (MemoryDisk.this) {
        beginOperation(Operation.WRITE);
        long growth = position + length - inode.getSize();
        long excess =
            growth <= 0 || capacityBytes == Long.MAX_VALUE ? 0 : growth - getFreeBytes(path);
        if (excess < length) {
          inode.write(position, source, offset, length - (int) Math.max(0, excess));
        }
        if (excess > 0) {
          throw new IOException("No space left on device: " + path);
        }
      }
    }

    @Override
    public void sync() throws IOException {
      synchronized (MemoryDisk.this) {
        checkOpen();
        try {
          faultInjector.beforeOperation(Operation.SYNC, path);
        } catch (IOException e) {
          inode.failSync();
          throw e;
        }
        inode.sync();
      }
    }

    @Override
    public long getSize() throws IOException {
      synchronized (MemoryDisk.this) {
        checkOpen();
        return inode.getSize();
      }
    }

    @Override
    public void truncate(long size) throws IOException {
      synchronized (MemoryDisk.this) {
        beginOperation(Operation.WRITE);
        inode.truncate(size);
      }
    }

    @Override
    public void close() {
      synchronized (MemoryDisk.this) {
        closed = true;
      }
    }

    private void beginOperation(Operation operation) throws IOException {
      checkOpen();
      faultInjector.beforeOperation(operation, path);
    }

    private void checkOpen() throws ClosedChannelException {
      if (closed || openingBootCount != bootCount) {
        throw new ClosedChannelException();
      }
    }
  }
}
