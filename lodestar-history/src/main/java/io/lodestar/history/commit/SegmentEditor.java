package io.lodestar.history.commit;

import com.google.common.collect.Lists;
import io.lodestar.history.Retention;
import io.lodestar.history.iceberg.IcebergWriter;
import io.lodestar.history.metadata.ChangelogFile;
import io.lodestar.history.metadata.FileRange;
import io.lodestar.history.metadata.Frontier;
import io.lodestar.history.metadata.Head;
import io.lodestar.history.metadata.ObjectNames;
import io.lodestar.history.metadata.Segment;
import io.lodestar.history.metadata.SegmentIndex;
import io.lodestar.history.metadata.TableStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/**
 * Derives the segments of a commit from its parent's.
 *
 * <p>Eight adjacent segments of one level are merged into one of the next level. A merge joins
 * range indexes and manifests, and rewrites no data. It keeps the segment count logarithmic in the
 * number of commits, plus one segment for each {@link #MAX_FILE_COUNT} files or so.
 */
final class SegmentEditor {
  private static final int MERGE_FAN_IN = 8;
  private static final int MAX_FILE_COUNT = 25_000;
  private static final int MAX_RANGE_COUNT = 300_000;

  private final Commit.Context context;
  private final TableStore store;
  private final ObjectNames names;
  private final IcebergWriter iceberg;
  private final long sequence;
  private final List<Segment> segments;
  private Frontier tiered;

  SegmentEditor(Head parent, Commit.Context context, ObjectNames names, IcebergWriter iceberg) {
    this.context = context;
    this.names = names;
    this.iceberg = iceberg;
    store = context.store();
    sequence = parent.sequence() + 1;
    segments = new ArrayList<>(parent.segments());
    tiered = parent.tiered();
  }

  List<Segment> getSegments() {
    return List.copyOf(segments);
  }

  Frontier getTiered() {
    return tiered;
  }

  void appendFiles(List<ChangelogFile> files, boolean compacted) {
    if (!files.isEmpty()) {
      tiered = tiered.advance(files);
      segments.add(writeSegment(assignSequence(files), tiered, compacted, 0, context.nowMicros()));
      mergeSegments();
    }
  }

  void replaceSegments(List<Segment> inputs, List<ChangelogFile> files) {
    int start =
        Collections.indexOfSubList(
            Lists.transform(segments, Segment::index), Lists.transform(inputs, Segment::index));
    if (start < 0) {
      throw new CommitConflictException(
          "the segments from " + inputs.getFirst().index() + " on are no longer in the head");
    }
    // With equal counts and the contiguity that the index checks, the offsets are the same.
    if (!Arrays.equals(countChangesByBucket(readFiles(inputs)), countChangesByBucket(files))) {
      throw new CommitConflictException(
          "the compacted files hold other changes than the segments from "
              + inputs.getFirst().index());
    }
    Segment first = segments.get(start);
    Segment replacement =
        writeSegment(
            assignSequence(files),
            store.readFrontier(inputs.getLast()),
            true,
            first.compacted() ? first.level() : 0,
            first.createdMicros());
    segments.subList(start, start + inputs.size()).clear();
    segments.add(start, replacement);
    mergeSegments();
  }

  /** Removes the segments whose changes are all below {@code earliestOffsets}. */
  void removeSegmentsBelow(long[] earliestOffsets) {
    segments
        .subList(0, segments.size() - store.findSegmentsAbove(segments, earliestOffsets).size())
        .clear();
  }

  private void mergeSegments() {
    for (int start = findMergeableRun(); start >= 0; start = findMergeableRun()) {
      List<Segment> inputs = segments.subList(start, start + countWithinLimits(start));
      Segment first = inputs.getFirst();
      Segment merged =
          inputs.size() == 1
              ? first.withLevel(first.level() + 1)
              : writeSegment(
                  readFiles(inputs),
                  store.readFrontier(inputs.getLast()),
                  first.compacted(),
                  first.level() + 1,
                  first.createdMicros());
      inputs.clear();
      segments.add(start, merged);
    }
  }

  /** Returns the start of the oldest run of {@link #MERGE_FAN_IN} like segments, or -1. */
  private int findMergeableRun() {
    int start = 0;
    for (int index = 0; index < segments.size(); index++) {
      Segment segment = segments.get(index);
      Segment first = segments.get(start);
      if (context.pinnedIndexes().contains(segment.index()) || isFull(segment)) {
        start = index + 1;
      } else if (segment.level() != first.level() || segment.compacted() != first.compacted()) {
        start = index;
      } else if (index - start + 1 == MERGE_FAN_IN) {
        return start;
      }
    }
    return -1;
  }

  private static boolean isFull(Segment segment) {
    return segment.manifest().countFiles() > MAX_FILE_COUNT / 2
        || segment.rangeCount() > MAX_RANGE_COUNT / 2;
  }

  private int countWithinLimits(int start) {
    long maxSpanMicros = Retention.of(context.table()).getGranularityMicros();
    int fileCount = 0;
    int rangeCount = 0;
    for (int count = 0; count < MERGE_FAN_IN; count++) {
      Segment segment = segments.get(start + count);
      fileCount += segment.manifest().countFiles();
      rangeCount += segment.rangeCount();
      if (fileCount > MAX_FILE_COUNT
          || rangeCount > MAX_RANGE_COUNT
          || segment.maxTimestamp() - segments.get(start).minTimestamp() > maxSpanMicros) {
        return Math.max(count, 1);
      }
    }
    return MERGE_FAN_IN;
  }

  private Segment writeSegment(
      List<ChangelogFile> files, Frontier end, boolean compacted, int level, long createdMicros) {
    SegmentIndex.Encoded index = SegmentIndex.encode(files, end);
    String indexName = names.newMetadataName("index");
    store.getBlobStore().write(store.getBlobName(indexName), index.bytes());
    List<FileRange> ranges = files.stream().flatMap(file -> file.ranges().stream()).toList();
    return new Segment(
        indexName,
        index.frontierLength(),
        iceberg.writeChangelogManifest(files),
        compacted,
        level,
        createdMicros,
        files.stream().mapToLong(ChangelogFile::length).sum(),
        ranges.size(),
        ranges.stream().mapToLong(FileRange::minTimestamp).min().orElseThrow(),
        ranges.stream().mapToLong(FileRange::maxTimestamp).max().orElseThrow());
  }

  private List<ChangelogFile> readFiles(List<Segment> inputs) {
    return inputs.stream().flatMap(input -> store.readIndex(input).getFiles().stream()).toList();
  }

  private List<ChangelogFile> assignSequence(List<ChangelogFile> files) {
    return files.stream().map(file -> file.withSequence(sequence)).toList();
  }

  private long[] countChangesByBucket(List<ChangelogFile> files) {
    long[] counts = new long[tiered.offsets().length];
    for (ChangelogFile file : files) {
      file.ranges().forEach(range -> counts[range.bucket()] += range.countChanges());
    }
    return counts;
  }
}
