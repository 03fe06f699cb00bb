package io.lodestar.history.scale;

import io.lodestar.core.history.OffsetRange;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.history.TestTable;
import io.lodestar.history.metadata.ChangelogFile;
import io.lodestar.history.metadata.FileRange;
import io.lodestar.history.metadata.ObjectNames;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * The changes of a simulated table, and the descriptions of the files that hold them. The rate
 * varies by half over each day, and by half between buckets. Time is counted in ticks of 5 s; in
 * each, a sixth of the nodes tier the preceding 30 s.
 */
record Traffic(int bucketCount, int nodeCount, long bytesPerDay) {
  static final long DAY_MICROS = TimeUnit.DAYS.toMicros(1);
  static final long START_MICROS = 20_000 * DAY_MICROS;
  static final long TICK_MICROS = TimeUnit.SECONDS.toMicros(5);
  static final int TICKS_PER_DAY = (int) (DAY_MICROS / TICK_MICROS);
  static final int TICKS_PER_ROUND = 6;
  static final int BYTES_PER_CHANGE = 35;

  static long getMicros(long tick) {
    return START_MICROS + Math.max(0, tick) * TICK_MICROS;
  }

  TableInfo createTable() {
    return new TableInfo(1, new UUID(1, 1), "large", TestTable.SCHEMA, bucketCount, 3, Map.of());
  }

  /** Returns the number of the table's changes before {@code micros}. */
  double countChanges(long micros) {
    double days = (double) (micros - START_MICROS) / DAY_MICROS;
    return (days - Math.sin(2 * Math.PI * days) / (4 * Math.PI)) * bytesPerDay / BYTES_PER_CHANGE;
  }

  /** Returns the files that the nodes tier at {@code tick}. */
  List<ChangelogFile> createTieredFiles(long tick, ObjectNames names) {
    List<ChangelogFile> files = new ArrayList<>();
    for (int node = (int) (tick % TICKS_PER_ROUND); node < nodeCount; node += TICKS_PER_ROUND) {
      files.addAll(createFiles(node, nodeCount, tick - 1, tick, names));
    }
    return files;
  }

  /** Returns, for each day, one file with the changes tiered in {@code (fromTick, toTick]}. */
  List<ChangelogFile> createDailyFiles(long fromTick, long toTick, ObjectNames names) {
    return createFiles(0, 1, fromTick, toTick, names);
  }

  /** Returns the files that compaction tasks would write for {@code layout}. */
  static List<ChangelogFile> createCompactedFiles(
      List<List<OffsetRange>> layout, List<ChangelogFile> inputs, ObjectNames names) {
    Map<Integer, List<FileRange>> rangesByBucket =
        inputs.stream()
            .flatMap(file -> file.ranges().stream())
            .collect(Collectors.groupingBy(FileRange::bucket));
    return layout.stream()
        .map(
            ranges ->
                createFile(
                    ranges.stream()
                        .map(range -> joinRanges(range, rangesByBucket.get(range.bucket())))
                        .toList(),
                    names))
        .toList();
  }

  private static FileRange joinRanges(OffsetRange output, List<FileRange> inputs) {
    long minTimestamp = Long.MAX_VALUE;
    long maxTimestamp = 0;
    for (FileRange input : inputs) {
      if (input.startOffset() < output.endOffset() && input.endOffset() > output.startOffset()) {
        minTimestamp = Math.min(minTimestamp, input.minTimestamp());
        maxTimestamp = Math.max(maxTimestamp, input.maxTimestamp());
      }
    }
    return new FileRange(
        output.bucket(), output.startOffset(), output.endOffset(), minTimestamp, maxTimestamp);
  }

  private List<ChangelogFile> createFiles(
      int firstBucket, int bucketStep, long fromTick, long toTick, ObjectNames names) {
    SortedMap<Integer, List<FileRange>> rangesByDay = new TreeMap<>();
    for (int bucket = firstBucket; bucket < bucketCount; bucket += bucketStep) {
      long endMicros = getTieredMicros(bucket, toTick);
      for (long from = getTieredMicros(bucket, fromTick); from < endMicros; ) {
        int day = ChangelogFile.getDay(from);
        long to = Math.min(endMicros, (day + 1) * DAY_MICROS);
        long startOffset = getOffset(bucket, from);
        long endOffset = getOffset(bucket, to);
        if (startOffset < endOffset) {
          rangesByDay
              .computeIfAbsent(day, _ -> new ArrayList<>())
              .add(new FileRange(bucket, startOffset, endOffset, from + bucket, to - 1));
        }
        from = to;
      }
    }
    return rangesByDay.values().stream().map(ranges -> createFile(ranges, names)).toList();
  }

  private long getTieredMicros(int bucket, long tick) {
    return getMicros(tick - Math.floorMod(tick - bucket % nodeCount, TICKS_PER_ROUND));
  }

  private long getOffset(int bucket, long micros) {
    double fraction = bucket * 0.6180339887 % 1;
    return (long) (countChanges(micros) * (0.5 + fraction) / bucketCount + fraction);
  }

  private static ChangelogFile createFile(List<FileRange> ranges, ObjectNames names) {
    long changeCount = ranges.stream().mapToLong(FileRange::countChanges).sum();
    return new ChangelogFile(names.newChangelogName(), changeCount * BYTES_PER_CHANGE, 0, ranges);
  }
}
