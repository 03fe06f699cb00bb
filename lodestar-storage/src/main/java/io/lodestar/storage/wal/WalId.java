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
  /** {@code pathHash} identifies the path of the WAL's last start, or is 0 if that is unknown. */
  record Value(long id, int pathHash) {}

  private static final Logger LOG = LoggerFactory.getLogger(WalId.class);
  private static final String SUFFIX = ".id";

  /** Returns null for a new WAL, or one of an earlier release. */
  @Nullable Value readId() throws IOException {
    String name = findFileName();
    if (name == null) {
      return null;
    }
    return new Value(
        HexFormat.fromHexDigitsToLong(name, 0, 16),
        HexFormat.fromHexDigits(name, 16, name.length() - SUFFIX.length()));
  }

  /** Returns {@code value}, or null if a full disk has no room for the first file. */
  @Nullable Value replaceId(Value value) throws IOException {
    String oldName = findFileName();
    Path file = directory.resolve("%016x%08x%s".formatted(value.id(), value.pathHash(), SUFFIX));
    if (oldName != null) {
      disk.renameFile(directory.resolve(oldName), file);
    } else {
      try {
        disk.createFile(file).close();
      } catch (IOException e) {
        LOG.warn("Cannot create {}", file, e);
        return null;
      }
    }
    disk.syncDirectory(directory);
    return value;
  }

  private @Nullable String findFileName() throws IOException {
    return disk.listDirectory(directory).stream()
        .filter(name -> name.matches("[0-9a-f]{16}([0-9a-f]{8})?\\" + SUFFIX))
        .findFirst()
        .orElse(null);
  }
}
