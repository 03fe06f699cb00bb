package io.lodestar.history.blob;

import static java.util.Objects.requireNonNull;

import io.lodestar.core.security.PrivateFiles;
import io.lodestar.storage.disk.Disk;
import io.lodestar.storage.disk.DiskFile;
import io.lodestar.storage.disk.DiskScheduler;
import io.lodestar.storage.disk.FileDeleter;
import io.lodestar.storage.disk.LocalDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.apache.iceberg.io.FileInfo;
import org.apache.iceberg.io.PositionOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * Stores objects as files below a root directory. Prefixes are directories. A root that has
 * disappeared, like an unmounted volume, is an outage and not an empty store.
 */
final class LocalFileIO extends SimpleFileIO {
  private static final long serialVersionUID = 1L;

  private static final Disk DISK = new LocalDisk();

  private final String root;
  private final transient @Nullable FileDeleter deleter;

  /** Without a {@code deleter}, large files are freed at once. */
  LocalFileIO(Path root, @Nullable FileDeleter deleter) {
    this.deleter = deleter;
    this.root = root.toString();
  }

  void createRoot() {
    try {
      createDirectoriesDurably(Path.of(root));
    } catch (IOException e) {
      throw new UncheckedIOException("cannot create the blob directory " + root, e);
    }
  }

  @Override
  long findLength(String location) throws IOException {
    try {
      return Files.size(Path.of(location));
    } catch (NoSuchFileException e) {
      checkRoot();
      return MISSING;
    }
  }

  @Override
  int readAt(String location, long position, byte[] array, int offset, int length)
      throws IOException {
    try (DiskFile file = LocalDisk.openForReading(Path.of(location))) {
      int count =
          Math.clamp(file.getSize() - position, 0, Math.min(length, DiskScheduler.REQUEST_LENGTH));
      DiskScheduler.runRequest(() -> file.read(position, array, offset, count));
      return count == 0 ? -1 : count;
    }
  }

  @Override
  PositionOutputStream createObject(String location) throws IOException {
    checkRoot();
    Path file = Path.of(location);
    createDirectoriesDurably(requireNonNull(file.getParent()));
    return new DurableOutputStream(DISK, file);
  }

  @Override
  public void deleteFile(String location) {
    Path path = Path.of(location);
    try {
      if (deleter != null
          && path.toFile().length() > FileDeleter.STEP_LENGTH
          && Files.isWritable(path)
          && Files.isRegularFile(path)) {
        deleter.deleteFile(path);
      } else {
        DiskScheduler.runRequest(() -> DISK.deleteFile(path));
      }
    } catch (NoSuchFileException e) {
      // Another node has deleted it meanwhile.
    } catch (IOException e) {
      throw new UncheckedIOException("cannot delete " + location, e);
    }
  }

  @Override
  public Iterable<FileInfo> listPrefix(String prefix) {
    List<FileInfo> files = new ArrayList<>();
    walkDirectory(
        prefix,
        (path, attributes) ->
            files.add(
                new FileInfo(
                    path.toString(), attributes.size(), attributes.lastModifiedTime().toMillis())),
        directory -> {});
    return files;
  }

  @Override
  public void deletePrefix(String prefix) {
    walkDirectory(
        prefix,
        (path, attributes) -> deleteFile(path.toString()),
        directory -> deleteFile(directory.toString()));
  }

  /** Visits files, and each directory after its content. Skips what is deleted meanwhile. */
  private void walkDirectory(
      String directory,
      BiConsumer<Path, BasicFileAttributes> fileVisitor,
      Consumer<Path> directoryVisitor) {
    try {
      Files.walkFileTree(
          Path.of(directory),
          new SimpleFileVisitor<>() {
            @Override
            public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
              fileVisitor.accept(file, attributes);
              return FileVisitResult.CONTINUE;
            }

            @Override
            public FileVisitResult visitFileFailed(Path file, IOException e) throws IOException {
              return e instanceof NoSuchFileException
                  ? FileVisitResult.CONTINUE
                  : super.visitFileFailed(file, e);
            }

            @Override
            public FileVisitResult postVisitDirectory(Path path, @Nullable IOException e)
                throws IOException {
              directoryVisitor.accept(path);
              return super.postVisitDirectory(path, e);
            }
          });
      checkRoot();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot list " + directory, e);
    }
  }

  private void checkRoot() throws IOException {
    if (!Files.isDirectory(Path.of(root))) {
      throw new IOException("the blob directory " + root + " is missing");
    }
  }

  private void createDirectoriesDurably(Path directory) throws IOException {
    Path parent = directory.getParent();
    if (parent != null && !Files.isDirectory(directory)) {
      createDirectoriesDurably(parent);
      if (parent.startsWith(root)) {
        PrivateFiles.createSubdirectory(directory);
      } else {
        PrivateFiles.createDirectory(directory);
      }
      DISK.syncDirectory(parent);
    }
  }
}
