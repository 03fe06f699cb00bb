package io.lodestar.storage.wal;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import io.lodestar.storage.disk.Disk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.OptionalLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The ids of all starts of a WAL, beside its {@link Witness}, if it began empty since the machine's
 * boot. A WAL with another id is no older copy of it, but may be the original that it stood in for.
 */
record StartList(Disk disk, Path file) {
  private static final Logger LOG = LoggerFactory.getLogger(StartList.class);

  /**
   * Records a start, and returns true if the WAL is known to be another than the witnessed one.
   *
   * @param lastStartId that of the WAL's last segment; empty for an empty WAL
   */
  boolean addStart(OptionalLong lastStartId, long startId) throws IOException {
    byte[] ids = new byte[0];
    if (lastStartId.isPresent()) {
      if (!disk.exists(file)) {
        return false;
      }
      ids = disk.readFile(file);
      if (Bytes.indexOf(ids, Longs.toByteArray(lastStartId.getAsLong())) < 0) {
        return true;
      }
    }
    try {
      disk.createDirectories(file.resolveSibling(""));
      disk.writeFileAtomically(file, Bytes.concat(ids, Longs.toByteArray(startId)));
    } catch (IOException e) {
      LOG.warn("Cannot write {}", file, e);
      delete();
    }
    return false;
  }

  void delete() throws IOException {
    disk.deleteFile(file);
  }
}
