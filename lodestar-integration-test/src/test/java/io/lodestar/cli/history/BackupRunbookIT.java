package io.lodestar.cli.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.history.metadata.ObjectNames;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the commands of the runbook's backup, with the rclone of {@code .ci/install-tools}. */
@Tag("integration")
class BackupRunbookIT {
  @TempDir Path directory;

  @Test
  void damagedObjectDoesNotReplaceItsCopy() throws Exception {
    String[] names = {"changelog/file.parquet", ObjectNames.getMarkerName(1)};
    writeObjects("intact", names);
    runBackup();
    writeObjects("int", names);

    runBackup();

    assertThat(names)
        .allSatisfy(
            name -> assertThat(directory.resolve("backup/tables/a/" + name)).hasContent("intact"));
  }

  /** Collection may have deleted the files of the others, so none may ever be the highest. */
  @Test
  void onlyTheNewestMarkerIsAdded() throws Exception {
    writeObjects(
        "",
        ObjectNames.getMarkerName(8),
        ObjectNames.getMarkerName(9),
        ObjectNames.getMarkerName(10));

    runBackup();

    assertThat(directory.resolve("backup/tables/a/commits").toFile().list())
        .containsExactly("000000000010");
  }

  /** An upload's temporary file would fail the copy when it is renamed. */
  @Test
  void uploadInProgressIsNotCopied() throws Exception {
    writeObjects("", "changelog/file.parquet", "changelog/next.parquet.1234.tmp");

    runBackup();

    assertThat(directory.resolve("backup/tables/a/changelog").toFile().list())
        .containsExactly("file.parquet");
  }

  @Test
  void markerThatTheListingWritesAgainIsAdded() throws Exception {
    writeObjects("", ObjectNames.getMarkerName(1));

    runBackup("touch store/tables/a/" + ObjectNames.getMarkerName(2));

    assertThat(directory.resolve("backup/tables/a/" + ObjectNames.getMarkerName(2))).exists();
  }

  @Test
  void markerThatIsLostAfterTheListingIsAdded() throws Exception {
    writeObjects("", ObjectNames.getMarkerName(1), ObjectNames.getMarkerName(2));

    runBackup("rm store/tables/a/" + ObjectNames.getMarkerName(2));

    assertThat(directory.resolve("backup/tables/a/" + ObjectNames.getMarkerName(2))).exists();
  }

  private void writeObjects(String content, String... names) throws IOException {
    for (String name : names) {
      Path file = directory.resolve("store/tables/a/" + name);
      Files.createDirectories(file.getParent());
      Files.writeString(file, content);
    }
  }

  private void runBackup() throws IOException, InterruptedException {
    runBackup("true");
  }

  /** No cluster runs, so the shell command {@code listingEffect} replaces the runbook's listing. */
  private void runBackup(String listingEffect) throws IOException, InterruptedException {
    String runbook = Files.readString(Path.of("../docs/operations/restore.md"));
    int start = runbook.indexOf("## Back up the blob store");
    String script =
        Pattern.compile("(?s)```sh(.*?)```")
            .matcher(runbook.substring(start, runbook.indexOf("\n## ", start)))
            .results()
            .map(block -> block.group(1))
            .collect(Collectors.joining())
            .replace("lodestar table list-restorable", listingEffect);
    Path log = directory.resolve("log");
    var builder =
        new ProcessBuilder("bash", "-ec", script)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile());
    builder.environment().put("STORE", "store");
    builder.environment().put("BACKUP", "backup");
    builder.environment().put("RCLONE_CONFIG", "/dev/null");
    builder
        .environment()
        .put(
            "PATH",
            Path.of("../build/tools/rclone/bin").toAbsolutePath() + ":" + System.getenv("PATH"));
    int exitCode = builder.start().waitFor();
    assertThat(exitCode).as(Files.readString(log)).isZero();
  }
}
