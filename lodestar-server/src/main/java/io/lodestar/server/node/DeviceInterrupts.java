package io.lodestar.server.node;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.primitives.Longs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Counts the interrupts of disks and network cards that each core has handled, on Linux. */
final class DeviceInterrupts {
  private static final Splitter FIELDS = Splitter.on(CharMatcher.whitespace()).omitEmptyStrings();

  private DeviceInterrupts() {}

  /** Returns the count by core, or an empty map if the system does not tell. */
  static Map<Integer, Long> readCounts() {
    try {
      return parseCounts(Files.readAllLines(Path.of("/proc/interrupts")));
    } catch (IOException e) {
      return Map.of();
    }
  }

  /** The first line names the cores. Devices have numbered lines, unlike timers and wake-ups. */
  static Map<Integer, Long> parseCounts(List<String> lines) {
    Map<Integer, Long> counts = new HashMap<>();
    List<String> coreNames = lines.isEmpty() ? List.of() : FIELDS.splitToList(lines.getFirst());
    for (String line : lines) {
      List<String> fields = FIELDS.splitToList(line);
      if (fields.size() <= coreNames.size() || !fields.getFirst().matches("\\d+:")) {
        continue;
      }
      for (int index = 0; index < coreNames.size(); index++) {
        Long count = Longs.tryParse(fields.get(index + 1));
        if (count != null && coreNames.get(index).matches("CPU\\d{1,4}")) {
          counts.merge(Integer.valueOf(coreNames.get(index).substring(3)), count, Long::sum);
        }
      }
    }
    return counts;
  }
}
