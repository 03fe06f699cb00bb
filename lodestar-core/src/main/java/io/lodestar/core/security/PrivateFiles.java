package io.lodestar.core.security;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps stored data from the machine's other users, whatever the umask. A directory is shared with
 * its group only if it has both the set-group-ID bit and the group's read permission.
 */
public final class PrivateFiles {
  private static final Logger LOG = LoggerFactory.getLogger(PrivateFiles.class);
  private static final String MODE_ATTRIBUTE = "unix:mode";
  private static final int SHARING_BITS = 02040;
  private static final int GROUP_BITS = 0070;
  private static final int OTHER_BITS = 0007;

  private PrivateFiles() {}

  /** Creates {@code directory}, and its missing parents with the default mode. */
  @CanIgnoreReturnValue
  public static Path createDirectory(Path directory) throws IOException {
    if (Files.isDirectory(directory)) {
      return directory;
    }
    Path parent = getParent(directory);
    if (!Files.isDirectory(parent)) {
      Files.createDirectories(parent);
    }
    return Files.createDirectories(directory, toAttribute("rwx------"));
  }

  /** Like {@link #createDirectory}, but shared if its parent, which must exist, is shared. */
  public static void createSubdirectory(Path directory) throws IOException {
    Files.createDirectories(
        directory, toAttribute(isShared(getParent(directory)) ? "rwxrwx---" : "rwx------"));
  }

  /** Opens a file, which {@code options} may create. */
  public static FileChannel openChannel(Path file, Set<? extends OpenOption> options)
      throws IOException {
    return FileChannel.open(
        file, options, toAttribute(isShared(getParent(file)) ? "rw-rw----" : "rw-------"));
  }

  /** Replaces {@code file} by an empty one that is never shared, for secrets. */
  @CanIgnoreReturnValue
  public static Path createSecretFile(Path file) throws IOException {
    Files.deleteIfExists(file);
    return Files.createFile(file, toAttribute("rw-------"));
  }

  /** Creates {@code file} unless it exists. */
  @CanIgnoreReturnValue
  public static Path createFileIfAbsent(Path file) throws IOException {
    openChannel(file, Set.of(StandardOpenOption.CREATE, StandardOpenOption.WRITE)).close();
    return file;
  }

  /**
   * Restricts what release 0.2.0 or a copy has left open to all users: the children of {@code root}
   * that match {@code namePattern}, and {@code root} itself unless it has other children. It logs
   * failures.
   *
   * @param executor restricts the children's descendants, which are already unreachable by then
   */
  public static void restrictDirectory(Path root, String namePattern, Executor executor) {
    try (DirectoryStream<Path> children = Files.newDirectoryStream(root)) {
      int removedBits = isShared(root) ? OTHER_BITS : GROUP_BITS | OTHER_BITS;
      boolean hasForeignChild = false;
      for (Path child : children) {
        if (!String.valueOf(child.getFileName()).matches(namePattern)) {
          hasForeignChild = true;
        } else if (isOpenToOthers(child)) {
          removePermissions(child, removedBits);
          executor.execute(() -> restrictDescendants(child, removedBits));
        }
      }
      if (!hasForeignChild && isOpenToOthers(root)) {
        removePermissions(root, removedBits);
      }
    } catch (IOException e) {
      logFailure(root, e);
    }
  }

  private static void restrictDescendants(Path path, int removedBits) {
    if (!Files.isDirectory(path, NOFOLLOW_LINKS)) {
      return;
    }
    try (DirectoryStream<Path> children =
        Files.newDirectoryStream(path, child -> !Files.isSymbolicLink(child))) {
      for (Path child : children) {
        removePermissions(child, removedBits);
        restrictDescendants(child, removedBits);
      }
    } catch (IOException e) {
      logFailure(path, e);
    }
  }

  private static void removePermissions(Path path, int removedBits) {
    try {
      Files.setAttribute(path, MODE_ATTRIBUTE, readMode(path) & 07777 & ~removedBits);
    } catch (IOException e) {
      logFailure(path, e);
    }
  }

  private static void logFailure(Path path, IOException failure) {
    if (!(failure instanceof NoSuchFileException)) {
      LOG.warn("Cannot make {} private: {}", path, failure.toString());
    }
  }

  private static boolean isOpenToOthers(Path path) throws IOException {
    return Files.exists(path) && (readMode(path) & OTHER_BITS) != 0;
  }

  private static boolean isShared(Path directory) throws IOException {
    return (readMode(directory) & SHARING_BITS) == SHARING_BITS;
  }

  private static int readMode(Path path) throws IOException {
    return (int) Files.getAttribute(path, MODE_ATTRIBUTE);
  }

  private static Path getParent(Path path) {
    return path.toAbsolutePath().resolveSibling("");
  }

  private static FileAttribute<?> toAttribute(String permissions) {
    return PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(permissions));
  }
}
