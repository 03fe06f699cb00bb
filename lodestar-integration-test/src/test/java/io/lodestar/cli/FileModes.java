package io.lodestar.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Inspects the permissions of a directory tree that no process is changing. */
public final class FileModes {
  private FileModes() {}

  /** Returns the paths on which a group or others have a permission, {@code root} included. */
  public static List<Path> listSharedPaths(Path root) {
    try (Stream<Path> paths = Files.walk(root)) {
      List<Path> sharedPaths = new ArrayList<>();
      for (Path path : paths.toList()) {
        if (!PosixFilePermissions.toString(Files.getPosixFilePermissions(path))
            .endsWith("------")) {
          sharedPaths.add(path);
        }
      }
      return sharedPaths;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
