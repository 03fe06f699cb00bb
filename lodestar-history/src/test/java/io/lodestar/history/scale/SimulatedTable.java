package io.lodestar.history.scale;

import io.lodestar.history.HistoryOptions;
import io.lodestar.history.maintenance.CompactionPolicy;
import io.lodestar.history.metadata.Compaction;
import io.lodestar.history.metadata.Head;
import io.lodestar.history.metadata.Segment;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Tiers {@link Traffic} tick by tick, and compacts it as {@link CompactionPolicy} decides. */
abstract class SimulatedTable {
  static final HistoryOptions OPTIONS = HistoryOptions.DEFAULT;

  /** The commits that start and end a compaction, and the dispatch of its tasks. */
  private static final int OVERHEAD_TICKS = 3;

  final Traffic traffic;
  long tick;
  private final Map<String, Long> endTicks = new HashMap<>();
  private long compactedBytes;

  SimulatedTable(Traffic traffic) {
    this.traffic = traffic;
  }

  abstract Head getHead();

  List<Segment> listSegments() {
    return getHead().segments();
  }

  abstract void appendTieredFiles();

  abstract void startCompactions(List<Compaction> compactions);

  abstract void finishCompaction(Compaction compaction);

  final void runTicks(long count) {
    for (long endTick = tick + count; tick < endTick; ) {
      tick++;
      appendTieredFiles();
      for (Compaction compaction : List.copyOf(getHead().compactions())) {
        if (endTicks.remove(compaction.segments().getFirst().index(), tick)) {
          compactedBytes += countBytes(compaction.segments());
          finishCompaction(compaction);
        }
      }
      List<Compaction> due =
          CompactionPolicy.selectCompactions(getHead(), OPTIONS, Traffic.getMicros(tick));
      if (!due.isEmpty()) {
        due.forEach(
            compaction ->
                endTicks.put(
                    compaction.segments().getFirst().index(), tick + countTicks(compaction)));
        startCompactions(due);
      }
    }
  }

  /** Returns the bytes that tiering and compaction have written, per byte of changelog. */
  final double getWriteAmplification() {
    return 1 + (double) compactedBytes / countBytes(listSegments());
  }

  static long countBytes(List<Segment> segments) {
    return segments.stream().mapToLong(Segment::byteCount).sum();
  }

  /** Assumes that a quarter of the nodes write at the rate limit. */
  private long countTicks(Compaction compaction) {
    long byteCount = countBytes(compaction.segments());
    int taskCount = Math.clamp(byteCount / OPTIONS.targetFileBytes(), 1, traffic.nodeCount() / 4);
    long bytesPerSecond =
        taskCount * CompactionPolicy.getMaxBytesPerSecond(compaction.segments(), taskCount);
    return OVERHEAD_TICKS
        + TimeUnit.SECONDS.toMicros(byteCount / bytesPerSecond) / Traffic.TICK_MICROS;
  }
}
