package io.lodestar.history.maintenance;

import io.lodestar.core.history.OffsetRange;
import io.lodestar.history.HistoryOptions;
import io.lodestar.history.Retention;
import io.lodestar.history.metadata.ChangelogFile;
import io.lodestar.history.metadata.FileRange;
import io.lodestar.history.metadata.Head;
import io.lodestar.history.metadata.Manifest;
import io.lodestar.history.metadata.Segment;
import io.lodestar.history.metadata.TableStore;
import io.lodestar.history.plan.BucketChunks;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Chooses what to compact. Tiered files are rewritten once, a window of commits at a time, into
 * files of contiguous buckets. Only the small files of slow tables are rewritten again.
 */
public final class CompactionPolicy {
  /** A window that gives each bucket this much is read efficiently one bucket at a time. */
  private static final long WINDOW_BYTES_PER_BUCKET = 32L << 20;

  private static final int MAX_WINDOW_FILE_COUNT = 10_000;
  private static final int MAX_WINDOW_RANGE_COUNT = 500_000;

  /**
   * Smaller ranges share row groups, of which every chunk of buckets decodes one per file (see
   * {@link BucketChunks}). Such files are compacted sooner, in fewer at a time.
   */
  private static final long SMALL_RANGE_BYTES = 128L << 10;

  private static final int MAX_SMALL_RANGE_FILE_COUNT = 256;

  /** Compacted files are rewritten if that reduces their number by at least this factor. */
  private static final int MIN_FILE_REDUCTION = 4;

  private static final long MIN_BYTES_PER_SECOND = 64L << 20;

  /** Compaction may write this many times as fast as its input was tiered. */
  private static final int RATE_HEADROOM_FACTOR = 3;

  private record SizedRange(int day, FileRange range, long byteCount) {}

  private CompactionPolicy() {}

  /** Returns the adjacent segments to compact next, or none. Does no I/O. */
  public static List<Segment> selectSegments(Head head, HistoryOptions options, long nowMicros) {
    long windowBytes =
        Math.max(options.targetFileBytes(), head.table().bucketCount() * WINDOW_BYTES_PER_BUCKET);
    List<Segment> window = new ArrayList<>();
    long byteCount = 0;
    int fileCount = 0;
    int rangeCount = 0;
    for (Segment segment : head.segments()) {
      if (!segment.compacted()) {
        window.add(segment);
        byteCount += segment.byteCount();
        fileCount += segment.manifest().countFiles();
        rangeCount += segment.rangeCount();
        int maxFileCount =
            byteCount / rangeCount < SMALL_RANGE_BYTES
                ? MAX_SMALL_RANGE_FILE_COUNT
                : MAX_WINDOW_FILE_COUNT;
        if (byteCount >= windowBytes
            || fileCount >= maxFileCount
            || rangeCount >= MAX_WINDOW_RANGE_COUNT) {
          return window;
        }
      }
    }
    long maxAgeMicros =
        Math.min(
            TimeUnit.MICROSECONDS.convert(options.compactionInterval()),
            Retention.of(head.table()).getGranularityMicros());
    // A segment from a time when the clocks were ahead must not delay compaction.
    if (!window.isEmpty()
        && Math.abs(nowMicros - window.getFirst().createdMicros()) >= maxAgeMicros) {
      return window;
    }
    return head.segments().stream()
        .filter(segment -> isFragmented(segment, options))
        .limit(1)
        .toList();
  }

  /**
   * Returns the rate at which each of {@code taskCount} concurrent tasks may write. Copying pages
   * at full speed would saturate a storage node's disk or network for seconds.
   */
  public static long getMaxBytesPerSecond(List<Segment> segments, int taskCount) {
    long byteCount = segments.stream().mapToLong(Segment::byteCount).sum();
    long seconds =
        TimeUnit.MICROSECONDS.toSeconds(
            segments.getLast().maxTimestamp() - segments.getFirst().minTimestamp());
    return Math.max(
        MIN_BYTES_PER_SECOND, RATE_HEADROOM_FACTOR * byteCount / Math.max(1, seconds) / taskCount);
  }

  /** Divides the changes of {@code segments} into output files. Blocks. */
  public static List<List<OffsetRange>> planFiles(
      TableStore store, List<Segment> segments, long targetFileBytes) {
    List<SizedRange> ranges = new ArrayList<>();
    for (Segment segment : segments) {
      for (ChangelogFile file : store.readIndex(segment).getFiles()) {
        double bytesPerChange = (double) file.length() / file.countChanges();
        for (FileRange range : file.ranges()) {
          ranges.add(
              new SizedRange(
                  ChangelogFile.getDay(range.minTimestamp()),
                  range,
                  (long) (range.countChanges() * bytesPerChange)));
        }
      }
    }
    ranges.sort(
        Comparator.comparingInt(SizedRange::day)
            .thenComparingInt(sized -> sized.range().bucket())
            .thenComparingLong(sized -> sized.range().startOffset()));

    List<List<OffsetRange>> files = new ArrayList<>();
    long byteCount = 0;
    int day = 0;
    for (SizedRange sized : ranges) {
      if (files.isEmpty() || sized.day() != day || byteCount >= targetFileBytes) {
        files.add(new ArrayList<>());
        byteCount = 0;
        day = sized.day();
      }
      List<OffsetRange> file = files.getLast();
      FileRange range = sized.range();
      boolean continuesBucket = !file.isEmpty() && file.getLast().bucket() == range.bucket();
      long startOffset = continuesBucket ? file.removeLast().startOffset() : range.startOffset();
      file.add(new OffsetRange(range.bucket(), startOffset, range.endOffset()));
      byteCount += sized.byteCount();
    }
    return files;
  }

  private static boolean isFragmented(Segment segment, HistoryOptions options) {
    Manifest manifest = segment.manifest();
    long dayCount = manifest.maxPartition() - manifest.minPartition() + 1L;
    long neededFileCount = dayCount + segment.byteCount() / options.targetFileBytes();
    return segment.compacted() && manifest.countFiles() >= MIN_FILE_REDUCTION * neededFileCount;
  }
}
