package io.lodestar.cli.upgrade;

import com.google.common.collect.Sets;
import io.lodestar.core.version.Release;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * The file that describes the formats of a release's highest cluster version. Its first line names
 * the release that introduces the version, which is released once it has a stored-data fixture.
 */
final class FormatSnapshot {
  private static final String HEADER_PREFIX = "release ";

  private final Path file;
  private final Path fixtureDirectory;
  private final Release release;

  FormatSnapshot(Path testDirectory, Release release) {
    this.release = release;
    file = testDirectory.resolve("formats/cluster-version-" + release.maxVersion() + ".txt");
    fixtureDirectory = testDirectory.resolve("fixtures");
  }

  /** Fails if the stored description differs from {@code lines}. */
  void checkFormats(NavigableSet<String> lines) throws IOException {
    String difference = describeDifference(lines);
    if (difference.isEmpty()) {
      return;
    }
    throw new AssertionError(
        isReleased()
            ? "The formats of cluster version %d are released, and cannot change. Raise the versions of Release.CURRENT, and write the new format only once its version is active; see docs/reference/compatibility.md.%s"
                .formatted(release.maxVersion(), difference)
            : "The formats of the unreleased cluster version %d have changed. If that is intended, run bin/update-formats.%s"
                .formatted(release.maxVersion(), difference));
  }

  /** Stores {@code lines}, unless the version is released. */
  void updateFormats(NavigableSet<String> lines) throws IOException {
    if (isReleased()) {
      checkFormats(lines);
      return;
    }
    List<String> content = new ArrayList<>(List.of(HEADER_PREFIX + release.name()));
    content.addAll(lines);
    Files.createDirectories(file.getParent());
    Files.write(file, content);
  }

  private boolean isReleased() throws IOException {
    if (Files.notExists(file)) {
      return false;
    }
    String name = Files.readAllLines(file).getFirst().replace(HEADER_PREFIX, "");
    return Files.isDirectory(fixtureDirectory.resolve(name));
  }

  private String describeDifference(NavigableSet<String> lines) throws IOException {
    NavigableSet<String> storedLines = new TreeSet<>();
    if (Files.exists(file)) {
      Files.readAllLines(file).stream().skip(1).forEach(storedLines::add);
    }
    var text = new StringBuilder();
    Sets.difference(storedLines, lines).forEach(line -> text.append("\n- ").append(line));
    Sets.difference(lines, storedLines).forEach(line -> text.append("\n+ ").append(line));
    return text.toString();
  }
}
