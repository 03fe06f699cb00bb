package io.lodestar.core.usage;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** The totals of a machine's disks and network interfaces, which include every process. */
public enum MachineCounter {
  /** A process's own counters have the length of whole folios, however little of them it uses. */
  DISK_READ_BYTES(/* isOfDisk= */ true, /* fieldIndex= */ 5, /* unit= */ 512),
  DISK_WRITTEN_BYTES(/* isOfDisk= */ true, /* fieldIndex= */ 9, /* unit= */ 512),
  /** The time with a request in flight, summed over the disks. */
  DISK_BUSY_NANOS(/* isOfDisk= */ true, /* fieldIndex= */ 12, /* unit= */ 1_000_000),
  /** Like the next one, on any interface, loopback included. */
  SENT_BYTES(/* isOfDisk= */ false, /* fieldIndex= */ 9, /* unit= */ 1),
  SENT_PACKETS(/* isOfDisk= */ false, /* fieldIndex= */ 10, /* unit= */ 1);

  private static final Splitter FIELD_SPLITTER =
      Splitter.on(CharMatcher.anyOf(": \t")).omitEmptyStrings();
  private static final int DISK_NAME_FIELD = 2;
  private static final int NETWORK_HEADER_LINE_COUNT = 2;

  private final boolean isOfDisk;
  private final int fieldIndex;
  private final long unit;

  MachineCounter(boolean isOfDisk, int fieldIndex, long unit) {
    this.isOfDisk = isOfDisk;
    this.fieldIndex = fieldIndex;
    this.unit = unit;
  }

  /** Returns the totals since the boot, or none on a system without {@code /proc}. */
  public static Map<MachineCounter, Long> readTotals() {
    // Partitions and stacked devices would count a byte twice.
    List<List<String>> disks =
        readFields(Path.of("/proc/diskstats")).stream()
            .filter(row -> Files.exists(Path.of("/sys/block", row.get(DISK_NAME_FIELD), "device")))
            .toList();
    List<List<String>> interfaces =
        readFields(Path.of("/proc/net/dev")).stream().skip(NETWORK_HEADER_LINE_COUNT).toList();
    Map<MachineCounter, Long> totals = new EnumMap<>(MachineCounter.class);
    for (MachineCounter counter : values()) {
      for (List<String> row : counter.isOfDisk ? disks : interfaces) {
        totals.merge(
            counter, counter.unit * Long.parseLong(row.get(counter.fieldIndex)), Long::sum);
      }
    }
    return totals;
  }

  private static List<List<String>> readFields(Path file) {
    try {
      return Files.readAllLines(file).stream().map(FIELD_SPLITTER::splitToList).toList();
    } catch (IOException e) {
      return List.of();
    }
  }
}
