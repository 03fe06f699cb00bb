package io.lodestar.cli.upgrade;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lodestar.core.version.Release;
import java.io.IOException;
import java.lang.classfile.ClassModel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A format changes only with a new cluster version. {@code docs/reference/compatibility.md} has the
 * rules.
 */
class FormatsTest {
  private static final Release FIRST = new Release("1.0.0", 1, 1);

  @TempDir Path directory;

  /** {@code bin/update-formats} sets {@code formats.update}. */
  @Test
  void formatsAreThoseOfTheClusterVersion() throws IOException, IllegalAccessException {
    List<ClassModel> classes = ProductClasses.parseClasses();
    var json = new JsonFormats(classes);
    NavigableSet<String> lines = new TreeSet<>(json.getLines());
    lines.addAll(new BinaryFormats(classes).getLines());
    var snapshot = new FormatSnapshot(Path.of("src/test"), Release.CURRENT);
    if (Boolean.getBoolean("formats.update")) {
      snapshot.updateFormats(lines);
    }

    snapshot.checkFormats(lines);
    assertThat(json.getWriteOnlyFields()).as("getters that need @JsonIgnore").isEmpty();
  }

  @Test
  void releaseHasProjectVersionAndAtMostTwoClusterVersions() throws IOException {
    assertThat(Files.readString(Path.of("../pom.xml")))
        .contains("\n  <version>" + Release.CURRENT.name() + "</version>");
    assertThat(Release.CURRENT.minVersion())
        .isEqualTo(Math.max(Release.FIRST_VERSION, Release.CURRENT.maxVersion() - 1));
  }

  @Test
  void unreleasedVersionCanBeUpdated() throws IOException {
    var snapshot = new FormatSnapshot(directory, FIRST);
    snapshot.updateFormats(createLines("old"));

    assertThatThrownBy(() -> snapshot.checkFormats(createLines("new")))
        .hasMessageContainingAll("bin/update-formats", "- old", "+ new");
    snapshot.updateFormats(createLines("new"));
    snapshot.checkFormats(createLines("new"));
  }

  @Test
  void releasedVersionChangesOnlyWithNewVersion() throws IOException {
    new FormatSnapshot(directory, FIRST).updateFormats(createLines("old"));
    Files.createDirectories(directory.resolve("fixtures").resolve(FIRST.name()));

    for (Release release : List.of(FIRST, new Release("1.0.1", 1, 1))) {
      var snapshot = new FormatSnapshot(directory, release);
      assertThatThrownBy(() -> snapshot.updateFormats(createLines("new")))
          .hasMessageContaining("cluster version 1 are released");
      snapshot.checkFormats(createLines("old"));
    }
    var next = new FormatSnapshot(directory, new Release("1.1.0", 1, 2));
    next.updateFormats(createLines("new"));
    next.checkFormats(createLines("new"));
  }

  private static NavigableSet<String> createLines(String line) {
    return new TreeSet<>(List.of(line));
  }
}
