package io.lodestar.storage.wal;

import com.google.common.collect.Iterables;
import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.storage.disk.Disk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The ids of all starts of a WAL, beside its {@link Witness}, if it began empty since the machine's
 * boot. A WAL with another id is no older copy of it, but may be the original that it stood in for.
 */
record StartList(Disk disk, Path file) {
  private static final Logger LOG = LoggerFactory.getLogger(StartList.class);

  /**
   * Starts the list of an empty WAL.
   *
   * @param displaced the witness of the previous WAL, which the list keeps with all earlier ones
   */
  void reset(long startId, Witness.@Nullable State displaced) throws IOException {
    List<Witness.State> entries = new ArrayList<>(readEntries());
    if (displaced != null) {
      entries.add(displaced);
    }
    entries.removeIf(entry -> entry.position() == 0);
    writeEntries(entries, startId);
  }

  /**
   * Records a start of the listed WAL. For any other WAL it returns the displaced witnesses
   * instead.
   */
  Optional<List<Witness.State>> addStart(long lastStartId, long startId) throws IOException {
    List<Witness.State> entries = readEntries();
    if (entries.contains(new Witness.State(lastStartId, 0))) {
      writeEntries(entries, startId);
    } else if (!entries.isEmpty()) {
      return Optional.of(entries.stream().filter(entry -> entry.position() > 0).toList());
    }
    return Optional.empty();
  }

  void delete() throws IOException {
    disk.deleteFile(file);
  }

  /** A start has the position 0. */
  private List<Witness.State> readEntries() throws IOException {
    List<Witness.State> entries = new ArrayList<>();
    var input = new ByteReader(disk.exists(file) ? disk.readFile(file) : new byte[0]);
    while (input.hasRemaining()) {
      entries.add(new Witness.State(input.readLong(), input.readLong()));
    }
    return entries;
  }

  private void writeEntries(List<Witness.State> entries, long addedStartId) throws IOException {
    var output = new ByteWriter();
    for (Witness.State entry :
        Iterables.concat(entries, List.of(new Witness.State(addedStartId, 0)))) {
      output.writeLong(entry.startId());
      output.writeLong(entry.position());
    }
    try {
      disk.createDirectories(file.resolveSibling(""));
      disk.writeFileAtomically(file, output.toByteArray());
    } catch (IOException e) {
      LOG.warn("Cannot write {}", file, e);
      delete();
    }
  }
}
