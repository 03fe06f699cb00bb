package io.lodestar.storage.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import io.lodestar.core.security.PrivateFiles;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** The operating system's file system. */
public final class LocalDisk implements Disk {
  /** The JDK keeps a direct buffer per thread that is as large as its largest transfer. */
  private static final int MAX_TRANSFER_BYTES = 1 << 20;

  /** Longer than any block that a lookup reads, unless one row is. */
  private static final int MIN_PREFETCH_BYTES = 20 << 10;

  private final boolean usesDirectIo;

  public LocalDisk() {
    this(false);
  }

  private LocalDisk(boolean usesDirectIo) {
    this.usesDirectIo = usesDirectIo;
  }

  @Override
  public Disk withDirectIo() {
    return new LocalDisk(true);
  }

  @Override
  public boolean supportsDirectIo(Path directory) {
    Set<OpenOption> options = Set.of(CREATE, TRUNCATE_EXISTING, WRITE, DELETE_ON_CLOSE);
    // Opening is not enough: the JDK rejects transfers below the file system's block size.
    try (DiskFile file = new DirectFile(directory.resolve("direct-io.tmp"), options)) {
      file.write(0, new byte[1], 0, 1);
      return true;
    } catch (IOException | UnsupportedOperationException e) {
      return false;
    }
  }

  @Override
  public DiskFile createFile(Path file) throws IOException {
    return openChannel(file, Set.of(CREATE, TRUNCATE_EXISTING, READ, WRITE));
  }

  @Override
  public DiskFile openFile(Path file) throws IOException {
    return openChannel(file, Set.of(READ, WRITE));
  }

  /** Opens a file that need not be writable, and none of whose reads starts a readahead. */
  public static DiskFile openForReading(Path file) throws IOException {
    return new LocalFile(file, FileChannel.open(file), /* minPrefetchBytes= */ 0);
  }

  @Override
  public boolean exists(Path path) throws IOException {
    // Files.exists takes an I/O error for absence, on which callers delete or overwrite data.
    try {
      path.getFileSystem().provider().checkAccess(path);
      return true;
    } catch (NoSuchFileException e) {
      return false;
    }
  }

  @Override
  public List<String> listDirectory(Path directory) throws IOException {
    try (Stream<Path> children = Files.list(directory)) {
      return children.map(child -> child.getFileName().toString()).sorted().toList();
    } catch (UncheckedIOException e) {
      throw new IOException(directory + ": " + e.getMessage(), e);
    }
  }

  @Override
  public void createDirectories(Path directory) throws IOException {
    Path parent = directory.toAbsolutePath().getParent();
    if (parent != null && !Files.isDirectory(directory)) {
      createDirectories(parent);
      PrivateFiles.createDirectory(directory);
      syncDirectory(parent);
    }
  }

  @Override
  public void renameFile(Path source, Path target) throws IOException {
    Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
  }

  @Override
  public void deleteFile(Path file) throws IOException {
    Files.deleteIfExists(file);
  }

  @Override
  public boolean hasOtherLinks(Path file) throws IOException {
    return !SystemCalls.IS_SUPPORTED
        || Files.isSymbolicLink(file)
        || (int) Files.getAttribute(file, "unix:nlink") > 1;
  }

  @Override
  public void syncDirectory(Path directory) throws IOException {
    try (FileChannel channel = FileChannel.open(directory.toAbsolutePath(), READ)) {
      channel.force(true);
    }
  }

  @Override
  public long getFreeBytes(Path directory) {
    return directory.toFile().getUsableSpace();
  }

  private DiskFile openChannel(Path file, Set<OpenOption> options) throws IOException {
    return usesDirectIo
        ? new DirectFile(file, options)
        : new LocalFile(file, PrivateFiles.openChannel(file, options), MIN_PREFETCH_BYTES);
  }

  private record LocalFile(Path path, FileChannel channel, int minPrefetchBytes)
      implements DiskFile {
    @Override
    public void read(long position, byte[] target, int offset, int length) throws IOException {
      // A read that misses the page cache would start the kernel's readahead, whose requests of
      // several megabytes delay the WAL's fsync.
      if (length >= minPrefetchBytes) {
        LinuxCalls.prefetchRange(path, position, length);
      }
      for (int done = 0; done < length; ) {
        int count = channel.read(wrapRange(target, offset + done, length - done), position + done);
        if (count < 0) {
          throw new EOFException(
              path + " ends before the " + length + " bytes at position " + position);
        }
        done += count;
      }
    }

    @Override
    public void write(long position, byte[] source, int offset, int length) throws IOException {
      for (int done = 0; done < length; ) {
        done += channel.write(wrapRange(source, offset + done, length - done), position + done);
      }
    }

    @Override
    public void sync() throws IOException {
      channel.force(false);
    }

    @Override
    public void writeBack() {
      LinuxCalls.writeBack(path);
    }

    @Override
    public long getSize() throws IOException {
      return channel.size();
    }

    @Override
    public void truncate(long size) throws IOException {
      channel.truncate(size);
    }

    @Override
    public void close() throws IOException {
      channel.close();
    }

    private static ByteBuffer wrapRange(byte[] array, int offset, int length) {
      return ByteBuffer.wrap(array, offset, Math.min(length, MAX_TRANSFER_BYTES));
    }
  }
}
