package io.lodestar.storage.wal;

import io.lodestar.storage.disk.Disk;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The names of the {@link Witness} files that existed at a node's last start since its upgrade. An
 * earlier release updates no owner file, so only this shows that it has run at a path since.
 */
record WitnessNameList(Disk disk, Path file) {
  private static final Logger LOG = LoggerFactory.getLogger(WitnessNameList.class);

  /** Lists the witnesses whose names end with {@code ownerSuffix}, and those without an owner. */
  void recordNames(String ownerSuffix) throws IOException {
    // An outdated list would omit names, whereas an absent one proves nothing.
    disk.deleteFile(file);
    try {
      String names =
          disk.listDirectory(file.resolveSibling("")).stream()
              .filter(name -> name.endsWith(ownerSuffix) || !name.contains("-"))
              .collect(Collectors.joining("\n"));
      disk.writeFileAtomically(file, names.getBytes(StandardCharsets.UTF_8));
    } catch (IOException e) {
      LOG.warn("Cannot write {}", file, e);
    }
  }

  /** Returns whether the list exists, and has none of {@code names}. */
  boolean excludesNames(List<String> names) throws IOException {
    return disk.exists(file)
        && new String(disk.readFile(file), StandardCharsets.UTF_8)
            .lines()
            .noneMatch(names::contains);
  }
}
