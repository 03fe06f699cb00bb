package io.lodestar.history.maintenance;

import io.lodestar.core.history.OffsetRange;
import io.lodestar.history.commit.SegmentRepair;
import io.lodestar.history.iceberg.IcebergVerifier;
import io.lodestar.history.metadata.ChangelogFile;
import io.lodestar.history.metadata.FileRange;
import io.lodestar.history.metadata.Frontier;
import io.lodestar.history.metadata.Head;
import io.lodestar.history.metadata.Segment;
import io.lodestar.history.metadata.TableStore;
import io.lodestar.parquet.FileVerifier;
import io.lodestar.parquet.UnreadableFileException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** Derives lost range indexes from their manifests and the footers of those files. Blocks. */
public record SegmentRecovery(TableStore store, Head head) {
  public List<SegmentRepair> planRepairs(Set<String> damagedNames) throws IOException {
    List<Segment> segments = head.segments();
    List<SegmentRepair> repairs = new ArrayList<>();
    int startIndex = 0;
    for (int index = 0; index <= segments.size(); index++) {
      if (index == segments.size() || !damagedNames.contains(segments.get(index).index())) {
        if (startIndex < index) {
          repairs.addAll(planRun(startIndex, index));
        }
        startIndex = index + 1;
      }
    }
    return repairs;
  }

  /** Returns the repairs that only give the intact range indexes among {@code names} new names. */
  public List<SegmentRepair> planRenames(Set<String> names) {
    return head.segments().stream()
        .filter(segment -> names.contains(segment.index()))
        .map(
            segment ->
                new SegmentRepair(
                    List.of(segment),
                    store.readFrontier(segment),
                    store.readIndex(segment).getFiles(),
                    List.of()))
        .toList();
  }

  /** If a file is unknown, so are the boundaries between the segments, and they become one. */
  private List<SegmentRepair> planRun(int startIndex, int endIndex) throws IOException {
    List<Segment> segments = head.segments().subList(startIndex, endIndex);
    List<List<ChangelogFile>> filesBySegment = new ArrayList<>();
    for (Segment segment : segments) {
      filesBySegment.add(readFiles(segment));
    }
    List<ChangelogFile> files = filesBySegment.stream().flatMap(List::stream).toList();
    List<FileRange> ranges =
        files.stream()
            .flatMap(file -> file.ranges().stream())
            .sorted(Comparator.comparingLong(FileRange::startOffset))
            .toList();
    long[] endOffsets = readStartOffsets(endIndex);
    Frontier start =
        startIndex == 0
            ? computeFirstFrontier(ranges, endOffsets)
            : store.readFrontier(head.segments().get(startIndex - 1));
    List<OffsetRange> missingRanges = findGaps(start.offsets(), ranges, endOffsets);
    if (!missingRanges.isEmpty()) {
      return List.of(new SegmentRepair(segments, start, files, missingRanges));
    }
    List<SegmentRepair> repairs = new ArrayList<>();
    for (int index = 0; index < segments.size(); index++) {
      repairs.add(
          new SegmentRepair(
              List.of(segments.get(index)), start, filesBySegment.get(index), List.of()));
      start = repairs.getLast().computeEnd();
    }
    return repairs;
  }

  /** Expired changes need no repair. */
  private Frontier computeFirstFrontier(List<FileRange> ranges, long[] endOffsets) {
    long[] offsets = new long[endOffsets.length];
    Arrays.setAll(offsets, bucket -> Math.min(head.earliestOffsets()[bucket], endOffsets[bucket]));
    for (FileRange range : ranges) {
      offsets[range.bucket()] = Math.min(offsets[range.bucket()], range.startOffset());
    }
    return new Frontier(offsets, new long[offsets.length]);
  }

  private long[] readStartOffsets(int segmentIndex) {
    if (segmentIndex == head.segments().size()) {
      return head.tiered().offsets();
    }
    Segment segment = head.segments().get(segmentIndex);
    long[] offsets = store.readFrontier(segment).offsets().clone();
    for (ChangelogFile file : store.readIndex(segment).getFiles()) {
      file.ranges().forEach(range -> offsets[range.bucket()] -= range.countChanges());
    }
    return offsets;
  }

  private static List<OffsetRange> findGaps(
      long[] startOffsets, List<FileRange> sortedRanges, long[] endOffsets) {
    long[] offsets = startOffsets.clone();
    List<OffsetRange> gaps = new ArrayList<>();
    for (FileRange range : sortedRanges) {
      if (offsets[range.bucket()] < range.startOffset()) {
        gaps.add(new OffsetRange(range.bucket(), offsets[range.bucket()], range.startOffset()));
      }
      offsets[range.bucket()] = range.endOffset();
    }
    gaps.addAll(listRanges(offsets, endOffsets));
    return gaps;
  }

  /** Returns the non-empty ranges between two offsets of each bucket. */
  public static List<OffsetRange> listRanges(long[] startOffsets, long[] endOffsets) {
    return IntStream.range(0, endOffsets.length)
        .filter(bucket -> startOffsets[bucket] < endOffsets[bucket])
        .mapToObj(bucket -> new OffsetRange(bucket, startOffsets[bucket], endOffsets[bucket]))
        .toList();
  }

  private List<ChangelogFile> readFiles(Segment segment) throws IOException {
    List<ChangelogFile> files = new ArrayList<>();
    for (IcebergVerifier.ListedFile file :
        DamagedObjects.readIfIntact(
                store, () -> new IcebergVerifier(store).listFiles(segment.manifest()))
            .orElse(List.of())) {
      try {
        files.add(
            new ChangelogFile(
                file.name(),
                file.length(),
                file.sequence(),
                FileVerifier.readRanges(
                        store.createOpener(), store.getLocation(file.name()), file.length())
                    .stream()
                    .map(FileRange::of)
                    .toList()));
      } catch (UnreadableFileException _) {
        // Its ranges become gaps.
      }
    }
    return files;
  }
}
