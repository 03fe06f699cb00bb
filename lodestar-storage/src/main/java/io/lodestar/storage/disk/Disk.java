package io.lodestar.storage.disk;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/**
 * A thread-safe, blocking file system with POSIX durability: a file's content survives a power loss
 * only after {@link DiskFile#sync}, and its creation, renaming or deletion only after {@link
 * #syncDirectory}. An open file stays usable after it is renamed or deleted.
 */
public interface Disk {
  /** Creates an empty file, or empties an existing one, and opens it. */
  DiskFile createFile(Path file) throws IOException;

  /** Opens a file for reading and writing, or throws {@link java.nio.file.NoSuchFileException}. */
  DiskFile openFile(Path file) throws IOException;

  boolean exists(Path path) throws IOException;

  /** Returns the sorted names of the files and subdirectories in {@code directory}. */
  List<String> listDirectory(Path directory) throws IOException;

  /** Durably creates {@code directory} and its missing parents. */
  void createDirectories(Path directory) throws IOException;

  /**
   * Atomically renames a file or directory within its parent, replacing a file at {@code target}.
   */
  void renameFile(Path source, Path target) throws IOException;

  /** Deletes a file or an empty directory. Does nothing if it is absent. */
  void deleteFile(Path file) throws IOException;

  /** Returns whether {@code file} has, or may have, hard links under other names. */
  default boolean hasOtherLinks(Path file) throws IOException {
    return false;
  }

  void syncDirectory(Path directory) throws IOException;

  /** Returns the bytes that can still be written on the volume of {@code directory}. */
  long getFreeBytes(Path directory) throws IOException;

  /** Returns a view of this disk whose files bypass the page cache, and can only be appended to. */
  default Disk withDirectIo() {
    return this;
  }

  /** Returns whether {@link #withDirectIo} takes effect in {@code directory}. May write to it. */
  default boolean supportsDirectIo(Path directory) {
    return false;
  }

  default byte[] readFile(Path file) throws IOException {
    try (DiskFile input = openFile(file)) {
      byte[] content = new byte[Math.toIntExact(input.getSize())];
      input.read(0, content, 0, content.length);
      return content;
    }
  }

  /** Durably replaces a file, so that a crash leaves either the old or the new content. */
  default void writeFileAtomically(Path file, byte[] content) throws IOException {
    Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
    try (DiskFile output = createFile(temporaryFile)) {
      output.write(0, content, 0, content.length);
      output.sync();
    }
    renameFile(temporaryFile, file);
    syncDirectory(file.resolveSibling(""));
  }
}
