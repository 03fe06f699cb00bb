package io.lodestar.core.security;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PrivateFilesTest {
  @TempDir Path root;

  @Test
  void restrictionSparesForeignFilesAndTheirDirectory() throws IOException {
    Path own = setMode(Files.createDirectory(setMode(root, 0755).resolve("own")), 0755);
    Path file = setMode(Files.createFile(own.resolve("file")), 0644);
    Path foreign = setMode(Files.createFile(root.resolve("foreign")), 0644);
    Files.createSymbolicLink(own.resolve("link"), foreign);

    PrivateFiles.restrictDirectory(root, "own", Runnable::run);

    assertThat(new int[] {getMode(root), getMode(foreign), getMode(own), getMode(file)})
        .containsExactly(0755, 0644, 0700, 0600);
  }

  @Test
  void setGroupIdDirectoryKeepsItsGroupButNotForSecrets() throws IOException {
    Path old = setMode(Files.createFile(setMode(root, 02755).resolve("old")), 0644);

    PrivateFiles.restrictDirectory(root, "old", Runnable::run);
    PrivateFiles.createSubdirectory(root.resolve("new"));
    Path created = PrivateFiles.createFileIfAbsent(root.resolve("new/file"));
    Path secret = PrivateFiles.createSecretFile(root.resolve("secret"));

    int defaultMode = getMode(Files.createFile(root.resolve("default")));
    assertThat(new int[] {getMode(root), getMode(old), getMode(created), getMode(secret)})
        .containsExactly(02750, 0640, defaultMode & 0660, 0600);
  }

  private static Path setMode(Path path, int mode) throws IOException {
    return Files.setAttribute(path, "unix:mode", mode);
  }

  private static int getMode(Path path) throws IOException {
    return (int) Files.getAttribute(path, "unix:mode") & 07777;
  }
}
