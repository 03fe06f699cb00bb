package io.lodestar.storage.wal;

import io.lodestar.storage.disk.Disk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HexFormat;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The id that a WAL shares with its copies. Positions are comparable only under one id, so a WAL
 * that has lost data gets a new one. It is the name of an empty file, which needs no disk block.
 */
record WalId(Disk disk, Path directory) {
  static final long NONE = 0;

  private static final Logger LOG = LoggerFactory.getLogger(WalId.class);
  private static final String SUFFIX = ".id";

  /** Returns {@link #NONE} for a new WAL, or one of an earlier release. */
  long readId() throws IOException {
    return disk.listDirectory(directory).stream()
        .filter(name -> name.matches("[0-9a-f]{16}\\" + SUFFIX))
        .mapToLong(name -> HexFormat.fromHexDigitsToLong(name, 0, 16))
        .findFirst()
        .orElse(NONE);
  }

  /** Returns {@code newId}, or {@link #NONE} if a full disk has no room for the first file. */
  long replaceId(long newId) throws IOException {
    long oldId = readId();
    if (oldId != NONE) {
      disk.renameFile(resolveFile(oldId), resolveFile(newId));
    } else {
      try {
        disk.createFile(resolveFile(newId)).close();
      } catch (IOException e) {
        LOG.warn("Cannot create {}", resolveFile(newId), e);
        return NONE;
      }
    }
    disk.syncDirectory(directory);
    return newId;
  }

  private Path resolveFile(long id) {
    return directory.resolve(HexFormat.of().toHexDigits(id) + SUFFIX);
  }
}
