package io.lodestar.history.maintenance;

import io.lodestar.core.schema.Schema;
import io.lodestar.history.HistoryOptions;
import io.lodestar.history.Retention;
import io.lodestar.history.metadata.Compaction;
import io.lodestar.history.metadata.Head;
import io.lodestar.history.metadata.Manifest;
import io.lodestar.history.metadata.Segment;
import io.lodestar.parquet.ChangelogWriter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Chooses what to compact. Does no I/O.
 *
 * <p>A compaction rewrites a window of adjacent segments as one, with about one range per bucket.
 * Tiered segments become level 1, and up to {@link #FAN_IN} segments of a level become one of the
 * next, until the result is <em>final</em>: its ranges are large, or there are few of them per day.
 * Each level has at most one compaction in progress, so a long one does not delay the others.
 */
public final class CompactionPolicy {
  /** The input level of the copy of a segment that borrows files. */
  public static final int BORROWED_LEVEL = -2;

  /** The rate at which a background task on a storage node may always write. */
  public static final long MIN_BYTES_PER_SECOND = 64L << 20;

  /** A task keeps the range indexes of its inputs in memory: 48 MB at 65,536 buckets. */
  private static final int FAN_IN = 16;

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

  /** Ranges of this size are final if a day has at most {@link #MAX_RANGES_PER_DAY} of them. */
  private static final long MIN_FINAL_RANGE_BYTES = 1L << 20;

  /** Fills one segment every day or two. */
  private static final long MAX_RANGES_PER_DAY = 200_000;

  /** A file holds one day, so a longer window saves neither files nor ranges. */
  private static final long DAY_MICROS = TimeUnit.DAYS.toMicros(1);

  /** A final segment is rewritten if that divides its files or small ranges by this factor. */
  private static final int MIN_REDUCTION_FACTOR = 4;

  /** Compaction may write this many times as fast as its input was tiered. */
  private static final int RATE_HEADROOM_FACTOR = 3;

  private static final int TIERED_LEVEL = -1;

  private final List<Segment> segments;
  private final Set<String> pinnedIndexes;
  private final Schema schema;
  private final int bucketCount;
  private final long nowMicros;
  private final long targetFileBytes;
  private final long windowBytes;
  private final long maxTieredAgeMicros;
  private final long maxSpanMicros;

  private CompactionPolicy(Head head, HistoryOptions options, long nowMicros) {
    this.nowMicros = nowMicros;
    segments = head.segments();
    pinnedIndexes = new HashSet<>(Compaction.listPinnedIndexes(head.compactions()));
    schema = head.table().schema();
    bucketCount = head.table().bucketCount();
    targetFileBytes = options.targetFileBytes();
    windowBytes = Math.max(targetFileBytes, bucketCount * WINDOW_BYTES_PER_BUCKET);
    long granularityMicros = Retention.of(head.table()).getSegmentSpanMicros();
    maxTieredAgeMicros =
        Math.min(TimeUnit.MICROSECONDS.convert(options.compactionInterval()), granularityMicros);
    maxSpanMicros = Math.min(DAY_MICROS, granularityMicros / 2);
  }

  /** Returns the compactions to start, at most one for each input level that has none. */
  public static List<Compaction> selectCompactions(
      Head head, HistoryOptions options, long nowMicros) {
    var policy = new CompactionPolicy(head, options, nowMicros);
    List<Compaction> compactions = new ArrayList<>(head.compactions());
    for (int start = 0; start < head.segments().size(); start++) {
      Compaction due = policy.findCompaction(start);
      if (due != null
          && compactions.stream().noneMatch(other -> getInputLevel(other) == getInputLevel(due))) {
        compactions.add(due);
        policy.pinnedIndexes.addAll(Compaction.listPinnedIndexes(List.of(due)));
      }
    }
    return compactions.subList(head.compactions().size(), compactions.size());
  }

  /** Returns the level that {@code compaction} occupies: negative if tiered, 0 if final. */
  public static int getInputLevel(Compaction compaction) {
    Segment first = compaction.segments().getFirst();
    if (first.borrowsFiles()) {
      return BORROWED_LEVEL;
    }
    return first.compacted() ? first.compactionLevel() : TIERED_LEVEL;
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

  /** Returns the due compaction whose first segment has the index {@code start}, or null. */
  private @Nullable Compaction findCompaction(int start) {
    Segment first = segments.get(start);
    if (first.isFinal()) {
      return isFragmented(first) && !isPinned(start) ? new Compaction(0, List.of(first), 0) : null;
    }
    if (isPinned(start)) {
      return null;
    }
    return first.compacted() ? findLevelCompaction(start) : findTieredCompaction(start);
  }

  private @Nullable Compaction findTieredCompaction(int start) {
    long byteCount = 0;
    int fileCount = 0;
    int rangeCount = 0;
    int end = start;
    while (end < segments.size() && !segments.get(end).compacted() && !isPinned(end)) {
      Segment segment = segments.get(end++);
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
        return createCompaction(start, end);
      }
    }
    return getSpanMicros(start, segments.size()) >= maxTieredAgeMicros
        ? createCompaction(start, end)
        : null;
  }

  private @Nullable Compaction findLevelCompaction(int start) {
    boolean isAbandoned = isAbandoned(start);
    int level = segments.get(start).compactionLevel();
    long byteCount = 0;
    int end = start;
    boolean isFull = false;
    while (!isFull && end < segments.size() && !isPinned(end)) {
      Segment segment = segments.get(end);
      if (isAbandoned ? segment.compactionLevel() == 0 : segment.compactionLevel() != level) {
        break;
      }
      end++;
      byteCount += segment.byteCount();
      isFull =
          end - start == FAN_IN
              || byteCount >= windowBytes
              || (end - start > 1 && getSpanMicros(start, end) >= maxSpanMicros);
    }
    if (isAbandoned) {
      return new Compaction(0, List.copyOf(segments.subList(start, end)), 0);
    }
    return isFull ? createCompaction(start, end) : null;
  }

  /**
   * Returns whether a window will not fill, because the table is idle or a final segment follows.
   */
  private boolean isAbandoned(int start) {
    int end = start;
    while (end < segments.size() && segments.get(end).compactionLevel() > 0) {
      end++;
    }
    return (end < segments.size() && segments.get(end).isFinal())
        || getSpanMicros(start, segments.size()) >= 2 * maxSpanMicros;
  }

  private Compaction createCompaction(int start, int end) {
    List<Segment> window = List.copyOf(segments.subList(start, end));
    long byteCount = window.stream().mapToLong(Segment::byteCount).sum();
    long rangeCount = Math.min(bucketCount, window.stream().mapToLong(Segment::rangeCount).sum());
    long spanMicros = getSpanMicros(start, end);
    boolean hasFewRanges = rangeCount * DAY_MICROS / MAX_RANGES_PER_DAY <= spanMicros;
    long minRangeBytes = hasFewRanges ? MIN_FINAL_RANGE_BYTES : WINDOW_BYTES_PER_BUCKET / 2;
    boolean isFinal =
        spanMicros >= maxSpanMicros / 2
            || byteCount >= Math.max(targetFileBytes / 2, rangeCount * minRangeBytes);
    return new Compaction(0, window, isFinal ? 0 : window.getFirst().compactionLevel() + 1);
  }

  /** Uses the times of commits, which one bucket with a wrong clock does not distort. */
  private long getSpanMicros(int start, int end) {
    long endMicros = end < segments.size() ? segments.get(end).createdMicros() : nowMicros;
    // A segment from a time when the clocks were ahead must not delay compaction.
    return Math.abs(endMicros - segments.get(start).createdMicros());
  }

  /** Earlier releases compacted once and left such segments, and a burst of writes can too. */
  private boolean isFragmented(Segment segment) {
    Manifest manifest = segment.manifest();
    long dayCount = manifest.maxPartition() - manifest.minPartition() + 1L;
    // A rewrite cannot avoid the files that end because their footers are full.
    long fullFileCount =
        ChangelogWriter.getMaxFullFileCount(
            schema,
            Math.min(segment.rangeCount(), dayCount * bucketCount),
            manifest.countRows(),
            segment.byteCount());
    long neededFileCount = dayCount + segment.byteCount() / targetFileBytes + fullFileCount;
    long neededRangeCount = dayCount * bucketCount + neededFileCount;
    return manifest.countFiles() >= MIN_REDUCTION_FACTOR * neededFileCount
        || (segment.rangeCount() >= MIN_REDUCTION_FACTOR * neededRangeCount
            && segment.byteCount() < segment.rangeCount() * MIN_FINAL_RANGE_BYTES / 2);
  }

  private boolean isPinned(int index) {
    Segment segment = segments.get(index);
    return segment.borrowsFiles() || pinnedIndexes.contains(segment.index());
  }
}
