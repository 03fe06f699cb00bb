package io.lodestar.storage.wal;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.storage.disk.Disk;
import io.lodestar.storage.disk.DiskFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * For each group, the {@link WalId} with which a node last voted or acknowledged, in a file beside
 * its {@link Witness}. A disk that returns after its replacement is outdated only for those groups.
 */
final class ParticipationList {
  private static final Logger LOG = LoggerFactory.getLogger(ParticipationList.class);
  private static final int ENTRY_SIZE = 2 * Long.BYTES;

  private final Disk disk;
  private final Path file;
  private final long walId;
  private final Map<Long, Long> walIdsByGroup = new HashMap<>();
  private final ByteWriter pendingEntries = new ByteWriter();
  private long fileLength;

  ParticipationList(Disk disk, Path file, long walId) throws IOException {
    this.disk = disk;
    this.file = file;
    this.walId = walId;
    byte[] content = disk.exists(file) ? disk.readFile(file) : new byte[0];
    var input = new ByteReader(content);
    for (; fileLength + ENTRY_SIZE <= content.length; fileLength += ENTRY_SIZE) {
      walIdsByGroup.put(input.readLong(), input.readLong());
    }
  }

  synchronized Set<Long> listGroupsOfOtherWals() {
    return walIdsByGroup.entrySet().stream()
        .filter(entry -> entry.getValue() != walId)
        .map(Map.Entry::getKey)
        .collect(Collectors.toUnmodifiableSet());
  }

  synchronized void addGroup(long groupId) {
    Long previousId = walIdsByGroup.put(groupId, walId);
    if (previousId == null || previousId != walId) {
      pendingEntries.writeLong(groupId);
      pendingEntries.writeLong(walId);
    }
  }

  /** After a failure, the next call writes the same entries again. */
  synchronized void writePendingEntries() {
    if (pendingEntries.getLength() == 0) {
      return;
    }
    try (DiskFile output = disk.exists(file) ? disk.openFile(file) : disk.createFile(file)) {
      output.write(fileLength, pendingEntries.getArray(), 0, pendingEntries.getLength());
      fileLength += pendingEntries.getLength();
      pendingEntries.truncate(0);
    } catch (IOException e) {
      LOG.debug("Cannot write {}", file, e);
    }
  }
}
