package io.lodestar.storage.wal;

import io.lodestar.storage.disk.Disk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The id that a WAL shares with its copies. Positions are comparable only under one id, so a WAL
 * that has lost data gets a new one. It is the name of an empty file, which needs no disk block.
 */
record WalId(Disk disk, Path directory) {
  private static final Logger LOG = LoggerFactory.getLogger(WalId.class);
  private static final String SUFFIX = ".id";

  /** Returns null for a new WAL, or one of a release before 0.3.0. */
  @Nullable Long readId() throws IOException {
    String name = findFileName();
    return name == null ? null : HexFormat.fromHexDigitsToLong(name, 0, 16);
  }

  /** A WAL whose full disk has no room for the first file stays without an id, and unproven. */
  void replaceId(long id) throws IOException {
    String oldName = findFileName();
    Path file = directory.resolve("%016x%s".formatted(id, SUFFIX));
    if (oldName != null) {
      disk.renameFile(directory.resolve(oldName), file);
    } else {
      try {
        disk.createFile(file).close();
      } catch (IOException e) {
        LOG.warn("Cannot create {}", file, e);
      }
    }
    disk.syncDirectory(directory);
  }

  /** Release 0.3.0 appended a hash of the path. */
  private @Nullable String findFileName() throws IOException {
    return disk.listDirectory(directory).stream()
        .filter(name -> name.matches("[0-9a-f]{16}([0-9a-f]{8})?\\" + SUFFIX))
        .findFirst()
        .orElse(null);
  }
}
